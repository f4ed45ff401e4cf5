// A job whose ranks store and read without waiting for each other, at uneven paces, between checkpoints of
// both kinds. It is where pages are lent. Every access to a cell goes on record.
#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "cells.h"
#include "workloads.h"

namespace audit {
namespace {

constexpr unsigned racers = 5, ticks = 16, ticks_a_lock = 4, lock = 7;
// A cell for each rank: on a page of its own, on a page that all store to, and on one that a lock guards.
constexpr unsigned own = 0, shared = racers, guarded = 2 * racers;
// Cells that calls write: two on a page that nobody stores to, and one beside the shared cells.
constexpr unsigned called_first = 3 * racers, called_last = called_first + 1,
                   called_shared = called_first + 2;
constexpr unsigned cells = called_first + 3;

std::uint64_t word_of(unsigned cell) {
  if (cell < shared) return (1 + cell) * page_words;
  if (cell < guarded || cell == called_shared) return 10 * page_words + cell;
  return (cell < called_first ? 12 : 14) * page_words + cell;
}

constexpr std::uint64_t last_step = 0, entries = 12 * page_words;
// Pages that every step rewrites, so that saving a checkpoint takes a while. A dump comes to them late.
constexpr std::uint64_t bulk = 3600 * page_words, bulk_pages = 400;

constexpr std::uint64_t steps_a_phase = 6;

std::uint64_t bulk_word(std::uint64_t stamp, std::uint64_t word) { return stamp * (2 * mix(0, word) + 1); }

std::uint64_t wrong_in_page(const std::uint64_t* words, std::uint64_t page, std::uint64_t stamp) {
  std::uint64_t wrong = 0;
  for (auto word = bulk + page * page_words; word < bulk + (page + 1) * page_words; word++) {
    wrong += words[word] != bulk_word(stamp, word) ? 1 : 0;
  }
  return wrong;
}

class Racer : Rank {
 public:
  Racer(History& history, std::filesystem::path folder) : Rank(history), folder_(std::move(folder)) {
    if (ranks != racers) throw std::invalid_argument("the race is for five ranks");
  }

  int run() {
    // Outsiders get more time with what the last attempt left.
    if (attempt() % 3 == 0) std::this_thread::sleep_for(std::chrono::milliseconds(600));
    while (std::filesystem::exists(folder_ / "dawdle"))
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    step_ = restore();
    note(wrong_in_race(words, step_));
    previous_ = words[word_of(own)];
    bool last = words[last_step] != 0;
    require(Kind::barrier, fdsm_barrier(dsm));
    while (!last) {
      advance();
      if (number == 0 && std::filesystem::exists(folder_ / "stop")) words[last_step] = step_;
      if (phase(0) % 3 == 0) {
        checkpoint(step_);
      } else {
        start_checkpoint(step_);
      }
      if (number == 0) std::ofstream(folder_ / "pulse").put('.');
      last = words[last_step] == step_;
    }
    // The job's end must save this step, whether a rank detaches or not.
    advance();
    return number % 2 == 0 ? history.call(Kind::detach, number, 0, [&](Record&) { return fdsm_detach(dsm); })
                           : 0;
  }

 private:
  std::uint64_t phase(unsigned question) const { return mix(step_ / steps_a_phase, question); }
  unsigned below(unsigned limit) { return random_() % limit; }
  bool has_turn(unsigned after) const { return (step_ + after) % ranks == number; }
  std::uint64_t now(bool final, unsigned tick) const {
    return stamp(attempt(), step_, final ? final_tick : tick);
  }

  void note(std::uint64_t wrong) {
    History::end(history.begin(Kind::survey, number, wrong, static_cast<std::uint32_t>(step_)), FDSM_OK);
  }

  void advance() {
    step_++;
    const unsigned slowest_us = phase(1) % 4 == 0 ? 1 : 1000 * (1 + phase(2 + number) % 8);
    if (has_turn(0)) write(called_first);  // While the last checkpoint is being saved.
    rewrite_bulk();
    for (unsigned tick = 0; tick < ticks; tick++) {
      const std::uint64_t value = now(tick + 1 == ticks, tick);
      store(own + number, value);
      store(shared + number, value);
      if ((tick + 1) % ticks_a_lock == 0) make_entry(value);
      for (int i = 0; i < 2; i++) look(below(cells));
      if (tick == ticks / 2) interlude();
      std::this_thread::sleep_for(std::chrono::microseconds(below(slowest_us)));
    }
    if (has_turn(2)) write(called_last);  // While faster ranks are in the next.
  }

  void interlude() {
    if (has_turn(1)) write(called_shared);
    if (below(10) == 0) call(Kind::sync, 0, [&](Record&) { return fdsm_sync(dsm); });
    if (below(10) == 0) await_checkpoint(step_ - 1);
    if (number == 2 && std::filesystem::remove(folder_ / "fail")) _exit(failure_status);
  }

  // Half of the pages stay with one rank, and half move on at every step.
  void rewrite_bulk() {
    std::uint64_t wrong = 0;
    const std::uint64_t value = now(true, 0);
    for (std::uint64_t page = 0; page < bulk_pages; page++) {
      if ((page / 10 + (page < bulk_pages / 2 ? 0 : step_)) % ranks != number) continue;
      wrong += wrong_in_page(words, page, previous_);
      for (auto word = bulk + page * page_words; word < bulk + (page + 1) * page_words; word++) {
        words[word] = bulk_word(value, word);
      }
    }
    previous_ = value;
    History::end(history.begin(Kind::state, number, wrong, 0), FDSM_OK);
  }

  void make_entry(std::uint64_t value) {
    call(Kind::lock, 0, [&](Record&) { return fdsm_lock(dsm, lock); });
    const std::uint64_t before = words[entries];
    store(guarded + number, value);
    words[entries] = before + 1;
    call(Kind::unlock, 0, [&](Record&) { return fdsm_unlock(dsm, lock); });
  }

  void store(unsigned cell, std::uint64_t value) { race_cells.store(history, words, cell, value); }
  void write(unsigned cell) { race_cells.write(history, dsm, cell, now(true, 0)); }

  void look(unsigned cell) {
    std::uint64_t value = 0;
    below(5) == 0 ? race_cells.read(history, dsm, cell, value) : race_cells.load(history, words, cell);
  }

  std::filesystem::path folder_;
  std::mt19937_64 random_{now_us()};
  std::uint64_t step_ = 0, previous_ = 0;
};

}  // namespace

const Cells race_cells{.count = cells, .word_of = word_of, .pace_us = 2000};

std::uint64_t wrong_in_race(const std::uint64_t* words, std::uint64_t step) {
  const std::uint64_t value = stamp(words[word_of(own)] >> 48, step, final_tick);
  std::uint64_t wrong = words[entries] != step * racers * (ticks / ticks_a_lock) ? 1 : 0;
  for (unsigned cell = 0; cell < cells; cell++) wrong += words[word_of(cell)] != value ? 1 : 0;
  for (std::uint64_t page = 0; page < bulk_pages; page++) wrong += wrong_in_page(words, page, value);
  return wrong;
}

int race(History& history, const std::string& folder) { return Racer(history, folder).run(); }

}  // namespace audit
