#include "storage/disk_store.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <iterator>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include "storage/doubt.h"
#include "system/fd.h"
#include "system/spin.h"

namespace fdsm::storage {
namespace {

bool lacks_memory(const std::exception& error) {
  const auto* system = dynamic_cast<const std::system_error*>(&error);
  return system != nullptr ? system->code() == std::errc::not_enough_memory
                           : dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
}

using Clock = std::chrono::steady_clock;

/// The thread starts on so many bytes of requests without waiting for their commit, or the end of the turn.
constexpr std::uint64_t submit_bytes = 128 << 10;
/// A frame that no commit waits for is written once it is this long. A shorter one wastes more in padding.
constexpr std::uint64_t write_behind = 256 << 10;
/// A round ends after so many bytes or requests, so that an early commit does not wait for all later writes.
constexpr std::uint64_t round_bytes = 4 << 20;
constexpr std::size_t round_requests = 2048;
/// Each takes memory twice while it is read. The node can also pass one lot on while the next is read.
constexpr std::size_t loads_at_once = 256;
/// Free segments that do not go back to the file system.
constexpr std::size_t kept_spares = 2;
/// That is 5.6 GiB an hour, and hardly delays a commit.
constexpr std::size_t scrubs_a_period = 8;
/// While pages are being loaded, each search for damage is followed by a rest so many times as long. The
/// slower the disk, and the more keepers share it, the less they then read.
constexpr int rest_among_loads = 40;
/// A log that is hardly used is spared the ring's megabyte.
constexpr std::uint64_t commits_before_ring = 128;
/// One hole can take both the ring and its frames, so their sketches go to the other file this soon.
constexpr auto outline_lag = std::chrono::milliseconds{250};
constexpr auto stalled_pause = std::chrono::milliseconds{100};
constexpr auto name_check_pause = std::chrono::milliseconds{250};
/// Emptying a segment wins at least a quarter of one, so at this pace compaction keeps up with any writer.
constexpr std::uint64_t bytes_per_compaction = Geometry{}.segment_size / 4;
/// A busy log may waste what it has written lately, up to its live data and this much. Most of what
/// compaction would copy out of young segments is about to be erased, and copying it slows saves by a third.
constexpr std::uint64_t most_leeway = 64 << 20;

/// The memory that a request holds while it waits.
std::uint64_t weight(const Request& request) {
  const auto* put = std::get_if<request::Put>(&request);
  if (put == nullptr) return sizeof request;
  std::uint64_t bytes = sizeof request + put->extent.bytes.size + put->handles.size() * sizeof(ExtentPage);
  for (const ExtentReceipts& listed : put->extent.receipts) bytes += listed.receipts.size() * sizeof(Receipt);
  return bytes;
}

template <class Items>
void move_onto(Items& to, auto&& from) {
  std::ranges::move(from, std::back_inserter(to));
  from.clear();
}

/// The thread that waits for the disk. Its public calls are for the node's thread, and never wait for it.
class DiskThread {
 public:
  DiskThread(Catalogue catalogue, DiskLimits limits)
      : catalogue_(std::move(catalogue)),
        next_trim_(Clock::now() + limits.chore_period),
        limits_(limits),
        event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
    if (event_.get() < 0) throw std::system_error(errno, std::generic_category(), "cannot make an eventfd");
    publish_usage();
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  [[nodiscard]] int fd() const { return event_.get(); }

  void submit(std::vector<Request>& requests, std::uint64_t bytes) {
    std::unique_lock lock(mutex_);
    const std::uint64_t backlog = backlog_ += bytes;
    move_onto(queue_, requests);
    if (backlog > limits_.backlog) {
      stall("the disk is too slow: " + std::to_string(limits_.backlog >> 20) +
            " MiB are waiting for it; it goes on by itself once they are written");
    }
    if (!failure_.empty()) refuse(queue_);
    lock.unlock();
    wake_.notify_one();
  }

  Completions take_completions() {
    watch();
    if (!announced_.load(std::memory_order_acquire)) return {};
    const std::scoped_lock lock(mutex_);
    eventfd_t count = 0;
    ::eventfd_read(event_.get(), &count);
    announced_ = false;
    return std::exchange(done_, {});
  }

  [[nodiscard]] std::string failure() const {
    const std::scoped_lock lock(mutex_);
    return failure_.empty() ? stall_ : failure_ + "; mend the disk, and restart the node";
  }
  [[nodiscard]] bool in_doubt() const { return in_doubt_; }
  [[nodiscard]] Usage usage() const { return {live_bytes_, disk_bytes_}; }

