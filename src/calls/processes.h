// The programs attached to this node: starts each of their calls in the right part, and fences them.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "calls/custody.h"
#include "calls/families.h"
#include "calls/inquiries.h"
#include "calls/leftovers.h"
#include "calls/locks.h"
#include "calls/section_pages.h"
#include "calls/stocktaking.h"
#include "calls/urges.h"
#include "checkpoint/checkpoints.h"
#include "checkpoint/flushes.h"
#include "checkpoint/recollection.h"
#include "coherence/coherence.h"
#include "collective/attendance.h"
#include "collective/roll_call.h"
#include "exchange/exchange.h"

namespace fdsm {

class Processes final : public PageUsers, public LockUsers, public CheckpointUsers {
 public:
  /// The parts are only remembered here, so they may be built later.
  Processes(Context& context, Coherence& coherence, Exchange& exchange, Advisor& advisor, Locks& locks,
            Meetings& meetings, RollCall& roll_call, Inquiries& inquiries, Stocktaking& stocktaking,
            Checkpoints& checkpoints, Recollection& recollection, Flushes& flushes, Tenancies& tenancies,
            Urges& urges)
      : context_(context),
        coherence_(coherence),
        exchange_(exchange),
        advisor_(advisor),
        locks_(locks),
        meetings_(meetings),
        roll_call_(roll_call),
        inquiries_(inquiries),
        stocktaking_(stocktaking),
        checkpoints_(checkpoints),
        recollection_(recollection),
        flushes_(flushes),
        urges_(urges),
        families_(context, tenancies, coherence) {
    attach(the_node);
    processes_[the_node].patient = true;
  }

  void attach(ProcessId id);
  void relate(ProcessId id, const Kin& kin);
  void join(ProcessId id, const Membership& membership);
  void map(ProcessId id);
  void detach(ProcessId id, bool synced);
  void fault(ProcessId id, PageId page, Access access);
  void prefetch(ProcessId id, PageId first, std::uint64_t pages, Access access);
  void call(ProcessId id, CallId call_id, Call call);
  void cancel(CallId id) override;
  [[nodiscard]] std::optional<Time> confirmable() const { return confirmable_; }
  [[nodiscard]] bool is_synced(ProcessId id) const { return families_.is_synced(id); }
  void confirm(ProcessId id, Time stored) { families_.confirmed(id, stored); }

  /// Ends what waits for a shard that has lost three keepers' disks. A restore passes over one whose keepers
  /// were `forgotten`, because those cannot come back.
  void shard_ended(ShardId shard, bool forgotten);

  /// Acts on what has been learnt about the job. Must come before the messages that brought the news.
  void follow_era();
  /// Adds the times from which processes may have seen stores that this node has lost.
  void add_limits(std::vector<LockLimit>& limits);
  /// True if it did anything.
  bool advance();
  void tick();
  [[nodiscard]] std::string describe() const;

  [[nodiscard]] Verdict judge(const PendingOperation& operation, PageId page) override;
  void finish(CallId call, Answer answer) override;
  void operation_ended(const PendingOperation& operation, Outcome outcome, std::uint64_t result) override;
  void saving_stores(const Page& page, Version version) override { families_.saving(page, version); }
  [[nodiscard]] std::vector<ProcessId> witnesses(std::span<const PageId> pages) override;
  void stores_lost(ShardId shard) override;
  void leftovers_lost() override;
  void refuse(PageId page) override;
  void lock_lost(ProcessId process, LockName name, bool by_restore) override;
  void lock_coming(ProcessId process, const msg::Upcoming& upcoming) override;
  [[nodiscard]] bool puts_sections_off(ProcessId id, std::uint32_t thread) const override;
  [[nodiscard]] bool restore_comes_first(ProcessId id) const override;
  [[nodiscard]] bool parks_waiters(ProcessId id) const override;
  [[nodiscard]] bool yields(ProcessId id, std::uint32_t thread) const override;
  void lock_reclaimed() override;
  [[nodiscard]] CallId make(Call call, std::optional<Answer>& answer) override;
  void forget_locks(std::optional<ProcessId> alone) override;
  [[nodiscard]] Fate fate_of_stores(ProcessId process) override;
  [[nodiscard]] bool forgetting_locks() const override { return locks_.forgetting(); }
  [[nodiscard]] bool use_locks(std::optional<ProcessId> alone) const override;
  void close_sections() override { locks_.put_off_waiters(); }
  void open_sections() override { locks_.ask_again(); }
  [[nodiscard]] bool ranks_writes_under_way() override;
  void ranks_restored(std::uint32_t number) override { locks_.note_restore(number); }
  void watch_stores(ProcessId process) override { families_.watch_stores(process); }
  void stores_given_up(ProcessId process) override {
    if (processes_.contains(process)) families_.write_off(process);
  }
  [[nodiscard]] bool loads(ProcessId process) const override;
  void met_for_checkpoint() override;
  void thawed() override;
  [[nodiscard]] bool ranks_rest() const override;
  void hold_ranks_stores() override;
  [[nodiscard]] bool sections_wait() const override;
  [[nodiscard]] bool outsider_waits() const override { return outsider_waits_; }

