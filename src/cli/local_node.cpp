#include "cli/local_node.h"

#include <fmt/format.h>

#include "launch/processes/process.h"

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

Result<std::unique_ptr<Connection>> attach_for_job(const ClusterFolder& folder, const ClusterConfig& config) {
  auto connection = attach_locally(folder, config);
  if (connection && (*connection)->call(call::Patience{true}, std::chrono::seconds{5}).outcome != Outcome::ok)
    return fail(last_error());
  return connection;
}

}  // namespace fdsm::cli
