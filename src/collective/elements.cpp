#include "collective/elements.h"

#include <cmath>
#include <cstring>
#include <limits>

namespace fdsm {
namespace {

template <class T, class Operator>
void apply(std::span<std::byte> left, std::span<const std::byte> right, Operator combine) {
  const std::size_t count = std::min(left.size(), right.size()) / sizeof(T);
  for (std::size_t at = 0; at < count * sizeof(T); at += sizeof(T)) {
    T first{};
    T second{};
    std::memcpy(&first, &left[at], sizeof(T));
    std::memcpy(&second, &right[at], sizeof(T));
    const T result = combine(first, second);
    std::memcpy(&left[at], &result, sizeof(T));
  }
}

template <class T>
T sum(T first, T second) {
  if constexpr (std::is_integral_v<T>) {
    using Unsigned = std::make_unsigned_t<T>;
    return static_cast<T>(static_cast<Unsigned>(first) + static_cast<Unsigned>(second));
  } else {
    return first + second;
  }
}

template <class T, bool least>
T extreme(T first, T second) {
  if constexpr (std::is_floating_point_v<T>) {
    if (std::isnan(first) || std::isnan(second)) return std::numeric_limits<T>::quiet_NaN();
    if (first == second) return std::signbit(first) == least ? first : second;
  }
  return (first < second) == least ? first : second;
}

template <class T>
void reduce_as(Reduction reduction, std::span<std::byte> left, std::span<const std::byte> right) {
  if (reduction == Reduction::sum) apply<T>(left, right, [](T a, T b) { return sum(a, b); });
  if (reduction == Reduction::min) apply<T>(left, right, [](T a, T b) { return extreme<T, true>(a, b); });
  if (reduction == Reduction::max) apply<T>(left, right, [](T a, T b) { return extreme<T, false>(a, b); });
}

}  // namespace

void reduce(Element element, Reduction reduction, std::span<std::byte> left,
            std::span<const std::byte> right) {
  switch (element) {
    case Element::int8:
      return reduce_as<std::int8_t>(reduction, left, right);
    case Element::byte:
    case Element::uint8:
      return reduce_as<std::uint8_t>(reduction, left, right);
    case Element::int16:
      return reduce_as<std::int16_t>(reduction, left, right);
    case Element::uint16:
      return reduce_as<std::uint16_t>(reduction, left, right);
    case Element::int32:
      return reduce_as<std::int32_t>(reduction, left, right);
    case Element::uint32:
      return reduce_as<std::uint32_t>(reduction, left, right);
    case Element::int64:
      return reduce_as<std::int64_t>(reduction, left, right);
    case Element::uint64:
      return reduce_as<std::uint64_t>(reduction, left, right);
    case Element::float32:
    case Element::complex64:
      return reduce_as<float>(reduction, left, right);
    case Element::float64:
    case Element::complex128:
      return reduce_as<double>(reduction, left, right);
  }
}

}  // namespace fdsm
