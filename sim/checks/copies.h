// What "healthy" promises, checked on the disks themselves.
#pragma once

#include "world/cluster.h"

namespace fdsm::sim {

/// Fails the run unless every saved page would survive the loss of any two hosts.
void require_three_copies(Cluster& cluster);

}  // namespace fdsm::sim
