// What programs can ask of their node. Callers check ranges and alignment first; each call is answered once.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "core/cadence.h"
#include "core/layout.h"
#include "core/memory_checkpoint.h"
#include "core/page_run.h"
#include "core/purpose.h"
#include "core/types.h"

namespace fdsm {

/// A rank's place in one attempt of a job.
struct Membership {
  std::uint32_t attempt = 0;  ///< From one.
  std::uint32_t rank = 0;
  std::vector<NodeId> nodes;  ///< Each rank's node. The same list in every rank of the attempt.
  /// No checkpoint could undo the attempt's first change to the block, so the job record must hear of it.
  bool announces_changes = false;
  Cadence cadence{};
  MemoryPolicy memory_policy{};
};

/// The numbers of the job record's last attempt, checkpoint and restore.
struct Milestones {
  std::uint32_t attempt = 0;
  std::uint32_t checkpoint = 0;
  std::uint32_t restore = 0;
  bool operator==(const Milestones&) const = default;
};

/// What a collective call says of the ranks' own lanes.
struct LaneRequest {
  LaneTicket ticket;
  std::vector<LaneAddress> address;  ///< One, if it enrols.
};

/// A call reaches the node field by field, so a new one needs only its struct and a place in `Call`. One that
/// changes nothing says `only_asks`. If some of its values are wrong, channel/encoding.cpp must refuse them.
namespace call {

/// Answers with the page's saved bytes, all of them. For the block or a control page.
struct Read {
  PageId page{};
};
/// Saves the process's earlier stores if it maps the block, then applies the operation and saves that.
/// Answers with the operation's result. For the block or a control page.
/// A plain write answers with the number of the last restore before it.
struct Modify {
  PageId page{};
  Operation operation;
  /// Once the era has a later one, the call is invalid and never takes effect.
  Arrangement arrangement{};
};
/// Answers with the word once it is at least `value`.
struct Wait {
  PageId page{};
  std::uint16_t offset = 0;
  std::uint64_t value = 0;
  std::uint32_t site = 0;  ///< As a barrier's.
  bool is_signed = false;
  bool by_holder = false;  ///< Its thread has taken a lock that is still held.

  [[nodiscard]] bool ends_at(std::uint64_t word) const {
    return is_signed ? static_cast<std::int64_t>(word) >= static_cast<std::int64_t>(value) : word >= value;
  }
};
/// Tells of a round of waits that the process will make again and again, in that order. It only steers
/// guesses.
struct Declare {
  static constexpr bool only_asks = true;
  /// The process waits for the word at that offset in the run's last page, and then reads the run.
  struct Mailbox {
    PageRun run;
    std::uint16_t offset = 0;
  };
  std::vector<Mailbox> mailboxes;
};
/// The process is at a beat. Answers once the node has acted on those in its roster's log.
struct Beats {
  static constexpr bool only_asks = true;
};
struct Sync {
  /// Also the stores of other processes and of those that have gone. The answer is then the highest attempt
  /// of which this node has lost stores.
  bool whole_node = false;
};
/// Threads of one process queue like any other callers. Answers with the number of the last restore before
/// the grant.
struct Lock {
  LockName name;
  std::uint32_t thread = 0;  ///< Tells a nested lock from one that begins another section of the process.
  /// It does not wait behind a holder that has been heard from, and is then `unavailable` with `taken`.
  bool tries = false;
  static constexpr std::uint64_t taken = 1;
};
/// Finishes the process's operations first, and saves all that it has stored or loaded.
struct Unlock {
  LockName name;
  /// Nothing that the process did under the lock is still on its way, or has mended what a dead holder left.
  /// So it waits for nothing, and news of such a holder is for the next one.
  bool unused = false;
  bool broken = false;  ///< The section was left half done.
};
/// Answered at once, with a word that the node keeps for all of this rank's processes during an attempt, such
/// as the exchange of a tile that has timed out. It begins as zero.
struct OpenRefresh {
  std::uint32_t array = 0;
  bool replaces = false;
  std::uint64_t exchange = 0;
};
/// Meets the other ranks, and answers with a Combined if the meeting carries values. Answered at once outside
/// a job. After a cancelled one, only the same again is valid, and resumes it.
struct Barrier {
  Purpose purpose;
  std::vector<std::byte> values;  ///< Empty in a broadcast, except from its root.
  std::uint32_t site = 0;         ///< Where in the program it is made. Only a hint.
  BoardTicket ticket;
  LaneRequest lanes{};
  std::uint64_t process = 0;  ///< As in Keeps, or zero.
};
/// Takes a checkpoint, starts one, or goes back to the last and answers with its step, as the purpose says.
/// Every rank makes the same call. A checkpoint is invalid if the process holds a program's lock. Once it is
/// cancelled with `unknown` it goes on, and only the same again is valid.
struct Checkpoint {
  /// At a step, a rank that cannot take part comes all the same, and the call is invalid for every rank. Else
  /// nothing would tell its second try from its next step.
  enum class Occasion : std::uint8_t { call, step, step_unprepared };
  /// Of the process's private state, in the block. If any rank has some, all are answered `take_copies` once
  /// all have come, and `check_copies` once nobody can store, which is repeated if one is late. Each time
  /// they call again, with what has come of that. Outside a job they are taken before the call. A restore's
  /// answer then has a Combined: the ranks put theirs back, and meet in a Barrier for its part 1.
  ///
  /// A restore is first called with `files` if the process keeps any, or else `variables`. It may be answered
  /// `take_first_copies`, and is then called with `variables` if the process has had to copy those.
  enum class Copies : std::uint8_t { none, sound, flawed, variables, files };
  static constexpr std::uint64_t check_copies = 1;
  static constexpr std::uint64_t take_copies = 2;
  /// To all, if a section of a caller's own process has come after its flush. They also take their copies
  /// again.
  static constexpr std::uint64_t prepare_again = 3;
  /// For step zero. If a restore's step has this number, its answer has a Combined.
  static constexpr std::uint64_t take_first_copies = UINT64_MAX;

