// How many bytes of saves may be on their way to other machines. Heartbeats wait behind them, so on a slow
// link they must drain in a small part of a lease. Slow disks do not narrow it.
#pragma once

#include <algorithm>

#include "core/context.h"

namespace fdsm {

class SavePace {
 public:
  explicit SavePace(const Context& context) : context_(context) {}

  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  /// How much later than usual a save may be, because the link has lately been full. It does not share itself
  /// fairly between connections then, and to send a late save again would only make the others late.
  [[nodiscard]] Duration slack() const { return full() ? context_.lease_over(2) : Duration{}; }

  /// No save is under way. After a pause the link may no longer be what it was.
  void start_again() {
    if (context_.now - measured_at_ > context_.timing.heartbeat) bytes_ = std::min(bytes_, first_bytes);
  }

  /// A parcel that brought the bytes on their way to `load` has been saved after that wait. Other batches to
  /// its keepers have lately been `queued` for so long.
  void measure(std::size_t load, Duration wait, Duration queued) {
    measured_at_ = context_.now;
    quickest_ = std::min(quickest_, wait);
    // A node that waits for a processor sees delays that no pace would shorten.
    const Duration tolerable = context_.timing.ordinary_delay + 2 * context_.strain;
    if (std::min(wait, queued) > tolerable / 2) full_until_ = context_.now + 2 * context_.settings.lease;
    const Duration late = std::max(wait - quickest_, tolerable / most_growth);
    const auto fitting = static_cast<std::size_t>(static_cast<std::int64_t>(load) * tolerable / late);
    if (!full()) {
      bytes_ = std::max(bytes_, fitting);
    } else if (late > tolerable) {
      bytes_ = std::clamp(fitting, std::max(bytes_ / 2, least_bytes), bytes_);
    } else {
      bytes_ = std::clamp(fitting, bytes_, bytes_ + bytes_ / 16);
    }
  }

 private:
  /// Each byte travels three times, so this is a third of a second at 10 Mbit/s.
  static constexpr std::size_t first_bytes = 128 << 10;
  static constexpr std::size_t least_bytes = 32 << 10;
  /// A short burst may pass faster than the link could keep up.
  static constexpr int most_growth = 4;

  [[nodiscard]] bool full() const { return context_.now < full_until_; }

  const Context& context_;
  std::size_t bytes_ = first_bytes;
  Duration quickest_ = never;
  Time measured_at_{};
  Time full_until_{};
};

}  // namespace fdsm
