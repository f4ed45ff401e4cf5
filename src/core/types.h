// The protocol's vocabulary.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "core/block_state.h"

namespace fdsm {

inline constexpr std::size_t page_size = 4096;
inline constexpr std::size_t keeper_count = 5;
inline constexpr std::size_t quorum = 3;

/// A length of time, and a reading of one node's own monotonic clock (always above zero).
using Duration = std::chrono::nanoseconds;
using Time = std::chrono::nanoseconds;
inline constexpr Time never = Time::max();

enum class PageId : std::uint64_t {};
enum class ShardId : std::uint32_t {};
/// A position in the cluster's host list.
enum class NodeId : std::uint16_t {};
/// One start of a node. Unique in the cluster, and higher than that node's earlier ones.
enum class Incarnation : std::uint64_t {};
/// A shard's ballot. A reset starts a higher one; zero is never served.
enum class Generation : std::uint64_t {};
/// A program attached to this node, and one of its calls. The node never reuses either.
enum class ProcessId : std::uint64_t {};
enum class CallId : std::uint64_t {};

template <class Id>
[[nodiscard]] constexpr auto raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

struct Peer {
  NodeId node{};
  Incarnation incarnation{};
  auto operator<=>(const Peer&) const = default;
};

enum class Access : std::uint8_t { none, read, write };

/// Names one state of a page. It is saved, or else it is a debt of the node that made it.
struct Version {
  Generation generation{};
  std::uint64_t serial = 0;    ///< Zero: never written.
  std::uint32_t interval = 0;  ///< The last checkpoint before it.
  auto operator<=>(const Version&) const = default;
};

using PageBytes = std::array<std::byte, page_size>;
/// Null stands for a page of zeros.
using SharedBytes = std::shared_ptr<const PageBytes>;

/// The results of a bundle, which mostly has one operation.
using Words = boost::container::small_vector<std::uint64_t, 1>;

// GCC 12 does not see that a small_vector's inline storage bounds its size, and warns wherever a receipt
// moves.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wstringop-overread"
#endif
/// Proof that a bundle of operations was applied, so that a retry after a reset is not applied again.
struct Receipt {
  Peer sender;
  std::uint64_t bundle = 0;
  Words results;
  bool operator==(const Receipt&) const = default;
};
#pragma GCC diagnostic pop

/// What a version holds.
struct Body {
  SharedBytes bytes;
  std::vector<Receipt> receipts;
};

/// One change to a page. Its result is the word that was at `offset` before (zero for a write).
struct Operation {
  enum class Kind : std::uint8_t {
    write,          ///< Stores `data` at `offset`.
    fetch_add,      ///< Adds `operand` to the word at `offset`.
    compare_write,  ///< Stores `data` at `offset` if the word there equals `operand`.
    /// `data` is `operand` bytes for `offset` on, and then a bit for each, lowest first: whether to store it.
    masked_write,
  };
  Kind kind = Kind::write;
  std::uint16_t offset = 0;
  std::uint64_t operand = 0;
  std::vector<std::byte> data;

  [[nodiscard]] bool on_word() const { return kind == Kind::fetch_add || kind == Kind::compare_write; }
  /// Its data stay within the page.
  [[nodiscard]] bool fits() const {
    if (kind != Kind::masked_write) return offset + data.size() <= page_size;
    return operand <= page_size && offset + operand <= page_size &&
           data.size() == operand + (operand + 7) / 8;
  }
};

/// A checkpoint whose versions keepers go on holding, because it is being dumped.
struct Pin {
  std::uint32_t number = 0;      ///< Rises with each change.
  std::uint32_t checkpoint = 0;  ///< Zero if there is none.
  auto operator<=>(const Pin&) const = default;
};

/// Counts the events after which an array's cells may lie elsewhere. One that is left as it is made never
/// goes out of date.
struct Arrangement {
  static constexpr std::uint32_t any = UINT32_MAX;

  std::uint32_t recuts = any;    ///< Rises before an array is rearranged, and around a load.
  std::uint32_t restores = any;  ///< As in the job record, so erasures count too.
  bool operator==(const Arrangement&) const = default;

