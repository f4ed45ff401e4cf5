#include "record/placement.h"

#include <numeric>
#include <set>

namespace fdsm::job {
namespace {

/// The usable nodes, in the order in which they should take another rank.
class Vacancies {
 public:
  Vacancies(const HostRuns& host_runs, const NodeSet& usable, std::vector<std::uint32_t> load)
      : usable_(usable), load_(std::move(load)) {
    std::iota(machine_.begin(), machine_.end(), 0);
    std::size_t node = 0;
    for (const HostRun& run : host_runs) {
      for (std::size_t i = 0; i < std::size_t{run.hosts} * run.slots && node < most_nodes; ++i, ++node)
        machine_[node] = node - i % run.slots;
    }
    for (const NodeId usable_node : members(usable)) queue_.insert(entry(raw(usable_node)));
  }

  NodeId take_near(std::size_t home) {
    const Cost least = queue_.begin()->first;
    auto best = queue_.lower_bound({least, home});
    const bool none_above = best == queue_.end() || best->first != least;
    if (best != queue_.begin() && (none_above || home - std::prev(best)->second <= best->second - home))
      --best;
    const std::size_t node = best->second;

    const std::size_t first = machine_[node];
    std::size_t end = node;
    while (end < most_nodes && machine_[end] == first) ++end;
    for (std::size_t beside = first; beside < end; ++beside) queue_.erase(entry(beside));
    if (load_[node]++ != 0) ++extra_[first];
    for (std::size_t beside = first; beside < end; ++beside) {
      if (usable_[beside]) queue_.insert(entry(beside));
    }
    return static_cast<NodeId>(node);
  }

 private:
  using Cost = std::pair<std::uint32_t, std::uint32_t>;
  [[nodiscard]] std::pair<Cost, std::size_t> entry(std::size_t node) const {
    return {{load_[node], extra_[machine_[node]]}, node};
  }

  const NodeSet& usable_;
  std::vector<std::uint32_t> load_;
  std::vector<std::size_t> machine_ = std::vector<std::size_t>(most_nodes);  ///< Named by its first node.
  std::vector<std::uint32_t> extra_ = std::vector<std::uint32_t>(most_nodes);
  std::set<std::pair<Cost, std::size_t>> queue_;
};

}  // namespace

std::vector<NodeId> place_ranks(const JobRecord& record, const NodeSet& usable) {
  if (usable.none()) return {};
  const std::uint64_t ranks = record.ranks;
  std::vector<NodeId> nodes(ranks);
  std::vector<std::uint32_t> load(most_nodes);
  std::vector<NodeId*> displaced;
  for (std::uint64_t rank = 0; rank < ranks; ++rank) {
    const std::uint64_t home = raw(home_of(rank, ranks, record.homes));
    nodes[rank] = static_cast<NodeId>(home);
    if (home < most_nodes && usable[home]) {
      ++load[home];
    } else {
      displaced.push_back(&nodes[rank]);
    }
  }
  if (displaced.empty()) return nodes;
  Vacancies vacancies{record.host_runs, usable, std::move(load)};
  for (NodeId* node : displaced) *node = vacancies.take_near(raw(*node));
  return nodes;
}

HostRuns host_runs_of(std::span<const std::size_t> slots) {
  HostRuns runs{};
  std::size_t last = 0;
  for (const std::size_t count : slots) {
    if (runs[last].hosts != 0 && runs[last].slots != count && last + 1 < runs.size()) ++last;
    ++runs[last].hosts;
    runs[last].slots = std::max(runs[last].slots, static_cast<std::uint16_t>(count));
  }
  return runs;
}

NodeSet whole_hosts(const JobRecord& record, const NodeSet& nodes) {
  NodeSet all = nodes;
  std::size_t first = 0;
  for (const HostRun& run : record.host_runs) {
    for (std::size_t host = 0; host < run.hosts; ++host, first += run.slots) {
      const NodeSet machine = ~(~NodeSet{} << run.slots) << first;
      if ((machine & nodes).any()) all |= machine;
    }
  }
  return all;
}

std::uint32_t crowding(std::span<const NodeId> placement) {
  std::vector<std::uint32_t> load(most_nodes);
  for (const NodeId node : placement) ++load[raw(node)];
  return std::ranges::max(load);
}

NodeSet preferred(const JobRecord& record, const NodeSet& nodes) {
  const NodeSet staying = (nodes & ~record.drained).any() ? nodes & ~record.drained : nodes;
  const NodeSet quick = staying & ~record.slow;
  if (quick == staying || quick.none()) return staying;
  return crowding(place_ranks(record, quick)) <= crowding(place_ranks(record, staying)) ? quick : staying;
}

bool could_spread(const JobRecord& record, const NodeSet& nodes) {
  if (record.state != State::running || !record.can_move() || (nodes & ~record.placed).none()) return false;
  return crowding(place_ranks(record, preferred(record, record.usable | nodes))) <
         crowding(placement(record));
}

bool has_ranks_on(const JobRecord& record, const NodeSet& nodes) {
  return (set_of(placement(record)) & nodes).any();
}

std::vector<NodeId> members(const NodeSet& set) {
  std::vector<NodeId> nodes;
  for (std::size_t node = 0; node < set.size(); ++node) {
    if (set[node]) nodes.push_back(static_cast<NodeId>(node));
  }
  return nodes;
}

NodeSet set_of(std::span<const NodeId> nodes) {
  NodeSet set;
  for (const NodeId node : nodes) set.set(raw(node));
  return set;
}

}  // namespace fdsm::job