  Purpose purpose;
  Milestones follows{};
  bool only_then = false;  ///< Outside a job, it is invalid once the record has gone past `follows`.
  bool anew = false;       ///< Outside a job, it must not be taken for the repeat of one that was given up.
  Occasion occasion = Occasion::call;
  Copies copies = Copies::none;
  std::uint64_t process = 0;      ///< As in Keeps.
  std::uint32_t checks = 0;       ///< So far. Outside a job, each is given twice the time of the one before.
  bool has_functions = false;     ///< They run only once, so no section of the process may come after them.
  bool way_back = false;          ///< As in job::Commit.
  bool may_be_in_memory = false;  ///< The program has not been told that this step takes a checkpoint.
  bool at_rest = false;           ///< No code of the program's runs in this process until the call is over.
};
/// For a rank that has no credit for its next step: see Pacer. Answers with what that step is.
struct Step {
  static constexpr bool only_asks = true;
  enum Is : std::uint8_t {
    ordinary,  ///< The process has been given credits.
    due,       ///< So is each later one, until the ranks take a checkpoint.
    first,     ///< It must meet the others, which shows that all take steps, and ask again.
  };
  bool may_be_in_memory = false;  ///< As in Checkpoint, for all steps so far.
};
/// Answers once the checkpoint that this node's ranks started last is committed.
struct AwaitCommit {
  static constexpr bool only_asks = true;
};
/// As Read, for a page of the block as the pinned checkpoint has it. Invalid once the pin has changed.
struct ReadPinned {
  /// As a pin's checkpoint, for locks only: what was saved before the first read with that pin's number.
  static constexpr std::uint32_t latest = UINT32_MAX;
  static constexpr bool only_asks = true;
  PageId page{};
  Pin pin;
};
/// Answers once every shard whose number is `part` modulo `parts` has been put back as `rewind` says. With
/// rewind number zero it only waits until those shards serve.
struct Restore {
  Rewind rewind;
  std::uint32_t part = 0;
  std::uint32_t parts = 1;
};
/// Answers with a Whereabouts.
struct Where {
  static constexpr bool only_asks = true;
  PageId page{};
};
/// Answers with the Health of the shards whose number is `part` modulo `parts`, after a third of a lease at
/// most, or two thirds if some may be lost.
struct Survey {
  static constexpr bool only_asks = true;
  std::uint32_t part = 0;
  std::uint32_t parts = 1;
  bool canvasses = false;         ///< For Health::stranded. It costs a question to every host.
  std::vector<NodeId> leaving{};  ///< For Health::relief.
};
/// Answers once every node knows this one's era, or three keepers of every shard have known it for a lease. A
/// node that still holds a lease by then has heard it from them.
struct Spread {
  std::vector<ShardId> shards{};  ///< If there are any, only their tenants need to know.
};
/// Answers once every store and write that any node had at the call is saved, or lost for good. A node that
/// may write then knows this one's era. Just after a lone restore, each first serves its Backlog.
struct Flush {
  /// Promises nothing about a node that is silent for half a lease, and so waits for no shard on its account.
  bool of_those_running = false;
};
/// Answers with a bit for each of the shard's pages of the block, lowest first, or with no bytes if none is
/// set. A page whose bit is clear held zeros at some moment of the call, as if it had been read.
struct Stocktake {
  static constexpr bool only_asks = true;
  ShardId shard{};
};

/// Says whether the caller's later requests wait for a silent host as the job's own do. At first they do not,
/// unless it is a rank, and one that is late can then end the attempt.
struct Patience {
  bool as_the_job = false;
};
/// A rank's process protects a variable, or keeps a file.
struct Keeps {
  std::uint64_t process = 0;  ///< Its own name for itself.
  std::string what;
};

}  // namespace call

using Call = std::variant<call::Read, call::Modify, call::Wait, call::Sync, call::Lock, call::Unlock,
                          call::Barrier, call::Checkpoint, call::AwaitCommit, call::ReadPinned, call::Restore,
                          call::Where, call::Survey, call::Spread, call::Stocktake, call::Flush, call::Step,
                          call::Patience, call::Declare, call::Beats, call::Keeps, call::OpenRefresh>;

/// In the order of the C API's codes.
enum class Outcome : std::uint8_t { ok, invalid, unavailable, unknown, fenced, holder_died };

struct Whereabouts {
  ShardId shard{};
  View view;
  NodeId owner{};
  std::uint64_t epoch = 0;  ///< Handoffs in this generation.
  std::vector<NodeId> readers;
  /// If two `steady` answers have the same, the page has not changed between them. Zero if it has never been
  /// written.
  std::uint64_t changes = 0;
  bool steady = false;  ///< The page is not open for stores, and the answer is not out of date.
};

/// Whether the other nodes can do without those that are leaving or drained. Each is worse than the last.
enum class Relief : std::uint8_t {
  complete,  ///< No more of their seats can move, and every shard has three keepers elsewhere.
  under_way,
  impossible,  ///< They have three seats of a shard, and no other host could take one.
};

struct Health {
  std::uint32_t shards = 0;
  std::uint32_t serving = 0;  ///< Open, with three keepers or more.
  std::uint32_t whole = 0;    ///< All five keepers are caught up, and every page has three copies.
  /// Not whole, because a host that answers would put their keepers further apart. Seats are moving there.
  std::uint32_t crowded = 0;
  /// The most keepers that any shard has on one machine, and in one failure domain.
  std::uint32_t most_on_one_machine = 0;
  std::uint32_t most_in_one_domain = 0;
  std::uint32_t host_list = 0;  ///< The digest of this node's.
  bool lists_differ = false;    ///< Some keeper goes by another.
  /// Keepers that are away and hosts that a shard may have moved to unseen, then keepers not caught up.
  std::vector<NodeId> missing;
  /// Shards that will never serve again, because three of their keepers were declared lost. In order.
  std::vector<ShardId> lost;
  /// Pages with a version of which no keeper has a good copy. In order, and only the first of very many.
  std::vector<PageId> copyless;
  std::vector<NodeId> diskless;  ///< Three or more of some shard's keepers, which have lost their disks.
  std::vector<NodeId> diverged;  ///< Keepers whose folders seem to be from another copy of the cluster.
  /// Nodes that do not answer, and without which some shard has no three keepers, as far as all others know.
  std::vector<NodeId> stranded{};
  std::vector<NodeId> busy{};  ///< They run, but have had no time to answer. They are not `missing`.
  Relief relief = Relief::complete;
};

/// While host lists differ, shards that look whole may depend on a host that was retired elsewhere.
[[nodiscard]] inline bool is_healthy(const Health& health) {
  return health.shards != 0 && health.whole == health.shards && !health.lists_differ;
}

/// Empty, unless all ranks have enrolled at this meeting.
struct Seating {
  static constexpr std::size_t most_ranks = 16384;  ///< So that it fits in an answer.
  std::vector<std::uint32_t> machines;              ///< By rank.
  std::vector<RankAddress> partners;                ///< In any of lane_courses().
};

/// The values of all ranks.
struct Combined {
  std::vector<std::byte> values;
  BoardTicket ticket;
  LaneTicket lanes{};
  Seating seating{};
};

/// Why a call is invalid, or can never succeed.
struct Refusal {
  enum class Effect : std::uint8_t {
    none,
    ends_job,       ///< The rank must say why and exit with an error.
    job_is_ending,  ///< The same, unless another rank does so first.
  };
  Effect effect = Effect::none;
  std::string cause;
};

struct Answer {
  Outcome outcome = Outcome::ok;
  std::uint64_t value = 0;
  SharedBytes bytes;
  std::variant<std::monostate, Whereabouts, Health, Combined, Refusal> report;
};

[[nodiscard]] inline Answer refusal(std::string cause, Refusal::Effect effect = Refusal::Effect::none) {
  return {.outcome = Outcome::invalid, .report = Refusal{effect, std::move(cause)}};
}

/// What the ranks meet for, if the call is one that they all make together.
[[nodiscard]] inline std::optional<Purpose> purpose_of(const Call& call) {
  return std::visit(
      [](const auto& made) -> std::optional<Purpose> {
        if constexpr (requires { made.purpose; }) return made.purpose;
        return std::nullopt;
      },
      call);
}

}  // namespace fdsm
