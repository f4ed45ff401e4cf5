// How a reader that holds no lock learns that cells have changed places under it.
#pragma once

#include "arrays/tiled.h"

namespace fdsm::arrays {

/// It comes from control pages, so no restore brings an earlier one back.
struct Stamp {
  enum class Job : std::uint8_t {
    none,
    running,
    yet_to_restore,  ///< An earlier attempt has restored, so this one will go back to the checkpoint.
    restored,        ///< A failure would only take it back to its checkpoint.
  };

  std::uint64_t headings = 0;  ///< Rises before and after any array's heading is written.
  std::uint32_t restores = 0;
  bool restoring = false;
  Job job = Job::none;

  [[nodiscard]] static Checked<Stamp> read(const Reach& reach);
  [[nodiscard]] static Checked<void> change(const Reach& reach);

  /// No cell has changed its place between the two.
  [[nodiscard]] bool same_cuts(const Stamp& earlier) const {
    return headings == earlier.headings && restores == earlier.restores;
  }
};

}  // namespace fdsm::arrays
