// Whether a rank has ended well, from the status of the launcher's own child and from what its node reports.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "channel/farewell.h"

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

/// Empty if it has ended well. A job that `restores` has needed every rank to attach before, so one that has
/// not was lost on its way.
[[nodiscard]] std::optional<Casualty> judge_rank(std::uint32_t rank, const Exit& exit,
                                                 const RankReport& report, bool restores);
/// For a rank that has not exited: the process that it has lost, if any.
[[nodiscard]] std::optional<Casualty> judge_running_rank(std::uint32_t rank, const RankReport& report);

inline constexpr const char* ended_by_nodes = "the nodes ended the attempt, because a rank or host was lost";

}  // namespace fdsm::launch
