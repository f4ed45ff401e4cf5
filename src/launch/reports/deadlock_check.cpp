#include "launch/reports/deadlock_check.h"

#include "launch/story.h"
#include "record/placement.h"
#include "transport/observer.h"

namespace fdsm::launch {

std::map<NodeId, NodeReport> reports_from(const Site& site, const std::vector<NodeId>& nodes,
                                          Question question, std::optional<Duration> patience) {
  const job::NodeSet asked = job::set_of(nodes);
  auto all = load_key(site.folder.key()).and_then([&](const ClusterKey& key) {
    return observe(site.config, key, question, patience.value_or(site.config.lease / 3),
                   [&](NodeId node) { return asked[raw(node)]; });
  });
  std::map<NodeId, NodeReport> reports;
  for (std::size_t node = 0; all && node < all->size(); ++node) {
    if ((*all)[node]) reports[static_cast<NodeId>(node)] = std::move(*(*all)[node]);
  }
  return reports;
}

std::optional<DeadlockCheck::Waits> DeadlockCheck::waits_on(const std::vector<NodeId>& nodes) const {
  Waits waits;
  for (const auto& [node, report] : reports_from(site_, nodes)) {
    for (const RankWait& wait : report.waits) waits[wait.rank] = wait;
    if (!std::ranges::all_of(report.ranks, [&](std::uint32_t rank) { return waits.contains(rank); }))
      return std::nullopt;
  }
  return waits;
}

Obstacle DeadlockCheck::look() {
  const Waits before = std::exchange(waits_, {});
  // One node usually shows that the ranks are at work, and the others are spared.
  if (!waits_on({site_.nodes.front()})) return {};
  std::vector<NodeId> all(site_.config.hosts.size());
  for (std::size_t node = 0; node < all.size(); ++node) all[node] = static_cast<NodeId>(node);
  waits_ = waits_on(all).value_or(Waits{});
  if (waits_.size() < ranks_ || waits_ != before) return {};

  std::vector<std::string> exited;
  std::vector<std::string> waiting;
  for (const auto& [rank, wait] : waits_) {
    if (wait.exited) {
      exited.push_back(fmt::format("rank {}", rank));
    } else {
      waiting.push_back(fmt::format("rank {} in {}", rank, wait.call));
    }
  }
  // Another thread, or a process outside the job, may yet wake them.
  if (exited.empty())
    return {"something to wake the ranks: " + some_of(waiting), Obstacle::Kind::perhaps_meant};
  return {fmt::format("{}, which exited, while all others wait: {}", some_of(exited), some_of(waiting))};
}

}  // namespace fdsm::launch
