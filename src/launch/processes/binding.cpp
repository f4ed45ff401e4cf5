#include "launch/processes/binding.h"

#include <fmt/format.h>

#include <filesystem>
#include <utility>

#include "record/placement.h"
#include "system/load.h"

namespace fdsm::launch {

std::optional<cpu_set_t> cores_for(const Site& site, std::span<const NodeId> placement, std::uint32_t rank) {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) return std::nullopt;
  const auto cores = static_cast<std::size_t>(CPU_COUNT(&allowed));
  const std::size_t nodes = site.nodes.size();
  const std::size_t ranks = placement.size();
  // Ranks that their node wakes together would be left on one core while others idle.
  const bool by_rank = ranks > nodes && ranks <= cores;
  const std::size_t shares = by_rank ? ranks : nodes;
  const bool few_spares = 8 * ranks >= 7 * site.config.hosts.size();
  // Between machines, a bound node that polls takes its core from the network's own work.
  const bool one_machine = nodes == site.config.hosts.size();
  if (nodes < 2 || shares > cores || cores > 2 * shares || !few_spares || !one_machine) return std::nullopt;

  // A guest among other ranks keeps its home's share, which would be idle.
  const bool alone = std::ranges::count(placement, placement[rank]) == 1;
  const NodeId node = alone ? placement[rank] : job::home_of(rank, ranks, nodes);
  const std::size_t place =
      by_rank ? rank : static_cast<std::size_t>(std::ranges::find(site.nodes, node) - site.nodes.begin());
  cpu_set_t share;
  CPU_ZERO(&share);
  for (std::size_t core = 0, seen = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed) && seen++ * shares / cores == place) CPU_SET(core, &share);
  }
  return share;
}

bool crowds_cores(const Site& site) { return std::cmp_greater(site.nodes.size(), allowed_cores()); }

void bind_process(int pid, const cpu_set_t& cores) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread{fmt::format("/proc/{}/task", pid), gone};
       thread != std::filesystem::directory_iterator{}; thread.increment(gone)) {
    ::sched_setaffinity(std::stoi(thread->path().filename()), sizeof cores, &cores);
  }
}

}  // namespace fdsm::launch
