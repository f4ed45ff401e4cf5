// Everything that the core does to the world. The daemon and the simulator each implement these. None of them
// may block for long, or call back into the engine before it returns.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "core/calls.h"
#include "core/desk.h"
#include "core/extent.h"

namespace fdsm {

struct Batch;
struct Roster;

struct DeputyAnswer {
  NodeId node{};
  Time asked_at{};
  bool held_up = false;  ///< The node is alive, and waiting for a processor or for a program.
  bool headway = false;  ///< That program is getting on with the call that holds the node up.
};

class Network {
 public:
  virtual ~Network() = default;
  /// Best effort: the core copes with loss, delay, repeats and reordering. `to` is never this node, and need
  /// not be the batch's last stop.
  virtual void send(NodeId to, Batch batch) = 0;
  /// The same, in one packet if they fit.
  virtual void send_together(NodeId to, std::vector<Batch> batches) = 0;
  /// Asks that node's deputy how it is. The answer, if any, comes to Engine::deputy_answered.
  virtual void ask_deputy(NodeId node, Time now) = 0;
};

struct Frame {
  PageId page{};
  SharedBytes bytes;
  Access access = Access::read;  ///< What programs may do with it from now on. Never `none`.
  bool lent = false;             ///< See Memory::mark_lent.
};

/// How far a thread that was woken for a page is from using it.
enum class Awaited : std::uint8_t {
  no,
  running,   ///< It has only just got a processor.
  imminent,  ///< An idle processor is waking up for it.
  later,     ///< It waits for a processor, or its one instruction now waits for a higher page.
};

/// The pages that this node holds, and programs' rights to them. Lists are sorted by page, so that runs can
/// be handled in one system call. Every change is in force, in every process, when the call returns.
/// Only pages of the block are mapped, but any page of the layout may be held.
class Memory {
 public:
  virtual ~Memory() = default;
  /// Starts to hold pages that are not held. Wakes the threads that the access satisfies.
  virtual void install(std::span<const Frame> frames) = 0;
  /// The same for pages of zeros, lent and writable, which that process is about to fill.
  virtual void install_blank(ProcessId /*process*/, PageRun run) {
    std::vector<Frame> frames;
    for (const PageId page : run.pages()) frames.push_back({page, nullptr, Access::write, true});
    install(frames);
  }
  /// Raises the access to held pages, and wakes the threads that it satisfies.
  virtual void allow(std::span<const PageId> pages, Access access) = 0;
  /// Lowers writable pages to read access.
  virtual void protect(std::span<const PageId> pages) = 0;
  /// Takes held pages from every process and frees them. Threads that wait for them go on waiting.
  virtual void discard(std::span<const PageId> pages) = 0;
  /// False if no process can reach the held page without a fault.
  [[nodiscard]] virtual bool mapped(PageId page) = 0;
  /// The mapping processes that cannot have used any of these held pages since it was installed.
  [[nodiscard]] virtual std::vector<ProcessId> strangers_to(std::span<const PageId> pages) = 0;
  /// As discard, for pages that are not mapped. Their bytes stay where they are until the page is installed.
  virtual void lay_aside(std::span<const PageId> pages) = 0;
  /// Null unless the page's bytes lie aside.
  [[nodiscard]] virtual const PageBytes* aside(PageId page) = 0;
  /// As install with read access, of the bytes that lie aside.
  virtual void take_up(std::span<const PageId> pages) = 0;
  /// Passes over those that do not lie aside.
  virtual void free_aside(std::span<const PageId> pages) = 0;
  /// While this is set, the process gets no more pages to store to, and each store that it cannot make comes
  /// to Engine::fault. It keeps those that it has until they are protected. Clearing it wakes those that are
  /// satisfied.
  virtual void hold_stores(ProcessId process, bool held) = 0;
  /// Advice: the process reads these pages, and they will be discarded when it next meets other ranks.
  virtual void expect_discard(ProcessId /*process*/, std::span<const PageId> /*pages*/) {}
  /// Advice: these pages will be discarded when the process next unlocks.
  virtual void expect_handoff(ProcessId /*process*/, std::span<const PageId> /*pages*/) {}
  /// Advice: a page that a thread waits to write is about to come.
  virtual void expect_page() {}
  /// Advice: the process is still letting go of such pages, so their discard will soon cost less.
  [[nodiscard]] virtual bool letting_go(ProcessId /*process*/) { return false; }
  /// A process that takes longer over that has been stopped, and its copies are taken from it.
  static constexpr Duration longest_unmapping = std::chrono::milliseconds{10};
  static constexpr Duration unmapping_look = std::chrono::microseconds{100};
  /// Changes a held page that is not writable. Loads that race with this see all of the change or none.
  virtual void update(PageId page, const SharedBytes& bytes) = 0;
  /// Stores to all of a writable page, as a program would.
  virtual void overwrite(PageId page, const PageBytes& bytes) = 0;
  /// A held page's bytes. Stores may race with the reader if the page is writable.
  [[nodiscard]] virtual const PageBytes& bytes(PageId page) = 0;
  /// How many threads of this machine can run at once.
  [[nodiscard]] virtual std::size_t cores() const { return 1; }
  /// Calls `work(task, thread)` for each of so many tasks, in any order and on up to so many threads, and
  /// returns when all are done. They may call bytes(), and nothing else of any port.
  virtual void share_out(std::size_t tasks, std::size_t /*threads*/,
                         const std::function<void(std::size_t, std::size_t)>& work) {
    for (std::size_t task = tasks; task > 0; --task) work(task - 1, 0);
  }
  /// The bytes are saved, so explicit reads may use them without asking the core, up to the deadline.
  /// True of a page installed for reading and not lent; false from write access or mark_lent until this call,
  /// which wakes the threads that wait because the page was lent.
  virtual void mark_saved(PageId page) = 0;
  /// These held pages have, or are about to get, unsaved stores of an attempt that lends. Until each is saved
  /// or discarded only borrowers can use it. Others lose it now, and their faults on it come to Engine::fault
  /// whatever the access, once more each time that it is installed or allowed while they wait.
  virtual void mark_lent(std::span<const PageId> pages) = 0;
  /// No process borrows at first. One that stops keeps its lent pages until they are marked again.
  virtual void set_borrower(ProcessId process, bool borrows) = 0;
  /// For the thread that is furthest from using the page. Asked only while another node wants it.
  [[nodiscard]] virtual Awaited awaited(PageId page) = 0;
  /// No process may use any page at or after this time, until a later one is set. It never falls.
  virtual void set_deadline(Time deadline) = 0;

