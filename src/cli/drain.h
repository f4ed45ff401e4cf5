// fdsm cluster drain
#pragma once

#include <string>
#include <vector>

#include "core/types.h"
#include "system/result.h"

namespace fdsm::cli {

struct DrainRequest {
  std::vector<std::string> names;
  bool undo = false;
  bool no_wait = false;
  Duration timeout = std::chrono::hours{1};
};

[[nodiscard]] Result<int> drain_hosts(const std::string& dir, const DrainRequest& request);

}  // namespace fdsm::cli
