// How long fdsm_step lets a job work between two checkpoints.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/types.h"

namespace fdsm {

/// The job record keeps it, so that it outlives attempts and runs.
struct Cadence {
  Duration max_lost = std::chrono::minutes{10};
  Duration cost{};    ///< Of a checkpoint, until it is saved. Zero until one has been.
  Duration uptime{};  ///< From the last failure to the last checkpoint. Zero if there is none since.
  Duration between_failures{};  ///< Zero until there has been one.

  void note_checkpoint(Duration took, Duration up_for) {
    cost = blend(cost, took);
    uptime = up_for;
  }

  /// One that has left no checkpoint shows that earlier times say nothing of the next.
  void note_failure() {
    const Duration lasted = std::exchange(uptime, {});
    between_failures = lasted == Duration{} ? no_time : blend(between_failures, lasted);
  }

  /// The first step after this long takes a checkpoint. `up_for` is the time since the last failure.
  [[nodiscard]] Duration gap(Duration up_for) const {
    if (between_failures == no_time && uptime == Duration{}) return {};
    using Seconds = std::chrono::duration<double>;
    const bool has_failed = between_failures != Duration{};
    const Seconds price = cost != Duration{} ? cost : first_guess;
    const Seconds expected = has_failed ? std::max(between_failures, up_for) : optimism * up_for;
    const Seconds youngs{std::sqrt(2 * price.count() * expected.count())};
    const Seconds wanted = has_failed ? youngs : std::max(youngs, least_costs_a_gap * price);
    return std::chrono::duration_cast<Duration>(std::min<Seconds>(wanted, allowed()));
  }
  /// The same while memory checkpoints answer for all but the rarest failures.
  [[nodiscard]] Duration gap_beside_memory(Duration up_for) const {
    return std::max(gap(up_for), std::min(rare_costs_a_gap * cost, allowed()));
  }
  /// Between two of those, which cost so much. It does not grow as the job runs on, since a silent host is
  /// waited for as long.
  [[nodiscard]] Duration memory_gap(Duration price, Duration up_for) const {
    using Seconds = std::chrono::duration<double>;
    const Duration usual = std::max(usual_memory_gap, memory_costs_a_gap * price);
    if (between_failures <= no_time) return usual;
    const Seconds youngs{
        std::sqrt(2 * Seconds{price}.count() * Seconds{std::max(between_failures, up_for)}.count())};
    return std::min(usual, std::chrono::duration_cast<Duration>(youngs));
  }
  /// Half is for the step that is under way, and a sixteenth for the nodes to notice.
  [[nodiscard]] Duration allowed() const { return std::max<Duration>(max_lost / 2 - slack() - cost, {}); }
  /// A quick rank may have passed the step that the slowest is in, so the checkpoint may be two steps away.
  [[nodiscard]] Duration longest_gap(Duration step) const { return max_lost - slack() - cost - 2 * step; }
  /// How late the end of a gap may be noticed.
  [[nodiscard]] Duration slack() const { return std::min<Duration>(max_lost / 16, std::chrono::seconds{1}); }

  static constexpr Duration no_time{1};
  static constexpr Duration first_guess = std::chrono::milliseconds{250};
  static constexpr int least_costs_a_gap = 60;
  static constexpr int rare_costs_a_gap = 300;
  static constexpr int memory_costs_a_gap = 100;
  static constexpr Duration first_memory_gap = std::chrono::milliseconds{500};
  static constexpr Duration usual_memory_gap = std::chrono::seconds{1};
  /// A job that has never failed expects to last this many times as long as it has.
  static constexpr int optimism = 10;

  [[nodiscard]] static Duration blend(Duration old, Duration seen) {
    return old > no_time ? (old + seen) / 2 : seen;
  }
};

}  // namespace fdsm