  [[nodiscard]] bool outdated_by(const Arrangement& now) const {
    return now.recuts > recuts || now.restores > restores;
  }
  /// The one that goes out of date when either does.
  [[nodiscard]] Arrangement with(const Arrangement& other) const {
    return {std::min(recuts, other.recuts), std::min(restores, other.restores)};
  }
};

/// Restore number `number` puts the block back to `checkpoint`. Checkpoint zero is a block of zeros.
struct Rewind {
  /// As `changes`: storage format 3 or earlier took the checkpoint, and it may have cut any lock's section.
  static constexpr std::uint32_t cut_anywhere = 0xffff'ffff;

  std::uint32_t number = 0;
  std::uint32_t checkpoint = 0;
  /// Only from storage formats 3 and 4: the one that lent afterwards, to anybody. While it is above
  /// Era::settled, the shard's pages may be older than an outsider has read, and are refused.
  std::uint32_t attempt = 0;
  std::uint32_t changes = 0;  ///< As in BlockState, when the checkpoint was taken.
  bool operator==(const Rewind&) const = default;
};

/// What every node must learn about the job before it acts on anything that came after. Each field only
/// rises, and every batch carries all of them.
struct Era {
  std::uint32_t ended = 0;       ///< Ranks of this attempt and earlier ones must not run.
  std::uint32_t checkpoint = 0;  ///< The last checkpoint in the job record.
  std::uint32_t exclusive = 0;   ///< Odd while a job that restores is running: others may only read.
  bool informed = false;         ///< Some node has read the job record since the whole cluster last stopped.
  std::uint32_t started = 0;     ///< The highest attempt that any node has had ranks of.
  std::uint32_t lender = 0;      ///< The last attempt that was allowed to lend.
  std::uint32_t settled = 0;     ///< See Rewind::attempt.
  Pin pin;
  BlockState block;
  Arrangement arrangement{0, 0};  ///< Not stored, since it concerns only running programs.
  std::uint32_t rewound = 0;   ///< The last restore that every shard has run or skipped. Not stored either.
  std::uint32_t stopping = 0;  ///< The last attempt that was to stop at its next checkpoint. Nor is this.
  Rewind skipped;              ///< The last restore that some shard may have left to its next reset.
  bool operator==(const Era&) const = default;

  [[nodiscard]] bool closed_to_outsiders() const {
    return exclusive % 2 == 1 || !why_not(BlockUse::write, block.now).empty();
  }
};

/// A keeper's place in a shard, held since the reset that gave it.
struct Seat {
  NodeId node{};
  Generation since{};
  bool operator==(const Seat&) const = default;
};
using Seats = std::array<Seat, keeper_count>;

inline constexpr NodeId no_writer{0xffff};
inline constexpr std::uint8_t no_seat = keeper_count;

/// What one reset decided about a shard.
struct View {
  Generation generation{};
  Peer steward;
  Seats seats{};
  Rewind rewind;
  bool opened = false;  ///< Three keepers are known to have accepted it. Not stored.
  /// The last reset that all five keepers sealed for, of this one and those whose records it follows from.
  Generation unanimous{};
  /// The node that was given a seat for writing it. That one's group should keep the shard from then on.
  NodeId writer = no_writer;
  /// The seat of the keeper whose disk may know nothing of the last move. It must not miss the next one too.
  std::uint8_t unaware = no_seat;
};

/// What one keeper's disk knows of resets that move a seat, apart from their records.
struct Moves {
  Generation opened{};  ///< Its last record that it has seen open. That settles every move up to there.
  Generation last{};    ///< The last move that it took part in.
  std::vector<NodeId> movers{};  ///< The keepers before and after each move that it has not seen settled.
  bool operator==(const Moves&) const = default;
};

/// The last resets of all five that one keeper took part in, oldest first. A copy of the cluster has others.
using Starts = std::vector<Generation>;

struct PageVersion {
  PageId page{};
  Version version;
  auto operator<=>(const PageVersion&) const = default;
};

/// A reset's outcome: the view, and every version that the shard has. All older versions are void.
struct Record {
  View view;
  Era era;
  std::vector<PageVersion> versions;
};

}  // namespace fdsm
