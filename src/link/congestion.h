// How long round trips take, as a sign that the network is full. Timers that blame a peer must then slow
// down, or their probes and retries keep it full.
#pragma once

#include <algorithm>
#include <vector>

#include "core/context.h"

namespace fdsm {

class Congestion {
 public:
  explicit Congestion(const Context& context) : context_(context) {}

  /// A batch from `sent_at` was echoed, after the peer had sat on it for `held`.
  void note(Time sent_at, Duration held) {
    if (sent_at < stood_still_until_ || samples_.size() == most_samples) return;
    samples_.push_back(context_.now - sent_at - std::clamp<Duration>(held, {}, context_.now - sent_at));
  }

  /// Batches that were under way meanwhile say nothing about the network.
  void stood_still() { stood_still_until_ = context_.now; }

  /// The median, so that a few slow or broken peers count for nothing. It rises at once, and halves in half a
  /// lease. Call it at every tick. While links are `quiet` samples are few, and the last median stands.
  Duration round_trip(bool quiet) {
    if (context_.now < next_review_) return round_trip_;
    next_review_ = context_.now + context_.timing.reply;
    round_trip_ =
        std::max(round_trip_ - round_trip_ / 8, quiet ? std::min(median_, round_trip_) : Duration{});
    if (samples_.size() < (quiet ? least_samples / 3 : least_samples)) return round_trip_;
    const auto middle = samples_.begin() + std::ssize(samples_) / 2;
    std::ranges::nth_element(samples_, middle);
    median_ = std::min(*middle, 2 * context_.settings.lease);
    round_trip_ = std::max(round_trip_, median_);
    samples_.clear();
    return round_trip_;
  }

 private:
  static constexpr std::size_t least_samples = 24;
  static constexpr std::size_t most_samples = 128;

  const Context& context_;
  std::vector<Duration> samples_;
  Duration median_{};
  Duration round_trip_{};
  Time next_review_{};
  Time stood_still_until_{};
};

}  // namespace fdsm
