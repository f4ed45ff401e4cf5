// The node's advisor. It asks for pages before programs do, and keeps those that they are using.
#pragma once

#include "prefetch/follower.h"

namespace fdsm {

class Prefetcher final : public Advisor {
 public:
  Prefetcher(Advice& advice, Pushes pushes) : advice_(advice), pushes_(std::move(pushes)) {}

  void fault(ProcessId process, PageId page, Access access, bool may_write) override;
  void hint(PageId first, std::uint64_t pages, Access access) override;
  void pause(ProcessId process, bool at_meeting) override;
  void reach_barrier(ProcessId process, std::uint32_t site) override;
  [[nodiscard]] Time hold_until(ProcessId process) override;
  void leave_meeting(ProcessId process, std::uint64_t meeting, std::uint32_t site) override;
  void forget(ProcessId process) override;
  Time advance() override;
  [[nodiscard]] Urge urge(PageId page, bool needed) const override;
  [[nodiscard]] Time keep_until(PageId page, const Rival& rival) override;
  [[nodiscard]] bool keeps_shut(PageId page) const override;

 private:
  Follower& follower(ProcessId process);
  void fetch();
  Time serve_early();
  [[nodiscard]] bool too_early(std::uint64_t meeting) const;

  Advice& advice_;
  Pushes pushes_;
  Window window_{advice_};
  std::map<ProcessId, Follower> followers_;
  std::deque<Stretch> hints_;
  std::uint64_t last_ticket_ = 0;
  std::uint64_t meeting_ = 0;  ///< The last that a process here has left.
  /// Guessed at for the time after a meeting, which the processes here have yet to reach.
  std::map<std::uint64_t, std::deque<PageId>> early_;
  Time turn_{};
  std::size_t early_served_ = 0;  ///< In that turn.
};

}  // namespace fdsm
