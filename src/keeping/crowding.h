// How far apart a shard's keepers are.
#pragma once

#include <span>

#include "core/settings.h"

namespace fdsm {

/// Pairs of keepers that fail together. Less is better, and machines count before domains.
struct Crowding {
  int on_machines = 0;
  int in_domains = 0;

  auto operator<=>(const Crowding&) const = default;
  Crowding operator+(Crowding other) const {
    return {on_machines + other.on_machines, in_domains + other.in_domains};
  }
  Crowding operator-(Crowding other) const {
    return {on_machines - other.on_machines, in_domains - other.in_domains};
  }
};

[[nodiscard]] inline Crowding crowding(const Host& a, const Host& b) {
  return {a.machine == b.machine ? 1 : 0, a.domain == b.domain ? 1 : 0};
}

/// The pairs that `host` would add to `others`.
[[nodiscard]] Crowding crowding(const Host& host, std::span<const Host> others);
[[nodiscard]] Crowding crowding(std::span<const Host> keepers);
/// Of the best five keepers among the hosts that are neither retired nor lost.
[[nodiscard]] Crowding least_crowding(std::vector<Host> hosts);
/// The most seats of a shard that moves may give one machine. It never falls, so it bounds all earlier moves.
[[nodiscard]] std::size_t most_seats_a_machine(std::span<const Host> founders);

}  // namespace fdsm