 private:
  // Savers steer round a disk that hangs, so its backlog may never reach the limit.
  void watch() {
    const Clock::time_point now = Clock::now();
    if (now - looked_at_ < limits_.silence / 100) return;
    // Time in which the whole process stood still says nothing about the disk.
    silent_for_ += std::min<Duration>(now - std::exchange(looked_at_, now), limits_.silence / 10);
    const std::scoped_lock lock(mutex_);
    if (std::exchange(steps_seen_, steps_) != steps_ || idle_) silent_for_ = {};
    if (silent_for_ > limits_.silence && stall_.empty()) {
      stall("the disk has not answered for " + std::to_string(limits_.silence / std::chrono::seconds{1}) +
            " s; it goes on by itself once it does");
    }
  }

  /// False if the store is to stop.
  bool stall_a_moment(const std::stop_token& stop, std::string reason) {
    std::unique_lock lock(mutex_);
    stall(std::move(reason));
    wake_.wait_for(lock, stop, stalled_pause, [] { return false; });
    return !stop.stop_requested();
  }

  // Files that were deleted or replaced still take writes, which no start would find.
  void await_names(const std::stop_token& stop) {
    while (Clock::now() >= names_due_) {
      try {
        catalogue_.check_names();
        names_due_ = Clock::now() + name_check_pause;
      } catch (const std::system_error& error) {
        if (!stall_a_moment(stop, std::string{error.what()} + "; move it back, or restart the node")) throw;
      }
    }
  }

  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "fdsm-disk");
    catalogue_.when_full([&](const std::system_error& error) {
      if (lacks_memory(error)) return false;
      return stall_a_moment(stop, std::string{error.what()} + "; it goes on by itself once " +
                                      (lacks_room(error) ? "there is room" : "the disk can be read"));
    });
    try {
      if (catalogue_.log().outline_needs_room()) catalogue_.sync();
      while (take_round(stop)) {
        await_names(stop);
        if (!round_.empty()) do_round();
        tidy();
        publish_usage();
      }
      while (catalogue_.log().fill_outline()) {
      }
      catalogue_.sync();
    } catch (const std::exception& error) {
      // The disk is sound, so this ends the node, whose next start reads its log again.
      if (lacks_memory(error)) throw;
      const std::scoped_lock lock(mutex_);
      fail(error.what());
      refuse(round_);
      refuse(queue_);
    }
    catalogue_.forbid_quick_start();
  }

  bool take_round(const std::stop_token& stop) {
    std::unique_lock lock(mutex_, std::defer_lock);
    spin_.wait([this] { return untidy_ || in_bulk_ || backlog_ != 0; },
               [&] {
                 lock.lock();
                 if (queue_.empty()) resume();
                 idle_ = true;
                 if (!untidy_)
                   wake_.wait_until(lock, stop, std::min({next_trim_, outline_due_, names_due_, search_due_}),
                                    [this] { return !queue_.empty(); });
                 idle_ = false;
               });
    ++steps_;
    for (; !queue_.empty() && round_weight_ < round_bytes && round_.size() < round_requests;
         queue_.pop_front())
      round_weight_ += weight(round_.emplace_back(std::move(queue_.front())));
    return failure_.empty() && (!round_.empty() || !stop.stop_requested());
  }

  void do_round() {
    for (const Request& request : round_) catalogue_.apply(request);
    if (auto tickets = catalogue_.commit(); !tickets.empty()) {
      ++commits_;
      outline_due_ = std::min(outline_due_, Clock::now() + outline_lag);
      const std::scoped_lock lock(mutex_);
      if (failure_.empty()) move_onto(done_.tickets, tickets);
      announce();
    }
    for (std::vector<Completions::Load> loads; !(loads = catalogue_.load(loads_at_once)).empty();) {
      loading_until_ = Clock::now() + limits_.chore_period;
      const std::scoped_lock lock(mutex_);
      ++steps_;
      move_onto(done_.loads, loads);
      announce();
    }
    const std::uint64_t bytes = std::exchange(round_weight_, 0);
    in_bulk_ = bytes >= submit_bytes;
    if (backlog_ == bytes && catalogue_.log().unwritten_bytes() >= write_behind)
      catalogue_.log().write_frame();
    backlog_ -= bytes;
    written_ += bytes;
    compaction_credit_ = 1 + bytes / bytes_per_compaction;
    round_.clear();
    catalogue_.finish_round();
  }

