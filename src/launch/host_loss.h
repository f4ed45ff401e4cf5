// When a host is lost. A free lock shows only that one of its nodes has been out.
#pragma once

#include "core/types.h"

namespace fdsm::launch {

/// What the watcher of a host finds while that host's lock is free.
struct HostSigns {
  enum class Nodes : std::uint8_t { silent, without_launcher, with_launcher };

  bool has_answered_roll = false;  ///< Since it lost the lock.
  Nodes nodes = Nodes::silent;
  bool costs_attempt = false;  ///< It has ranks, and the nodes have not ended their attempt.
  Duration waited{};           ///< For it, while the cluster served.
};

enum class HostIs : std::uint8_t { there, in_doubt, lost };

/// The lock of a silent host with ranks is free only after the job's patience, so that has passed already.
[[nodiscard]] HostIs judge_host(const HostSigns& signs, Duration lease);

}  // namespace fdsm::launch
