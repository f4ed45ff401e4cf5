// `fdsm join --launcher`: runs mpirun or its like, and again after a rank or host is lost. MPI can start no
// single rank anew, so this has to stand outside it.
#pragma once

#include "launch/join/join.h"

namespace fdsm::launch {

struct Relaunch {
  std::string launcher;  ///< The start of a shell's command.
  /// For each rank's `fdsm join`, beside those that say what the job starts from.
  std::vector<std::string> options;
};

/// Returns the job's exit status. Call it before any thread is started.
[[nodiscard]] Result<int> launch_until_done(JoinOptions options, const Relaunch& relaunch);

}  // namespace fdsm::launch
