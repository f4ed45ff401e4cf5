// One run of the user's command, which leaves no process behind.
#pragma once

#include <set>
#include <vector>

#include "job/rehearsal.h"
#include "rehearsal/confinement.h"

namespace fdsm::rehearsal {

struct Performance {
  job::Rehearsal run;
  std::filesystem::path working_folder;  ///< The user's.
  std::vector<std::string> command;
  std::optional<job::StepRange> steps;

  [[nodiscard]] std::filesystem::path work() const { return run.copy() / working_folder.relative_path(); }
  [[nodiscard]] std::filesystem::path output() const { return run.folder / "output"; }
  [[nodiscard]] std::filesystem::path errors() const { return run.folder / "errors"; }
};

struct Curtain {
  int status = 0;
  int stop_signal = 0;  ///< If one has cut it short.
};

/// `signals` is from launch::take_signals(). The process must have no other thread.
[[nodiscard]] Result<Curtain> perform(const Performance& performance, const Confinement& confinement,
                                      const Fd& signals);

/// The numbers with which that folder's names begin.
[[nodiscard]] std::set<std::uint64_t> steps_in(const std::filesystem::path& folder);

}  // namespace fdsm::rehearsal
