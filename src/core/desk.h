// What a process has brought to the meetings that ranks hold on their lanes. Its node can read that, and stop
// it from coming to any more. So such a meeting can be decided whatever has become of the lanes or the rank.
#pragma once

#include <algorithm>
#include <atomic>
#include <span>

#include "core/purpose.h"

namespace fdsm {

/// All zeros is its first state. A meeting's number is its ticket's serial, and then a count of that's uses.
struct Desk {
  static constexpr int use_bits = 20;
  static constexpr std::size_t most_bytes = 2048;
  struct Place {
    Purpose purpose;
    std::array<std::byte, most_bytes> values;
  };

  /// Twice the number of the first meeting that it has not come to, and one more once it is closed.
  std::atomic<std::uint64_t> stamp;
  /// The first meeting that neither the process has seen the end of, nor its node has taken over.
  std::atomic<std::uint64_t> first_open;
  /// By the number's lowest bit. It may come to a meeting while another rank is still at the last.
  std::array<Place, 2> places;

  [[nodiscard]] static std::uint64_t first_of(std::uint64_t serial) { return serial << use_bits; }
  [[nodiscard]] static std::uint64_t serial_of(std::uint64_t number) { return number >> use_bits; }

  /// For the process, before it tells anybody. False if it is too late.
  [[nodiscard]] bool come(std::uint64_t number, const Purpose& purpose, std::span<const std::byte> values) {
    std::uint64_t found = stamp;
    if (found > 2 * number) return false;
    Place& place = places.at(number % 2);
    place.purpose = purpose;
    std::ranges::copy(values, place.values.begin());
    return stamp.compare_exchange_strong(found, 2 * (number + 1));
  }

  /// For the node, once: the meeting that the process has come to and left without knowing its end, or zero.
  [[nodiscard]] std::uint64_t take_over() {
    const std::uint64_t next = stamp / 2;
    return next != first_of(serial_of(next)) && first_open.exchange(next) < next ? next - 1 : 0;
  }

  /// For the node. Returns the first of that ticket's meetings that the process will never come to.
  std::uint64_t close(std::uint64_t serial) {
    for (std::uint64_t found = stamp;;) {
      const std::uint64_t closed = std::max(found, 2 * first_of(serial)) | 1;
      if (stamp.compare_exchange_weak(found, closed)) return closed / 2;
    }
  }
};

}  // namespace fdsm
