// Whose a handle is. A family is a process with the children that it forks while it is attached.
#pragma once

#include "core/types.h"

namespace fdsm {

struct Kin {
  std::uint64_t process = 0;  ///< Another after a fork or an exec.
  std::uint64_t family = 0;
  /// The family has stores that no call has confirmed. A node that knows of none has lost them.
  bool has_stored = false;

  /// That of a handle which has named none.
  [[nodiscard]] static Kin alone(ProcessId handle) { return {~raw(handle), ~raw(handle)}; }
};

}  // namespace fdsm
