// Ends a Succession that outlasts the start of the job.
#pragma once

#include <thread>

#include "launch/link.h"

namespace fdsm::launch {

class SuccessionWatch {
 public:
  explicit SuccessionWatch(Supervisor& supervisor);

 private:
  Link link_;
  std::jthread thread_;
};

}  // namespace fdsm::launch
