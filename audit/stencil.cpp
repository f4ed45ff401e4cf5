// A time-stepped job that forms habits and then breaks them. What a serial run holds in each word at each
// round is a formula, so every load is compared with it.
#include <dlfcn.h>

#include <array>
#include <cinttypes>
#include <cstdio>
#include <filesystem>
#include <thread>
#include <vector>

#include "rank.h"
#include "workloads.h"

namespace audit {
namespace {

constexpr std::uint64_t rounds_a_step = 8, steps_a_phase = 12, entries_a_round = 10;
// The block, in words: two fields that take turns, pages that a lock guards, the last step, flags, and a
// trail of pages that each step extends into untouched memory.
constexpr std::uint64_t cells = 80 * page_words, ledger = 2 * cells, ledger_pages = 3;
constexpr std::uint64_t last_step = ledger + ledger_pages * page_words, flags = last_step + page_words;
constexpr std::uint64_t trail = 512 * page_words, trail_pages = 3500;

std::uint64_t place(std::uint64_t round, std::uint64_t i) { return round % 2 * cells + i % cells; }

// Patches of a field compress well or not at all, and change wholly, hardly, back and forth, or not at all.
std::uint64_t cell(std::uint64_t round, std::uint64_t i) {
  if (round == 0) return 0;
  switch (i / 1500 % 9) {
    case 0:
      return round;
    case 2:
      return mix(round / 16, i);
    case 4:
      return i % page_words == round % page_words ? 1 : 0;
    case 6:
      return round / 2 % 2 * i;
    case 7:
      return mix(0, i ^ (round / 2 % 2));
    default:
      return mix(round, i);
  }
}

enum class Meeting : std::uint8_t { barrier, stored_flag, written_flag };

struct Phase {
  explicit Phase(std::uint64_t step) : number(step / steps_a_phase) {}
  std::uint64_t pick(std::initializer_list<std::uint64_t> choices) {
    return choices.begin()[mix(number, ++picks) % choices.size()];
  }

  std::uint64_t number, picks = 0;
  Meeting meeting = static_cast<Meeting>(pick({0, 0, 0, 1, 1, 2}));
  std::uint64_t shift =
      pick({0, 300, 300, 1801, 2222, 5000});  // Of the ranks' parts. 0 aligns them to pages.
  std::uint64_t halo = pick({1, 701, 701, 1402});
  std::uint64_t threads = pick({1, 1, 3});
  std::uint64_t flag_spacing = pick({1, page_words});
  bool meets_before_checkpoint = pick({0, 1}) != 0;
  bool locks = pick({0, 0, 0, 1}) != 0;
  bool overlaps = pick({0, 1}) != 0;
};

// What a serial run holds at a checkpoint.
class Serial {
 public:
  explicit Serial(std::uint64_t step) : step_(step) {
    for (std::uint64_t earlier = 0; earlier < step; earlier++) {
      if (Phase(earlier).locks) entries_ += entries_a_round * rounds_a_step;
    }
  }

  std::uint64_t operator[](std::uint64_t word) const {
    const std::uint64_t round = step_ * rounds_a_step;
    if (word < ledger) return step_ == 0 ? 0 : cell(round - word / cells, word % cells);
    if (word % page_words != 0) return 0;
    if (word < last_step) return entries_;
    const std::uint64_t page = (word - trail) / page_words;
    return page < std::min(step_, trail_pages) ? step_ - (step_ - 1 - page) % trail_pages : 0;
  }

 private:
  std::uint64_t step_, entries_ = 0;
};

class Stencil : Rank {
 public:
  using Rank::Rank;