  /// Null unless the process maps the block. It lasts for this turn.
  [[nodiscard]] virtual Roster* roster(ProcessId process) = 0;
  /// The process has an address, and could be given these pages with that access while they are lent.
  [[nodiscard]] virtual bool may_entrust(ProcessId process, PageRun run, Access access) = 0;
  /// Makes frames for pages that are not held, which processes that import them fill and map. False if it
  /// cannot.
  [[nodiscard]] virtual bool reserve(PageRun run) = 0;
  /// Takes those frames from every process. The import must have left that process's roster.
  virtual void revoke(ProcessId process, PageRun run) = 0;
  /// Lets the process store to these lent pages whenever its roster shows them returned, until they are
  /// protected. Threads that wait to store go on, or fault again.
  virtual void gate(ProcessId process, PageRun run) = 0;
};

/// Names a stored version until it is erased. Never zero.
enum class Handle : std::uint32_t {};

struct StoredVersion {
  PageId page{};
  Version version;
  Handle handle{};
  bool lost = false;  ///< The disk has damaged its bytes for good, and knows only that it had them.
};

struct StoredShard {
  ShardId shard{};
  Generation sealed{};
  Era era;        ///< Of its seal.
  Record record;  ///< Its generation is zero if there is none.
  Starts starts;  ///< Of its seal too,
  Moves moves;    ///< like these.
};

/// What a node finds on its disk when it starts. It may include versions that were erased.
struct Recovered {
  /// The disk has been this node's since the cluster was formatted, and shows no damage.
  bool intact = false;
  /// This is the node's first start ever, so no earlier incarnation has leases to wait out.
  bool first_start = false;
  std::vector<StoredShard> shards;
  std::vector<StoredVersion> versions;
  std::optional<std::vector<NodeId>> handovers;  ///< As last put.
};

/// What a disk has found damaged while it ran. It says so again until each is erased or replaced.
struct Spoilt {
  std::vector<Handle> versions;  ///< One that was erased meanwhile may name another version by now.
  std::vector<ShardId> shards;   ///< Their seals or records.
};

/// A keeper's storage. Writes become durable in order: a crash keeps a prefix of them.
class Disk {
 public:
  virtual ~Disk() = default;
  /// It has found damage, and has yet to check all the rest. It works meanwhile.
  [[nodiscard]] virtual bool in_doubt() const { return false; }
  /// How many retired hosts have left all of this keeper's shards. It need not wait for a commit.
  virtual void put_handovers(const std::vector<NodeId>& /*hosts*/) {}
  /// There is a handle for each page. It stores those whose handle is zero, and fills that in.
  virtual void put(const Extent& extent, std::span<Handle> handles) = 0;
  /// The space may be reused only once all earlier writes are durable.
  virtual void erase(Handle handle) = 0;
  /// That version could not be loaded. A start must find it all the same, and its bytes may yet read right.
  virtual void set_aside(Handle /*handle*/, const PageVersion& /*subject*/) {}
  /// Each replaces the shard's last one. A seal also notes the era.
  virtual void put_seal(ShardId shard, Generation sealed, const Era& era, const Starts& starts,
                        const Moves& moves) = 0;
  virtual void put_record(ShardId shard, const Record& record) = 0;
  /// Leads to Engine::committed once all earlier writes are durable. Tickets rise.
  virtual void commit(std::uint64_t ticket) = 0;
  /// Leads to Engine::loaded, also if the version is not durable yet or is erased meanwhile.
  virtual void load(std::uint64_t token, Handle handle) = 0;
};

enum class Severity : std::uint8_t { detail, notice, warning };

inline constexpr std::string_view outsider_stored =
    "it stored to the block while a job that restores was running or unfinished, or during a load or an "
    "erasure; a call of fdsm_write gives the way out";

/// When a process's locks may pass on, or its unsaved stores be lost.
struct LockLimit {
  ProcessId process{};
  Time until{};
};

[[nodiscard]] inline Time deadline_of(ProcessId process, Time deadline, std::span<const LockLimit> limits) {
  for (const LockLimit& limit : limits) {
    if (limit.process == process && limit.until < deadline) deadline = limit.until;
  }
  return deadline;
}

class Programs {
 public:
  virtual ~Programs() = default;
  /// These processes' deadlines rise no further than that, until the next such call. One may be named twice.
  virtual void hold_back(std::vector<LockLimit> limits) = 0;
  /// The ranks that keep files. Those must stand still unless their attempt is known to be the last.
  [[nodiscard]] virtual std::vector<ProcessId> file_writers() const { return {}; }
  virtual void answer(CallId call, Answer answer) = 0;
  /// Advice: the call has waited for long, and is about to be answered.
  virtual void expect_answer(CallId /*call*/) {}
  /// The process must not run on: end it if it maps the block or is a rank. The deadline may rise as soon as
  /// this returns. The core refuses its calls from now on; Engine::detach must still follow.
  virtual void fence(ProcessId process, std::string_view reason) = 0;
  /// Stores made on this node are lost. It comes before the fences.
  virtual void stores_lost() {}
  /// The process is about to open its family's account, or to add to it. `stored` names those stores.
  virtual void note_stores(ProcessId /*process*/, Time /*stored*/) {}
  /// Those stores may be lost, and the process is fenced next. If it `survives` that, it confirms that name
  /// once a call has told it.
  virtual void note_loss(ProcessId /*process*/, Time /*stored*/, bool /*survives*/) {}
  /// That account has been closed.
  virtual void note_settled(ProcessId /*process*/) {}
  /// Sets how many steps the process may pass without a call, and returns how many it had left, at one
  /// instant. It works for one that has gone, too.
  [[nodiscard]] virtual std::uint64_t exchange_credits(ProcessId /*process*/, std::uint64_t /*credits*/) {
    return 0;
  }
  /// A sum over the numbers of the steps that it has passed since the last time. Likewise.
  [[nodiscard]] virtual std::uint32_t take_step_numbers(ProcessId /*process*/) { return 0; }
  /// Of that rank's processes, with the furthest of those that have gone. Valid for this turn.
  [[nodiscard]] virtual std::vector<Desk*> desks(std::uint32_t /*attempt*/, std::uint32_t /*rank*/) {
    return {};
  }
  /// The era has a later Arrangement. Nothing that came with that news has been acted on.
  virtual void rearranged() {}
  /// A line for the node's log.
  virtual void note(Severity severity, std::string text) = 0;
};

struct Ports {
  Network& network;
  Memory& memory;
  Disk& disk;
  Programs& programs;
};

}  // namespace fdsm
