// Environment variables. Profiles and containers often leave one empty, which then means nothing.
#pragma once

#include <cstdlib>
#include <string_view>

namespace fdsm {

/// Empty if it is not set.
[[nodiscard]] inline std::string_view environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

}  // namespace fdsm
