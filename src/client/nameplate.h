// Tells other processes of this machine whose block lies at the block's address here. They read it as they
// read the rest of this process, with the same permission.
#pragma once

#include <sys/types.h>

#include <array>
#include <climits>
#include <optional>

#include "client/connection/node_link.h"

namespace fdsm {

struct Nameplate {
  static constexpr std::uint64_t expected_magic = 0x6664736d'706c6174;

  std::uint64_t magic = expected_magic;
  std::uint64_t block_bytes = 0;
  ClusterName cluster;
  std::uintptr_t deadline_address = 0;  ///< Of its node's deadline, in that process.
  std::array<char, PATH_MAX> socket{};
  Surroundings surroundings;  ///< Its node's.

  [[nodiscard]] static Nameplate of(const NodeLink& link);
  /// Nothing if that process does not map a block, or may not be read.
  [[nodiscard]] static std::optional<Nameplate> of(pid_t process);

  /// True only for a node of the same running cluster. False does not prove another.
  [[nodiscard]] bool is_beside(const NodeLink& link) const;
  /// Attaches to the plate's node, as `process` would. Null on failure, with the cause in last_error().
  [[nodiscard]] std::unique_ptr<NodeLink> visit(pid_t process, Timeout patience) const;
  /// Whether `link` leads to this block, and not to another cluster or a running copy. That may take a visit.
  [[nodiscard]] Result<bool> shares_block(NodeLink& link, pid_t process, Timeout patience) const;

  /// Until when the pages that `process` has now are current. Nothing once it has gone.
  [[nodiscard]] std::optional<Time> deadline(pid_t process) const;

  /// As this process's, for as long as the region lives.
  [[nodiscard]] Result<Region> show() const;
};

}  // namespace fdsm
