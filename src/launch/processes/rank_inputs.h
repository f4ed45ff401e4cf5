// All that this host's ranks read through the launcher's descriptors. The first attempt gets them untouched.
// A later one finds each as the first did, or is stopped when it reads.
#pragma once

#include <map>

#include "launch/processes/process.h"
#include "launch/processes/source.h"
#include "launch/processes/trap.h"

namespace fdsm::launch {

/// The descriptors that we have inherited for reading only, beside the standard input. Ask before any
/// thread is started.
[[nodiscard]] std::vector<int> inherited_inputs();

class RankInputs {
 public:
  explicit RankInputs(std::vector<int> inherited) : inherited_(std::move(inherited)) {}

  [[nodiscard]] InputMark mark_of_standard();

  /// What this host has of an attempt.
  struct Share {
    bool has_ranks = false;
    bool has_rank_zero = false;
    /// What rank zero has had in this run, on whichever host. Empty if this is its first start.
    std::optional<InputMark> had;
  };
  /// For each attempt, when no rank runs. It replaces inherited descriptors. The result is for the host's
  /// first rank, and is valid until the next call.
  [[nodiscard]] Result<RankInput> open(const Share& share);
  /// Why the job must end, or nothing.
  [[nodiscard]] std::string misread() const;
  /// Ranks have read what they cannot be given again, so a restart is likely to end the job.
  [[nodiscard]] bool consumed() const;

 private:
  struct Input {
    Source source;
    bool used = false;  ///< By ranks of an earlier attempt.
    Fd offered;
    std::optional<Trap> trap;  ///< In place of that.
  };

  /// The inputs begin where they stand at the first call, which is at this host's first attempt.
  std::map<int, Input>& inputs();

  const std::vector<int> inherited_;
  std::map<int, Input> inputs_;
};

}  // namespace fdsm::launch
