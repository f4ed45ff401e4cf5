#include "launch/cluster_check.h"

#include "launch/story.h"
#include "transport/observer.h"

namespace fdsm::launch {
namespace {

constexpr std::size_t most_nodes_asked = 32;

}  // namespace

Obstacle ClusterCheck::look(Connection& connection) {
  const std::uint64_t barriers = connection.counter("barriers").value_or(barriers_);
  if (std::exchange(barriers_, barriers) != barriers) return {};
  const Answer answer = connection.call(share_, call_timeout_);
  const auto* health = std::get_if<Health>(&answer.report);
  if (health == nullptr) return {site_.config.name(connection.node()) + " to answer"};
  if (!health->lost.empty()) return {"pages that are lost for good; `fdsm status` names them", true};
  if (health->serving < health->shards) return {describe(*health)};
  // The next share comes next, since its asker may be gone.
  share_.part = (share_.part + 1) % share_.parts;
  return {};
}

std::string ClusterCheck::describe(const Health& health) const {
  const std::span asked = std::span{health.missing}.first(std::min(health.missing.size(), most_nodes_asked));
  const auto reports = load_key(site_.folder.key()).and_then([&](const ClusterKey& key) {
    return observe(site_.config, key, {}, site_.config.lease / 3,
                   [&](NodeId node) { return std::ranges::count(asked, node) != 0; });
  });
  std::vector<std::string> names;
  std::string disk;
  for (const NodeId node : health.missing) {
    names.push_back(site_.config.name(node));
    if (!disk.empty() || !reports || raw(node) >= reports->size()) continue;
    if (const auto& report = (*reports)[raw(node)]; report && !report->disk_trouble.empty())
      disk = fmt::format("; node {}: {}", raw(node), report->disk_trouble);
  }
  if (names.empty()) return "the cluster to serve";
  return fmt::format("the cluster to serve: some pages lack three keepers without {}{}", some_of(names),
                     disk);
}

}  // namespace fdsm::launch
