#include "launch/processes/binding.h"

#include <fmt/format.h>

#include <filesystem>
#include <ranges>
#include <utility>

#include "job/core_counts.h"
#include "system/environment.h"
#include "system/load.h"

namespace fdsm::launch {
namespace {

Cores sockets_around(const Topology& topology, const Cores& cores) {
  Cores whole = cores;
  for (const Cores& socket : topology.sockets()) whole |= (socket & cores).any() ? socket : Cores{};
  return whole;
}

}  // namespace

Binding bind_ranks(const Topology& topology, std::span<const NodeId> nodes, std::vector<Cores> masks,
                   bool full) {
  const std::size_t ranks = nodes.size();
  const std::size_t cores = topology.all().count();
  for (Cores& mask : masks) mask &= topology.all();
  // Slurm deals its tasks out to the sockets in turn, but neighbouring ranks should share one.
  std::ranges::stable_sort(masks, {}, [&](const Cores& mask) { return topology.socket_of(mask); });
  const bool masks_fit = masks.size() == ranks && std::ranges::count(masks, Cores{}) == 0;
  Binding binding{masks_fit ? std::move(masks) : topology.divide(ranks)};
  const bool takes_turns = full && ranks <= cores && cores <= 2 * ranks;
  for (std::size_t rank = 0; rank < ranks; ++rank) {
    Cores& own = binding.ranks[rank];
    if (!masks_fit && ranks > cores) own = sockets_around(topology, own);
    binding.nodes[nodes[rank]] |= takes_turns ? own : sockets_around(topology, own);
  }
  return binding;
}

std::vector<RankCores> keep_counts(const Topology& topology, std::span<const Cores> shares,
                                   std::span<const std::size_t> counts) {
  std::vector<std::size_t> all;
  for (std::size_t core = 0; core < Cores{}.size(); ++core) {
    if (topology.all()[core]) all.push_back(core);
  }
  std::vector<RankCores> ranks(shares.size());
  std::vector<std::size_t> users(Cores{}.size());
  const auto give = [&](std::size_t rank, const Cores& cores) {
    ranks[rank].cores = cores;
    for (const std::size_t core : all) users[core] += cores[core] ? 1 : 0;
  };
  for (std::size_t rank = 0; rank < shares.size(); ++rank) {
    if (shares[rank].count() == counts[rank]) give(rank, shares[rank]);
  }
  bool has_grown = false;
  for (std::size_t rank = 0; rank < shares.size(); ++rank) {
    const Cores& share = shares[rank];
    if (share.count() == counts[rank]) continue;
    const Cores near = sockets_around(topology, share);
    const bool shrinks = share.count() > counts[rank];
    std::ranges::sort(all, {}, [&](std::size_t core) {
      return std::tuple{!(shrinks ? share : near)[core], users[core], !share[core], core};
    });
    Cores own;
    for (const std::size_t core : all | std::views::take(counts[rank])) own.set(core);
    give(rank, own);
    has_grown = has_grown || !shrinks;
  }
  for (std::size_t rank = 0; rank < shares.size(); ++rank) {
    const auto unless_set = [&](const char* name, const auto& value) {
      if (environment_variable(name).empty())
        ranks[rank].environment.push_back(fmt::format("{}={}", name, value));
    };
    // Threads that share cores must not spin against each other.
    if (has_grown) unless_set("OMP_WAIT_POLICY", "passive");
    if (counts[rank] <= all.size()) continue;
    unless_set("OMP_NUM_THREADS", counts[rank]);
    ranks[rank].environment.push_back(fmt::format("{}={}", job::lacking_cores_variable, counts[rank]));
  }
  return ranks;
}

bool is_full(const Site& site, std::size_t ranks) {
  return site.nodes.size() == site.config.hosts.size() && 8 * ranks >= 7 * site.nodes.size();
}

bool crowds_cores(const Site& site) { return std::cmp_greater(site.nodes.size(), allowed_cores()); }

void bind_process(int pid, const Cores& cores) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread{fmt::format("/proc/{}/task", pid), gone};
       thread != std::filesystem::directory_iterator{}; thread.increment(gone)) {
    keep_on(cores, std::stoi(thread->path().filename()));
  }
}

}  // namespace fdsm::launch
