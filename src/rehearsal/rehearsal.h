// fdsm rehearse: compares an unbroken run with one that restarts. See docs/rehearsal.md.
#pragma once

#include <vector>

#include "job/rehearsal.h"
#include "system/result.h"

namespace fdsm::rehearsal {

struct Options {
  std::vector<std::string> command;
  std::optional<job::StepRange> steps;
  std::vector<std::string> ignored;  ///< Patterns.
  std::vector<std::string> writable;
  std::uint64_t copy_limit = std::uint64_t{1} << 30U;
};

inline constexpr int not_exact = 1;
inline constexpr int cannot_tell = 2;

/// Prints its verdict, and returns the exit status.
[[nodiscard]] Result<int> rehearse(const Options& options);

}  // namespace fdsm::rehearsal
