#include "launch/processes/topology.h"

#include <hwloc.h>
#include <hwloc/glibc-sched.h>

#include <algorithm>
#include <cstdlib>

namespace fdsm::launch {
namespace {

Cores cores_in(hwloc_topology* tree, hwloc_const_cpuset_t set) {
  cpu_set_t cores;
  hwloc_cpuset_to_glibc_sched_affinity(tree, set, &cores, sizeof cores);
  return std::bit_cast<Cores>(cores);
}

std::shared_ptr<hwloc_topology> load(const Cores& allowed, const char* synthetic) {
  // Its plugins look for devices, and would load the libraries of graphics cards.
  constexpr const char* plugins = "HWLOC_PLUGINS_PATH";
  const bool hides_plugins = std::getenv(plugins) == nullptr && ::setenv(plugins, "", 0) == 0;
  hwloc_topology* fresh = nullptr;
  const bool made = hwloc_topology_init(&fresh) == 0;
  if (hides_plugins) ::unsetenv(plugins);
  if (!made) return nullptr;
  std::shared_ptr<hwloc_topology> tree{fresh, hwloc_topology_destroy};
  // That part moves this thread to each processor in turn, also to those of other jobs.
  hwloc_topology_set_components(fresh, HWLOC_TOPOLOGY_COMPONENTS_FLAG_BLACKLIST, "x86");
  if (synthetic != nullptr && hwloc_topology_set_synthetic(fresh, synthetic) != 0) return nullptr;
  if (hwloc_topology_load(fresh) != 0) return nullptr;
  const std::unique_ptr<hwloc_bitmap_s, void (*)(hwloc_bitmap_t)> kept{hwloc_bitmap_alloc(),
                                                                       hwloc_bitmap_free};
  const auto set = std::bit_cast<cpu_set_t>(allowed);
  hwloc_cpuset_from_glibc_sched_affinity(fresh, kept.get(), &set, sizeof set);
  return hwloc_topology_restrict(fresh, kept.get(), HWLOC_RESTRICT_FLAG_REMOVE_CPULESS) == 0 ? tree : nullptr;
}

}  // namespace

Topology::Topology(const Cores& allowed, const char* synthetic)
    : tree_(load(allowed, synthetic)), all_(allowed) {
  if (tree_) all_ = cores_in(tree_.get(), hwloc_topology_get_topology_cpuset(tree_.get()));
  for (hwloc_obj_t socket = nullptr;
       tree_ && (socket = hwloc_get_next_obj_by_type(tree_.get(), HWLOC_OBJ_PACKAGE, socket)) != nullptr;) {
    if (const Cores cores = cores_in(tree_.get(), socket->cpuset); cores.any()) sockets_.push_back(cores);
  }
  if (sockets_.empty()) sockets_.push_back(all_);
}

std::size_t Topology::socket_of(const Cores& cores) const {
  const auto found =
      std::ranges::find_if(sockets_, [&](const Cores& socket) { return (socket & cores).any(); });
  return static_cast<std::size_t>(found - sockets_.begin()) % sockets_.size();
}

std::vector<Cores> Topology::divide(std::size_t count) const {
  std::vector<Cores> shares(count, all_);
  if (!tree_ || count == 0) return shares;
  hwloc_obj_t root = hwloc_get_root_obj(tree_.get());
  std::vector<hwloc_cpuset_t> sets(count);
  hwloc_distrib(tree_.get(), &root, 1, sets.data(), static_cast<unsigned>(count), INT_MAX, 0);
  for (std::size_t i = 0; i < count; ++i) {
    if (sets[i] != nullptr) shares[i] = cores_in(tree_.get(), sets[i]);
    hwloc_bitmap_free(sets[i]);
  }
  return shares;
}

}  // namespace fdsm::launch
