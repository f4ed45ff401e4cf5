#include "cli/local_node.h"

#include <fmt/format.h>

#include "launch/process.h"

namespace fdsm::cli {

Result<std::unique_ptr<Connection>> attach_locally(const ClusterFolder& folder, const ClusterConfig& config,
                                                   std::size_t turn) {
  std::vector<NodeId> present;
  for (std::size_t i = 0; i < config.hosts.size(); ++i) {
    const auto node = static_cast<NodeId>(i);
    if (::access(folder.socket(node).c_str(), F_OK) == 0) present.push_back(node);
  }
  std::string refusal;
  for (std::size_t i = 0; i < present.size(); ++i) {
    const NodeId node = present[(turn + i) % present.size()];
    const auto process = launch::Process::find(running_pid(folder, node));
    if (process && process->stopped()) continue;
    if (auto connection = Connection::attach(folder.socket(node).c_str())) return connection;
    if (process) refusal = fmt::format("{} runs, but cannot be used: {}", config.name(node), last_error());
  }
  if (!refusal.empty()) return fail(refusal);
  return fail(fmt::format("no node of {} answers on this machine; `fdsm cluster up` starts them",
                          folder.root.string()));
}

std::string ranges_of(std::vector<unsigned> numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < numbers.size(); first = ++last) {
    while (last + 1 < numbers.size() && numbers[last + 1] == numbers[last] + 1) ++last;
    ranges.push_back(first == last ? fmt::to_string(numbers[first])
                                   : fmt::format("{}-{}", numbers[first], numbers[last]));
  }
  return ranges.empty() ? "none" : fmt::to_string(fmt::join(ranges, ", "));
}

}  // namespace fdsm::cli
