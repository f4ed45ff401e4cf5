// A job whose ranks pass unsaved values around. Its cells are many and seldom touched, and some ranks go a
// whole step with no acknowledgement. So a value that only seems to be saved stays so until a failure shows
// it.
#include <sys/wait.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <random>
#include <thread>
#include <vector>

#include "cells.h"
#include "sidelines.h"
#include "workloads.h"

namespace audit {
namespace {

// The first cells have a page each, and the rest share one with another rank's. They lie in many shards.
constexpr unsigned lone_cells = 200, cells = 600, page_stride = 9;
constexpr std::uint64_t last_step = 0;
constexpr unsigned moves_a_step = 500, slowest_move_us = 3000, first_lock = 20;

std::uint64_t word_of(unsigned cell) {
  const std::uint64_t page = cell < lone_cells ? cell : (lone_cells + cell) / 2;
  return (1 + page * page_stride) * page_words + cell % 2;
}

// A rank has one way for a whole step, so that no other makes up for it.
enum class Way : std::uint8_t { sync, childs_sync, unlock, write, add, swap, detach, none };
constexpr unsigned most_talkers = 3;  // In one step. The other ranks have `none`.

class Gossip : Rank {
 public:
  Gossip(History& history, std::filesystem::path folder) : Rank(history), folder_(std::move(folder)) {
    for (unsigned cell = number; cell < cells; cell += ranks) own_.push_back(cell);
  }

  int run() {
    if (restores_) go_back();
    for (bool last = false; !last;) {
      advance();
      if (number == 0 && std::filesystem::exists(folder_ / "stop")) words[last_step] = step_;
      if (!restores_) {
        require(Kind::barrier, fdsm_barrier(dsm));
      } else if (mix(step_, 0) % 2 == 0) {
        checkpoint(step_);
      } else {
        start_checkpoint(step_);
      }
      if (number == 0) std::ofstream(folder_ / "pulse").put('.');
      last = words[last_step] == step_;
    }
    advance();  // The job's end must save this step.
    return 0;
  }

 private:
  unsigned below(std::size_t limit) { return random_() % limit; }
  unsigned any_cell() { return below(3) == 0 ? rumour_cells.in_fashion(history, 0) : below(cells); }
  unsigned own_cell() { return own_[below(own_.size())]; }
  std::uint64_t next_stamp(unsigned cell) { return stamp(attempt(), step_, ticks_.at(cell)++); }

  // Until the restore it looks at what the last attempt has left, as an outsider might.
  void go_back() {
    do {
      rumour_cells.load(history, words, below(cells));
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    } while (std::filesystem::exists(folder_ / "dawdle"));
    step_ = restore();
    const auto step = static_cast<std::uint32_t>(step_);
    History::end(history.begin(Kind::survey, number, wrong_in_rumour(words, step), step), FDSM_OK);
    require(Kind::barrier, fdsm_barrier(dsm));
  }

  void advance() {
    step_++;
    const std::uint64_t whim = mix(attempt(), step_);
    const std::uint64_t place = (whim / 8 + number) % ranks;
    // In turn, so that a few attempts end with every way in use.
    const auto turn = static_cast<Way>((attempt() + place) % static_cast<unsigned>(Way::none));
    const Way way = place < whim % (most_talkers + 1) ? turn : Way::none;
    ticks_.fill(0);
    for (unsigned i = 0; i < moves_a_step; i++) {
      move(way);
      std::this_thread::sleep_for(std::chrono::microseconds(below(slowest_move_us)));
    }
    if (number == 2 && std::filesystem::remove(folder_ / "fail")) _exit(failure_status);
    ticks_.fill(final_tick);
    for (const unsigned cell : own_) store(cell);
  }

