#pragma once

#include "storage/catalogue.h"

namespace fdsm::storage {

struct DiskLimits {
  /// Pages that wait for the disk may take this much memory. A disk that falls further behind is taken out of
  /// use until it has caught up.
  std::uint64_t backlog = std::uint64_t{1} << 30;
  /// So is one that takes this long over one step of its work.
  Duration silence = std::chrono::seconds{10};
  /// Segments that have stayed free for this long go back to the file system, and a few others are checked.
  Duration chore_period = std::chrono::seconds{5};
};

/// Recovers the catalogue, which may throw, and gives it a thread of its own.
/// Once it has started, it allows a quick start in that `place`.
[[nodiscard]] Opened start_disk_store(Catalogue catalogue, DiskLimits limits = {},
                                      Broken broken = Broken::refuse, std::uint64_t place = 0);

}  // namespace fdsm::storage
