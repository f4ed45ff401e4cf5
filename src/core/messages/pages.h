// Between tenants, about pages. These travel on the numbered channel, and so arrive once and in order.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/messages/tenancies.h"
#include "core/version_runs.h"

namespace fdsm {

/// An entry of a copy set: who has a copy, and which of its requests that answered.
struct Reader {
  Tenant tenant;
  std::uint64_t serial = 0;
};

/// Asks the owner to put off a read for a while, until the bytes are worth having. Only ever a hint.
struct Gate {
  enum class Kind : std::uint8_t {
    open,
    word,  ///< Until the word at `page` and `offset` is at least `value`.
  };
  Kind kind = Kind::open;
  std::uint16_t offset = 0;
  PageId page{};
  std::uint64_t value = 0;
  bool operator==(const Gate&) const = default;
};

/// How much a request is needed, which decides how long the owner's programs may keep the page. Only ever a
/// hint.
struct Urge {
  bool guess = false;       ///< Others may go ahead of it.
  bool awaited = false;     ///< A program waits for that guess, which keeps its place in a planned order.
  std::uint8_t passes = 0;  ///< How often a later request has gone ahead of it.
  std::uint32_t precedence = 0;  ///< Non-zero if its programs follow a plan. The lowest goes first.
  std::uint64_t meeting = 0;     ///< After which the page is wanted.
  std::uint64_t ticket = 0;      ///< Non-zero if they are taking turns with others.

