// What launchers tell the command in their batch script, on standard error. srun's status does not tell a
// lost host from a failed job.
#pragma once

#include <set>

#include "record/record.h"

namespace fdsm::launch {

enum class StepNews : char {
  // From the job record.
  attempt = 'a',
  saved = 's',     ///< The job has a checkpoint to go on from.
  progress = 'p',  ///< It has saved a new one.
  user_stop = 'u',
  stopped_on_signal = 'w',
  stopped_for_limit = 't',
  finished = 'f',
  saw_end = 'o',
  // A launcher's last word, with its status.
  job_ended = 'e',
  dismissed = 'd',
  left = 'l',
};

/// How each line of news begins.
[[nodiscard]] std::string news_mark(const std::string& launch);

class StepReporter {
 public:
  explicit StepReporter(const std::string& launch) : mark_(news_mark(launch)) {}

  void follow(const job::JobRecord& record);
  /// Unless it has been told already.
  void tell(StepNews news, int status = 0);
  [[nodiscard]] bool has_told(StepNews news) const { return told_.contains(news); }

 private:
  const std::string mark_;
  std::set<StepNews> told_;
  std::optional<std::uint64_t> first_distance_;
};

/// What has become of the job in this start of the batch script.
struct BatchStory {
  enum class Dismissal : std::uint8_t {
    none,
    launchers,    ///< The last to leave was told to by a signal.
    from_within,  ///< Slurm or the script has signalled the script's command.
    shutdown,     ///< Something else has.
  };

  int status = 1;
  std::set<StepNews> news;
  Dismissal dismissal = Dismissal::none;
  bool lacks_hosts = false;  ///< Slurm has taken some away.

  [[nodiscard]] bool has(StepNews one) const { return news.contains(one); }
};

}  // namespace fdsm::launch
