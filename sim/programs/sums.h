// Sums and broadcasts whose results are known to the last bit.
#pragma once

#include <bit>

#include "core/context.h"

namespace fdsm::sim {

[[nodiscard]] inline std::vector<std::byte> values_of(double value) {
  const auto bytes = std::bit_cast<std::array<std::byte, sizeof value>>(value);
  return {bytes.begin(), bytes.end()};
}

[[nodiscard]] inline Purpose reduction_of_one(Reduction reduction) {
  return {.kind = Purpose::Kind::allreduce,
          .element = Element::float64,
          .reduction = reduction,
          .argument = 1,
          .bytes = sizeof(double)};
}

/// Of such different sizes that almost every order of adding them rounds differently.
[[nodiscard]] inline double term(std::uint32_t rank, std::uint64_t round) {
  const std::uint64_t bits = scramble(1 + rank + 1000 * round);
  return std::ldexp(static_cast<double>(static_cast<std::int64_t>(bits)), static_cast<int>(bits % 20));
}

[[nodiscard]] inline double pairwise_sum(std::uint32_t ranks, std::uint64_t round) {
  std::vector<double> terms(ranks);
  for (std::uint32_t rank = 0; rank < ranks; ++rank) terms[rank] = term(rank, round);
  for (std::uint32_t width = 1; width < ranks; width *= 2) {
    for (std::uint32_t left = 0; left + width < ranks; left += 2 * width) terms[left] += terms[left + width];
  }
  return terms[0];
}

struct KnownCall {
  call::Barrier call;
  std::vector<std::byte> result;
};

[[nodiscard]] inline KnownCall sum_or_broadcast(std::uint32_t rank, std::uint32_t ranks,
                                                std::uint64_t round) {
  call::Barrier call{reduction_of_one(Reduction::sum), values_of(term(rank, round))};
  if (round % 3 != 0) return {call, values_of(pairwise_sum(ranks, round))};
  const auto root = static_cast<std::uint32_t>(5 * round % ranks);
  call.purpose = {.kind = Purpose::Kind::broadcast, .root = root, .argument = 8, .bytes = 8};
  if (rank != root) call.values.clear();
  return {call, values_of(term(root, round))};
}

}  // namespace fdsm::sim
