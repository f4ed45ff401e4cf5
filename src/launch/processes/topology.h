// How a machine's processors share cores, caches and sockets, as hwloc tells.
#pragma once

#include <memory>
#include <vector>

#include "system/cores.h"

struct hwloc_topology;

namespace fdsm::launch {

class Topology {
 public:
  /// Of those processors of this machine, or of the one that hwloc's `synthetic` description gives. If hwloc
  /// fails, they count as one socket that cannot be divided. Make it before any thread starts.
  explicit Topology(const Cores& allowed, const char* synthetic = nullptr);

  [[nodiscard]] const Cores& all() const { return all_; }
  /// Never empty.
  [[nodiscard]] const std::vector<Cores>& sockets() const { return sockets_; }
  /// The first that has any of them, or zero.
  [[nodiscard]] std::size_t socket_of(const Cores& cores) const;
  /// So many shares that follow the caches and sockets, with neighbours close to each other. They are
  /// disjoint unless there are too few processors.
  [[nodiscard]] std::vector<Cores> divide(std::size_t count) const;

 private:
  std::shared_ptr<hwloc_topology> tree_;
  Cores all_;
  std::vector<Cores> sockets_;
};

}  // namespace fdsm::launch
