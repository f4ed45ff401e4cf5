// A time as the host's clock on the wall shows it.
#pragma once

#include <ctime>

namespace fdsm {

[[nodiscard]] inline std::tm local_time(std::time_t time) {
  std::tm parts{};
  localtime_r(&time, &parts);
  return parts;
}

}  // namespace fdsm
