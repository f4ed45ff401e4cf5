// Where a process's forked children, and theirs, have mapped a block. Only that node knows whether a restore
// has undone their stores, and it need not be the one that the process calls. So they note it in memory that
// they share with each of their forebears.
#pragma once

#include <vector>

#include "client/left_stores.h"

namespace fdsm::offspring {

/// Before a fork. Safe in a signal handler.
void expect();

/// This process is about to map the block.
void note_mapping(const NodeLink& link);
/// All the stores of that mapping have been confirmed.
void note_confirmed();

/// Whether some may have unconfirmed stores in that link's cluster.
[[nodiscard]] bool any(const NodeLink& link);
/// The same, on neither its node nor `also_asked`.
[[nodiscard]] bool elsewhere(const NodeLink& link, NodeId also_asked);
/// Those of them that the restores up to that one may have undone. Gives each once for each restore.
[[nodiscard]] std::vector<LeftStores::Place> in_doubt(const NodeLink& link, NodeId also_asked,
                                                      std::uint32_t restore);

/// A restore of this process's own is under way, or no longer.
void set_restoring(const NodeLink& link, bool restoring);
/// It has ended, and given up their stores.
void give_up(const NodeLink& link, std::uint32_t restore);

}  // namespace fdsm::offspring
