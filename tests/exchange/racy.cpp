// Ranks exchange drawn strips, and any thread may break the habit at any moment. A ledger outside the block
// says which stores to a page have begun and which are over, so each load is checked against real time.
//
//   racy barriers|waits SEED FOLDER     goes on until FOLDER/stop exists. All ranks run on one machine
#include <fcntl.h>
#include <fdsm.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <functional>
#include <random>
#include <thread>
#include <vector>

namespace {

using Word = std::uint64_t;
using Random = std::mt19937_64;

constexpr Word page_words = FDSM_PAGE_SIZE / sizeof(Word);
/// A page's last word is kept for a flag.
constexpr Word cell_words = page_words - 1;
constexpr Word stretch_rounds = 64;

fdsm_t* dsm = nullptr;
/// It changes only while no alarm is set.
std::function<void()> on_alarm;

Word mix(Word a, Word b, Word c = 0) {
  Word value = (a * 0x9e3779b97f4a7c15 + b) * 0xbf58476d1ce4e5b9 + c;
  value = (value ^ (value >> 29)) * 0x94d049bb133111eb;
  return value ^ (value >> 32);
}

[[noreturn]] void fail(const std::string& what) {
  fmt::print("WRONG: rank {}: {}\n", fdsm_rank(dsm), what);
  ::_exit(1);
}

void check(int code) {
  if (code == FDSM_OK) return;
  fmt::print("a call failed: {}\n", fdsm_last_error());
  ::_exit(1);
}

/// For a call that may be interrupted.
void insist(const auto& call) {
  int code = call();
  while (code == FDSM_UNAVAILABLE || code == FDSM_UNKNOWN) code = call();
  check(code);
}

/// A version changes every word, a few, one byte or nothing, or goes back to earlier values or to zeros.
Word cell(Word page, Word word, Word version) {
  if (version == 0) return 0;
  switch (mix(page, version / 24) % 6) {
    case 0:
      return mix(page, word, (version + word) / 97);
    case 1:
      return word == page % cell_words ? version % 251 << 24 : 0;
    case 2:
      return version % 3 == 0 ? 0 : mix(page, word, version % 3);
    case 3:
      return mix(page, word, version / 3);
    default:
      return mix(page, word, version);
  }
}

struct Strip {
  Word first = 0;
  Word end = 0;
  [[nodiscard]] Word any(Random& random) const { return first + random() % (end - first); }
};

/// A part is what one rank does. Each has strips for even and odd rounds, some with a page between them.
struct Part {
  std::array<std::vector<Strip>, 2> stored;
  struct Source {
    Word part = 0;
    std::array<std::vector<Strip>, 2> loaded{};
  };
  std::vector<Source> sources;
  Strip all;
  Strip field;  ///< It follows those, and other ranks seldom touch it.

  [[nodiscard]] Word flag(Word round) const { return stored[round % 2].back().end * page_words - 1; }
};

std::vector<Part> draw_parts(Word seed, Word count) {
  Random random{seed};
  std::vector<Part> parts(count);
  Word next = 1;  // The first page has the sum.
  for (Part& part : parts) {
    part.all.first = next;
    const Word strips = 1 + random() % 3;
    for (std::vector<Strip>& stored : part.stored) {
      for (Word made = 0; made < strips; ++made) {
        stored.push_back({next, next + 1 + random() % (random() % 5 == 0 ? 12 : 4)});
        next = stored.back().end + random() % 3;
      }
    }
    part.all.end = next;
    part.field = {next, next + 1 + random() % 200};
    next = part.field.end;
  }
  const auto join = [&](Word from, Word to) {
    Part::Source& source = parts[to].sources.emplace_back(from);
    for (const Word side : {0, 1}) {
      for (const Strip strip : parts[from].stored.at(side)) {
        if (random() % 5 == 0) continue;
        source.loaded.at(side).push_back(random() % 3 == 0 ? Strip{strip.any(random), strip.end} : strip);
      }
    }
  };
  for (Word one = 1; one < count; ++one) {
    const Word anchor = random() % one;
    for (Word other = 0; other < one; ++other) {
      if (other == anchor || random() % count < 3) join(one, other), join(other, one);
    }
  }
  return parts;
}

/// The block, and what is known of it. Any thread may call it.
class Checked {
 public:
  Checked(Word* words, Word pages) : words_(words), pages_(pages) {}

