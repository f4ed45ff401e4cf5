// What a start of a batch script means for its job. A script that is submitted again with another environment
// or input may be another experiment. So each submission that may have begun the job leaves a note of those,
// and the job goes on unasked only while they agree. Another note has the submission's own state.
#pragma once

#include "launch/slurm/batch.h"
#include "launch/slurm/submission_state.h"

namespace fdsm::launch {

/// In the folder from which the job was submitted.
[[nodiscard]] std::string folder_named_after(const std::vector<std::string>& words);

class Submission {
 public:
  /// `in_folder`: the cluster's folder is one that the next batch host will see too.
  [[nodiscard]] static Result<Submission> find(const BatchOptions& options, bool in_folder);

  /// If an earlier start has finished the job, or its user has stopped it: says so, and gives the status.
  [[nodiscard]] std::optional<int> earlier_end() const;
  /// Notes this start, or refuses it.
  [[nodiscard]] Result<> begin();
  /// Its --fresh has acted, and there is work that another would erase.
  [[nodiscard]] bool has_spent_fresh() const { return has_spent_fresh_; }
  /// No option says how to start, and all earlier submissions had this environment and input.
  [[nodiscard]] bool continues() const { return continues_; }
  /// For BatchJob::requeues.
  [[nodiscard]] std::uint32_t start_number() const;
  [[nodiscard]] unsigned idle_starts() const { return state_.idle_starts; }

  void follow(const BatchStory& story);
  /// The launchers have gone.
  void end(const BatchStory& story);

 private:
  using Path = std::filesystem::path;
  explicit Submission(const BatchOptions& options) : options_(options) {}

  [[nodiscard]] Result<> compare_with_others();
  void forget_all() const;
  void save(const SubmissionState& state);

  const BatchOptions& options_;
  std::string stem_;        ///< How the paths of the notes of this job's environments begin.
  std::string state_stem_;  ///< And those of this submission's states, one for each command in the folder.
  Path state_note_;
  Path own_;
  std::string start_;
  std::string input_;
  SubmissionState state_;
  bool is_later_start_ = false;
  bool has_spent_fresh_ = false;
  bool continues_ = false;
};

}  // namespace fdsm::launch
