// Whether to act on a guess. One that keeps failing is suspended, and for twice as long each time, so all its
// failures together cost little more than the first few.
#pragma once

#include <algorithm>
#include <cstdint>

namespace fdsm {

class Trust {
 public:
  /// For a guess of a kind that has mostly failed.
  [[nodiscard]] static Trust unproved() {
    Trust trust;
    trust.owed_ = trust.suspension_ = 2;
    return trust;
  }

  [[nodiscard]] bool suspended() const { return owed_ > 0; }
  /// Rises each time that acting has proved right.
  [[nodiscard]] unsigned level() const { return level_; }

  /// It was right, or would have been.
  void confirm() {
    if (suspended()) return static_cast<void>(--owed_);
    level_ = std::min<std::uint8_t>(level_ + 1, highest_level);
    if (level_ >= forgiving_level) suspension_ = 0;
  }
  void refute() {
    if (level_ > 0) return static_cast<void>(level_ /= 2);
    if (!suspended()) suspension_ = std::min<std::uint16_t>(2 * suspension_ + 1, longest_suspension);
    owed_ = suspension_;
  }

 private:
  static constexpr std::uint8_t highest_level = 6;
  static constexpr std::uint8_t forgiving_level = 4;
  static constexpr std::uint16_t longest_suspension = 1023;

  std::uint8_t level_ = 0;
  std::uint16_t suspension_ = 0;  ///< How many confirmations in a row the last one took to end.
  std::uint16_t owed_ = 0;
};

}  // namespace fdsm
