// Job records as earlier versions stored them.
#pragma once

#include <optional>

#include "record/record.h"

namespace fdsm::job {

/// Empty unless the page is in format 1, 2 or 3.
[[nodiscard]] std::optional<JobRecord> decode_older(std::span<const std::byte, page_size> page);

}  // namespace fdsm::job
