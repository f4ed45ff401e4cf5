// Arithmetic on the values that ranks bring to a reduction.
#pragma once

#include <span>
#include <string_view>

#include "core/purpose.h"

namespace fdsm {

/// `left[i] = left[i] op right[i]`. Integers wrap around. A minimum or maximum does not depend on the order:
/// it is NaN if either is, and -0 counts as less than +0.
void reduce(Element element, Reduction reduction, std::span<std::byte> left,
            std::span<const std::byte> right);

/// Whether the result can depend on the order in which values are combined.
[[nodiscard]] constexpr bool order_matters(const Purpose& purpose) {
  return purpose.reduction == Reduction::sum && purpose.element >= Element::float32;
}

}  // namespace fdsm