  /// Collective. Ranks of an earlier attempt may still be using theirs.
  void open_ledger(const std::filesystem::path& folder) {
    Word name = std::random_device{}();
    check(fdsm_broadcast(dsm, &name, sizeof name, 0));
    const int file = ::open((folder / fmt::format("ledger-{}", name)).c_str(), O_RDWR | O_CREAT, 0600);
    const std::size_t bytes = pages_ * sizeof(Entry);
    if (::ftruncate(file, static_cast<off_t>(bytes)) != 0) fail("no ledger");
    ledger_ = static_cast<Entry*>(::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    ::close(file);
  }
  [[nodiscard]] Word version(Word page) const { return ledger_[page].over; }
  void assume(Word page, Word version) const { ledger_[page].begun = ledger_[page].over = version; }

  /// Does nothing while another thread stores there.
  void store(Word page, bool by_call = false) const {
    Word last = ledger_[page].over;
    if (!ledger_[page].begun.compare_exchange_strong(last, last + 1)) return;
    std::array<Word, cell_words> cells{};
    for (Word word = 0; word < cell_words; ++word) cells.at(word) = cell(page, word, last + 1);
    if (by_call) check(fdsm_write(dsm, page * FDSM_PAGE_SIZE, cells.data(), sizeof cells));
    for (Word word = 0; !by_call && word < cell_words; ++word)
      at(page * page_words + word).store(cells.at(word), std::memory_order_release);
    ledger_[page].over = last + 1;
  }

  void load(Word page, bool by_call = false) const {
    std::array<Word, cell_words> cells{};
    const Word oldest = ledger_[page].over;
    if (by_call) check(fdsm_read(dsm, page * FDSM_PAGE_SIZE, cells.data(), sizeof cells));
    // Stores go upwards, so no word may be older than one that was loaded before it.
    for (Word word = cell_words; !by_call && word-- > 0;)
      cells.at(word) = at(page * page_words + word).load();
    const Word newest = ledger_[page].begun;
    for (Word word = cell_words, version = oldest; word-- > 0;) {
      while (version <= newest && cell(page, word, version) != cells.at(word)) ++version;
      if (version <= newest) continue;
      Word stale = oldest;
      while (stale > 0 && cell(page, word, stale) != cells.at(word)) --stale;
      fail(fmt::format("page {} word {} is {:x}, perhaps of version {}, and not of {} to {}", page, word,
                       cells.at(word), stale, oldest, newest));
    }
  }

  void add_to_sum() const {
    const Word least = ledger_[0].over;
    ++ledger_[0].begun;
    const Word found = at(0).fetch_add(1);
    if (found < least || found >= ledger_[0].begun)
      fail(fmt::format("the sum is {}, after {}", found, least));
    ++ledger_[0].over;
  }

  /// Only if that needs no fault, so that a right which has outlived its time is found, and no plan is upset.
  void touch_quietly(Word page) const {
    constexpr int present = 63;
    constexpr int write_protected = 57;
    Word entry = 0;
    const auto place = reinterpret_cast<std::uintptr_t>(words_) / FDSM_PAGE_SIZE + page;
    if (::pread(page_table_, &entry, sizeof entry, static_cast<off_t>(place * sizeof entry)) <= 0) return;
    if ((entry >> present & 1) == 0) return;
    load(page);
    if ((entry >> write_protected & 1) == 0) store(page);
  }

  [[nodiscard]] std::atomic_ref<Word> at(Word place) const { return std::atomic_ref{words_[place]}; }

 private:
  struct alignas(64) Entry {
    std::atomic<Word> begun;
    std::atomic<Word> over;
  };

  Word* words_;
  Word pages_;
  Entry* ledger_ = nullptr;
  int page_table_ = ::open("/proc/self/pagemap", O_RDONLY);
};

/// All ranks draw the same for a stretch of rounds.
struct Mood {
  Mood(Word seed, Word stretch) : shift(mix(seed, stretch / 16) % 2) {
    Random random{mix(seed, stretch, 1)};
    rarity = std::array<Word, 6>{0, 0, 400, 100, 30, 8}.at(random() % 6);
    only_whim = random() % 2 == 0 ? random() : 0;
    prowls = random() % 2 == 0;
    sums = random() % 4 == 0;
    interrupts = random() % 6 == 0;
    alarmed = interrupts || random() % 3 == 0;
    ending = random() % 12;
  }
  Word shift;   ///< Of the parts among the ranks.
  Word rarity;  ///< Of whims. Zero for none.
  Word only_whim;
  bool prowls;
  bool sums;
  bool interrupts;
  bool alarmed;  ///< A signal's handler touches the block.
  Word ending;
};

class Rank {
 public:
  Rank(bool waits, Word seed, std::filesystem::path folder, Word* words)
      : waits_(waits),
        seed_(seed),
        folder_(std::move(folder)),
        parts_(draw_parts(seed, static_cast<Word>(fdsm_ranks(dsm)))),
        block_(words, parts_.back().field.end),
        versions_(parts_.back().field.end) {
    check(fdsm_protect(dsm, "versions", versions_.data(), versions_.size() * sizeof(Word)));
    restore();
  }

