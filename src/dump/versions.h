// Which version each page has. If none differs after a copy, the copy is the block at one moment.
#pragma once

#include <optional>

#include "dump/transfer.h"

namespace fdsm::dump {

/// A digest of the versions in those places of the block. Empty if a program keeps storing to one of them.
[[nodiscard]] Result<std::optional<std::uint64_t>> digest_of_versions(Cluster cluster,
                                                                      std::span<const Extent> extents);

/// Whether any page, but for those `spared`, has been written since that checkpoint.
[[nodiscard]] Result<bool> written_since(Cluster cluster, std::uint32_t checkpoint,
                                         std::span<const Extent> spared);
/// Of the bytes of those that have. Versions would not do, since a restart can save a page anew.
[[nodiscard]] Result<std::uint64_t> digest_of_writes_since(Cluster cluster, std::uint32_t checkpoint);

}  // namespace fdsm::dump
