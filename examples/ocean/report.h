// What rank 0 prints: progress on stderr, and figures on stdout.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>

#include "model/atmosphere.h"
#include "options.h"
#include "spans.h"

namespace ocean {

double unix_time();

// Waiting includes the page faults on neighbours' strips and on the forcing.
enum class Phase { ocean, ice, waiting, checkpoint };

class Report {
 public:
  // Starts the clock. A report that is not `aloud` prints nothing.
  Report(const Options& options, int rank, std::uint64_t first_step, bool aloud);

  // Counts the time since the last call as spent on `phase`.
  void spent(Phase phase);
  void step_done(std::uint64_t step, const Climate& climate);
  void finish(std::uint64_t digest, int ranks, double first_step_began, const Climate& climate) const;

 private:
  using Clock = std::chrono::steady_clock;
  using Split = std::array<double, 4>;  // Seconds in each phase.

  const Options& options_;
  std::uint64_t first_step_;
  bool aloud_;
  Clock::time_point last_ = Clock::now();
  double ended_ = unix_time();
  Split step_{}, total_{};
  std::optional<Spans> spans_;
};

}  // namespace ocean
