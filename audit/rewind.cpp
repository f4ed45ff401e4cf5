// A job that tempts a restore to keep the wrong bytes. Its pages are rewritten in parts, often or seldom, and
// differently each time that a step is tried. It also restores with no failure, and keeps opening new shards.
#include <array>
#include <cinttypes>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <thread>
#include <utility>
#include <vector>

#include "rank.h"
#include "workloads.h"

namespace audit {
namespace {

// Each megabyte begins with a plot of pages, and each page has four slices.
constexpr std::uint64_t plots = 240, plot_words = 256 * page_words, steps_a_plot = 3;
constexpr std::uint64_t slice_words = page_words / 4, entries_a_step = 8;
// After them come the last step, two pages that a lock guards, and for each step the try that made it.
constexpr std::uint64_t last_step = plots * plot_words, ledger = last_step + page_words;
constexpr std::uint64_t tries = last_step + plot_words;

std::uint64_t one_of(std::uint64_t bits, std::initializer_list<std::uint64_t> choices) {
  return choices.begin()[bits % choices.size()];
}

struct Slice {
  explicit Slice(std::uint64_t word) : word(word) {}

  // The last step up to that one which wrote it, or 0.
  std::uint64_t written_by(std::uint64_t step) const {
    const std::uint64_t since = (step + word / slice_words) % period;
    return step >= since + opening ? step - since : 0;
  }

  // In most plots one rank stays. In others the writer changes at each step, or each page has several.
  unsigned writer(std::uint64_t step, unsigned ranks) const {
    return (plot + one_of(mix(plot, 1), {0, 0, 0, 0, step, word / slice_words})) % ranks;
  }

  // New bytes, the same as ever, zeros, or two contents in turn.
  std::uint64_t value(std::uint64_t step, std::uint64_t trial, std::uint64_t i) const {
    const std::uint64_t fresh = mix(step, trial);
    const std::uint64_t seed =
        one_of(mix(page, 2), {fresh, fresh, fresh, 1, fresh % 2 * fresh, fresh % 2 + 1});
    return step == 0 ? 0 : seed * (2 * (word + i) + 1);
  }

  std::uint64_t word, page = word / page_words, plot = word / plot_words;
  std::uint64_t opening = 1 + plot * steps_a_plot, period = one_of(mix(page / 4, 0), {1, 4, 9, 9, 41, 41});
};

std::vector<Slice> all_slices() {
  std::vector<Slice> slices;
  for (std::uint64_t plot = 0; plot < plots; plot++) {
    const std::uint64_t size = (plot < 8 || plot % 32 == 0 ? 150 : 4) * page_words;
    for (std::uint64_t word = 0; word < size; word += slice_words)
      slices.emplace_back(plot * plot_words + word);
  }
  return slices;
}

class Rewinder : Rank {
 public:
  using Rank::Rank;

