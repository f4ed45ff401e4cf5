// What a shard holds, worked out from its sealed keepers' reports.
#pragma once

#include <optional>
#include <span>

#include "core/layout.h"
#include "core/messages.h"

namespace fdsm {

struct Chosen {
  PageId page{};
  Version version;
  std::uint8_t holders = 0;  ///< A bit for each report that has the bytes.
  bool confirmed = false;
  std::uint8_t listers = 0;  ///< And for each that knows of it.
};

/// For each seat, the generation since which its keeper would know of every save that it has acknowledged.
/// Empty if it cannot say.
using Memories = std::array<std::optional<Generation>, keeper_count>;

/// The versions that are to be retained, each page's newest first, after `wanted` if that is still to be
/// done. Null reports are keepers that were not heard. `rewind` receives the last restore that is in effect.
[[nodiscard]] std::vector<Chosen> choose_versions(const Layout& layout, const Era& era,
                                                  std::span<const msg::Sealed* const> reports, Rewind wanted,
                                                  Rewind& rewind, const Memories& memories = {});

}  // namespace fdsm
