// The part in a run of a host that is retired. It takes no ranks, but its nodes may still keep pages.
#pragma once

#include "launch/supervisor.h"

namespace fdsm::launch {

/// Returns once the cluster no longer needs this host's nodes, has stopped, or has not begun to serve within
/// `patience`. A signal ends it too.
void keep_until_relieved(Supervisor& supervisor, Duration patience);

}  // namespace fdsm::launch
