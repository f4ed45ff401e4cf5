// Keeps account of the time that this node's ranks spend waiting for it.
#pragma once

#include <map>
#include <span>

#include "core/profile.h"

namespace fdsm {

/// One thread's wait, which has just ended.
struct Delay {
  Stall stall = Stall::call;
  /// The rank's other threads are taken to be idle meanwhile, as they are around a barrier. Otherwise the
  /// thread's time counts as a share of all that the rank's threads did.
  bool whole_rank = false;
  Time since{};
};

/// A rank may have several processes, and its time runs while it has any.
class Timesheet {
 public:
  void join(std::uint32_t rank, int pid, Time now);
  void leave(std::uint32_t rank, int pid, Time now);
  void charge(std::uint32_t rank, const Delay& delay, Time now);
  /// For waits for other ranks that the node hears of only afterwards.
  void charge_unseen(std::uint32_t rank, Duration waited, Time now);
  void charge_fault(std::uint32_t rank, PageId page, Access access, Time since, Time now);

  /// Since the last clear(), without the waits that have not ended.
  [[nodiscard]] Profile read(Time now);
  void clear(Time now);
  /// Since the rank last joined with no other process there, whatever has been cleared. Without `starved`.
  [[nodiscard]] RankTimes times_of(std::uint32_t rank, Time now);
  /// The oldest first.
  [[nodiscard]] std::span<const int> processes_of(std::uint32_t rank) const {
    return accounts_.contains(rank) ? std::span{accounts_.at(rank).pids} : std::span<const int>{};
  }

 private:
  /// A stretch of a rank's life, short enough for the number of its busy threads to be steady.
  struct Slice {
    Time began{};
    Time last_delay_ended{};
    Time whole_until{};
    std::array<Duration, stall_kinds> whole{};
    std::array<Duration, stall_kinds> threads{};
    Duration polling{};
  };
  struct Account {
    std::uint32_t rank = 0;
    std::vector<int> pids;
    Duration processor_time{};
    Slice slice;
  };

  void close_slice(Account& account, Time now);
  void sample(FaultSample fault);

  std::map<std::uint32_t, Account> accounts_;
  std::map<std::uint32_t, RankTimes> times_;
  Profile profile_;
  /// One fault is sampled in each stride of their summed time.
  static constexpr Duration first_stride = std::chrono::microseconds{100};
  Duration stride_ = first_stride;
  Duration unsampled_{};
};

}  // namespace fdsm