 private:
  /// Stands for the node in the calls that it makes itself.
  static constexpr ProcessId the_node{UINT64_MAX};

  struct Process {
    std::uint32_t attempt = 0;  ///< Zero outside a job.
    std::uint32_t rank = 0;
    bool patient = false;  ///< See call::Patience.
    bool maps = false;
    bool peeks = false;    ///< Its waits may have been answered with words that were not saved.
    bool borrows = false;  ///< As the Memory was last told.
    bool fenced = false;
    bool gone = false;
    bool held = false;  ///< Its rank is one of `absent_`, or its restore stores pages.
    std::vector<PageId> held_faults;
    Time free_since = never;  ///< Only advice has kept it at its barrier since then.

    boost::container::flat_set<CallId> operations;  ///< Handed to their pages and not ended.
    std::uint64_t saved_mark = 0;                   ///< Once it is gone, its locks wait for this.
    CallId retired_after{};                         ///< And for its process's writes up to this call.
  };
  struct Pending {
    ProcessId process{};
    Call call;
    Time since{};
    std::optional<std::uint64_t> mark;  ///< It goes on once these stores are saved.
    std::optional<Answer> withheld;  ///< Until its locks are known to be its own, and its exchange is over.
    std::optional<Answer>* own = nullptr;  ///< Where the answer goes, if the node made the call itself.
    Time stored{};                         ///< Names its family's stores before it.
    bool confirms = false;                 ///< Its success confirms those.
  };

  // dispatch.cpp
  void start(CallId id, Pending& pending, Process& process);
  /// The call waits for the stores that its family has made so far.
  void follow_stores(Pending& pending);
  /// For a call in `blocked_`. True once it has been answered or handed on.
  bool proceed(CallId id, Pending& pending, Process& process);
  [[nodiscard]] bool confirms_stores(const Call& call) const;
  /// For such a call. Fences the family if they were undone.
  [[nodiscard]] Fate check_stores(Pending& pending);
  /// Some write or atomic of its process, up to that call, may yet be applied.
  [[nodiscard]] bool writes_linger(ProcessId id, CallId last) const;
  /// The call has an answer, which its process may not have yet.
  [[nodiscard]] bool withholds(const Pending& pending);
  /// Takes the call out of whatever it waits in, and says what may have become of it.
  Outcome withdraw(CallId id, Pending& pending);

  // ended_shards.cpp
  /// For a call that can never be answered.
  void fail(CallId id, const std::string& cause);
  void fence_all(std::span<const ProcessId> ids, std::string_view cause);

  // gatherings.cpp
  void reach_barrier(CallId id, ProcessId caller, call::Barrier barrier);
  void follow_roll_call();
  /// Once all this node's ranks have entered.
  void go_to_meeting();
  void reach_checkpoint(CallId id, ProcessId caller, call::Checkpoint made);
  void reach_step(CallId id, ProcessId caller);
  /// For a rank that has entered a collective call, once it may go on.
  [[nodiscard]] std::optional<Answer> leave(ProcessId id, Process& process);
  /// The collective call that its process has made for its rank, until it has had the answer.
  [[nodiscard]] std::optional<Purpose> attends(ProcessId id) const;
  /// The rank is in a collective call that some on this node have yet to make, or that is under way.
  [[nodiscard]] bool gathers(std::uint32_t rank) const;
  /// Its process has called a checkpoint that is not over, whether or not the call has timed out.
  [[nodiscard]] bool takes_checkpoint(ProcessId id) const;
  /// Its process has called its rank's restore, and so given up its locks.
  [[nodiscard]] bool calls_restore(ProcessId id) const;
  /// For all handles of its family.
  void note_store(ProcessId id);
  /// If not, the call has been refused.
  [[nodiscard]] bool take_seat(CallId id, ProcessId caller, call::Barrier barrier);
  [[nodiscard]] std::optional<Purpose> open_call_of(std::uint32_t rank) const;
  /// As call::Checkpoint::at_rest, through any of its handles.
  [[nodiscard]] bool rests(ProcessId id) const;
  void note_absence(ProcessId id, bool absent);
  void hold_back_the_absent();
  [[nodiscard]] bool puts_own_sections_off(ProcessId id) const;
  void let_own_sections_in();
  [[nodiscard]] bool section_sleeps_since(Time since) const override;
  [[nodiscard]] bool advised_to_stay(ProcessId id, Process& process);

