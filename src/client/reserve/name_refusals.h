// The refusals of a job's names that its user may overrule. No restore undoes the note of one, so a later
// `--resume` of that job is known to be an answer to it, and not a habit.
#pragma once

#include "job/record.h"

namespace fdsm {

class NameRefusals {
 public:
  enum class Kind : std::uint8_t { second_use, rename };

  [[nodiscard]] static job::Tried<NameRefusals> read(Connection& connection);
  /// `step` is that of the rank's last checkpoint.
  [[nodiscard]] static job::Tried<> note(Connection& connection, Kind kind, std::uint64_t step,
                                         Timeout timeout);

  [[nodiscard]] bool is_overruled(Kind kind, const job::JobRecord& job) const;
  /// A refused rename is overruled only by a run that resumes from the refused checkpoint, and then for good.
  [[nodiscard]] job::Tried<> settle_rename(Connection& connection, const job::JobRecord& job,
                                           std::uint64_t restored_step, Timeout timeout);
  /// An earlier run of the job has met it after the checkpoint of `step`, and this one has no leave.
  [[nodiscard]] bool stands(Kind kind, const job::JobRecord& job, std::uint64_t step) const;

 private:
  /// The stored form.
  struct Note {
    static constexpr std::uint64_t vouched = UINT64_MAX;  ///< In place of a step.

    std::uint64_t job_id = 0;
    std::uint64_t run_id = 0;
    std::uint64_t step = 0;
  };

  [[nodiscard]] const Note* of_earlier_run(Kind kind, const job::JobRecord& job) const;

  std::array<Note, 2> notes_;
};

}  // namespace fdsm