  void move(Way way) {
    const unsigned dice = below(1000);
    std::uint64_t value = 0;
    if (dice < 400) {
      store(own_cell());
    } else if (dice < 830) {
      rumour_cells.load(history, words, any_cell());
    } else if (dice < 930) {
      load_for_writing(any_cell());
    } else if (dice < 965) {
      rumour_cells.read(history, dsm, dice < 945 ? own_cell() : rumour_cells.in_fashion(history, 1), value);
    } else if (dice < 970) {
      send_child();
    } else {
      acknowledge(way);
    }
  }

  void store(unsigned cell) { rumour_cells.store(history, words, cell, next_stamp(cell)); }
  void write(unsigned cell) { rumour_cells.write(history, dsm, cell, next_stamp(cell)); }

  // The page comes to be written, and is not changed.
  void load_for_writing(unsigned cell) {
    history.call(Kind::load, cell, garbage, [&](Record& record) {
      std::uint64_t found = garbage;
      std::atomic_ref(words[word_of(cell)]).compare_exchange_strong(found, garbage);
      record.value = found;
      return FDSM_OK;
    });
  }

  // The child is a part of the rank. If it is killed, so is the rank.
  static void in_child(const std::function<void()>& action) {
    const pid_t child = fork();
    require_system(child >= 0, "fork");
    if (child == 0) {
      action();
      _exit(0);
    }
    int status = 0;
    require_system(waitpid(child, &status, 0) == child, "waitpid");
    if (WIFSIGNALED(status)) raise(WTERMSIG(status));
    if (status != 0) throw std::runtime_error("a child has failed");
  }

  void send_child() {
    const unsigned cell = own_cell();
    const std::uint64_t value = next_stamp(cell);
    in_child([&] {
      rumour_cells.store(history, words, cell, value);
      for (int i = 0; i < 6; i++) rumour_cells.load(history, words, below(cells));
    });
  }

  void sync() {
    call(Kind::sync, 0, [&](Record&) { return fdsm_sync(dsm); });
  }

  void acknowledge(Way way) {
    const unsigned cell = below(cells);
    const std::uint64_t offset = word_of(cell) * 8;
    switch (way) {
      case Way::sync:
        sync();
        break;
      case Way::childs_sync:
        in_child([&] {
          require(Kind::sync, fdsm_attach(nullptr, &dsm));
          sync();
        });
        break;
      case Way::unlock:
        require(Kind::lock, fdsm_lock(dsm, first_lock + number));
        store(own_cell());
        rumour_cells.load(history, words, cell);
        call(Kind::unlock, 0, [&](Record&) { return fdsm_unlock(dsm, first_lock + number); });
        break;
      case Way::write:
        write(own_cell());
        break;
      case Way::add:
        history.call(Kind::add, cell, 0,
                     [&](Record& record) { return fdsm_fetch_add(dsm, offset, 0, &record.value); });
        break;
      case Way::swap:
        history.call(Kind::swap, cell, 0, [&](Record& record) {
          return fdsm_compare_swap(dsm, offset, garbage, garbage, &record.value);
        });
        break;
      case Way::detach:
        call(Kind::detach, 0, [&](Record&) { return fdsm_detach(dsm); });
        attach();
        break;
      case Way::none:
        break;
    }
  }

  std::filesystem::path folder_;
  std::vector<unsigned> own_;
  std::mt19937_64 random_{now_us()};
  bool restores_ = std::getenv("FDSM_AUDIT_UNRESTORED") == nullptr;
  std::uint64_t step_ = 0;
  std::array<std::uint64_t, cells> ticks_{};
};

}  // namespace

const Cells rumour_cells{.count = cells, .word_of = word_of, .pace_us = 12'000};

std::uint64_t wrong_in_rumour(const std::uint64_t* words, std::uint64_t step) {
  const std::uint64_t value = stamp(words[word_of(0)] >> 48, step, final_tick);
  std::uint64_t wrong = 0;
  for (unsigned cell = 0; cell < cells; cell++) wrong += words[word_of(cell)] != value ? 1 : 0;
  return wrong;
}

int rumour(History& history, const std::string& folder) { return Gossip(history, folder).run(); }

}  // namespace audit
