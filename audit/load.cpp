// The mixed workload. A key names a whole page, a word or a counter; words and counters share their pages.
#include <fdsm.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <cmath>
#include <csignal>
#include <cstdio>
#include <map>
#include <optional>
#include <random>
#include <span>
#include <thread>
#include <vector>

#include "sidelines.h"
#include "workloads.h"

namespace audit {
namespace {

constexpr unsigned first_word = 1024, first_guarded = 2048, first_counter = 2080, keys = first_counter + 512;
constexpr unsigned words_a_page = 8, locks = (first_counter - first_guarded) / words_a_page;
constexpr unsigned page_words = FDSM_PAGE_SIZE / 8, most_pages = 3;
constexpr unsigned beacons = 8, first_beacon = first_word - beacons;
constexpr std::int64_t one_cell = 1;
constexpr unsigned spare_records = 2000;  // For operations under way and processes ending.

std::uint64_t offset_of(unsigned key) {
  if (key < first_word) return std::uint64_t{key} * FDSM_PAGE_SIZE;
  const bool counter = key >= first_counter;
  const std::uint64_t word = key - (counter ? first_counter : first_word);
  return (first_word + word / words_a_page) * FDSM_PAGE_SIZE + (word % words_a_page) * 16 + (counter ? 8 : 0);
}

// Word 0 of a page is its value, and the rest follow from that, so a torn or misplaced page shows.
std::uint64_t page_word(unsigned key, std::uint64_t value, unsigned index) {
  return value * (2 * std::uint64_t{index} * (key + 1) + 1);
}

int read_key(History& history, fdsm_t* dsm, Kind kind, unsigned key) {
  return history.call(kind, key, 0, [&](Record& record) {
    std::array<std::uint64_t, page_words> words{};
    const unsigned count = key < first_word ? page_words : 1;
    const int code = fdsm_read(dsm, offset_of(key), words.data(), count * sizeof(words[0]));
    record.value = words[0];
    for (unsigned i = 1; i < count; i++) {
      if (words[i] != page_word(key, words[0], i)) record.value = garbage;
    }
    return code;
  });
}

void sleep_us(unsigned us) { std::this_thread::sleep_for(std::chrono::microseconds(us)); }

// Then the load also interrupts its calls, and goes through a named array, files and timers' threads.
bool is_varied() { return std::getenv("FDSM_AUDIT_VARIED") != nullptr; }

enum class Role : std::uint8_t { caller, mapper, beacon, watcher };

class Client {
 public:
  Client(History& history, const char* socket, bool maps, std::seed_seq& seed, unsigned thinning)
      : history_(history), random_(seed), thinning_(thinning) {
    while (fdsm_attach(socket, &dsm_) != FDSM_OK) sleep_us(100'000);
    if (maps && fdsm_map(dsm_, &base_) != FDSM_OK) throw std::runtime_error(fdsm_last_error());
  }

  // Spreads the history's room over the run, and fills the time between with traffic that is not recorded.
  void run(std::uint64_t from_us, std::uint64_t until_us) {
    constexpr std::uint64_t burst_us = 50'000;  // By the time of day, so that all nodes' bursts collide.
    // Watchers fill a history at their own pace, so a thin load keeps more room than its share.
    const std::uint64_t room = (history_.capacity() - spare_records) / std::min(thinning_, 3U);
    if (is_varied() && vary() != FDSM_OK) return;
    for (std::uint64_t now = 0; (now = now_us()) < until_us;) {
      const auto elapsed = std::max(now - now % burst_us, from_us) - from_us;
      const bool hasty = below(100) == 0;
      fdsm_set_timeout(dsm_, hasty ? 1 + below(20) : 0);
      const bool interrupted = varies(5);
      allow_interrupts(interrupted);
      const int code = history_.used() < room * elapsed / (until_us - from_us) ? operate() : make_noise();
      allow_interrupts(false);
      if (code == FDSM_FENCED) write(pick_word());  // Must be refused too.
      if (code == FDSM_FENCED) return;
      // Only a call that is left in peace can tell whether the node is gone.
      if (code != FDSM_OK && !hasty && (!interrupted || fdsm_sync(dsm_) != FDSM_OK)) return;
    }
    history_.call(Kind::sync, 0, 0, [&](Record&) { return fdsm_detach(dsm_); });
  }

  // Keeps replacing a page that every watcher holds.
  void shine(unsigned key, std::uint64_t until_us, unsigned period_us) {
    while (now_us() < until_us && write_pages(key, 1) == FDSM_OK) sleep_us(period_us);
  }

  // Loads the beacons and makes no call, so that nothing but its lease keeps it from a stale copy. Of quick
  // loads that find one value only the last stays on record, as it is the one that may be stale.
  void watch(std::uint64_t until_us) {
    constexpr std::uint32_t quick_us = 20'000;
    std::array<Record*, beacons> quick{};
    signal(SIGCHLD, SIG_IGN);
    for (unsigned pass = 1; now_us() < until_us; pass++, sleep_us(500 * thinning_)) {
      for (unsigned i = 0; i < beacons; i++) {
        const std::uint64_t start = now_us(), value = word(offset_of(first_beacon + i)),
                            wait = now_us() - start;
        if (wait > quick_us || quick[i] == nullptr || quick[i]->value != value) {
          Record& record = history_.begin(Kind::load, first_beacon + i, value);
          record.start_us = start;
          record.wait_us = static_cast<std::uint32_t>(std::max<std::uint64_t>(wait, quick_us));
          std::atomic_ref(record.code).store(FDSM_OK);
          quick[i] = wait > quick_us ? nullptr : &record;
        } else {
          std::atomic_ref(quick[i]->start_us).store(start);
        }
      }
      if (pass % 2000 == 100) have_child(below(2) * 1'000'000);
    }
  }

 private:
  // The child tries its parent's handle, and may outlive the parent and the node.
  void have_child(unsigned life_us) {
    if (fork() != 0) return;
    history_.speak_for(0);
    history_.call(Kind::inherited, 0, 0,
                  [&](Record&) { return fdsm_write(dsm_, 0, &garbage, sizeof(garbage)); });
    sleep_us(life_us);
    _exit(0);
  }

  int vary() {
    constexpr std::uint64_t cells = std::uint64_t{2} * first_word * page_words;
    fdsm_array_t array{};
    interrupter_.emplace(dsm_);
    return fdsm_array_create(dsm_, "all", FDSM_UINT64, 1, &cells, &array);
  }
  bool varies(unsigned one_in) { return interrupter_ && below(one_in) == 0; }
  void allow_interrupts(bool allowed) {
    if (interrupter_) interrupter_->arm(allowed);
  }
  void on_some_thread(const std::function<void()>& action) { varies(8) ? on_timer_thread(action) : action(); }

  unsigned below(unsigned limit) { return random_() % limit; }
  // A few keys are very hot, and most are so cold that a lost write stays visible.
  unsigned skewed(unsigned limit) {
    return static_cast<unsigned>(std::pow(limit, std::uniform_real_distribution<>()(random_))) - 1;
  }
  unsigned pick_word() { return first_word + skewed(first_guarded - first_word); }
  // The counters in use move on, so that adds of unknown outcome do not pile up and hide a repeat.
  unsigned pick_counter() { return first_counter + (now_us() / 500'000 + below(4)) % (keys - first_counter); }
  bool use_mapping() { return base_ != nullptr && below(4) != 0; }
  std::atomic_ref<std::uint64_t> word(std::uint64_t offset) {
    return std::atomic_ref(static_cast<std::uint64_t*>(base_)[offset / 8]);
  }

  int operate() {
    const unsigned dice = below(100);
    if (dice < 15) return read(skewed(first_word));
    if (dice < 42) return read(pick_word());
    if (dice < 52) return read(pick_counter());
    if (dice < 58) return write_pages(skewed(first_word - most_pages), 1 + below(most_pages));
    if (dice < 76) return write(pick_word());
    if (dice < 90) return add(pick_counter());
    if (dice < 95) return swap(pick_counter());
    if (dice < 96 && base_ != nullptr) return escape(pick_word());
    if (dice < 98) return history_.call(Kind::sync, 0, 0, [&](Record&) { return fdsm_sync(dsm_); });
    return work_under_lock(below(locks));
  }

  int make_noise() {
    const auto offset = offset_of(pick_word()) + FDSM_PAGE_SIZE / 2;
    std::uint64_t seen = 0;
    sleep_us(below(2000 * thinning_));
    if (below(20) == 0) return fdsm_prefetch(dsm_, offset, std::size_t{4} * FDSM_PAGE_SIZE, below(4) == 0);
    if (below(3) != 0) return fdsm_read(dsm_, offset, &seen, sizeof(seen));
    if (!use_mapping()) return fdsm_fetch_add(dsm_, offset, 1, nullptr);
    word(offset)++;
    return FDSM_OK;
  }

  int read(unsigned key) {
    if (key >= first_word && varies(5)) {
      return history_.call(Kind::read, key, 0, [&](Record& record) {
        const auto first = static_cast<std::int64_t>(offset_of(key) / 8);
        return fdsm_array_get(dsm_, "all", FDSM_UINT64, 1, &first, &one_cell, &record.value);
      });
    }
    if (!use_mapping()) return read_key(history_, dsm_, Kind::read, key);
    return history_.call(Kind::load, key, 0, [&](Record& record) {
      if (varies(4)) {
        copy_through_file(&record.value, static_cast<char*>(base_) + offset_of(key), 8);
      } else {
        on_some_thread([&] { record.value = word(offset_of(key)); });
      }
      return FDSM_OK;
    });
  }

  int write(unsigned key) {
    const bool mapped = use_mapping();
    const auto value = history_.unique_value();
    return history_.call(mapped ? Kind::store : Kind::write, key, value, [&](Record&) -> int {
      const auto first = static_cast<std::int64_t>(offset_of(key) / 8);
      if (!mapped && varies(2)) return fdsm_array_put(dsm_, "all", FDSM_UINT64, 1, &first, &one_cell, &value);
      if (!mapped) return fdsm_write(dsm_, offset_of(key), &value, sizeof(value));
      if (key >= first_guarded && varies(2)) {  // A copy may store a word twice, so it needs the lock.
        copy_through_file(static_cast<char*>(base_) + offset_of(key), &value, 8);
      } else {
        on_some_thread([&] { word(offset_of(key)) = value; });
      }
      return FDSM_OK;
    });
  }

  int write_pages(unsigned first, unsigned count) {
    const auto value = history_.unique_value();
    std::vector<std::uint64_t> words;
    std::vector<Record*> records;
    for (unsigned key = first; key < first + count; key++) {
      for (unsigned i = 0; i < page_words; i++) words.push_back(page_word(key, value, i));
      records.push_back(&history_.begin(Kind::write, key, value));
    }
    const int code = fdsm_write(dsm_, offset_of(first), words.data(), std::span(words).size_bytes());
    for (Record* record : records) History::end(*record, code);
    return code;
  }

  int add(unsigned key) {
    const bool mapped = use_mapping();
    return history_.call(mapped ? Kind::processor_add : Kind::add, key, 0, [&](Record& record) -> int {
      if (!mapped) return fdsm_fetch_add(dsm_, offset_of(key), 1, &record.value);
      record.value = word(offset_of(key))++;
      return FDSM_OK;
    });
  }

  int swap(unsigned key) {
    std::uint64_t seen = 0;
    if (const int code = fdsm_read(dsm_, offset_of(key), &seen, sizeof(seen))) return code;
    Record& record = history_.begin(Kind::swap, key, 0, static_cast<std::uint32_t>(seen));
    return History::end(record, fdsm_compare_swap(dsm_, offset_of(key), seen, seen + 1, &record.value));
  }

  // Tries to get round the mapping's protection, and loads from that page, which must be as it was.
  int escape(unsigned key) {
    void* page = static_cast<char*>(base_) + offset_of(key) / FDSM_PAGE_SIZE * FDSM_PAGE_SIZE;
    constexpr int access = PROT_READ | PROT_WRITE, over = MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS;
    const unsigned way = below(5);
    Record& record = history_.begin(Kind::escape, way, 0, way == 0 ? 0 : EPERM);
    const bool failed = way == 0   ? madvise(page, FDSM_PAGE_SIZE, MADV_DONTNEED) != 0
                        : way == 1 ? madvise(page, FDSM_PAGE_SIZE, MADV_REMOVE) != 0
                        : way == 2 ? mprotect(page, FDSM_PAGE_SIZE, access) != 0
                        : way == 3 ? munmap(page, FDSM_PAGE_SIZE) != 0
                                   : mmap(page, FDSM_PAGE_SIZE, access, over, -1, 0) == MAP_FAILED;
    record.value = failed ? errno : 0;
    History::end(record, FDSM_OK);
    return read(key);
  }

  int work_under_lock(unsigned lock) {
    const int code = history_.call(Kind::lock, lock, 0, [&](Record&) { return fdsm_lock(dsm_, lock); });
    if (code != FDSM_OK && code != FDSM_HOLDER_DIED) return code;
    fdsm_set_timeout(dsm_, 0);
    allow_interrupts(false);
    const unsigned key = first_guarded + lock * words_a_page;
    read(key);
    sleep_us(below(10) == 0 ? 40'000 : 500);
    read(key);
    write(key);
    if (below(200) == 0) {
      History::end(history_.begin(Kind::quit, 0), FDSM_OK);
      raise(SIGKILL);
    }
    read(key);
    return history_.call(Kind::unlock, lock, 0, [&](Record&) { return fdsm_unlock(dsm_, lock); });
  }

  History& history_;
  std::mt19937_64 random_;
  unsigned thinning_;
  fdsm_t* dsm_ = nullptr;
  void* base_ = nullptr;
  std::optional<Interrupter> interrupter_;
};

}  // namespace

int load(History& history, const char* socket, unsigned id, unsigned seconds, unsigned seed,
         unsigned thinning) {
  constexpr std::uint64_t grace_us = 3'000'000;
  const auto from = now_us(), until = from + seconds * std::uint64_t{1'000'000};
  struct Child {
    std::uint16_t process;
    Role role;
  };
  std::map<pid_t, Child> children;
  std::uint16_t processes = 0;
  const auto start = [&](Role role) {
    history.speak_for(++processes);
    const pid_t pid = fork();
    if (pid < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      std::seed_seq sequence{seed, id, unsigned{processes}};
      Client client(history, socket, role == Role::mapper || role == Role::watcher, sequence, thinning);
      if (role == Role::beacon) {
        client.shine(first_beacon + id, until, std::max(100'000U, seconds * 750));  // So that histories last.
      } else if (role == Role::watcher && is_varied()) {
        on_timer_thread([&] { client.watch(until); });
      } else if (role == Role::watcher) {
        client.watch(until);
      } else {
        client.run(from, until);
      }
      _exit(0);
    }
    children[pid] = {processes, role};
  };
  for (unsigned i = 0; i < (id % 3 == 0 ? 4U : 2U); i++) start(i % 2 == 1 ? Role::mapper : Role::caller);
  if (id < beacons) start(Role::beacon);
  start(Role::watcher);

  for (; !children.empty() && now_us() < until + grace_us; sleep_us(20'000)) {
    int status = 0;
    const pid_t pid = waitpid(-1, &status, WNOHANG);
    if (pid <= 0) continue;
    const Child child = children.extract(pid).mapped();
    if (now_us() >= until) continue;
    history.speak_for(child.process);
    History::end(history.begin(Kind::ended, 0, status), FDSM_OK);
    start(child.role);
  }
  for (const auto& [pid, child] : children) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
  std::printf("%u records from %u processes\n", history.used(), unsigned{processes});
  return history.used() > 0 ? 0 : 1;
}

int sweep(History& history, const char* socket) {
  fdsm_t* dsm = nullptr;
  if (fdsm_attach(socket, &dsm) != FDSM_OK) throw std::runtime_error(fdsm_last_error());
  fdsm_set_timeout(dsm, 20'000);
  for (unsigned key = 0; key < keys; key++) {
    if (read_key(history, dsm, Kind::sweep, key) != FDSM_OK) throw std::runtime_error(fdsm_last_error());
  }
  return fdsm_detach(dsm);
}

}  // namespace audit
