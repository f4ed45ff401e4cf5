// A drawn job that changes the block in every way. Each rank keeps a plain model of all of it, and compares
// the block with that after every restore. Usage: test-whole-moment SEED STOP_FILE
#include <fdsm.h>
#include <fmt/format.h>

#include <atomic>
#include <cstdlib>
#include <filesystem>
#include <random>
#include <thread>
#include <vector>

namespace {

using Word = std::uint64_t;
constexpr Word page_words = 512;

void check(int status) {
  if (status != FDSM_OK) {
    fmt::print(stderr, "a call failed: {}\n", fdsm_last_error());
    std::exit(1);
  }
}

struct Change {
  enum class Way { store, threads_store, add, write, fetch_add } way;
  Word rank, word, count, value;
};

class Job {
 public:
  Job(fdsm_t* dsm, Word seed) : dsm_(dsm), seed_(seed), rank_(fdsm_rank(dsm)), ranks_(fdsm_ranks(dsm)) {
    void* base = nullptr;
    check(fdsm_map(dsm, &base));
    block_ = static_cast<Word*>(base);
    std::mt19937_64 random(seed);
    tile_ = (1 + random() % 700) * page_words + random() % 2 * 100;
    strip_ = 1 + random() % (3 * page_words);
    has_variable_ = random() % 3 == 0;
    calls_ = random() % 2 == 0;
    model_.resize(tiles() + ranks_ * tile_);
  }

  void run(const char* stop_file) {
    if (has_variable_) check(fdsm_protect(dsm_, "counted", &counted_, sizeof counted_));
    Word step = 0;
    check(fdsm_restore(dsm_, &step));
    for (Word done = 1; done <= step; done++) model(changes(done));
    if (has_variable_ && counted_ != step) wrong(step, "the variable", counted_, step);
    // A rank that has read all holds no page alone, so in most attempts each checks only a part.
    const Word part = model_.size() / ranks_ + 1, turn = (rank_ + step % 2) % ranks_;
    compare(step, turn * part, std::min(model_.size(), (turn + 1) * part));
    check(fdsm_barrier(dsm_));
    if (rank_ == 0) fmt::print("restored {}\n", step), std::fflush(stdout);
    while (step % 16 != 0 || !is_told_to_stop(stop_file)) {
      const std::vector<Change> due = changes(counted_ = ++step);
      for (const Change& change : due) {
        if (change.rank == rank_) make(change);
      }
      model(due);
      check(fdsm_barrier(dsm_));
      const Word next = strips() + (rank_ + 1) % ranks_ * strip_room;
      compare(step, next, next + strip_);
      if (step % 7 == rank_) compare(step, 0, strips());
      check(fdsm_barrier(dsm_));
      check(fdsm_step(dsm_, step));
    }
    compare(step, 0, model_.size());
    check(fdsm_barrier(dsm_));
  }

 private:
  static constexpr Word sums = 2 * page_words, roaming = 12 * page_words, strip_room = 3 * page_words;
  static constexpr Word strips() { return sums + roaming; }
  [[nodiscard]] Word tiles() const { return strips() + ranks_ * strip_room; }

  [[nodiscard]] bool is_told_to_stop(const char* file) const {
    bool told = std::filesystem::exists(file);
    check(fdsm_broadcast(dsm_, &told, sizeof told, 0));
    return told;
  }

  [[nodiscard]] std::vector<Change> changes(Word step) const {
    using enum Change::Way;
    std::mt19937_64 random(seed_ * 1'000'003 + step);
    // Some changes bring back what was there before, or zeros.
    const auto value = [&] { return random() % 3 == 0 ? step % 2 : random(); };
    std::vector<Change> all;
    for (Word rank = 0; rank < ranks_; rank++) {
      all.push_back({store, rank, strips() + rank * strip_room, strip_, value()});
      const Word first = random() % tile_, writer = (rank + step / 40) % ranks_;
      all.push_back({random() % 4 == 0 ? threads_store : store, writer, tiles() + rank * tile_ + first,
                     std::min(tile_ - first, random() % (60 * page_words)), value()});
      if (random() % 2 == 0) all.push_back({add, rank, random() % page_words, 1, random()});
      if (calls_ && random() % 9 == 0) all.push_back({fetch_add, rank, page_words + rank % 2, 1, random()});
    }
    for (Word word = sums; word < strips(); word += page_words / 2) {
      if (random() % 8 == 0)
        all.push_back({calls_ && random() % 4 == 0 ? write : store, random() % ranks_, word, 200, value()});
    }
    return all;
  }

  static void fill(Word* words, const Change& change) {
    for (Word n = 0; n < change.count; n++) words[n] = change.value * (n + 1);
  }

  void make(const Change& change) {
    Word* words = block_ + change.word;
    switch (change.way) {
      case Change::Way::store:
        return fill(words, change);
      case Change::Way::threads_store:
        return std::thread(fill, words, change).join();
      case Change::Way::add:
        return void(std::atomic_ref(*words) += change.value);
      case Change::Way::fetch_add:
        return check(fdsm_fetch_add(dsm_, change.word * sizeof(Word), change.value, nullptr));
      case Change::Way::write:
        std::vector<Word> bytes(change.count);
        fill(bytes.data(), change);
        return check(fdsm_write(dsm_, change.word * sizeof(Word), bytes.data(), change.count * sizeof(Word)));
    }
  }

  void model(const std::vector<Change>& changes) {
    for (const Change& change : changes) {
      if (change.way == Change::Way::add || change.way == Change::Way::fetch_add) {
        model_[change.word] += change.value;
      } else {
        fill(&model_[change.word], change);
      }
    }
  }

  void compare(Word step, Word first, Word end) const {
    for (Word word = first; word < end; word++) {
      if (const Word seen = block_[word]; seen != model_[word])
        wrong(step, fmt::format("word {} of page {}", word % page_words, word / page_words), seen,
              model_[word]);
    }
  }

  [[noreturn]] void wrong(Word step, const std::string& what, Word seen, Word right) const {
    fmt::print(stderr, "WRONG at step {}, rank {}: {} is {:x}, not {:x}\n", step, rank_, what, seen, right);
    std::_Exit(3);
  }

  fdsm_t* dsm_;
  Word seed_, rank_, ranks_;
  Word* block_ = nullptr;
  Word tile_ = 0, strip_ = 0, counted_ = 0;
  bool has_variable_ = false, calls_ = false;
  std::vector<Word> model_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  fdsm_t* dsm = nullptr;
  check(fdsm_attach(nullptr, &dsm));
  Job(dsm, std::stoull(argv[1])).run(argv[2]);
  check(fdsm_detach(dsm));
}
