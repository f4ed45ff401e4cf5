#include "launch/reports/tally.h"

#include "launch/processes/address_space.h"
#include "launch/processes/nodes.h"
#include "launch/story.h"
#include "record/placement.h"
#include "system/parallel.h"

namespace fdsm::launch {

std::map<NodeId, Tally::Reading> Tally::read(const job::NodeSet& nodes) const {
  const std::vector<NodeId> asked = job::members(nodes);
  std::map<NodeId, Reading> readings;
  for (const NodeId node : asked) readings[node].pid = running_pid(folder_, node);
  const auto visit = [&](std::size_t i) {
    Reading& reading = readings.at(asked[i]);
    const auto connection =
        is_awake(folder_, asked[i]) ? Connection::attach(folder_.socket(asked[i]).c_str()) : nullptr;
    for (std::size_t k = 0; connection && k < names.size(); ++k) {
      reading.counts[k] = connection->counter(names[k]).value_or(0);
    }
  };
  in_parallel(asked.size(), visit, connections_at_once());
  return readings;
}

std::string Tally::describe(const job::NodeSet& nodes) const {
  Reading total;
  for (const auto& [node, now] : read(nodes)) {
    const auto before = before_.find(node);
    const Reading start =
        before != before_.end() && before->second.pid == now.pid ? before->second : Reading{};
    for (std::size_t k = 0; k < names.size(); ++k)
      total.counts[k] += now.counts[k] - std::min(start.counts[k], now.counts[k]);
  }
  const auto [faults, wait_ns, fetched, saves, dropped] = total.counts;
  const std::string waits = faults == 0
                                ? ""
                                : fmt::format(" (mean wait {:.0f} us)", static_cast<double>(wait_ns) / 1e3 /
                                                                            static_cast<double>(faults));
  const std::string drops = dropped == 0 ? ""
                                         : fmt::format(", {} dropped for want of memory (raise --memory)",
                                                       counted(dropped, "page"));
  return fmt::format("{}{}, {} fetched, {}{}", counted(faults, "fault"), waits, counted(fetched, "page"),
                     counted(saves, "save"), drops);
}

}  // namespace fdsm::launch
