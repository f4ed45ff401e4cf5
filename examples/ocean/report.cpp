#include "report.h"

#include <fmt/format.h>
#include <unistd.h>

#include <numeric>

namespace ocean {
namespace {

constexpr std::uint64_t bar_width = 20;

std::string describe(const std::array<double, 4>& seconds) {
  return fmt::format("ocean={:.4f} ice={:.4f} waiting={:.4f} checkpoint={:.4f}", seconds[0], seconds[1],
                     seconds[2], seconds[3]);
}

double hourly(std::uint64_t steps, double seconds) {
  return seconds > 0 ? static_cast<double>(steps) * 3600 / seconds : 0;
}

}  // namespace

double unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

Report::Report(const Options& options, int rank, std::uint64_t first_step, bool aloud)
    : options_(options), first_step_(first_step), aloud_(aloud) {
  if (!options.spans.empty()) spans_.emplace(options.spans, rank);
  if (aloud && first_step > 0) fmt::print(stderr, "resuming from the checkpoint of step {}\n", first_step);
}

void Report::spent(Phase phase) {
  const Clock::time_point now = Clock::now();
  const double seconds = std::chrono::duration<double>(now - last_).count();
  step_[static_cast<int>(phase)] += seconds;
  total_[static_cast<int>(phase)] += seconds;
  last_ = now;
  if (spans_) spans_->add("oiwc"[static_cast<int>(phase)], seconds);
}

void Report::step_done(std::uint64_t step, const Climate& climate) {
  if (spans_) spans_->end_step(step, unix_time());
  if (!aloud_) return;
  ended_ = unix_time();
  if (options_.verbose) {
    fmt::print("step={} time={:.3f} {}\n", step, ended_, describe(step_));
    std::fflush(stdout);
    step_ = {};
    return;
  }
  // A terminal gets one line, redrawn. A log gets a line whenever the bar grows.
  const bool redraw = isatty(STDERR_FILENO) != 0;
  const std::uint64_t filled = step * bar_width / options_.steps;
  if (!redraw && filled == (step - 1) * bar_width / options_.steps) return;
  fmt::print(stderr, "[{:<{}}] step {}/{}  sea {:.2f} C  ice {:.0f} km3 {}", std::string(filled, '#'),
             bar_width, step, options_.steps, climate.surface_temperature, climate.ice_volume / 1e9,
             redraw && step < options_.steps ? '\r' : '\n');
}

void Report::finish(std::uint64_t digest, int ranks, double first_step_began, const Climate& climate) const {
  if (!aloud_) return;
  if (options_.verbose) fmt::print("total {}\n", describe(total_));
  const double seconds = std::reduce(total_.begin(), total_.end()), job_seconds = ended_ - first_step_began;
  fmt::print(
      "digest={:016x} steps={} seconds={:.3f} steps_per_hour={:.0f} resumed_from={} job_seconds={:.3f} "
      "job_steps_per_hour={:.0f} ranks={} grid={}x{}x{} fields={} sea_celsius={:.2f} ice_km3={:.0f}\n",
      digest, options_.steps, seconds, hourly(options_.steps - first_step_, seconds), first_step_,
      job_seconds, hourly(options_.steps, job_seconds), ranks, options_.shape.nx, options_.shape.ny,
      options_.shape.nz, options_.fields, climate.surface_temperature, climate.ice_volume / 1e9);
  std::fflush(stdout);
}

}  // namespace ocean
