// Who tells whom at a meeting. Nodes gather in a tree, and those at its top exchange in rounds in place of a
// root, so that the news need not go all the way up and down again.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/types.h"

namespace fdsm {

/// One node's place. Every node of the job must work it out from the same list.
struct TreePlace {
  /// It sends all that it knows, and then hears of the other parts of a larger group, from one node of each.
  struct Round {
    std::vector<NodeId> to;
    std::vector<NodeId> from;
  };
  std::vector<NodeId> children;  ///< Those with the most behind them come first.
  std::optional<NodeId> parent;
  std::vector<Round> rounds;  ///< Only without a parent. No two nodes deal with each other in two rounds.
};

[[nodiscard]] TreePlace tree_place(NodeId self, std::vector<NodeId> nodes,
                                   const std::function<std::uint32_t(NodeId)>& machine_of);

}  // namespace fdsm
