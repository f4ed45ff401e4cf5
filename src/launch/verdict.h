// Whether a rank has ended well, from the status of the launcher's own child and from what its node reports.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "channel/farewell.h"
#include "launch/order.h"

namespace fdsm::launch {

struct Casualty {
  /// Each explains those before it. A loss can make any rank fail, and a real failure comes again.
  enum class Cause : std::uint8_t {
    bystander,  ///< Of an attempt that had ended already.
    failure,    ///< Its own, which ends the job.
    loss,
    lost_node,
  };
  Cause cause = Cause::loss;
  int status = 1;
  std::string story;
};

/// The user has said that the job's work is in the block, or every rank has attached for it before. So one
/// that does not was lost on its way.
[[nodiscard]] bool must_attach(const job::JobRecord& record, const Order& order);
/// Any other run keeps its status of zero, and says this. Empty unless it has ended so.
[[nodiscard]] std::string describe_unattached(const job::JobRecord& record);
/// Empty if it has ended well.
[[nodiscard]] std::optional<Casualty> judge_rank(std::uint32_t rank, const Exit& exit,
                                                 const RankReport& report, bool needed);
/// For a rank that has not exited: the process that it has lost, if any.
[[nodiscard]] std::optional<Casualty> judge_running_rank(std::uint32_t rank, const RankReport& report);

/// A scheduler may send the signal for a clean stop to every process, and a wrapper may have stopped ignoring
/// it.
[[nodiscard]] inline bool died_of(const StopOptions& stop, const Casualty& casualty) {
  return stop.signal != 0 && casualty.status == Exit{.signal = stop.signal}.status();
}

inline constexpr const char* ended_by_nodes = "the nodes ended the attempt, because a rank or host was lost";

}  // namespace fdsm::launch
