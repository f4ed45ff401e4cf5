// A node that stalls in the middle of a change to a mapping makes that change when it goes on, even if the
// mapping has been given up. It can harm only the next mapping at that address, so that one waits for it.
// Whoever calls these must have the block's address range.
#pragma once

#include <functional>

#include "client/connection/node_link.h"

namespace fdsm::straggler {

/// Its node begins no further change. Waits only briefly for one that is under way.
void shut_out(const NodeLink& link);

/// Before a new mapping is watched. Fails when `in_time` does.
[[nodiscard]] Result<> outwait(const std::function<bool()>& in_time);

}  // namespace fdsm::straggler
