// A ring of ranks that exchange strips, and break their pattern at random. Every word that is loaded is
// checked.
//
//   wayward barriers|waits STOP_FILE     a rank, which goes on until that file exists
//   wayward monitor SOCKET RANKS         a process outside the job
#include <fdsm.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <random>
#include <span>
#include <thread>
#include <vector>

namespace {

using Word = std::uint64_t;

constexpr Word page_words = FDSM_PAGE_SIZE / sizeof(Word);
const Word strip_pages = std::getenv("SMALL_STRIPS") != nullptr ? 3 : 19;
/// Two strips, then a page for the rank's clock.
const Word rank_pages = 2 * strip_pages + 1;
/// Each page ends with a tick, which is stored at any time, and a flag. Only a strip's last flag is used.
constexpr Word cell_words = page_words - 2;
constexpr Word rounds_a_report = 64;

Word mix(Word a, Word b, Word c = 0) {
  Word value = (a * 0x9e3779b97f4a7c15 + b) * 0xbf58476d1ce4e5b9 + c;
  value = (value ^ (value >> 29)) * 0x94d049bb133111eb;
  return value ^ (value >> 32);
}

void require(bool holds, const char* what, Word place, Word found) {
  if (holds) return;
  fmt::print("WRONG: {}: page {} word {} is {:x}\n", what, place / page_words, place % page_words, found);
  ::_exit(1);
}

void check(int code) {
  if (code == FDSM_OK) return;
  fmt::print("a call failed: {}\n", fdsm_last_error());
  ::_exit(1);
}

Word page_at(Word rank, Word round, Word page) {
  return (rank * rank_pages + round % 2 * strip_pages + page) * page_words;
}
Word flag_at(Word rank, Word round) { return page_at(rank, round, strip_pages) - 1; }
Word clock_at(Word rank) { return page_at(rank, 0, 2 * strip_pages); }
Word tick_at(Word rank, Word time) {
  return page_at(rank, 0, mix(rank, time) % (2 * strip_pages)) + cell_words;
}
Word cell(Word place, Word round) { return round == 0 ? 0 : round << 32 | mix(place, round) >> 32; }

/// All ranks can tell what any of them does in a round. Every other stretch keeps to the pattern.
enum class Whim : std::uint8_t { short_strip, no_load, far_load, tick, sync, read, barrier, checkpoint };
bool has(Whim whim, Word rank, Word round) {
  return round / (2 * rounds_a_report) % 2 == 1 && mix(static_cast<Word>(whim), rank, round) % 24 == 0;
}
Word pages_written(Word rank, Word round) {
  return has(Whim::short_strip, rank, round) ? mix(rank, round) % strip_pages : strip_pages;
}

class Block {
 public:
  explicit Block(const char* socket) {
    check(fdsm_attach(socket, &dsm_));
    void* base = nullptr;
    check(fdsm_map(dsm_, &base));
    words_ = static_cast<Word*>(base);
  }

  [[nodiscard]] fdsm_t* dsm() const { return dsm_; }
  [[nodiscard]] Word load(Word place) const { return std::atomic_ref{words_[place]}.load(); }
  void store(Word place, Word value) const {
    std::atomic_ref{words_[place]}.store(value, std::memory_order_release);
  }
  [[nodiscard]] Word read(Word place) const {
    Word value = 0;
    check(fdsm_read(dsm_, place * sizeof value, &value, sizeof value));
    return value;
  }

  void tick(Word rank) const {
    const Word time = load(clock_at(rank)) + 1;
    store(tick_at(rank, time), time);
    store(clock_at(rank), time);
  }
  /// No meeting orders this with the store, so only a coherent memory passes.
  void check_tick(Word rank) const {
    const Word time = load(clock_at(rank));
    const Word found = load(tick_at(rank, time));
    require(found >= time, "a stale tick", tick_at(rank, time), found);
  }

