// Says which pages a job's ranks waited for, and what to change.
#pragma once

#include "arrays/array.h"
#include "core/profile.h"

namespace fdsm::launch {

/// Such as "sst[3, 40] to [4, 7]", or "offset 8192" outside the `known` arrays.
[[nodiscard]] std::string describe_page(PageId page, std::span<const arrays::Array> known);

/// A sentence or two. Empty if there are no samples.
[[nodiscard]] std::string advise_on_pages(std::span<const FaultSample> samples,
                                          std::span<const arrays::Array> known);

/// A sentence, for the worst of them.
[[nodiscard]] std::string advise_on_edges(std::span<const SlowEdge> edges,
                                          std::span<const arrays::Array> known);

}  // namespace fdsm::launch
