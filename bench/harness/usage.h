// What processes of this machine have cost so far.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <vector>

namespace fdsm::bench {

/// Of all the process's threads, user and system. Zero if it is gone.
std::uint64_t cpu_ns(pid_t process);
std::uint64_t cpu_ns(const std::vector<pid_t>& processes);

/// Of one node, or the most of any.
struct NodeMemory {
  std::uint64_t bytes = 0;
  std::uint64_t overhead = 0;  ///< What it takes beyond the pages that it holds and a tenth of those.

  void merge(const NodeMemory& other);
};
NodeMemory memory_of(pid_t node);

/// The running node whose folder that is, or zero.
pid_t node_process(const std::filesystem::path& node_folder);
/// The nodes of that cluster that run on this machine.
std::vector<pid_t> node_processes(const std::filesystem::path& cluster_folder);

/// The same for every process of this machine that names that path, and for no other.
std::uint64_t machine_wide_key(const std::filesystem::path& path);

}  // namespace fdsm::bench
