// Some of a stretch's pages may lie elsewhere each time round, in the same pattern: a loop takes one of many
// arrays in turn. This finds how far they have moved, and says where they will be next.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "core/types.h"

namespace fdsm {

/// The distance that takes `old` onto `fresh`, for a good part of the shorter, if there is one. Both are
/// sorted.
[[nodiscard]] std::optional<std::int64_t> distance_between(std::span<const std::int64_t> old,
                                                           std::span<const std::int64_t> fresh);

class Drift {
 public:
  /// The pages were that far from where they were expected.
  void correct(std::int64_t error);
  /// How far they will have moved by the next time.
  [[nodiscard]] std::int64_t next_step();

 private:
  std::int64_t before_ = 0;  ///< These two count from where the pages were first seen.
  std::int64_t at_ = 0;
  std::int64_t stride_ = 0;
  std::map<std::int64_t, std::int64_t> jumps_;  ///< Other steps, such as from the last array to the first.
  std::int64_t last_jump_ = 0;
};

}  // namespace fdsm
