#include "launch/slurm/submission_state.h"

#include <fmt/format.h>

#include <sstream>

namespace fdsm::launch {

std::optional<SubmissionState> SubmissionState::from_text(const std::string& text) {
  std::istringstream words{text};
  SubmissionState state;
  char stage = 0;
  if (!(words >> state.start >> stage >> state.repeated >> state.idle_starts >> state.input))
    return std::nullopt;
  state.stage = Stage{stage};
  return state;
}

std::string SubmissionState::text() const {
  return fmt::format("{} {} {:d} {} {}\n", start, raw(stage), repeated, idle_starts, input);
}

}  // namespace fdsm::launch
