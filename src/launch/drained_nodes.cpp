#include "launch/drained_nodes.h"

#include "launch/reports/deadlock_check.h"
#include "record/placement.h"

namespace fdsm::launch {

job::NodeSet set_drained(const Site& site, const job::NodeSet& nodes, bool drained,
                         std::optional<Duration> patience) {
  job::NodeSet heard;
  if (nodes.none()) return heard;
  for (const auto& [node, report] :
       reports_from(site, job::members(nodes), {.drain = drained, .end_drain = !drained}, patience))
    heard.set(raw(node));
  return heard;
}

void DrainedNodes::follow(const job::JobRecord& record, const Situation& situation) {
  const job::NodeSet wanted = record.drained & situation.up;
  // Each time, since one may have started again unseen.
  set_drained(site_, wanted, true);
  told_ = (told_ | wanted) & ~set_drained(site_, told_ & situation.up & ~wanted, false);
}

}  // namespace fdsm::launch
