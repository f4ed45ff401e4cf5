#include "record/placement.h"

#include <numeric>
#include <optional>
#include <ranges>
#include <set>

namespace fdsm::job {
namespace {

/// Which nodes share a machine. Each is named by its first node.
class Machines {
 public:
  explicit Machines(const HostRuns& host_runs) {
    std::iota(first_.begin(), first_.end(), 0);
    std::size_t node = 0;
    for (const HostRun& run : host_runs) {
      for (std::size_t i = 0; i < std::size_t{run.hosts} * run.slots && node < most_nodes; ++i, ++node)
        first_[node] = node - i % run.slots;
    }
  }

  [[nodiscard]] std::size_t of(std::size_t node) const { return node < most_nodes ? first_[node] : node; }
  [[nodiscard]] auto nodes_beside(std::size_t node) const {
    std::size_t end = node + 1;
    while (of(end) == of(node)) ++end;
    return std::views::iota(of(node), end);
  }

 private:
  std::vector<std::size_t> first_ = std::vector<std::size_t>(most_nodes);
};

/// Neighbouring ranks share a node, because they tend to share pages.
std::vector<NodeId> homes_of(const JobRecord& record, const Machines& machines) {
  const std::uint64_t ranks = record.ranks;
  std::vector<NodeId> homes(ranks);
  for (std::uint64_t rank = 0; rank < ranks; ++rank)
    homes[rank] = static_cast<NodeId>(ranks <= record.homes ? rank : rank * record.homes / ranks);
  for (std::size_t first = 0, end = 0; record.sockets != 0 && first < ranks; first = end) {
    const std::size_t machine = machines.of(raw(homes[first]));
    while (end < ranks && machines.of(raw(homes[end])) == machine) ++end;
    const std::size_t teams =
        std::min<std::size_t>({record.sockets, machines.nodes_beside(machine).size(), end - first});
    for (std::size_t rank = first; rank < end; ++rank)
      homes[rank] = static_cast<NodeId>(machine + (rank - first) * teams / (end - first));
  }
  return homes;
}

/// Each machine's first usable nodes, one for each socket.
NodeSet one_a_socket(const JobRecord& record, const Machines& machines, NodeSet usable) {
  std::vector<std::uint16_t> taken(most_nodes);
  for (const NodeId node : members(usable))
    usable[raw(node)] = taken[machines.of(raw(node))]++ < record.sockets;
  return usable;
}

/// The usable nodes, in the order in which they should take more ranks.
class Vacancies {
 public:
  Vacancies(const Machines& machines, const NodeSet& usable, std::vector<std::uint32_t> load)
      : machines_(machines), usable_(usable), load_(std::move(load)) {
    for (const NodeId usable_node : members(usable)) queue_.insert(entry(raw(usable_node)));
  }

  [[nodiscard]] std::optional<std::size_t> best_beside(std::size_t home) const {
    std::optional<std::size_t> best;
    for (const std::size_t node : machines_.nodes_beside(home)) {
      if (node < most_nodes && usable_[node] && (!best || load_[node] < load_[*best])) best = node;
    }
    return best;
  }

  [[nodiscard]] std::size_t best_near(std::size_t home) const {
    const Cost least = queue_.begin()->first;
    auto best = queue_.lower_bound({least, home});
    const bool none_above = best == queue_.end() || best->first != least;
    if (best != queue_.begin() && (none_above || home - std::prev(best)->second <= best->second - home))
      --best;
    return best->second;
  }

  void take(std::size_t node, std::span<NodeId> ranks) {
    const auto count = static_cast<std::uint32_t>(ranks.size());
    for (const std::size_t beside : machines_.nodes_beside(node)) queue_.erase(entry(beside));
    if (load_[node] != 0) extra_[machines_.of(node)] += count;
    load_[node] += count;
    for (const std::size_t beside : machines_.nodes_beside(node)) {
      if (usable_[beside]) queue_.insert(entry(beside));
    }
    std::ranges::fill(ranks, static_cast<NodeId>(node));
  }

 private:
  using Cost = std::pair<std::uint32_t, std::uint32_t>;
  [[nodiscard]] std::pair<Cost, std::size_t> entry(std::size_t node) const {
    return {{load_[node], extra_[machines_.of(node)]}, node};
  }

  const Machines& machines_;
  NodeSet usable_;
  std::vector<std::uint32_t> load_;
  std::vector<std::uint32_t> extra_ = std::vector<std::uint32_t>(most_nodes);
  std::set<std::pair<Cost, std::size_t>> queue_;
};

}  // namespace

std::vector<NodeId> place_ranks(const JobRecord& record, const NodeSet& usable) {
  if (usable.none()) return {};
  const Machines machines{record.host_runs};
  const bool shared = record.sockets != 0;
  std::vector<NodeId> nodes = homes_of(record, machines);
  std::vector<std::uint32_t> load(most_nodes);
  std::vector<std::span<NodeId>> displaced;  // Those of one span move together.
  for (NodeId& home : nodes) {
    if (raw(home) < most_nodes && usable[raw(home)]) {
      ++load[raw(home)];
    } else if (shared && !displaced.empty() && displaced.back().front() == home) {
      displaced.back() = {displaced.back().data(), &home + 1};
    } else {
      displaced.emplace_back(&home, 1);
    }
  }
  if (displaced.empty()) return nodes;
  Vacancies vacancies{machines, shared ? one_a_socket(record, machines, usable) : usable, std::move(load)};
  // Those that can stay on their machine choose first, or others would take it for a spare.
  std::erase_if(displaced, [&](std::span<NodeId> team) {
    const auto beside = shared ? vacancies.best_beside(raw(team.front())) : std::nullopt;
    if (beside) vacancies.take(*beside, team);
    return beside.has_value();
  });
  for (const std::span<NodeId> team : displaced) vacancies.take(vacancies.best_near(raw(team.front())), team);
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
