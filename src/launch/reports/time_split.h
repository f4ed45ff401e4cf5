// Where the ranks' time went, for the summary at the end of a run.
#pragma once

#include "cluster/site.h"
#include "job/record.h"

namespace fdsm::launch {

/// Has nodes that ran before the job forget the ranks of earlier ones.
void forget_time_split(const Site& site, const job::NodeSet& nodes);

/// Of the ranks that ran on `nodes`, with advice if shared pages held them up. Empty if none attached. The
/// names of arrays come through one of this host's nodes that are `up`.
[[nodiscard]] std::string describe_time_split(const Site& site, const job::NodeSet& nodes,
                                              const job::NodeSet& up);

}  // namespace fdsm::launch
