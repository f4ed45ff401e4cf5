// Where a tiled array lies in the block.
//
// Each tile has a berth of whole pages that only its rank writes: its cells with their halos, then its
// mailboxes. The berths fill the array's own place, and go on in arrays named NAME#tiles0, NAME#tiles1 and so
// on. The first page of NAME#tiles0 says how the array is cut, so that a restore puts that back with the
// cells.
//
// On their way to another cut, the cells rest in the spare: arrays named #spare0, #spare1 and so on, which
// all tiled arrays share as one row of pages.
#pragma once

#include "arrays/cut.h"
#include "arrays/directory.h"
#include "client/connection/connection.h"

namespace fdsm::arrays {

/// The stored form.
struct Heading {
  enum class State : std::uint64_t {
    unused,  ///< It lies as a plain array does. If it was made as a tiled one, it is still all zeros.
    plain,
    tiled,
    moving,  ///< From one cut to another, and its cells are in no order.
    staged,  ///< The tiles lie in the spare, and have no mailboxes.
  };
  State state = State::unused;
  std::uint64_t berth_bytes = 0;
  Cut cut;
  std::uint64_t staged_at = 0;  ///< Where in the spare the first tile is.
  bool operator==(const Heading&) const = default;
};
static_assert(sizeof(Heading) == 88 && std::has_unique_object_representations_v<Heading>);

/// What lies in a berth, by offsets from its start. Exchanges use two sets of mailboxes in turn.
class Berth {
 public:
  struct Mailbox {
    Direction direction{};
    std::uint64_t cells = 0;  ///< In the first set.
    std::uint64_t word = 0;   ///< It follows the cells, and says which exchange they are of.
  };

  Berth(const Array& array, const Cut& cut);

  [[nodiscard]] const Mailbox& mailbox(Direction direction) const;
  [[nodiscard]] std::uint64_t frame_bytes() const { return frame_bytes_; }
  [[nodiscard]] std::uint64_t set_bytes() const { return set_bytes_; }
  [[nodiscard]] std::uint64_t bytes() const { return frame_bytes_ + 2 * set_bytes_; }

 private:
  std::uint64_t frame_bytes_;
  std::uint64_t set_bytes_ = 0;
  std::vector<Mailbox> mailboxes_;
};

/// The way to the block's pages.
struct Reach {
  Connection& connection;
  Timeout timeout{};
  Pin pin{};                  ///< If there is one, pages are read as its checkpoint has them.
  Arrangement arrangement{};  ///< That its writes depend on.

  [[nodiscard]] Call read(PageId page) const {
    return pin.checkpoint != 0 ? Call{call::ReadPinned{page, pin}} : call::Read{page};
  }
};

/// See Boundaries.
inline constexpr std::string_view edge_stem = "#edge";

/// Refuses the names of annexes, spares and edges, whose bytes an opening would overwrite.
[[nodiscard]] Checked<void> check_unreserved(std::string_view name);

/// A named array with its annexes, of which a plain one has none.
class Premises {
 public:
  /// `all` is the directory.
  [[nodiscard]] static Checked<Premises> find(std::string_view name, std::span<const Array> all);
  struct Needs {
    std::uint32_t tiles = 0;
    std::uint64_t berth_bytes = 0;
    std::uint64_t spare_bytes = 0;
  };
  /// Finds or makes the array, with that much room. Adds no name unless all of it can be had.
  [[nodiscard]] static Checked<Premises> reserve(Directory& directory, const Array& wanted, Needs needs,
                                                 std::uint64_t block_bytes);
  /// From there on, the spare holds no array's cells.
  [[nodiscard]] static Checked<std::uint64_t> spare_in_use(const Reach& reach, std::span<const Array> all);

  [[nodiscard]] const Array& array() const { return array_; }
  /// Its position in the directory.
  [[nodiscard]] std::size_t number() const { return number_; }
  [[nodiscard]] bool tiled() const { return !annexes_.empty(); }
  [[nodiscard]] bool made_tiled() const { return tiled() && annexes_[0].offset < array_.offset; }
  /// From its lowest byte to its highest, which may have other arrays between them.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> bounds() const;
  /// Where its cells may lie, beside its own place: its annexes, and if it has any, the spare.
  [[nodiscard]] std::vector<Array> tile_room() const;
  /// Their offsets; fewer if the room runs out. A further annex moves none.
  [[nodiscard]] std::vector<std::uint64_t> berths(std::uint32_t tiles, std::uint64_t berth_bytes) const;

  /// Those of its own place and its annexes, and if asked of the spare. In order.
  [[nodiscard]] std::vector<ShardId> shards(const Layout& layout, bool with_spare) const;

  [[nodiscard]] std::uint64_t spare_bytes() const;
  /// The offset in the block of that byte of the spare.
  [[nodiscard]] std::uint64_t in_spare(std::uint64_t offset) const;

  /// Refuses a heading by which the cells cannot be found.
  [[nodiscard]] Checked<Heading> read_heading(const Reach& reach) const;
  /// Its bytes are in the order that its shape promises.
  [[nodiscard]] bool is_plain(const Heading& heading) const {
    return heading.state == Heading::State::plain ||
           (heading.state == Heading::State::unused && !made_tiled());
  }
  /// Refuses an array that is not.
  [[nodiscard]] Checked<void> check_plain(const Reach& reach) const;
  /// Only if it is tiled.
  [[nodiscard]] std::uint64_t heading_offset() const { return annexes_.at(0).offset; }
  /// As it stands.
  [[nodiscard]] Checked<Heading> read_any_heading(const Reach& reach) const;
  /// Only if it is tiled. It changes the Stamp.
  [[nodiscard]] Checked<void> write_heading(const Reach& reach, const Heading& heading) const;

 private:
  /// Adds to `all` what reserve() would make.
  [[nodiscard]] static Checked<void> plan(std::vector<Array>& all, const Array& wanted, Needs needs,
                                          std::uint64_t block_bytes);

  Array array_{};
  std::size_t number_ = 0;
  std::vector<Array> annexes_;
  std::vector<Array> spares_;
};

}  // namespace fdsm::arrays
