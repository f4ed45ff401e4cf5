// Included in the patched copies of the library, which hold every planted bug at once.
#pragma once

#include <cstdlib>
#include <string_view>

/// Whether FDSM_PLANTED switches that bug on.
inline bool planted(std::string_view bug) {
  static const char* const variable = std::getenv("FDSM_PLANTED");
  static const std::string_view chosen = variable != nullptr ? variable : "";
  return bug == chosen;
}
