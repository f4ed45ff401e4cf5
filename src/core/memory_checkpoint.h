// What the job record, the nodes and their messages say of checkpoints that are kept only in memory.
#pragma once

#include "core/types.h"

namespace fdsm {

/// When fdsm_step takes them.
enum class MemoryPolicy : std::uint8_t { paced, every_step, off };

/// Names one, for the whole life of a cluster. Later ones have higher names.
struct MemoryId {
  std::uint32_t restore = 0;  ///< The last of the ranks that took it.
  std::uint32_t serial = 0;   ///< From one.

  explicit operator bool() const { return serial != 0; }
  auto operator<=>(const MemoryId&) const = default;
};

struct MemoryCheckpoint {
  MemoryId id;
  std::uint32_t base = 0;  ///< It has the pages that differ from this synced checkpoint.
  std::uint32_t portions = 0;
  std::uint64_t step = 0;
  Duration unsynced{};  ///< The work since its base.
};

/// One node's pages of it.
struct Portion {
  MemoryCheckpoint of;
  std::uint32_t rank = 0;  ///< The lowest that the node had.
  std::uint32_t pieces = 0;
};

}  // namespace fdsm
