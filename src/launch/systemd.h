// systemd gives a unit's command again at each boot, also after a power cut and after the job has finished.
#pragma once

#include "cluster/site.h"
#include "launch/order.h"

namespace fdsm::launch {

/// A unit's main process continues unasked, and may not give --fresh. A script that the unit runs may, but in
/// only one of the unit's starts.
[[nodiscard]] Result<> complete_from_systemd(Order& order, const SiteOptions& site);

}  // namespace fdsm::launch
