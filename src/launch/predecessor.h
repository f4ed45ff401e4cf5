// Tells a script that has gone on to its next run from a host that comes back to a job. With --fresh or
// --resume both give the same command.
#pragma once

#include "launch/order.h"
#include "launch/site.h"

namespace fdsm::launch {

/// This launcher takes part in that run. Leaves word for the next on this host.
void note_launcher(const Site& site, std::uint32_t run);
/// For a job that has begun: why this launcher must mean another, or nothing.
[[nodiscard]] job::Tried<std::string> sign_of_next_run(Connection& connection, const job::JobRecord& record,
                                                       const Site& site, const Order& order, Timeout timeout);

}  // namespace fdsm::launch
