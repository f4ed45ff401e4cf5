#include "launch/processes/binding.h"

#include <fmt/format.h>

#include <filesystem>
#include <utility>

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