  // processes.cpp
  void fence(ProcessId id, Process& process, std::string_view reason);
  /// That tells it of the loss of its stores.
  void fence_family(ProcessId id, std::string_view reason);
  void retire(ProcessId id, Process& process);
  /// It is a rank of the attempt that lends, or a rank's child, and has not been stopped.
  [[nodiscard]] bool borrows(ProcessId id) const { return processes_.at(id).borrows; }
  void review_borrower(ProcessId id, Process& process);
  [[nodiscard]] bool may_write(ProcessId id, PageId page) const;
  /// These two are for Block::watched. If the second is true, it sees to that.
  void follow_watch();
  [[nodiscard]] bool must_end_watch(const Process& writer, PageId page);
  [[nodiscard]] std::uint64_t mark_stores(ProcessId id);
  /// All that its family may have made or seen, up to that mark.
  [[nodiscard]] bool stores_saved(ProcessId id, std::uint64_t mark) const;
  /// Through any of its process's handles, even one that has gone and left stores to be saved.
  [[nodiscard]] bool maps(ProcessId id) const;
  /// It maps, or its family may have stored. A lending rank always does: its processes that have gone leave
  /// their stores and loads unsaved, and no account of them.
  [[nodiscard]] bool answers_for_stores(ProcessId id) const;
  /// It, and those of its process's other handles that are neither gone nor fenced.
  [[nodiscard]] Families::Handles handles_of(ProcessId id) const;
  [[nodiscard]] bool in_doubt(ProcessId id, LockSpace space);
  [[nodiscard]] bool in_section(ProcessId id) const;
  [[nodiscard]] bool in_section(ProcessId id, std::uint32_t thread) const;
  [[nodiscard]] std::optional<ProcessId> holder_of(ProcessId id, LockName name) const;

  Context& context_;
  Coherence& coherence_;
  Exchange& exchange_;
  Advisor& advisor_;
  Locks& locks_;
  Meetings& meetings_;
  RollCall& roll_call_;
  Inquiries& inquiries_;
  Stocktaking& stocktaking_;
  Checkpoints& checkpoints_;
  Recollection& recollection_;
  Flushes& flushes_;
  Urges& urges_;
  Families families_;
  std::map<ProcessId, Process> processes_;
  Attendance attendance_;
  std::map<std::uint32_t, ProcessId> attendees_;  ///< Which process made each rank's last collective call.
  Leftovers leftovers_{context_, coherence_};
  SectionPages sections_{context_, coherence_};
  boost::unordered_flat_map<CallId, std::unique_ptr<Pending>> calls_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint64_t> open_refreshes_;  ///< By rank and array.
  std::vector<CallId> blocked_;
  std::vector<ProcessId> retiring_;
  /// For undone stores, once the page has done with the operation that showed it.
  std::set<ProcessId> to_fence_;
  /// Ranks that have timed out in a checkpoint or a restore that is not over.
  std::set<std::uint32_t> absent_;
  /// When each rank that is in a checkpoint lets its own process begin sections again. Zero once it has.
  std::map<std::uint32_t, Time> own_sections_from_;
  Custody custody_;
  bool outsider_waits_ = false;
  bool holds_some_back_ = false;
  Era era_;
  std::uint32_t lost_stores_of_ = 0;  ///< The highest such attempt.

  std::optional<Time> confirmable_;  ///< By the answer that is being given.
  CallId last_call_{};               ///< Of any program.
  std::uint64_t last_own_call_ = std::uint64_t{1} << 63;
  bool in_checkpoint_ = false;  ///< The ranks last gathered for one, or for a restore.
  bool answered_own_ = false;
};

}  // namespace fdsm
