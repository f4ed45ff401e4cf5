// Finds out that large packets to one peer vanish, as they do behind a wrong MTU, and how large they may be.
// TCP would repeat the same packet for ever, and the small ones that pass would keep every lease alive.
#pragma once

#include <algorithm>
#include <array>
#include <functional>

#include "core/types.h"

namespace fdsm::net {

class PacketLimit {
 public:
  /// A question to the peer's deputy is padded to the stream's own packets, and then to each of these.
  static constexpr std::array<std::size_t, 2> fallbacks{1200, 500};

  enum class Step : std::uint8_t { none, ask, impose, lift };

  /// Bytes of data in a packet. Zero if there is no limit.
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  /// Call it regularly, with whether the stream is stuck. True if questions should go now, and are
  /// `affordable`.
  [[nodiscard]] bool review(
      Time now, bool stuck, Duration lease, const std::function<bool()>& affordable = [] { return true; }) {
    stuck_ = stuck;
    if (!stuck) unanswered_ = 0;
    if (now >= guessed_until_) forget();
    if ((!stuck && bytes_ == 0) || now < next_question_ || !affordable()) return false;
    unanswered_ += stuck ? 1 : 0;
    next_question_ = now + (bytes_ == 0 && !in_doubt() ? lease / 5 : lease);
    rounds_ = 0;
    passed_ = 0;
    return true;
  }

  /// The stream is stuck and no size is answered: the peer is out of reach, or UDP is blocked too. Only in
  /// the second case can a new stream be opened.
  [[nodiscard]] bool in_doubt() const { return bytes_ == 0 && unanswered_ > 1; }

  /// A new stream has opened while it was in doubt. With no answers to go by, large packets get another try
  /// later.
  void guess(Time now, Duration lease) {
    bytes_ = fallbacks.back();
    guessed_until_ = now + leases_a_guess * lease;
    next_question_ = now;
  }

  /// A question of that size has been answered. The smallest goes last, so its answer ends a round.
  [[nodiscard]] Step take_answer(std::size_t size, Time now, Duration lease) {
    unanswered_ = 0;
    if (size > fallbacks.front()) {
      stuck_ = false;
      next_question_ = now + lease;
      const bool proved = bytes_ != 0 && guessed_until_ == never;
      forget();
      return proved ? Step::lift : Step::none;
    }
    passed_ = std::max(passed_, size);
    if (size != fallbacks.back() || !stuck_ || bytes_ != 0) return Step::none;
    if (++rounds_ < convincing_rounds) return Step::ask;
    bytes_ = passed_;
    next_question_ = now + lease;
    return Step::impose;
  }

  /// Small packets are slow too, so the stream is only behind a queue.
  void take_late_answer(Time now, Duration lease) {
    unanswered_ = 0;
    next_question_ = now + lease;
  }

 private:
  /// A full queue also drops large packets first, but not every time. The first round has only the smallest
  /// size.
  static constexpr int convincing_rounds = 5;
  static constexpr int leases_a_guess = 24;

  void forget() {
    bytes_ = 0;
    guessed_until_ = never;
  }

  std::size_t bytes_ = 0;
  std::size_t passed_ = 0;
  int rounds_ = 0;
  int unanswered_ = 0;  ///< Rounds in a row, the last included.
  bool stuck_ = false;
  Time guessed_until_ = never;
  Time next_question_{};
};

}  // namespace fdsm::net
