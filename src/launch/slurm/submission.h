// Whether a batch script that is submitted again means the same experiment. One with another environment may
// not. So each submission that may have begun the job leaves a note, and the job goes on unasked only while
// those agree.
#pragma once

#include "launch/slurm/batch.h"

namespace fdsm::launch {

/// In the folder from which the job was submitted.
[[nodiscard]] std::string folder_named_after(const std::vector<std::string>& words);

class Submission {
 public:
  /// `in_folder`: the cluster's folder is one that the next batch host will see too.
  [[nodiscard]] static Result<Submission> note(const BatchOptions& options, bool in_folder);

  /// No option says how to start, and all earlier submissions had this environment.
  [[nodiscard]] bool continues() const { return continues_; }
  /// This one has run no rank.
  void withdraw() const;
  /// The job has finished.
  void close() const;

 private:
  [[nodiscard]] std::vector<std::filesystem::path> notes(const std::string& rest = "") const;

  std::filesystem::path stem_;  ///< How the paths of this job's notes begin.
  std::filesystem::path own_;
  bool continues_ = false;
};

}  // namespace fdsm::launch
