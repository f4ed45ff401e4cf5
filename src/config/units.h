// Sizes and durations as users write them.
#pragma once

#include "core/types.h"
#include "system/result.h"

namespace fdsm {

/// "4096", "512K", "1.5G", "64GiB". Units are powers of 1024.
[[nodiscard]] Result<std::uint64_t> parse_size(std::string_view text);
/// "1.5s", "200ms", "20us", "2m", "1h". A bare number is seconds.
[[nodiscard]] Result<Duration> parse_duration(std::string_view text);

/// Exact, in the largest unit that fits, so that parsing gives the value back.
[[nodiscard]] std::string format_size(std::uint64_t bytes);
[[nodiscard]] std::string format_duration(Duration duration);
/// Rounded, for people: "1.4 GiB".
[[nodiscard]] std::string approximate_size(double bytes);

}  // namespace fdsm
