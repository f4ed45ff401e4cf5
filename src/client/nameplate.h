// Tells other processes of this machine whose block lies at the block's address here. They read it as they
// read the rest of this process, with the same permission.
#pragma once

#include <sys/types.h>

#include <array>
#include <climits>
#include <optional>

#include "client/node_link.h"

namespace fdsm {

struct Nameplate {
  static constexpr std::uint64_t expected_magic = 0x6664736d'706c6174;

  std::uint64_t magic = expected_magic;
  std::uint64_t block_bytes = 0;
  ClusterName cluster;
  std::uintptr_t deadline_address = 0;  ///< Of its node's deadline, in that process.
  std::array<char, PATH_MAX> socket{};

  [[nodiscard]] static Nameplate of(const NodeLink& link);
  /// Nothing if that process does not map a block, or may not be read.
  [[nodiscard]] static std::optional<Nameplate> of(pid_t process);

  /// Until when the pages that `process` has now are current. Nothing once it has gone.
  [[nodiscard]] std::optional<Time> deadline(pid_t process) const;

  /// As this process's, for as long as the region lives.
  [[nodiscard]] Result<Region> show() const;
};

}  // namespace fdsm
