// The tiled arrays that a handle has open.
#pragma once

#include <map>
#include <mutex>

#include "arrays/tiled.h"

namespace fdsm {

/// This rank's tile of one array. Every rank makes the same calls on its own, from one thread.
class Tile {
 public:
  /// Waits for all ranks, and ends the job unless they name the same array and cut.
  [[nodiscard]] static arrays::Checked<void> agree(fdsm_t* dsm, const arrays::Array& array,
                                                   const arrays::Cut& cut);

  /// `block` is the mapping. The premises must have room for the cut.
  Tile(fdsm_t* dsm, std::byte* block, arrays::Premises premises, const arrays::Cut& cut);

  /// Moves the cells into this cut's berths, unless they lie there already. It ignores the handle's timeout.
  [[nodiscard]] arrays::Checked<void> move_in();
  /// Returns a code of the C API.
  [[nodiscard]] int refresh();

  [[nodiscard]] const arrays::Array& array() const { return premises_.array(); }
  [[nodiscard]] const arrays::Cut& cut() const { return heading_.cut; }
  [[nodiscard]] arrays::Patch patch() const { return {tiles_.inner(rank_), tiles_.frame(rank_)}; }
  [[nodiscard]] std::byte* memory() const { return block_ + berth_; }

 private:
  /// Offsets are in the block, and of the first set of mailboxes.
  struct Passage {
    arrays::Runs runs;
    std::uint64_t cells = 0;
    std::uint64_t word = 0;
  };

  [[nodiscard]] arrays::Checked<void> recut(const arrays::Heading& before);
  [[nodiscard]] arrays::Checked<void> meet(std::uint32_t part) const;
  [[nodiscard]] arrays::Checked<void> announce(const arrays::Heading& heading, std::uint32_t part) const;
  void fetch_ahead() const;
  void store_word(std::uint64_t offset, std::uint64_t value) const;

  fdsm_t* dsm_;
  std::byte* block_;
  arrays::Premises premises_;
  arrays::Heading heading_;
  arrays::Tiles tiles_;
  std::uint32_t rank_;
  std::uint64_t berth_ = 0;
  std::uint64_t set_bytes_ = 0;
  std::vector<Passage> out_;
  std::vector<Passage> in_;
  std::vector<arrays::Runs> wrapped_;  ///< From the tile to its own halos.

  bool words_cleared_ = false;
  bool sent_ = false;  ///< The exchange timed out, and the next call goes on with it.
  std::uint64_t exchanges_ = 0;
};

class OpenTiles {
 public:
  /// Returns the tile's id. One of the same array that is cut otherwise is closed.
  std::uint64_t add(std::shared_ptr<Tile> tile);
  /// Null if it has been closed.
  [[nodiscard]] std::shared_ptr<Tile> find(std::uint64_t id);
  /// A restore may have brought back another cut. Returns a code of the C API.
  [[nodiscard]] int after_restore();

 private:
  std::mutex mutex_;
  std::map<std::uint64_t, std::shared_ptr<Tile>> tiles_;
  std::uint64_t last_id_ = 0;
};

}  // namespace fdsm
