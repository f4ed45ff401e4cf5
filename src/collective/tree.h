// Who tells whom at a barrier. Every rank waits for the slowest path, so the tree has few hops between
// machines: a machine's nodes gather first, and the few nodes at the top tell each other in place of a root.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/types.h"

namespace fdsm {

/// One node's place. Every node of the job must work it out from the same list.
struct TreePlace {
  std::optional<NodeId> parent;
  std::vector<NodeId> children;  ///< Those with the most behind them come first.
  std::vector<NodeId> equals;    ///< The other nodes that have no parent, if this one has none.
};

[[nodiscard]] TreePlace tree_place(NodeId self, std::vector<NodeId> nodes,
                                   const std::function<std::uint32_t(NodeId)>& machine_of);

}  // namespace fdsm
