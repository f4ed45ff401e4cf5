// The part in a run of a host that is retired. It takes no ranks, but its nodes may still keep pages.
#pragma once

#include "launch/processes/supervisor.h"

namespace fdsm::launch {

/// True once the cluster no longer needs this host's nodes. False if it has stopped first, has not begun to
/// serve within `patience`, or a signal has come.
[[nodiscard]] bool keep_until_relieved(Supervisor& supervisor, Duration patience);

}  // namespace fdsm::launch
