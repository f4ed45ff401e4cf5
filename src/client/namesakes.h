// A running copy of a cluster, in a network of its own, has the original's name. This tells the links of a
// process to the two apart.
#pragma once

#include <shared_mutex>

#include "client/connection.h"
#include "system/result.h"

namespace fdsm {

class NodeLink;

/// Each link with a view has one.
class Namesake {
 public:
  explicit Namesake(NodeLink& link) : link_(link) {}
  Namesake(const Namesake&) = delete;
  Namesake& operator=(const Namesake&) = delete;

  /// Compares the link with the process's others. Only if its node shares neither a network nor a folder with
  /// theirs does that ask the nodes, and then it fails if they do not answer within a few leases.
  [[nodiscard]] Result<> enter();
  /// Before the link closes.
  void leave();
  /// The same for all working links of the process to one running cluster.
  [[nodiscard]] std::uint64_t number() const { return number_; }

 private:
  NodeLink& link_;
  std::uint64_t number_ = 0;
  std::uint64_t serial_ = 0;  ///< Zero until it has entered.
  std::shared_mutex loans_;   ///< Shared by those that ask through its link.
};

}  // namespace fdsm
