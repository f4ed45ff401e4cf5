#pragma once

#include "storage/catalogue.h"

namespace fdsm::storage {

/// Pages that wait for the disk may take this much memory. A disk that falls further behind is taken out of
/// use until it has caught up.
inline constexpr std::uint64_t default_backlog_limit = std::uint64_t{1} << 30;

/// Recovers the catalogue, which may throw, and gives it a thread of its own.
[[nodiscard]] Opened start_disk_store(Catalogue catalogue,
                                      std::uint64_t backlog_limit = default_backlog_limit);

}  // namespace fdsm::storage
