// What numerical libraries make of this host. Their files may be the same, or may be upgraded, and yet they
// give other bits.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

namespace fdsm::numerics {

/// Ranks that have the same `name` must have the same `value`.
struct Trait {
  std::string name;
  std::string value;
  std::string difference;  ///< What a host has, if its value is not the job's.
};

/// libm has three kinds of sin, exp, pow and their like. Its other variants give the same bits.
[[nodiscard]] std::uint8_t kind_of_processor();

// None of these is for a child of fork.

/// What libm gives for a sample of arguments, in the functions that the objects with those paths call. The
/// executable's path is empty.
[[nodiscard]] std::vector<Trait> results_of_libm(const std::set<std::string>& callers);
/// The code that each OpenBLAS has chosen for this processor.
[[nodiscard]] std::vector<Trait> kernels_of_blas();
/// Why a BLAS cannot start as many threads as it had when the job began, or nothing.
[[nodiscard]] std::string lack_of_threads();

}  // namespace fdsm::numerics