  void write_strip(Word rank, Word round) const {
    for (Word page = 0; page < pages_written(rank, round); ++page) {
      const Word first = page_at(rank, round, page);
      for (Word place = first; place < first + cell_words; ++place) store(place, cell(place, round));
    }
    store(flag_at(rank, round), round);
  }
  void check_strip(Word rank, Word round, bool by_call) const {
    for (Word page = 0; page < strip_pages; ++page) {
      Word written = round;
      while (written > 0 && page >= pages_written(rank, written)) written -= std::min<Word>(written, 2);
      const Word first = page_at(rank, round, page);
      for (Word place = first; place < first + cell_words; ++place) {
        const Word found = by_call && place == first && page % 8 == 0 ? read(place) : load(place);
        require(found == cell(place, written), "a stale cell", place, found);
      }
    }
  }

 private:
  fdsm_t* dsm_ = nullptr;
  Word* words_ = nullptr;
};

void go_round(const Block& block, bool waits, Word round) {
  fdsm_t* const dsm = block.dsm();
  const auto self = static_cast<Word>(fdsm_rank(dsm));
  const auto ranks = static_cast<Word>(fdsm_ranks(dsm));
  block.write_strip(self, round);
  if (has(Whim::sync, self, round)) check(fdsm_sync(dsm));
  if (!waits) check(fdsm_barrier(dsm));
  for (const Word other : {(self + 1) % ranks, (self + ranks - 1) % ranks}) {
    if (waits) check(fdsm_wait_at_least(dsm, flag_at(other, round) * sizeof(Word), round));
    if (!has(Whim::no_load, self, round)) block.check_strip(other, round, has(Whim::read, self, round));
    if (has(Whim::tick, self, round)) block.tick(self);
    if (has(Whim::tick, other, round)) block.check_tick(other);
  }
  if (!waits && has(Whim::far_load, self, round)) block.check_strip(mix(self, round) % ranks, round, false);
  if (has(Whim::barrier, 0, round)) check(fdsm_barrier(dsm));
  if (has(Whim::checkpoint, 0, round))
    check(round % 2 == 0 ? fdsm_checkpoint(dsm, round) : fdsm_checkpoint_start(dsm, round));
}

void be_rank(bool waits, const std::filesystem::path& stop_file) {
  const Block block{nullptr};
  fdsm_t* const dsm = block.dsm();
  Word round = 0;
  check(fdsm_restore(dsm, &round));
  const int self = fdsm_rank(dsm);
  fmt::print("rank {} is process {}\n", self, ::getpid());

  std::atomic<bool> unruly = false;
  const std::jthread prowler{[&](const std::stop_token& token) {
    for (; !token.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds{3})) {
      if (unruly) block.check_tick(static_cast<Word>((self + 1) % fdsm_ranks(dsm)));
    }
  }};
  for (bool stop = false; !stop;) {
    go_round(block, waits, ++round);
    if (round % rounds_a_report != 0) continue;
    unruly = round / rounds_a_report % 4 == 3;
    stop = std::filesystem::exists(stop_file);
    check(fdsm_broadcast(dsm, &stop, sizeof stop, 0));
    Word pushed = 0;
    check(fdsm_counter(dsm, "pages_pushed", &pushed));
    Word imported = 0;
    check(fdsm_counter(dsm, "pages_imported", &imported));
    if (self == 0)
      fmt::print("round {} is over, with {} pages pushed, {} imported\n", round, pushed, imported);
  }
}

[[noreturn]] void be_monitor(const char* socket, Word ranks) {
  const Block block{socket};
  std::mt19937_64 random{std::random_device{}()};
  for (Word looks = 1;; ++looks) {
    const Word rank = random() % ranks;
    const Word place = page_at(rank, random(), random() % strip_pages) + random() % cell_words;
    const Word found = looks % 2 == 0 ? block.load(place) : block.read(place);
    require(found == cell(place, found >> 32), "a cell that was never stored", place, found);
    const Word later = looks % 4 < 2 ? block.load(place) : block.read(place);
    require(later >= found, "a cell that went back", place, later);
    block.check_tick(rank);
    if (looks == 16) fmt::print("the monitor has looked\n");
  }
}

}  // namespace

int main(int count, char** values) {
  const std::span arguments(values, static_cast<std::size_t>(count));
  (void)std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string_view role = arguments[1];
  if (role == "monitor") be_monitor(arguments[2], std::strtoull(arguments[3], nullptr, 10));
  be_rank(role == "waits", arguments[2]);
}
