// Finds the shape of meeting with which the job runs fastest, by trying them in turns. That depends on the
// round trip, on what a packet costs, and on which packets would go anyway: see journal/meeting-rounds.md.
#pragma once

#include <optional>
#include <random>

#include "core/purpose.h"

namespace fdsm {

/// Only one node or rank of a job holds trials, and the others follow it.
class ShapeTrials {
 public:
  ShapeTrials() = default;
  /// With the likeliest first. A large job holds the first trial later, as each takes many connections.
  ShapeTrials(std::vector<Shape> shapes, std::size_t nodes, Shape first = tree_shape);

  /// On coming to a meeting: the shape of the one after it. A shape is timed over `lap` meetings.
  [[nodiscard]] Shape next(Time now, std::uint64_t lap, std::mt19937_64& random);
  [[nodiscard]] Shape best() const { return shapes_.front(); }

 private:
  void end_lap(Duration period, std::mt19937_64& random);
  void end_trial(bool won);

  std::vector<Shape> shapes_{tree_shape};  ///< The best so far is first.
  std::size_t challenger_ = 1;
  int lead_ = 0;  ///< The pairs of laps that it has won, less those that it has lost.
  std::uint64_t laps_of_rest_ = 0;
  std::uint64_t last_rest_ = 0;

  Shape shape_ = tree_shape;
  std::uint64_t meetings_in_lap_ = 0;
  Time timed_from_{};
  /// Of the best shape and the challenger, in this pair.
  std::array<std::optional<Duration>, 2> periods_;
};

}  // namespace fdsm
