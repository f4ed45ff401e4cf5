// Arithmetic on the values that ranks bring to a reduction.
#pragma once

#include <xmmintrin.h>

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

/// While it lives, the thread is rid of its program's rounding, flushing to zero and traps.
class DefaultArithmetic {
 public:
  DefaultArithmetic() { _mm_setcsr(_MM_MASK_MASK | (programs_mode_ & _MM_EXCEPT_MASK)); }
  DefaultArithmetic(const DefaultArithmetic&) = delete;
  DefaultArithmetic& operator=(const DefaultArithmetic&) = delete;
  ~DefaultArithmetic() { _mm_setcsr(programs_mode_); }

 private:
  unsigned programs_mode_ = _mm_getcsr();
};

}  // namespace fdsm
