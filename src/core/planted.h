// Marks at the protocol's rules, where the tests plant bugs. See docs/testing.md.
#pragma once

#ifdef FDSM_PLANTED_BUGS
#include <cstdlib>
#include <string_view>
#endif

namespace fdsm {

#ifdef FDSM_PLANTED_BUGS

/// Whether FDSM_PLANTED names this bug. Only the tests' second build of the protocol asks.
inline bool planted(std::string_view bug) {
  static const char* const variable = std::getenv("FDSM_PLANTED");
  static const std::string_view chosen = variable != nullptr ? variable : "";
  return bug == chosen;
}

#else

/// Always false, so read past it: the product holds none of the code that a mark guards.
/// Marks belong in .cpp files, since both builds share the headers.
consteval bool planted(const char* /*bug*/) { return false; }

#endif

}  // namespace fdsm
