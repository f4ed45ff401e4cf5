// Finds out that large packets to one peer vanish, as they do behind a wrong MTU, and how large they may be.
// TCP would repeat the same packet for ever, and the small ones that pass would keep every lease alive.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "core/types.h"

namespace fdsm::net {

class PacketLimit {
 public:
  /// A question to the peer's deputy is padded to the stream's own packets, and then to each of these.
  static constexpr std::array<std::size_t, 2> fallbacks{1200, 500};

  enum class Step : std::uint8_t { none, ask, impose, lift };

  /// Bytes of data in a packet. Zero if there is no limit.
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  /// Call it regularly, with whether the stream is stuck. True if questions should go now.
  [[nodiscard]] bool review(Time now, bool stuck, Duration lease) {
    stuck_ = stuck;
    if ((!stuck && bytes_ == 0) || now < next_question_) return false;
    next_question_ = now + (bytes_ == 0 ? lease / 5 : lease);
    rounds_ = 0;
    passed_ = 0;
    return true;
  }

  /// A question of that size has been answered. The smallest goes last, so its answer ends a round.
  [[nodiscard]] Step take_answer(std::size_t size, Time now, Duration lease) {
    if (size > fallbacks.front()) {
      stuck_ = false;
      next_question_ = now + lease;
      return std::exchange(bytes_, 0) != 0 ? Step::lift : Step::none;
    }
    passed_ = std::max(passed_, size);
    if (size != fallbacks.back() || !stuck_ || bytes_ != 0) return Step::none;
    if (++rounds_ < convincing_rounds) return Step::ask;
    bytes_ = passed_;
    next_question_ = now + lease;
    return Step::impose;
  }

 private:
  /// A full queue also drops large packets first, but not every time.
  static constexpr int convincing_rounds = 4;

  std::size_t bytes_ = 0;
  std::size_t passed_ = 0;
  int rounds_ = 0;
  bool stuck_ = false;
  Time next_question_{};
};

}  // namespace fdsm::net
