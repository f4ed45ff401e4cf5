// A cluster's old age: disks rot, die, lose their files and come back from backups, and shards move far.
#pragma once

#include "world/cluster.h"

namespace fdsm::sim {

/// Strikes each time that a survey calls the cluster healthy, which it must within `patience`.
void wear_out(Cluster& cluster, Duration patience);

}  // namespace fdsm::sim
