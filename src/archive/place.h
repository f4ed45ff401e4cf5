// An archive that is not there may be new, or on a file system that is not mounted.
#pragma once

#include "archive/part.h"

namespace fdsm::archive {

/// Both calls may hang with the file system.
struct Place {
  Path folder;
  Path mount_note;  ///< A file elsewhere, which names the folder's mount point. Empty if none can be kept.

  /// Fails if it may have copies that this host cannot see.
  [[nodiscard]] Result<> check_in_reach() const;
  /// If it is in reach: makes the folder if need be, but none of its parents.
  [[nodiscard]] Result<> make() const;
};

}  // namespace fdsm::archive