  int run(const std::string& stop) {
    auto step = restore();
    survey(step);
    while (words[last_step] == 0 || step < words[last_step]) {
      advance(step);
      if (step % ranks == number) words[trail + step % trail_pages * page_words] = step + 1;
      if (number == 0 && std::filesystem::exists(stop)) words[last_step] = step + 1;
      // Before an upgrade, it runs with a library that lacks the call.
      if (Phase(step++).overlaps && dlsym(RTLD_DEFAULT, "fdsm_checkpoint_start") != nullptr) {
        start_checkpoint(step);
      } else {
        checkpoint(step);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
    survey(step);
    return fdsm_detach(dsm);
  }

 private:
  // A wrong word goes on record at once, as the rank may be killed at any moment.
  void expect(std::uint64_t word, std::uint64_t wanted, std::uint64_t round) {
    const std::uint64_t found = std::atomic_ref(words[word]).load(std::memory_order_relaxed);
    if (found == wanted || complained_.exchange(true)) return;
    note(round, 1);
    std::fprintf(stderr, "rank %u, round %" PRIu64 ": word %" PRIu64 " is %" PRIx64 ", not %" PRIx64 "\n",
                 number, round, word, found, wanted);
  }

  void note(std::uint64_t round, std::uint64_t wrong) {
    History::end(history.begin(Kind::round, number, wrong, static_cast<std::uint32_t>(round)), FDSM_OK);
  }

  void survey(std::uint64_t step) {
    const Serial serial(step);
    const std::uint64_t round = step * rounds_a_step;
    for (std::uint64_t word = 0; word < last_step; word++) expect(word, serial[word], round);
    for (std::uint64_t near = 0; near < 5; near++) {
      const std::uint64_t word = trail + (step + trail_pages - 2 + near) % trail_pages * page_words;
      expect(word, serial[word], round);
    }
    note(round, 0);
    require(Kind::barrier, fdsm_barrier(dsm));
  }

  void advance(std::uint64_t step) {
    const Phase phase(step);
    const std::uint64_t end = (step + 1) * rounds_a_step;
    for (std::uint64_t round = step * rounds_a_step; round < end; round++) {
      std::vector<std::jthread> others;
      for (unsigned thread = 1; thread < phase.threads; thread++) {
        others.emplace_back([&, thread] { work(phase, round, thread); });
      }
      work(phase, round, 0);
      others.clear();
      if (round + 1 < end || phase.meets_before_checkpoint) meet(phase, round + 1);
    }
    note(end, 0);
    complained_ = false;
  }

  void work(const Phase& phase, std::uint64_t round, unsigned thread) {
    const auto edge = [&](std::uint64_t part) {
      return cells + phase.shift + part * cells / (ranks * phase.threads);
    };
    const std::uint64_t from = edge(number * phase.threads + thread),
                        to = edge(number * phase.threads + thread + 1);
    // Late in a phase, a rank now and then reads much more than it used to, or less.
    const bool late = round / rounds_a_step % steps_a_phase >= steps_a_phase * 2 / 3;
    const std::uint64_t whim = late ? mix(round, number) % 16 : 2;
    const std::uint64_t reach = (phase.meeting == Meeting::barrier ? 2 : 1) * (cells / ranks);
    const std::uint64_t halo = whim == 0 ? reach : whim == 1 ? 0 : std::min(phase.halo, reach);
    for (auto i = from - halo; i < to + halo; i++) expect(place(round, i), cell(round, i % cells), round);
    for (auto i = from; i < to; i++) words[place(round + 1, i)] = cell(round + 1, i % cells);
    for (std::uint64_t entry = number; phase.locks && entry < entries_a_round; entry += ranks) {
      if (entry / ranks % phase.threads == thread) make_entry(round);
    }
  }

  void make_entry(std::uint64_t round) {
    require(Kind::lock, fdsm_lock(dsm, 1));
    const std::uint64_t entries = words[ledger];
    for (std::uint64_t word = ledger; word < last_step; word += page_words) {
      expect(word, entries, round);
      words[word]++;
    }
    require(Kind::unlock, fdsm_unlock(dsm, 1));
  }

  void meet(const Phase& phase, std::uint64_t round) {
    if (phase.meeting == Meeting::barrier) return require(Kind::barrier, fdsm_barrier(dsm));
    const auto flag = [&](unsigned rank) { return flags + rank % ranks * phase.flag_spacing; };
    if (phase.meeting == Meeting::stored_flag) {
      std::atomic_ref(words[flag(number)]).store(round, std::memory_order_release);
    } else {
      require(Kind::write, fdsm_write(dsm, flag(number) * 8, &round, sizeof(round)));
    }
    for (const unsigned neighbour : {number + 1, number + ranks - 1}) {
      require(Kind::read, fdsm_wait_at_least(dsm, flag(neighbour) * 8, round));
    }
  }

  std::atomic<bool> complained_ = false;
};

}  // namespace

int stencil(History& history, const std::string& stop) { return Stencil(history).run(stop); }

std::uint64_t wrong_in_stencil(std::span<const std::uint64_t> block, std::uint64_t step) {
  const Serial serial(step);
  std::uint64_t wrong = 0;
  for (std::uint64_t word = 0; word < block.size(); word++) {
    if ((word < last_step || word >= trail) && block[word] != serial[word]) wrong++;
  }
  return wrong;
}

}  // namespace audit
