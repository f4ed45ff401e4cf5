// Keeps a rehearsal from changing the user's files, by Landlock.
#pragma once

#include <string>
#include <vector>

#include "system/fd.h"
#include "system/result.h"

namespace fdsm::rehearsal {

class Confinement {
 public:
  /// Only those paths, /dev and /proc may be written. With the root among them, it needs no Landlock.
  [[nodiscard]] static Result<Confinement> to(std::vector<std::string> writable);

  /// For good, and for all that this process starts.
  [[nodiscard]] Result<> enter() const;

 private:
  Fd rules_;
};

}  // namespace fdsm::rehearsal
