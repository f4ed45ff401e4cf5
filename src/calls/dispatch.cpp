// A call's way from its start to its answer: which part gets it, what it waits for, and how it is withdrawn.
#include <ranges>

#include "calls/processes.h"
#include "core/overloaded.h"
#include "core/planted.h"
#include "record/pages.h"

namespace fdsm {
namespace {

constexpr std::string_view stores_undone =
    "stores that it had not synced were undone by a restore, or lost by its node";

bool meets(const Call& call) {
  return std::holds_alternative<call::Barrier>(call) || std::holds_alternative<call::Checkpoint>(call);
}

bool restores(const Call& call) {
  const auto* made = std::get_if<call::Checkpoint>(&call);
  return made != nullptr && made->purpose.kind == Purpose::Kind::restore;
}

bool synchronises(const Call& call) {
  return meets(call) || std::holds_alternative<call::Beats>(call) ||
         std::holds_alternative<call::Wait>(call) || std::holds_alternative<call::Lock>(call) ||
         std::holds_alternative<call::Unlock>(call);
}

}  // namespace

void Processes::call(ProcessId id, CallId call_id, Call call) {
  const auto entry = processes_.find(id);
  if (entry == processes_.end() || entry->second.fenced)
    return context_.ports.programs.answer(call_id, {Outcome::fenced});
  last_call_ = std::max(last_call_, call_id);
  auto& pending = calls_[call_id] =
      std::make_unique<Pending>(Pending{.process = id, .call = std::move(call), .since = context_.now});
  start(call_id, *pending, entry->second);
}

void Processes::follow_stores(Pending& pending) {
  pending.mark = mark_stores(pending.process);
  pending.stored = families_.watch_stores(pending.process);
}

void Processes::start(CallId id, Pending& pending, Process& process) {
  const auto after_stores = [&] {
    follow_stores(pending);
    blocked_.push_back(id);
  };
  if (synchronises(pending.call)) advisor_.pause(pending.process, meets(pending.call));
  std::visit(
      Overloaded{
          [&](const call::Read& read) { coherence_.demand(read.page).reads.push_back(id); },
          [&](const call::Wait& wait) {
            exchange_.wait(pending.process, wait);
            process.peeks = process.maps && process.attempt != 0;
            coherence_.demand(wait.page).waiters.push_back(
                {id, wait.offset, wait.value, process.peeks, wait.is_signed});
          },
          [&](const call::Declare& declared) {
            exchange_.declare(pending.process, declared);
            finish(id, {});
          },
          [&](const call::Beats&) { finish(id, {}); },
          [&](const call::OpenRefresh& refresh) {
            std::uint64_t& open = open_refreshes_[{process.rank, refresh.array}];
            finish(id, {.value = refresh.replaces ? std::exchange(open, refresh.exchange) : open});
          },
          [&](const call::Where& where) { coherence_.demand(where.page).locates.push_back(id); },
          [&](const call::Modify& modify) {
            if (!may_write(pending.process, modify.page))
              return finish(id, refusal(std::string{why_not(BlockUse::write, context_.era.exclusive % 2 == 1
                                                                                 ? Block::held
                                                                                 : context_.era.block.now)}));
            if (locks_.holds_any(pending.process, LockSpace::program))
              sections_.note_write(pending.process, modify.page);
            if (process.attempt != 0 && modify.page >= context_.layout.control_page(job::first_arrays_page))
              coherence_.frames().changes().note_beyond_block();
            after_stores();
          },
          [&](const call::Sync& sync) {
            after_stores();
            families_.rank_begins_sync(pending.process, id);
            if (sync.whole_node) pending.mark = coherence_.frames().save_all();
          },
          [&](const call::Lock& lock) { locks_.acquire(pending.process, id, lock); },
          [&](const call::Unlock& unlock) {
            const auto holder = holder_of(pending.process, unlock.name);
            if (!holder) return finish(id, {Outcome::invalid});
            if (unlock.broken) locks_.mark_broken(*holder, unlock.name);
            if (unlock.unused) return blocked_.push_back(id);
            if (process.maps) sections_.note_stores(pending.process);
            if (planted("unlock-saves-nothing") && process.borrows) return blocked_.push_back(id);
            after_stores();
          },
          [&](call::Barrier& barrier) {
            advisor_.reach_barrier(pending.process, barrier.site);
            reach_barrier(id, pending.process, std::move(barrier));
          },
          [&](const call::Checkpoint& made) { reach_checkpoint(id, pending.process, made); },
          [&](const call::Step& step) {
            if (!step.may_be_in_memory && process.attempt != 0) checkpoints_.pacer().rule_out_memory();
            reach_step(id, pending.process);
          },
          [&](const call::AwaitCommit&) { blocked_.push_back(id); },
          [&](const call::ReadPinned& read) { recollection_.start(id, read); },
          [&](const call::Restore& restore) { inquiries_.start(id, restore); },
          [&](const call::Survey& survey) { inquiries_.start(id, survey); },
          [&](const call::Spread& spread) { inquiries_.start(id, spread); },
          [&](const call::Flush& flush) { flushes_.start(id, flush); },
          [&](const call::Stocktake& stocktake) { stocktaking_.start(id, stocktake); },
          [&](const call::Keeps& keeps) {
            if (process.attempt == context_.attempt) {
              custody_.note(process.rank, pending.process, keeps);
              checkpoints_.note_private_state();
            }
            finish(id, {});
          },
          [&](const call::Patience& patience) {
            process.patient = !planted("launcher-urges") && patience.as_the_job;
            finish(id, {});
          },
      },
      pending.call);
}

CallId Processes::make(Call call, std::optional<Answer>& answer) {
  const CallId id{++last_own_call_};
  auto& pending = calls_[id] =
      std::make_unique<Pending>(Pending{.process = the_node, .call = std::move(call), .own = &answer});
  start(id, *pending, processes_.at(the_node));
  return id;
}

bool Processes::proceed(CallId id, Pending& pending, Process& process) {
  if (pending.withheld) {
    if (withholds(pending)) return false;
    finish(id, *std::exchange(pending.withheld, std::nullopt));
    return true;
  }
  // A job that lends does not keep track of those that have gone, whose stores may be among the stranded.
  const bool for_the_gone =
      process.attempt != 0 ? context_.lending() : families_.has_inherited(pending.process);
  if (pending.mark && !(for_the_gone ? coherence_.frames().saved(*pending.mark)
                                     : stores_saved(pending.process, *pending.mark)))
    return false;
  if (process.attempt == 0 && confirms_stores(pending.call)) {
    if (const Fate fate = check_stores(pending); fate != Fate::kept) return fate == Fate::undone;
  }
  if (auto* modify = std::get_if<call::Modify>(&pending.call)) {
    process.operations.insert(id);
    pending.mark.reset();
    const bool follows_stores = pending.confirms && families_.has_unconfirmed(pending.process);
    coherence_.demand(modify->page)
        .operations.push_back({.call = id,
                               .process = pending.process,
                               .operation = std::move(modify->operation),
                               .arrangement = modify->arrangement,
                               .follows_stores = follows_stores});
    return true;
  }
  if (const auto* unlock = std::get_if<call::Unlock>(&pending.call)) {
    // A write that timed out could otherwise land in the next holder's section. Later ones are other
    // threads', and may never cease.
    if (!unlock->unused && writes_linger(pending.process, id)) return false;
    // Success would tell it that the whole section was its own.
    if (in_doubt(pending.process, unlock->name.space)) return false;
    const ProcessId holder = holder_of(pending.process, unlock->name).value_or(pending.process);
    if (!locks_.release(holder, id, *unlock, sections_.end(holder))) finish(id, {Outcome::invalid});
    return true;
  }
  if (const auto* sync = std::get_if<call::Sync>(&pending.call)) {
    if (sync->whole_node &&
        !(coherence_.frames().saved(pending.mark.value_or(0)) && checkpoints_.await_commit()))
      return false;
    if (process.attempt != 0) pending.confirms = families_.has_only_inherited(pending.process);
    families_.rank_has_synced(pending.process, id);
    finish(id, {.value = lost_stores_of_});
    return true;
  }
  std::optional<Answer> answer;
  if (std::holds_alternative<call::AwaitCommit>(pending.call)) {
    if (process.attempt == 0 || checkpoints_.await_commit()) answer.emplace();
  } else if (std::holds_alternative<call::Step>(pending.call)) {
    if (const auto step = checkpoints_.pacer().answer(process.rank)) answer = {.value = *step};
  } else {
    answer = process.attempt != 0 ? leave(pending.process, process)
                                  : checkpoints_.lone().take_answer(pending.process);
  }
  if (answer) finish(id, *answer);
  return answer.has_value();
}

bool Processes::writes_linger(ProcessId id, CallId last) const {
  return std::ranges::any_of(families_.of_process(id), [&](ProcessId handle) {
    const auto& operations = processes_.at(handle).operations;
    return !operations.empty() && *operations.begin() <= last;
  });
}

bool Processes::confirms_stores(const Call& call) const {
  return std::visit(Overloaded{
                        [&](const call::Modify& modify) { return context_.layout.in_block(modify.page); },
                        [](const call::Unlock& unlock) {
                          return unlock.name.space == LockSpace::program && !unlock.unused;
                        },
                        [](const call::Sync&) { return true; },
                        [&](const call::Checkpoint&) { return !restores(call); },
                        [](const auto&) { return false; },
                    },
                    call);
}

Fate Processes::fate_of_stores(ProcessId process) {
  // The fence may have closed its account.
  if (const auto entry = processes_.find(process); entry == processes_.end() || entry->second.fenced)
    return entry == processes_.end() ? Fate::kept : Fate::undone;
  const Fate fate = families_.fate(process);
  // A restore of its own gives them up when it ends.
  const auto own_restore = [&](ProcessId handle) { return checkpoints_.lone().restores_for(handle); };
  if (fate != Fate::undone) return fate;
  return std::ranges::any_of(families_.of_family(process), own_restore) ? Fate::not_known_yet : fate;
}

Fate Processes::check_stores(Pending& pending) {
  const Fate fate = fate_of_stores(pending.process);
  pending.confirms = fate == Fate::kept;
  if (fate == Fate::undone) fence_family(pending.process, stores_undone);
  return fate;
}

bool Processes::advance() {
  answered_own_ = false;
  follow_roll_call();
  checkpoints_.advance();
  follow_era();
  hold_back_the_absent();
  let_own_sections_in();
  families_.advance();
  for (const ProcessId id : std::exchange(to_fence_, {})) {
    if (processes_.contains(id) && !processes_.at(id).fenced) fence_family(id, stores_undone);
  }
  bool worked = false;
  std::erase_if(blocked_, [&](CallId id) {
    const auto call = calls_.find(id);
    if (call == calls_.end()) return true;
    const bool done = proceed(id, *call->second, processes_.at(call->second->process));
    worked = worked || done;
    return done;
  });
  sections_.advance();
  for (auto& [call, answer] : inquiries_.take_finished()) finish(call, std::move(answer));
  for (auto& [call, answer] : stocktaking_.take_finished()) finish(call, std::move(answer));
  for (auto& [call, answer] : recollection_.take_finished()) finish(call, std::move(answer));
  for (const CallId call : flushes_.take_finished()) finish(call, {});

  std::erase_if(retiring_, [&](ProcessId id) {
    const Process& process = processes_.at(id);
    if (writes_linger(id, process.retired_after) || !stores_saved(id, process.saved_mark)) return false;
    locks_.abandon(id);
    static_cast<void>(sections_.end(id));
    if (process.gone) {
      families_.count_stores(id, false);
      families_.forget(id);
      processes_.erase(id);
    }
    return worked = true;
  });
  return worked || answered_own_;
}

void Processes::tick() {
  for (const auto& [id, pending] : calls_) {
    if (!processes_.at(pending->process).patient) urges_.note_call(pending->call, pending->since);
  }
  // A holder depends on its lock's shard whatever else it does, and with no call under way.
  if (urges_.job_may_wait() && !planted("holder-urges-nobody")) {
    for (const auto& [holder, name] : locks_.ending_before(context_.now)) {
      if (name.space == LockSpace::program && !processes_.at(holder).patient)
        urges_.urge(context_.layout.shard_of(context_.layout.lock_page(name)));
    }
  }
  urges_.tick();
}

bool Processes::withholds(const Pending& pending) {
  const bool waits = std::holds_alternative<call::Wait>(pending.call);
  if (!waits && !std::holds_alternative<call::Read>(pending.call)) return false;
  // Bytes read under a lock that has passed on may be from the middle of the next holder's section.
  if (in_doubt(pending.process, LockSpace::program)) return true;
  // The rest of the round then finds its words ready, and the process is woken once.
  return waits && exchange_.holds(pending.process);
}

void Processes::finish(CallId call, Answer answer) {
  const auto pending = calls_.find(call);
  if (pending == calls_.end()) return;
  Pending& made = *pending->second;
  if (made.own != nullptr) {
    *made.own = std::move(answer);
    answered_own_ = true;
    return void(calls_.erase(pending));
  }
  const auto* read = std::get_if<call::Read>(&made.call);
  const Block block = context_.era.block.now;
  if (read != nullptr && answer.outcome == Outcome::ok &&
      (block == Block::loading || (block == Block::filling && processes_.at(made.process).attempt == 0)) &&
      context_.layout.in_block(read->page) && families_.is_programs(made.process))
    answer = refusal(std::string{why_not(BlockUse::copy, block)});
  if (answer.outcome == Outcome::ok && withholds(made)) {
    made.withheld = std::move(answer);
    return blocked_.push_back(call);
  }
  const auto* lock = std::get_if<call::Lock>(&made.call);
  const bool granted = answer.outcome == Outcome::ok || answer.outcome == Outcome::holder_died;
  if (answer.outcome == Outcome::holder_died) ++context_.counters.locks_broken;
  // A restore frees the locks before it stores a memory checkpoint, and may be lost halfway through that. So
  // the next holder would find half a section, and not be told.
  if (granted && lock != nullptr && lock->name.space == LockSpace::program &&
      processes_.at(made.process).attempt != 0 && !planted("memory-follows-a-section"))
    coherence_.frames().changes().note_beyond_block();
  // Pages are closed for a checkpoint one by one, and a section must not begin on the last of them.
  if (lock != nullptr && granted && coherence_.local().frozen()) coherence_.frames().protect_all();
  if (const auto* wait = std::get_if<call::Wait>(&made.call)) exchange_.waited(made.process, *wait);
  if (made.mark || std::holds_alternative<call::Modify>(made.call)) exchange_.saved();
  if (meets(made.call)) {
    const auto* barrier = std::get_if<call::Barrier>(&made.call);
    advisor_.leave_meeting(made.process, meetings_.reached(), barrier != nullptr ? barrier->site : 0);
  }
  const bool gone = processes_.at(made.process).gone;
  if (answer.outcome == Outcome::ok && made.confirms && families_.has_unconfirmed(made.process))
    confirmable_ = made.stored;
  calls_.erase(pending);
  if (!gone) context_.ports.programs.answer(call, std::move(answer));
  confirmable_.reset();
}

void Processes::operation_ended(const PendingOperation& operation, Outcome outcome, std::uint64_t result) {
  processes_.at(operation.process).operations.erase(operation.call);
  if (outcome != Outcome::ok && calls_.contains(operation.call) && operation.follows_stores &&
      fate_of_stores(operation.process) == Fate::undone) {
    to_fence_.insert(operation.process);
    if (outcome == Outcome::unknown) return;  // The fence answers the call.
    outcome = Outcome::fenced;
  }
  if (outcome == Outcome::unknown && operation.crossed_restore) {
    return finish(operation.call,
                  {.outcome = outcome,
                   .report = Refusal{Refusal::Effect::none,
                                     "a restore has overtaken this write, and may have undone it"}});
  }
  const bool writes = operation.operation.kind == Operation::Kind::write;
  finish(operation.call, {outcome, writes ? locks_.last_restore() : result});
}

Outcome Processes::withdraw(CallId id, Pending& pending) {
  Process& process = processes_.at(pending.process);
  const auto mine = [&](const auto& entry) { return entry.call == id; };
  const bool left =
      std::visit(Overloaded{
                     [&](const call::Read& read) {
                       Demand& demand = coherence_.demand(read.page);
                       return std::erase(demand.reads, id), std::erase(demand.firm_reads, id), false;
                     },
                     [&](const call::Wait& wait) {
                       return std::erase_if(coherence_.demand(wait.page).waiters, mine), false;
                     },
                     [&](const call::Where& where) {
                       return std::erase(coherence_.demand(where.page).locates, id), false;
                     },
                     [&](const call::Modify& modify) {
                       if (pending.mark) return false;
                       Demand& demand = coherence_.demand(modify.page);
                       // It may have been applied. Sent again after a restore's reset, it would change the
                       // restored block.
                       if (demand.bundle) {
                         for (PendingOperation& sent : demand.bundle->operations | std::views::filter(mine))
                           if (!planted("cancelled-write-sent-again")) sent.operation = {};
                       }
                       const std::size_t unsent = std::erase_if(demand.operations, mine);
                       if (unsent != 0) process.operations.erase(id);
                       return unsent == 0;
                     },
                     [&](const call::Lock&) { return locks_.cancel(id); },
                     [&](const call::Unlock&) { return locks_.cancel(id); },
                     [&](const call::Barrier&) {
                       if (process.attempt == context_.attempt) attendance_.step_out(process.rank);
                       return true;
                     },
                     [&](const call::Checkpoint&) {
                       if (process.attempt == 0) return !checkpoints_.lone().cancel(pending.process);
                       if (process.attempt == context_.attempt) attendance_.step_out(process.rank);
                       return true;
                     },
                     [&](const call::Sync&) { return !process.fenced; },
                     [&](const call::Step&) { return false; },
                     [&](const call::AwaitCommit&) { return false; },
                     [&](const call::ReadPinned&) { return recollection_.cancel(id), false; },
                     [&](const call::Restore&) { return inquiries_.cancel(id), true; },
                     [&](const call::Spread&) { return inquiries_.cancel(id), true; },
                     [&](const call::Flush&) { return flushes_.cancel(id), false; },
                     [&](const call::Survey&) { return inquiries_.cancel(id), false; },
                     [&](const call::Stocktake&) { return stocktaking_.cancel(id), false; },
                     [&](const auto&) { return true; },
                 },
                 pending.call);
  return left ? Outcome::unknown : Outcome::unavailable;
}

void Processes::cancel(CallId id) {
  const auto pending = calls_.find(id);
  if (pending == calls_.end()) return;
  Pending& made = *pending->second;
  // A caller whose timeouts are short would otherwise never be late.
  if (!processes_.at(made.process).patient && !planted("timeout-cannot-urge"))
    urges_.note_call(made.call, Time{});
  // Its answer is there. A caller whose timeout is shorter than the exchange's patience would never get it.
  if (made.withheld) exchange_.release(made.process);
  if (made.withheld && !withholds(made)) return finish(id, *std::exchange(made.withheld, std::nullopt));
  if (std::holds_alternative<call::Checkpoint>(made.call)) note_absence(made.process, true);
  finish(id, {withdraw(id, made)});
}

}  // namespace fdsm
