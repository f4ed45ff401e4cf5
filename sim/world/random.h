// The only source of chance. Its own arithmetic, because the standard distributions differ between libraries.
#pragma once

#include <initializer_list>

#include "core/types.h"

namespace fdsm::sim {

[[nodiscard]] constexpr std::uint64_t scramble(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(scramble(seed)) {}

  std::uint64_t next() { return scramble(state_ += 0x9e3779b97f4a7c15); }
  std::uint64_t below(std::uint64_t limit) { return next() % limit; }
  std::uint64_t between(std::uint64_t least, std::uint64_t most) { return least + below(most - least + 1); }
  bool percent(std::uint64_t chance) { return chance != 0 && below(100) < chance; }
  Duration up_to(Duration most) { return steady ? most / 2 : Duration{below(most.count() + 1)}; }
  /// Spread evenly over the orders of magnitude from a thousandth of `most` up to it.
  Duration scaled(Duration most) { return up_to(most / (1 << (steady ? 5 : below(11)))); }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class Range>
  auto& pick(Range& range) {
    return range[below(range.size())];
  }

  /// Each delay is then a middling one.
  bool steady = false;

 private:
  std::uint64_t state_;
};

}  // namespace fdsm::sim