  // A short step at a time, between rounds.
  void tidy() {
    Log& log = catalogue_.log();
    if (Clock::now() >= outline_due_) {
      outline_due_ = Clock::time_point::max();
      log.sync_outline();
    }
    if (commits_ >= commits_before_ring) {
      commits_ = 0;
      log.make_ring();
    }
    do {
      untidy_ =
          log.compact_one(std::min({std::max(written_, written_before_), log.live_bytes(), most_leeway}));
    } while (untidy_ && compaction_credit_-- > 1);
    compaction_credit_ = 0;

    fewest_spares_ = std::min(fewest_spares_, log.spare_segments());
    const bool chores = Clock::now() >= next_trim_;
    if (chores) {
      scrubs_left_ = std::min(log.segments_in_use(), scrubs_a_period);
      surplus_ = std::max(fewest_spares_, kept_spares) - kept_spares;
      log.settle();
      catalogue_.sync();
      fewest_spares_ = log.spare_segments();
      next_trim_ = Clock::now() + limits_.chore_period;
      written_before_ = std::exchange(written_, 0);
      untidy_ = filling_outline_ = checking_ = true;
    }
    filling_outline_ = filling_outline_ && log.fill_outline();
    if (surplus_ > 0) surplus_ = log.trim(1) == 1 ? surplus_ - 1 : 0;
    search_for_damage();
    if (log.news_of_damage()) doubt_.note_damage(log);
    if (chores) doubt_.review(log);
    in_doubt_ = doubt_.lasts();
    if (log.news_of_damage() || (log.damaged() && (chores || !log.any_spoilt())) ||
        (chores && !log.lost().empty()))
      mend();
    untidy_ =
        untidy_ || surplus_ > 0 || filling_outline_ || search_due_ <= Clock::now() || log.any_in_doubt();
  }

  void search_for_damage() {
    Log& log = catalogue_.log();
    const Clock::time_point began = Clock::now();
    if (began >= std::min(rested_at_, loading_until_)) {
      checking_ = checking_ && (backlog_ != 0 || log.check_one());
      if (scrubs_left_ > 0 || log.any_in_doubt()) catalogue_.scrub_one();
      if (scrubs_left_ > 0) --scrubs_left_;
      rested_at_ = began + rest_among_loads * (Clock::now() - began);
    } else if (log.any_in_doubt()) {
      catalogue_.scrub_one();
    }
    search_due_ =
        checking_ || scrubs_left_ > 0 ? std::min(rested_at_, loading_until_) : Clock::time_point::max();
  }

  void mend() {
    std::optional<Spoilt> spoilt = catalogue_.mend();
    if (!spoilt) return;
    const std::scoped_lock lock(mutex_);
    done_.spoilt = std::move(spoilt);
    announce();
  }

  void publish_usage() {
    live_bytes_ = catalogue_.log().live_bytes();
    disk_bytes_ = catalogue_.log().disk_bytes();
  }

  // These need the mutex.
  void announce() {
    if (!announced_.exchange(true)) ::eventfd_write(event_.get(), 1);
  }

  void fail(std::string reason) {
    if (!failure_.empty()) return;
    failure_ = std::move(reason);
    announce_state(false);
  }

  void stall(std::string reason) {
    if (failure_.empty() && std::exchange(stall_, std::move(reason)).empty()) announce_state(false);
  }

  void resume() {
    if (!std::exchange(stall_, {}).empty()) announce_state(true);
  }

  void announce_state(bool works) {
    done_.resumed = works;
    done_.failed = !works;
    announce();
  }

  void refuse(auto& requests) {
    for (const Request& request : requests) {
      if (const auto* load = std::get_if<request::Load>(&request)) {
        done_.loads.push_back({load->token, std::nullopt});
        announce();
      }
    }
    requests.clear();
  }

  // The disk thread's own.
  Catalogue catalogue_;
  std::vector<Request> round_;
  std::uint64_t round_weight_ = 0;
  Spin spin_;
  bool in_bulk_ = false;  ///< The node then needs the processor more than a quick answer.
  bool untidy_ = false;
  std::uint64_t commits_ = 0;  ///< Since the ring was last asked for.
  std::uint64_t compaction_credit_ = 0;
  std::uint64_t written_ = 0;  ///< In this period between trims, and in the last.
  std::uint64_t written_before_ = 0;
  std::size_t fewest_spares_ = 0;
  std::size_t surplus_ = 0;
  Clock::time_point next_trim_;
  Clock::time_point outline_due_ = Clock::time_point::max();
  Clock::time_point names_due_;
  Clock::time_point search_due_ = Clock::time_point::max();
  Clock::time_point rested_at_;
  Clock::time_point loading_until_;
  std::size_t scrubs_left_ = 0;
  Doubt doubt_;
  bool filling_outline_ = false;
  bool checking_ =
      false;  ///< What the start did not read. The first period is left to those who wait for the node.

