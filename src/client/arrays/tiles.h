// The tiled arrays that a handle has open.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "arrays/tiled.h"
#include "client/arrays/viewers.h"

namespace fdsm {

struct Attachment;

/// This rank's tile of one array. Every rank makes the same calls on its own, from one thread at a time. Its
/// processes and handles may take turns, so the count of exchanges is kept only in the mailboxes.
class Tile {
 public:
  /// `block` is the mapping. The premises must have room for the cut.
  Tile(Attachment& self, std::byte* block, arrays::Premises premises, const arrays::Cut& cut);

  /// Moves the cells back into this cut's berths, unless they lie there still.
  [[nodiscard]] arrays::Checked<void> after_restore();
  /// Returns a code of the C API.
  [[nodiscard]] int refresh();

  [[nodiscard]] const arrays::Array& array() const { return premises_.array(); }
  [[nodiscard]] std::size_t number() const { return premises_.number(); }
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

  /// What the node remembers for all the rank's processes. See call::OpenRefresh.
  enum class Memo : std::uint8_t {
    open_exchange,  ///< The one that has timed out.
    met_after,      ///< One more than the count of restores at the last meeting. An opening clears it.
  };

  [[nodiscard]] arrays::Checked<bool> in_place() const;
  void fetch_ahead() const;
  void declare_mailboxes() const;
  [[nodiscard]] std::atomic_ref<std::uint64_t> word(const Passage& passage, std::uint64_t exchange) const;
  [[nodiscard]] std::uint64_t value_of(std::uint64_t exchange) const;
  /// The last that any process of this rank has sent. Zero if the mailboxes show none.
  [[nodiscard]] std::uint64_t last_exchange() const;
  /// Holds the meeting after an opening or a restore, unless another process or handle of the rank has.
  [[nodiscard]] arrays::Checked<void> meet_if_due();
  /// Gives all ranks the same last exchange.
  [[nodiscard]] arrays::Checked<void> agree_on_count() const;
  /// Returns what the node had.
  std::uint64_t recall(Memo memo, std::optional<std::uint64_t> replacement = {}) const;
  void send(std::uint64_t exchange) const;
  [[nodiscard]] int receive(std::uint64_t exchange) const;

  Attachment& self_;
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

  std::uint64_t met_after_ = 0;            ///< As this handle last knew it.
  std::uint32_t recuts_ = 0;               ///< Likewise. Another cut's opening leaves no mark here.
  std::optional<std::uint64_t> finished_;  ///< The last exchange that this handle has seen to its end.
};

class OpenTiles {
 public:
  /// Returns the tile's id, which is that of an earlier one with the same cut.
  std::uint64_t add(std::shared_ptr<Tile> tile);
  void close(NodeLink& link, std::string_view name);
  /// Null if it has been closed.
  [[nodiscard]] std::shared_ptr<Tile> find(std::uint64_t id);
  /// A restore may have brought back another cut. Returns a code of the C API.
  [[nodiscard]] int after_restore(Attachment& self);
  [[nodiscard]] Viewers& viewers() { return viewers_; }

 private:
  std::mutex mutex_;
  std::map<std::uint64_t, std::shared_ptr<Tile>> tiles_;
  std::uint64_t last_id_ = 0;
  Viewers viewers_;
};

}  // namespace fdsm
