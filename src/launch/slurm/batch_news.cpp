#include "launch/slurm/batch_news.h"

#include <fmt/format.h>

namespace fdsm::launch {

std::string news_mark(const std::string& launch) { return fmt::format("fdsm-news:{}:", launch); }

void StepReporter::follow(const job::JobRecord& record) {
  using job::Stopper;
  if (record.state == job::State::running) tell(StepNews::attempt);
  if (record.stopper >= Stopper::script) tell(StepNews::user_stop);
  // Loading a copy changes the step too.
  if (record.begun && record.filling == 0) {
    if (record.has_checkpoint && record.can_restart()) tell(StepNews::saved);
    first_distance_ = first_distance_.value_or(record.distance());
    if (record.distance() != first_distance_) tell(StepNews::progress);
  }
  if (record.stopped() && record.stopper == Stopper::signal) tell(StepNews::stopped_on_signal);
  if (record.stopped() && record.stopper == Stopper::time_limit) tell(StepNews::stopped_for_limit);
  if (record.state == job::State::finished && record.last_job.finished) tell(StepNews::finished);
  if (record.state == job::State::finished || record.state == job::State::failed) tell(StepNews::saw_end);
}

void StepReporter::tell(StepNews news, int status) {
  if (told_.insert(news).second)
    std::fputs(fmt::format("{}{}{}\n", mark_, raw(news), status).c_str(), stderr);
}

}  // namespace fdsm::launch