  // The node thread's own.
  Clock::time_point looked_at_ = Clock::now();
  std::uint64_t steps_seen_ = 0;
  Duration silent_for_{};

  // Shared.
  const DiskLimits limits_;
  const Fd event_;
  std::atomic<bool> announced_ = false;
  std::atomic<bool> in_doubt_ = false;
  std::atomic<std::uint64_t> backlog_ = 0;
  std::atomic<std::uint64_t> live_bytes_ = 0;
  std::atomic<std::uint64_t> disk_bytes_ = 0;

  // Under the mutex, which is never held while waiting for the disk.
  mutable std::mutex mutex_;
  std::condition_variable_any wake_;
  std::deque<Request> queue_;
  Completions done_;
  bool idle_ = false;
  std::uint64_t steps_ = 0;
  std::string failure_;  ///< For good.
  std::string stall_;    ///< Until the queue has been worked off.

  std::jthread thread_;
};

class DiskStore final : public Store {
 public:
  DiskStore(Catalogue catalogue, std::size_t handles_taken, DiskLimits limits)
      : handles_(handles_taken), thread_(std::move(catalogue), limits) {}
  ~DiskStore() override { submit(); }

  void put(const Extent& extent, std::span<Handle> handles) override {
    if (std::ranges::count(handles, Handle{}) == 0) return;
    std::vector<Handle> fresh(handles.size());
    for (std::size_t index = 0; index < handles.size(); ++index) {
      if (handles[index] == Handle{}) handles[index] = fresh[index] = Handle{handles_.take()};
    }
    add(request::Put{extent, std::move(fresh)});
  }
  void erase(Handle handle) override {
    if (requests_.empty() || !std::holds_alternative<request::Erase>(requests_.back()))
      note(request::Erase{});
    std::vector<Handle>& erased = std::get<request::Erase>(requests_.back()).handles;
    erased.push_back(handle);
    if (erased.size() == Extent::most_pages) submit();
    handles_.give_back(raw(handle));
  }
  void set_aside(Handle handle, const PageVersion& subject) override {
    add(request::SetAside{handle, subject});
  }
  void put_seal(ShardId shard, Generation sealed, const Era& era, const Starts& starts,
                const Moves& moves) override {
    add(Seal{shard, sealed, era, starts, moves});
  }
  void put_record(ShardId shard, const Record& record) override {
    add(request::PutRecord{shard, std::make_unique<Record>(record)});
  }
  void put_handovers(const std::vector<NodeId>& hosts) override {
    add(request::PutHandovers{hosts});
    submit();
  }
  void commit(std::uint64_t ticket) override {
    add(request::Commit{ticket});
    submit();
  }
  void load(std::uint64_t token, Handle handle) override {
    add(request::Load{token, handle});
    awaited_ = true;
  }

  [[nodiscard]] int fd() const override { return thread_.fd(); }
  Completions take_completions() override {
    if (std::exchange(awaited_, false)) submit();
    return thread_.take_completions();
  }
  [[nodiscard]] std::string failure() const override { return thread_.failure(); }
  [[nodiscard]] bool in_doubt() const override { return thread_.in_doubt(); }
  [[nodiscard]] Usage usage() const override { return thread_.usage(); }

 private:
  void note(Request request) { weight_ += weight(requests_.emplace_back(std::move(request))); }
  void add(Request request) {
    note(std::move(request));
    if (weight_ >= submit_bytes || requests_.size() >= loads_at_once) submit();
  }
  void submit() {
    if (!requests_.empty()) thread_.submit(requests_, std::exchange(weight_, 0));
  }

  SlotPool handles_;
  std::vector<Request> requests_;
  std::uint64_t weight_ = 0;
  bool awaited_ = false;  ///< Nothing else is worth waking the thread for: it goes with the next commit.
  DiskThread thread_;
};

}  // namespace

Opened start_disk_store(Catalogue catalogue, DiskLimits limits, Broken broken, std::uint64_t place) {
  catalogue.forbid_quick_start();
  Recovered recovered = catalogue.recover(broken);
  if (broken != Broken::rebuild) catalogue.allow_quick_start(place);
  auto store = std::make_unique<DiskStore>(std::move(catalogue), recovered.versions.size(), limits);
  return {std::move(store), std::move(recovered)};
}

}  // namespace fdsm::storage