  /// False after the last.
  bool go_through_stretch() {
    const Mood mood{seed_, stretch_++};
    const Part& part = parts_[(self_ + mood.shift) % parts_.size()];
    {
      const std::jthread prowler{[&, seed = random_()](const std::stop_token& token) {
        for (Random random{seed}; mood.prowls && !token.stop_requested();) {
          prowl(part, mood, random);
          if (mood.rarity != 0 && random() % mood.rarity == 0) wait_out_of_turn(part, random);
          std::this_thread::sleep_for(std::chrono::microseconds{random() % 300});
        }
      }};
      on_alarm = [&, seed = random_()] {
        Random random{mix(seed, ++alarms_)};
        mood.interrupts ? void(fdsm_interrupt(dsm)) : prowl(part, mood, random);
      };
      ::ualarm(mood.alarmed ? 1500 : 0, 1500);
      for (Word made = 0; made < stretch_rounds; ++made) go_round(part, mood, ++round_);
      ::ualarm(0, 0);
    }
    bool stop = std::filesystem::exists(folder_ / "stop");
    check(fdsm_broadcast(dsm, &stop, sizeof stop, 0));
    if (block_.at(0) != block_.version(0)) fail("the sum has lost a term");
    for (Word page = 0; page < versions_.size(); ++page) versions_[page] = block_.version(page);
    if (mood.ending == 0) check(fdsm_checkpoint(dsm, round_));
    if (mood.ending == 1) check(fdsm_checkpoint_start(dsm, round_));
    if (mood.ending > 8) check(fdsm_step(dsm, round_));
    Word imported = 0;
    check(fdsm_counter(dsm, "pages_imported", &imported));
    check(fdsm_allreduce(dsm, &imported, 1, FDSM_UINT64, FDSM_SUM));
    if (self_ == 0) fmt::print("round {} is over, with {} pages imported\n", round_.load(), imported);
    if (mood.ending == 3) ::mlockall(MCL_CURRENT | MCL_FUTURE);
    if (mood.ending == 4) ::munlockall();
    if (mood.ending == 2 && stretch_ % 2 == 0) restore();
    return !stop;
  }

 private:
  void restore() {
    Word round = 0;
    check(fdsm_restore(dsm, &round));
    round_ = round;
    block_.open_ledger(folder_);
    for (Word page = 0; self_ == 0 && page < versions_.size(); ++page) block_.assume(page, versions_[page]);
    check(fdsm_barrier(dsm));
    stretch_ = std::max(stretch_, round / stretch_rounds);
    if (block_.at(0) != block_.version(0))
      fail(
          fmt::format("the sum is {} at step {}, and not {}", block_.at(0).load(), round, block_.version(0)));
    const Part& own = parts_[self_];
    for (Word page = own.all.first; page < own.field.end; ++page) block_.load(page);
    check(fdsm_barrier(dsm));
  }

  [[nodiscard]] Word page_of_a_source(const Part& part, Random& random) const {
    return parts_[part.sources[random() % part.sources.size()].part].all.any(random);
  }

  void prowl(const Part& part, const Mood& mood, Random& random) const {
    for (int looks = 0; looks < 4; ++looks) block_.touch_quietly(page_of_a_source(part, random));
    block_.touch_quietly(part.all.any(random));
    block_.touch_quietly(parts_[random() % parts_.size()].field.any(random));
    if (mood.rarity != 0 && random() % (4 * mood.rarity) == 0) touch_out_of_turn(part, random(), random);
  }

  /// For a flag that is raised already.
  void wait_out_of_turn(const Part& part, Random& random) const {
    const Word round = round_;
    const Word flag = parts_[part.sources[random() % part.sources.size()].part].flag(round);
    if (round > 2) insist([&] { return fdsm_wait_at_least(dsm, flag * sizeof(Word), round - 2); });
  }

