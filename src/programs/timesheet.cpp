#include "programs/timesheet.h"

#include <algorithm>
#include <ctime>
#include <numeric>
#include <utility>

#include "system/spin.h"

namespace fdsm {
namespace {

// Ending one takes a system call for each of the rank's processes.
constexpr Duration slice_length = std::chrono::milliseconds{100};
constexpr std::size_t most_samples = 1024;

/// Processes that have gone, or that this node cannot see, count for nothing.
Duration processor_time_of(std::vector<int> pids) {
  std::ranges::sort(pids);
  pids.erase(std::ranges::unique(pids).begin(), pids.end());
  Duration sum{};
  for (const int pid : pids) {
    clockid_t clock{};
    timespec time{};
    if (pid > 0 && ::clock_getcpuclockid(pid, &clock) == 0 && ::clock_gettime(clock, &time) == 0)
      sum += std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
  }
  return sum;
}

Duration sum_of(const std::array<Duration, stall_kinds>& times) {
  return std::accumulate(times.begin(), times.end(), Duration{});
}

}  // namespace

void Timesheet::join(std::uint32_t rank, int pid, Time now) {
  if (!accounts_.contains(rank)) times_[rank] = {};
  Account& account =
      accounts_.try_emplace(rank, Account{.rank = rank, .slice = {now, now, now}}).first->second;
  close_slice(account, now);
  account.pids.push_back(pid);
  account.processor_time = processor_time_of(account.pids);
}

void Timesheet::leave(std::uint32_t rank, int pid, Time now) {
  Account& account = accounts_.at(rank);
  close_slice(account, now);
  account.pids.erase(std::ranges::find(account.pids, pid));
  account.processor_time = processor_time_of(account.pids);
  if (account.pids.empty()) accounts_.erase(rank);
}

void Timesheet::charge(std::uint32_t rank, const Delay& delay, Time now) {
  Account& account = accounts_.at(rank);
  Slice& slice = account.slice;
  const Duration length = now - std::max(delay.since, slice.whole_until);
  (delay.whole_rank ? slice.whole : slice.threads).at(raw(delay.stall)) += length;
  if (delay.whole_rank) {
    slice.whole_until = now;
  } else if (delay.stall != Stall::fault) {
    slice.polling += std::min(length, Spin::usual_window);
  }
  slice.last_delay_ended = now;
  if (now - slice.began >= slice_length) close_slice(account, now);
}

void Timesheet::charge_unseen(std::uint32_t rank, Duration waited, Time now) {
  // A part may lie in slices that are closed, and was taken for computing there.
  RankTimes& own = times_.at(rank);
  const Duration earlier = std::max(
      std::min(waited - (now - accounts_.at(rank).slice.began), own.total - sum_of(own.stalled)), Duration{});
  own.stalled.at(raw(Stall::other_ranks)) += earlier;
  profile_.stalled.at(raw(Stall::other_ranks)) += earlier;
  charge(rank, {Stall::other_ranks, true, now - waited}, now);
}

void Timesheet::charge_fault(std::uint32_t rank, PageId page, Access access, Time since, Time now) {
  charge(rank, {.stall = Stall::fault, .since = since}, now);
  sample({page, rank, access, now - since});
  while (profile_.samples.size() >= most_samples) {
    stride_ *= 2;
    for (const FaultSample& fault : std::exchange(profile_.samples, {})) sample(fault);
  }
}

void Timesheet::sample(FaultSample fault) {
  unsampled_ += fault.weight;
  if (unsampled_ < stride_) return;
  fault.weight = unsampled_ - unsampled_ % stride_;
  unsampled_ -= fault.weight;
  profile_.samples.push_back(fault);
}

void Timesheet::close_slice(Account& account, Time now) {
  const Slice slice = std::exchange(account.slice, {now, now, now});
  const Duration before = std::exchange(account.processor_time, processor_time_of(account.pids));
  const Duration computed = std::max(account.processor_time - before - slice.polling, Duration{});
  const Duration waited = sum_of(slice.threads);
  const Duration active = now - slice.began - sum_of(slice.whole);
  // One thread's waits and work fit in the slice as they are. Those of several are scaled down until they do.
  const auto fit = [](Duration room, Duration time) {
    return time > room ? static_cast<double>(room.count()) / static_cast<double>(time.count()) : 1.0;
  };
  const double scale =
      std::min(fit(active, waited + computed), fit(active - (now - slice.last_delay_ended), waited));
  RankTimes& own = times_.at(account.rank);
  own.processor += std::max(account.processor_time - before, Duration{});
  own.total += now - slice.began;
  profile_.total += now - slice.began;
  for (std::size_t kind = 0; kind < stall_kinds; ++kind) {
    const Duration stalled =
        slice.whole.at(kind) + std::chrono::duration_cast<Duration>(slice.threads.at(kind) * scale);
    own.stalled.at(kind) += stalled;
    profile_.stalled.at(kind) += stalled;
  }
}

Profile Timesheet::read(Time now) {
  for (auto& [rank, account] : accounts_) close_slice(account, now);
  return profile_;
}

RankTimes Timesheet::times_of(std::uint32_t rank, Time now) {
  if (const auto open = accounts_.find(rank); open != accounts_.end()) close_slice(open->second, now);
  return times_.at(rank);
}

void Timesheet::clear(Time now) {
  for (auto& [rank, account] : accounts_) close_slice(account, now);
  profile_ = {};
  stride_ = first_stride;
  unsampled_ = {};
}

}  // namespace fdsm