  [[nodiscard]] bool needed() const { return !guess || awaited; }
};

/// Every message about a page names the generation that it belongs to, and is dropped in any other.
struct Subject {
  PageId page{};
  Generation generation{};
};

namespace msg {

/// A further page of a run. See core/messages/runs.h.
struct Sequel {
  PageId page{};
  std::uint64_t serial = 0;
  std::uint64_t epoch = 0;
  std::uint64_t number = 0;
  Version version;
  SharedBytes bytes;
  Tenant tenant;
  std::vector<Reader> readers;
};

struct Request {
  /// A `press` says that the sender's guess, which may be waiting at the owner, is needed now.
  /// `firm` is a firm read, and `confirm` one that needs no bytes.
  enum class Kind : std::uint8_t { read, own, operate, locate, press, firm, confirm };
  Subject subject;
  Kind kind = Kind::read;
  Tenant from;
  std::uint64_t serial = 0;  ///< For `operate`, the bundle's number.
  std::uint64_t epoch = 0;   ///< The receiver owns the page in this epoch, has done so, or is about to.
  std::uint8_t hops = 0;
  bool via_steward = false;
  bool urgent = false;  ///< A repeat of a late read: neither gated nor relayed.
  Gate gate;
  std::vector<Operation> operations;
  /// The sender does not expect to come back to the page. Unless it has done just that, and found it
  /// unchanged, a read gets the bytes but no copy, and operations do not bring it the page.
  bool in_passing = false;
  /// In passing, one more than the serial of the version that it last saw. For `own`, the epoch that ended
  /// its last turn. Zero if there is none.
  std::uint64_t last_seen = 0;
  Peer via;      ///< The delegate that a bundle goes through, if any, and its results too.
  Version held;  ///< For `own`: the sender keeps this version's bytes until it is answered.
  /// For `operate`: the sender's. The owner may not have heard yet that the ranks have met for a checkpoint.
  std::uint32_t interval = 0;
  Urge urge;
  /// For `own`: it may wait at any writer that had its last turn earlier, and is waiting for the page too.
  bool in_line = false;
  bool borrows = false;       ///< It is for ranks whose attempt lends, and so the answer need not be saved.
  bool for_calls = false;     ///< A read that is refused if the page is lent, and then made as a firm one.
  Arrangement arrangement{};  ///< For `operate`: the bundle is refused once that is out of date.
  std::vector<Sequel> sequels{};
};

struct Copy {
  Subject subject;
  std::uint64_t serial = 0;
  Peer owner;
  std::uint64_t epoch = 0;
  std::uint8_t hops = 0;
  /// The reader that was to relay the bytes no longer has them. Or, with `unsaved`, the read was `for_calls`.
  bool refused = false;
  SharedBytes bytes;
  Version version;
  /// The receiver is not in the copy set. Good only for calls that came before it asked.
  bool in_passing = false;
  bool unsaved = false;  ///< The version may still be a debt.
  std::vector<Sequel> sequels{};
};

/// Answers a firm read. Three keepers have synced the version.
struct Firm {
  Subject subject;
  std::uint64_t serial = 0;
  Peer owner;
  std::uint64_t epoch = 0;
  std::uint8_t hops = 0;
  Version version;
  SharedBytes bytes;
  bool was_saved = false;  ///< Before the request came.
};

/// The owner has put `reader` in the copy set, and asks another reader to send it the bytes.
struct Relay {
  Subject subject;
  std::uint64_t serial = 0;  ///< Of the copy that the receiver has, or is about to get.
  Reader reader;
  std::uint64_t epoch = 0;
  std::uint8_t hops = 0;
  bool unsaved = false;
  std::vector<Sequel> sequels{};
};

/// To the steward: a read of pages whose bytes the sender has from an earlier tenancy. Any one is the
/// subject.
struct Reclaim {
  Subject subject;
  std::uint64_t number = 0;  ///< Of the sender's tenancy.
  std::uint64_t serial = 0;
  std::vector<VersionRun> held;
};

struct Reclaimed {
  Subject subject;
  std::uint64_t serial = 0;
  std::vector<VersionRun> current;  ///< The receiver is in these pages' copy sets.
};

struct Grant {
  Subject subject;
  std::uint64_t epoch = 0;
  std::uint64_t serial = 0;  ///< Of the request that it answers; zero if it follows shipped operations.
  std::uint8_t hops = 0;
  Version version;
  Body body;
  std::vector<Reader> copy_set;
  std::vector<Request> queue;
  bool held = false;     ///< The request named this version, so the bytes are left out.
  bool unsaved = false;  ///< The version may still be a debt,
  NodeId author{};       ///< of this node.
  /// While a crowd of writers takes turns: the owners of the last few epochs, with the sender last.
  std::vector<Peer> before;
  std::vector<Sequel> sequels{};
};

/// The sender answers to checkpoints for these versions, so earlier ones of their intervals need not be in
/// one. It may be lost.
struct Overtaken {
  std::vector<PageVersion> by;
};

struct Invalidate {
  Subject subject;
  std::uint64_t round = 0;
  std::uint64_t serial = 0;  ///< From the receiver's entry in the copy set.
  Peer owner;
  std::uint64_t epoch = 0;
  std::vector<Reader> others;  ///< Readers that the receiver invalidates in turn, before it answers.
  std::uint64_t beat = 0;      ///< The owner's.
  bool popular = false;        ///< The page had many readers.
  std::uint32_t writer = 0;    ///< One more than the rank that most likely stores to it, or zero.
  std::vector<Sequel> sequels{};
};

struct Invalidated {
  Subject subject;
  std::uint64_t round = 0;
  bool with_others = false;
  std::vector<Sequel> sequels{};
};

/// A reader gave up its copy unasked.
struct Dropped {
  Subject subject;
  std::uint64_t serial = 0;
  std::vector<Sequel> sequels{};
};

struct Results {
  Subject subject;
  std::uint64_t bundle = 0;
  std::uint64_t epoch = 0;
  std::uint8_t hops = 0;
  Words values;
  std::uint64_t version = 0;  ///< The serial of the version that they made.
  Peer writer;
  Peer owner;
  Peer next_via;         ///< The delegate for the writer's next bundle, if any.
  bool refused = false;  ///< For its arrangement. Only the subject, the bundle and the writer are then given.
};

struct Located {
  Subject subject;
  std::uint64_t epoch = 0;
  std::vector<NodeId> readers;
  /// The last checkpoint before the page's newest write, or the largest number if that is not saved yet. It
  /// is the value of the call's answer.
  std::uint32_t interval = 0;
  std::uint64_t changes = 0;  ///< See Whereabouts.
  bool saved = false;
};

/// Tells the steward of a handoff that no save will.
struct Moved {
  Subject subject;
  Peer owner;
  std::uint64_t epoch = 0;
  std::vector<Sequel> sequels{};
};

/// The receiver is next but one in a queue of writers. It may be lost.
struct Next {};

using Pages = boost::mp11::mp_list<Request, Copy, Relay, Reclaim, Reclaimed, Grant, Overtaken, Firm,
                                   Invalidate, Invalidated, Dropped, Results, Located, Moved, Next>;

}  // namespace msg
}  // namespace fdsm