  void touch_out_of_turn(const Part& part, Word whim, Random& random) const {
    switch (whim % 7) {
      case 3:
        return block_.load(parts_[random() % parts_.size()].field.any(random));
      case 4:
        return block_.store(parts_[random() % parts_.size()].field.any(random));
      case 0:
        return block_.store(page_of_a_source(part, random));
      case 1:
        return block_.load(page_of_a_source(part, random));
      case 2:
        return block_.load(parts_[random() % parts_.size()].all.any(random));
      default:
        return block_.store(part.all.any(random));
    }
  }

  /// True if the rank is to leave out what comes next.
  bool give_way_to_whim(const Part& part, const Mood& mood) {
    block_.touch_quietly(page_of_a_source(part, random_));
    block_.touch_quietly(part.all.any(random_));
    if (mood.rarity == 0 || random_() % mood.rarity != 0) return false;
    const Word whim = mood.only_whim != 0 ? mood.only_whim : random_();
    const Word page = random_() % 2 == 0 ? page_of_a_source(part, random_) : part.all.any(random_);
    // An interrupt leaves the outcome of most calls open.
    switch (mood.interrupts ? whim % 9 : whim % 14) {
      case 0:
        return true;
      case 1:
        std::this_thread::sleep_for(std::chrono::microseconds{random_() % 4000});
        break;
      case 9:
        block_.load(page, true);
        break;
      case 10:
        block_.store(page, true);
        break;
      case 11:
        check(fdsm_prefetch(dsm, page * FDSM_PAGE_SIZE, FDSM_PAGE_SIZE, random_() % 2 == 0));
        break;
      case 12:
        check(fdsm_sync(dsm));
        break;
      case 13:
        touch_in_child(part);
        break;
      default:
        touch_out_of_turn(part, whim / 14, random_);
    }
    return false;
  }

  void touch_in_child(const Part& part) {
    const pid_t child = ::fork();
    if (child == 0) {
      for (int touches = 0; touches < 4; ++touches) touch_out_of_turn(part, random_(), random_);
      ::_exit(0);
    }
    ::waitpid(child, nullptr, 0);
  }

  void go_round(const Part& part, const Mood& mood, Word round) {
    for (const Strip strip : part.stored.at(round % 2)) {
      if (give_way_to_whim(part, mood)) continue;
      for (Word page = strip.first; page < strip.end; ++page) block_.store(page);
    }
    block_.at(part.flag(round)).store(round);
    std::ignore = give_way_to_whim(part, mood);
    if (!waits_) insist([] { return fdsm_barrier(dsm); });
    for (const Part::Source& source : part.sources) {
      const Word flag = parts_[source.part].flag(round);
      if (waits_) insist([&] { return fdsm_wait_at_least(dsm, flag * sizeof(Word), round); });
      if (waits_ && block_.at(flag) < round) fail("a wait has ended early");
      for (const Strip strip : source.loaded.at(round % 2)) {
        if (give_way_to_whim(part, mood)) continue;
        for (Word page = strip.first; page < strip.end; ++page) block_.load(page);
      }
    }
    if (round % 16 == 0)
      for (Word page = part.field.first; page < part.field.end; ++page) block_.store(page);
    if (mood.sums && round % 4 == 0) block_.add_to_sum();
  }

  bool waits_;
  Word seed_;
  std::filesystem::path folder_;
  Word self_ = static_cast<Word>(fdsm_rank(dsm));
  Random random_{mix(seed_, self_)};
  std::vector<Part> parts_;
  Checked block_;
  std::vector<Word> versions_;  ///< Of each page, at the last checkpoint.
  std::atomic<Word> round_ = 0;
  std::atomic<Word> alarms_ = 0;
  Word stretch_ = 0;
};

}  // namespace

int main(int count, char** arguments) {
  if (count != 4) return 2;
  (void)std::setvbuf(stdout, nullptr, _IOLBF, 0);
  check(fdsm_attach(nullptr, &dsm));
  void* base = nullptr;
  check(fdsm_map(dsm, &base));
  fmt::print("rank {} is process {}\n", fdsm_rank(dsm), ::getpid());
  (void)std::signal(SIGALRM, [](int) {
    const int error = errno;
    on_alarm();
    errno = error;
  });
  const bool waits = std::string_view{arguments[1]} == "waits";
  Rank rank{waits, std::stoull(arguments[2]), arguments[3], static_cast<Word*>(base)};
  while (rank.go_through_stretch()) continue;
  return fdsm_detach(dsm);
}
