#include "collective/shape_trials.h"

#include <algorithm>

namespace fdsm {
namespace {

constexpr int lead_to_win = 5;
constexpr int lead_to_lose = -2;
constexpr std::uint64_t shortest_rest = 16;
constexpr std::uint64_t longest_rest = 4096;
/// With meetings further apart, no shape gains anything, and the tree takes the fewest connections.
constexpr Duration longest_period = std::chrono::milliseconds{50};

}  // namespace

ShapeTrials::ShapeTrials(std::vector<Shape> shapes, std::size_t nodes, Shape first)
    : shapes_(std::move(shapes)), laps_of_rest_(4 + nodes / 4), shape_(first) {}

Shape ShapeTrials::next(Time now, std::uint64_t lap, std::mt19937_64& random) {
  // The first may have to dial, and still shows the lap before.
  const std::uint64_t untimed = (lap + 3) / 4;
  if (shapes_.size() == 1) return shapes_.front();
  if (++meetings_in_lap_ == untimed) timed_from_ = now;
  if (meetings_in_lap_ == lap)
    end_lap((now - timed_from_) / std::max<std::int64_t>(static_cast<std::int64_t>(lap - untimed), 1),
            random);
  return shape_;
}

void ShapeTrials::end_lap(Duration period, std::mt19937_64& random) {
  meetings_in_lap_ = 0;
  auto& [best, challenger] = periods_;
  if (laps_of_rest_ > 0) {
    if (period >= longest_period || --laps_of_rest_ > 0) return;
  } else {
    (shape_ == shapes_.front() ? best : challenger) = period;
  }
  if (best && challenger) {
    // It must be a fiftieth faster, so that chance moves nothing where the shape does not matter.
    lead_ += *challenger * 50 < *best * 49 ? 1 : -1;
    periods_ = {};
    if (lead_ == lead_to_win || lead_ == lead_to_lose) end_trial(lead_ > 0);
  }
  // In a fixed order, one of the two could always get the same part of the program's step.
  const bool challenges = laps_of_rest_ == 0 && !challenger && (best || random() % 2 == 0);
  shape_ = shapes_[challenges ? challenger_ : 0];
}

void ShapeTrials::end_trial(bool won) {
  lead_ = 0;
  if (won) std::swap(shapes_.front(), shapes_[challenger_]);
  if (++challenger_ < shapes_.size()) return;
  challenger_ = 1;
  laps_of_rest_ = last_rest_ = std::clamp(2 * last_rest_, shortest_rest, longest_rest);
}

}  // namespace fdsm