  int run(const std::filesystem::path& folder) {
    go_back();
    while (words[last_step] == 0 || step_ < words[last_step]) {
      step_++;
      rewrite();
      if (number == 0 && std::filesystem::exists(folder / "stop")) words[last_step] = step_;
      meet();
      look([&](const Slice& slice) { return is_mine(slice, 1) && slice.page % 16 < 5; });
      note(Kind::state);
      if (whim(0) % 12 == 0) {
        const std::uint64_t saved = step_ - 1;
        go_back();
        wrong_ = step_ != saved ? 1 : 0;
        note(Kind::survey);
      } else if (mix(step_ / 8, 0) % 3 == 0) {
        checkpoint(step_);
      } else {
        start_checkpoint(step_);
        if (number == 0) strike(folder / "victim");
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
    look([](const Slice&) { return true; });
    note(Kind::state);
    return fdsm_detach(dsm);
  }

 private:
  // Every rank has the same, and another when the step is tried again.
  std::uint64_t whim(unsigned question) const { return mix(mix(trial_, step_), question); }
  bool is_mine(const Slice& slice, unsigned shift) const {
    return (slice.writer(step_, ranks) + shift) % ranks == number;
  }
  void meet() const { require(Kind::barrier, fdsm_barrier(dsm)); }

  // Kills the node whose pid is in that file. From outside, one seldom hits a checkpoint that is half saved.
  static void strike(const std::filesystem::path& file) {
    pid_t victim = 0;
    if (std::ifstream(file) >> victim && victim > 1) kill(victim, SIGKILL);
    if (victim != 0) std::filesystem::remove(file);
  }

  // Reading everything would take from the survivors what they have kept, so most restores are followed by
  // less. A wrong word that is missed now stays until a later step reads it.
  void go_back() {
    step_ = restore();
    trial_ = attempt() << 32 | ++restores_;
    const std::uint64_t manner = whim(1) % 4;
    look([&](const Slice& slice) { return manner == 3 || (manner != 2 && is_mine(slice, manner)); });
    expect(tries + step_ + 1, 0);
    expect(ledger, step_ * ranks * entries_a_step);
    note(Kind::survey);
    meet();
  }

  void rewrite() {
    if (number == 0) words[tries + step_] = trial_;
    for (const Slice& slice : slices_) {
      if (slice.written_by(step_) != step_ || !is_mine(slice, 0)) continue;
      if (mix(whim(2), slice.plot) % 2 == 0) compare(slice, step_ - 1);
      std::array<std::uint64_t, slice_words> bytes{};
      for (std::uint64_t i = 0; i < slice_words; i++) bytes.at(i) = slice.value(step_, trial_, i);
      if (mix(whim(3), slice.word) % 1500 == 0) {
        require(Kind::write, fdsm_write(dsm, slice.word * 8, bytes.data(), sizeof(bytes)));
      } else {
        std::ranges::copy(bytes, words + slice.word);
      }
    }
    for (std::uint64_t entry = 0; entry < entries_a_step; entry++) {
      require(Kind::lock, fdsm_lock(dsm, 1));
      expect(ledger + page_words, words[ledger]++);
      words[ledger + page_words]++;
      require(Kind::unlock, fdsm_unlock(dsm, 1));
    }
  }

  // Also at the plot that opens next, which a try that was undone may have written.
  template <class Choice>
  void look(Choice is_chosen) {
    for (const Slice& slice : slices_) {
      if (slice.opening <= step_ + 2 && is_chosen(slice)) compare(slice, step_);
    }
  }

  void compare(const Slice& slice, std::uint64_t step) {
    const std::uint64_t made = slice.written_by(step), trial = words[tries + made];
    const std::uint64_t unit = slice.value(made, trial, 0), stride = slice.value(made, trial, 1) - unit;
    for (std::uint64_t i = 0; i < slice_words; i++) expect(slice.word + i, unit + i * stride);
  }

  // The first wrong word goes on record at once, as the rank may be killed at any moment.
  void expect(std::uint64_t word, std::uint64_t wanted) {
    const std::uint64_t found = std::atomic_ref(words[word]).load(std::memory_order_relaxed);
    if (found == wanted || wrong_++ > 0) return;
    History::end(history.begin(Kind::survey, number, 1, static_cast<std::uint32_t>(step_)), FDSM_OK);
    std::fprintf(stderr, "rank %u, step %" PRIu64 ": word %" PRIu64 " is %" PRIx64 ", not %" PRIx64 "\n",
                 number, step_, word, found, wanted);
  }

  void note(Kind kind) {
    const auto step = static_cast<std::uint32_t>(kind == Kind::survey ? step_ : 0);
    History::end(history.begin(kind, number, std::exchange(wrong_, 0), step), FDSM_OK);
  }

  const std::vector<Slice> slices_ = all_slices();
  std::uint64_t step_ = 0, trial_ = 0, restores_ = 0, wrong_ = 0;
};

}  // namespace

int rewinder(History& history, const std::string& folder) { return Rewinder(history).run(folder); }

}  // namespace audit
