// How a process that holds no lock learns that cells have changed places under it.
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
  bool restoring = false;
  Job job = Job::none;
  Block block = Block::settled;
  /// Nodes' eras come to have it, and never a later one that this does not know of.
  Arrangement arrangement{};
  std::uint64_t loads = 0;     ///< Rises before and after each.
  std::uint64_t openings = 0;  ///< Those that have changed a cut.
  std::string opening{};       ///< The array that an opening is changing, or was when it died.

  [[nodiscard]] static Checked<Stamp> read(const Reach& reach);
  [[nodiscard]] static Checked<void> change(const Reach& reach);
  /// For a load, before its first write and after its last.
  [[nodiscard]] static Checked<void> note_load(const Reach& reach);
  /// Raises the era's arrangement to this one.
  [[nodiscard]] Checked<void> tell_node(Connection& connection) const;
  /// For the holder of the opening lock. Returns the stamp that names the array, and has one more recut.
  [[nodiscard]] static Checked<Stamp> begin_opening(const Reach& reach, std::string_view name);
  /// For anyone who knows that this stamp's opening is over. It leaves a later one alone.
  [[nodiscard]] Checked<void> end_opening(const Reach& reach) const;

  [[nodiscard]] bool replacing() const { return block == Block::loading || block == Block::erasing; }
  /// No cell has changed its place between the two.
  [[nodiscard]] bool same_cuts(const Stamp& earlier) const {
    return headings == earlier.headings && arrangement.restores == earlier.arrangement.restores;
  }
};

}  // namespace fdsm::arrays
