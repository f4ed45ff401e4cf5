// How far one submission has come with a job, however often Slurm starts its script: after a requeue, or as
// the next member of a chain. The hosts of the next start may have no cluster that could tell.
#pragma once

#include "launch/slurm/batch_news.h"
#include "system/result.h"

namespace fdsm::launch {

struct SubmissionState {
  enum class Stage : char {
    unsaved = 'n',
    saved = 's',
    stopped = 'u',  ///< By its user.
    finished = 'f',
    done = 'd',  ///< It has finished with status 0, as the last thing that the script does.
  };

  std::string start = "-";  ///< The last that has run the job.
  Stage stage = Stage::unsaved;
  /// One start has given the command more than once, so the next start's may mean any of those runs.
  bool repeated = false;
  unsigned idle_starts = 0;  ///< In a row, up to that one. They have saved no new step.
  std::string input = "-";   ///< A digest of the standard input that the saved work has had.

  bool operator==(const SubmissionState&) const = default;

  [[nodiscard]] static std::optional<SubmissionState> from_text(const std::string& text);
  [[nodiscard]] std::string text() const;
};

}  // namespace fdsm::launch
