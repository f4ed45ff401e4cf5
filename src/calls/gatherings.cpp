// The calls that a job's ranks make together: how a rank enters one, and when it may leave.
#include "calls/processes.h"
#include "collective/tally.h"
#include "core/planted.h"

namespace fdsm {
namespace {

constexpr int leases_without_own_sections = 24;

}  // namespace

void Processes::reach_barrier(CallId id, ProcessId caller, call::Barrier barrier) {
  const Process& process = processes_.at(caller);
  if (process.attempt == 0)
    return finish(id, answer_to(0, tally_of(0, barrier.purpose, std::move(barrier.values))));
  if (take_seat(id, caller, std::move(barrier))) go_to_meeting();
}

bool Processes::take_seat(CallId id, ProcessId caller, call::Barrier barrier) {
  const Process& process = processes_.at(caller);
  if (const auto open = checkpoints_.awaits_ranks();
      open && open != barrier.purpose && barrier.purpose.kind != Purpose::Kind::exit)
    return finish(id, refusal(call_again(*open))), false;
  if (!meetings_.share_memory()) barrier.ticket = {};
  if (meetings_.share_memory() || !context_.settings.tuning.rank_sockets) barrier.lanes = {};
  if (barrier.lanes.ticket.step != LaneTicket::Step::none)
    barrier.lanes.ticket.serial = meetings_.reached() + 1;
  if (auto open = roll_call_.take_over(process.rank)) {
    // From here on it is as a call that has timed out, and this one must be its repeat.
    open->call.site = barrier.site;
    attendees_[process.rank] = caller;
    if (!attendance_.enter(process.rank, std::move(open->call), open->number))
      attendance_.step_out(process.rank);
  }
  const bool beats = !Checkpoints::concerns(barrier.purpose);
  const std::uint32_t site = barrier.site;
  if (auto refused = attendance_.enter(process.rank, std::move(barrier)))
    return finish(id, std::move(*refused)), false;
  attendees_[process.rank] = caller;
  blocked_.push_back(id);
  if (attendance_.counted_early(process.rank) && beats)
    exchange_.reach_barrier(caller, meetings_.reached() + 1, site);
  return true;
}

void Processes::follow_roll_call() {
  roll_call_.advance();
  if (!attendance_.any_undecided() || roll_call_.under_way()) return;
  attendance_.decide([&](std::uint64_t number) { return roll_call_.whole(number); },
                     [&](std::uint32_t rank, std::uint32_t site) {
                       exchange_.reach_barrier(attendees_[rank], meetings_.reached() + 1, site);
                     });
  go_to_meeting();
}

void Processes::go_to_meeting() {
  std::optional<Tally> ours = attendance_.take_tally();
  if (!ours) return;
  exchange_.all_at_barrier();
  in_checkpoint_ = ours->agreed() && Checkpoints::concerns(ours->first.purpose);
  if (in_checkpoint_) return checkpoints_.start(ours->first.purpose);
  if (ours->first.purpose.kind == Purpose::Kind::step) checkpoints_.pacer().start();
  meetings_.greet_if_first();
  meetings_.meet(std::move(*ours));
}

void Processes::reach_checkpoint(CallId id, ProcessId caller, call::Checkpoint made) {
  const Purpose& purpose = made.purpose;
  if (!Checkpoints::concerns(purpose))
    return finish(id, refusal("that is neither a checkpoint nor a restore"));
  const Process& process = processes_.at(caller);
  if (process.attempt != 0 && purpose.kind != Purpose::Kind::restore)
    made.purpose.root = checkpoints_.pacer().numbers_of(process.rank);
  // The checkpoint is then over, and has let the lock in.
  const bool repeats = process.attempt != 0 && open_call_of(process.rank) == purpose;
  const bool locked = purpose.kind != Purpose::Kind::restore && !repeats && in_section(caller);
  using Occasion = call::Checkpoint::Occasion;
  if (locked && (process.attempt == 0 || made.occasion == Occasion::call))
    return finish(id, refusal("this process holds a lock"));
  if (process.attempt != 0) {
    const bool restores = purpose.kind == Purpose::Kind::restore;
    const auto amiss =
        restores || repeats ? std::nullopt : custody_.before_checkpoint(process.rank, made.process);
    if (amiss && made.occasion == Occasion::call) return finish(id, refusal(*amiss));
    const bool was_counted = attendance_.purpose_of(process.rank).has_value();
    if (!take_seat(id, caller, {.purpose = purpose, .process = made.process})) return;
    if (restores)
      custody_.note_restore(
          [&](ProcessId handle) { return !processes_.contains(handle) || processes_.at(handle).gone; });
    if (!repeats && (locked || amiss || made.occasion == Occasion::step_unprepared))
      checkpoints_.veto(locked ? Checkpoints::Veto::lock : Checkpoints::Veto::unprepared, amiss);
    Time& from = own_sections_from_[process.rank];
    from = repeats ? std::max(from, context_.now)
                   : context_.now + leases_without_own_sections * context_.settings.lease;
    if (made.has_functions) from = never;
    if (!was_counted) checkpoints_.note_call(made);
    note_absence(caller, false);
    return go_to_meeting();
  }
  if (auto refused = checkpoints_.lone().start(caller, made)) return finish(id, std::move(*refused));
  // One that it takes up again may be past saving what other threads or its children have stored since.
  if (purpose.kind != Purpose::Kind::restore) follow_stores(*calls_.at(id));
  blocked_.push_back(id);
}

void Processes::reach_step(CallId id, ProcessId caller) {
  const Process& process = processes_.at(caller);
  if (process.attempt == 0) return finish(id, refusal("only a job's steps are paced by its nodes"));
  const std::optional<Purpose> open = open_call_of(process.rank);
  if (open && open->kind != Purpose::Kind::step) return finish(id, refusal(call_again(*open)));
  if (open || !checkpoints_.pacer().started()) return finish(id, {.value = call::Step::first});
  checkpoints_.pacer().ask(process.rank, caller);
  blocked_.push_back(id);
}

void Processes::note_store(ProcessId id) {
  checkpoints_.lone().note_store(
      [&](ProcessId caller) { return std::ranges::count(families_.of_family(id), caller) != 0; });
}

std::optional<Purpose> Processes::open_call_of(std::uint32_t rank) const {
  const std::optional<Purpose> seated = attendance_.purpose_of(rank);
  return seated || !attendees_.contains(rank) ? seated : checkpoints_.awaits_ranks();
}

std::optional<Purpose> Processes::attends(ProcessId id) const {
  const std::uint32_t rank = processes_.at(id).rank;
  const std::optional<Purpose> purpose = open_call_of(rank);
  return purpose && std::ranges::count(families_.of_process(id), attendees_.at(rank)) != 0 ? purpose
                                                                                           : std::nullopt;
}

bool Processes::gathers(std::uint32_t rank) const {
  return attendance_.early(rank) || checkpoints_.under_way();
}

bool Processes::calls_restore(ProcessId id) const {
  return attends(id).value_or(Purpose{}).kind == Purpose::Kind::restore;
}

bool Processes::takes_checkpoint(ProcessId id) const {
  const Process& process = processes_.at(id);
  if (process.attempt == 0) {
    return std::ranges::any_of(handles_of(id),
                               [&](ProcessId handle) { return checkpoints_.lone().checkpoints_for(handle); });
  }
  return Checkpoints::concerns(attends(id).value_or(Purpose{})) && !calls_restore(id) &&
         gathers(process.rank);
}

void Processes::note_absence(ProcessId id, bool absent) {
  const Process& process = processes_.at(id);
  if (process.attempt == 0 || process.attempt != context_.attempt) return;
  absent ? void(absent_.insert(process.rank)) : void(absent_.erase(process.rank));
  hold_back_the_absent();
}

// Until the checkpoint or restore is over, their stores would be taken for earlier ones.
void Processes::hold_back_the_absent() {
  std::erase_if(absent_, [&](std::uint32_t rank) { return !gathers(rank); });
  const bool holds_all = checkpoints_.overlays() && !planted("stores-pass-the-overlay");
  const bool holds_some = holds_all || !absent_.empty();
  if (!std::exchange(holds_some_back_, holds_some) && !holds_some) return;
  for (auto& [id, process] : processes_) {
    const bool absent = process.attempt == context_.attempt && absent_.contains(process.rank);
    // The checkpoint or restore will wait for the section of another of the rank's processes.
    const bool held =
        (absent && (attends(id) || !in_section(id))) || (holds_all && process.attempt == context_.attempt);
    if (process.gone || process.fenced || std::exchange(process.held, held) == held) continue;
    context_.ports.memory.hold_stores(id, held);
    held ? coherence_.frames().protect_all() : coherence_.local().retry_stalled();
    for (const PageId page : std::exchange(process.held_faults, {})) fault(id, page, Access::write);
    if (!held) locks_.ask_again();
  }
}

// A thread that already waits for its page makes no second fault.
void Processes::hold_ranks_stores() {
  hold_back_the_absent();
  for (auto& [id, process] : processes_) {
    if (process.held && process.maps && !rests(id))
      std::ranges::copy(coherence_.stores_awaited_by(id), std::back_inserter(process.held_faults));
  }
}

bool Processes::rests(ProcessId id) const {
  return std::ranges::any_of(calls_, [&](const auto& entry) {
    const auto* made = std::get_if<call::Checkpoint>(&entry.second->call);
    return made != nullptr && made->at_rest &&
           std::ranges::count(families_.of_process(id), entry.second->process) != 0;
  });
}

bool Processes::ranks_rest() const {
  return planted("ranks-always-rest") || std::ranges::all_of(processes_, [&](const auto& entry) {
           return entry.second.attempt != context_.attempt || entry.second.gone || rests(entry.first);
         });
}

void Processes::met_for_checkpoint() { context_.saves_gather = false; }

void Processes::thawed() {
  exchange_.saved();
  locks_.ask_again();
}

// Another rank may need such a section in order to come. So in time they count as those of the rank's other
// processes, unless the call has timed out: then they may be of the next step.
bool Processes::puts_own_sections_off(ProcessId id) const {
  const Process& process = processes_.at(id);
  const auto from = own_sections_from_.find(process.rank);
  return takes_checkpoint(id) && (process.attempt == 0 || absent_.contains(process.rank) ||
                                  from == own_sections_from_.end() || from->second != Time{});
}

void Processes::let_own_sections_in() {
  if (checkpoints_.holds_ranks_back()) return;
  bool any = false;
  for (const auto& [id, made] : calls_) {
    if (!std::holds_alternative<call::Lock>(made->call)) continue;
    const Process& process = processes_.at(made->process);
    if (process.attempt == 0 || process.attempt != context_.attempt) continue;
    const auto from = own_sections_from_.find(process.rank);
    if (from == own_sections_from_.end() || planted("own-sections-never-let-in") || from->second == Time{} ||
        context_.now < from->second || absent_.contains(process.rank) || !takes_checkpoint(made->process))
      continue;
    from->second = {};
    checkpoints_.note_own_section();
    any = true;
  }
  if (any) locks_.ask_again();
}

bool Processes::section_sleeps_since(Time since) const {
  return std::ranges::any_of(calls_, [&](const auto& entry) {
    const Pending& made = *entry.second;
    if (made.since > since || processes_.at(made.process).attempt != context_.attempt) return false;
    if (const auto* lock = std::get_if<call::Lock>(&made.call)) return in_section(made.process, lock->thread);
    const auto* wait = std::get_if<call::Wait>(&made.call);
    return wait != nullptr && wait->by_holder && in_section(made.process);
  });
}

bool Processes::puts_sections_off(ProcessId id, std::uint32_t thread) const {
  const Process& process = processes_.at(id);
  if (!planted("section-begins-in-own-checkpoint") && puts_own_sections_off(id) && !in_section(id, thread))
    return true;
  // A load waits for the sections that have begun. A later one could read before it, and write afterwards.
  if (context_.era.block.now == Block::loading && process.attempt == 0 && !loads(id) && !in_section(id))
    return true;
  // A nested lock is part of a section that has begun, on whichever handle.
  if (process.attempt != 0 && checkpoints_.awaits_sections()) return !in_section(id, thread);
  return (coherence_.local().frozen() || process.held) && !in_section(id);
}

bool Processes::parks_waiters(ProcessId id) const {
  return processes_.at(id).attempt != 0 && checkpoints_.holds_ranks_back();
}

bool Processes::yields(ProcessId id, std::uint32_t thread) const {
  return processes_.at(id).attempt != 0 && !in_section(id, thread);
}

bool Processes::restore_comes_first(ProcessId id) const {
  return (context_.restoring() || (processes_.at(id).attempt == 0 && context_.job_restoring())) &&
         !in_section(id);
}

bool Processes::sections_wait() const { return locks_.any_put_off(); }

bool Processes::advised_to_stay(ProcessId id, Process& process) {
  process.free_since = std::min(process.free_since, context_.now);
  const Time until = std::min(advisor_.hold_until(id), process.free_since + context_.lease_over(100));
  if (until > context_.now) return context_.wake_at(until), true;
  process.free_since = never;
  return false;
}

std::optional<Answer> Processes::leave(ProcessId id, Process& process) {
  if (const Tally* whole = attendance_.passed_already(process.rank)) {
    ++context_.counters.meetings_recovered;
    return attendance_.leave(process.rank, *whole);
  }
  const Tally* whole = attendance_.early(process.rank) ? nullptr : meetings_.passed();
  if (whole == nullptr || (in_checkpoint_ ? checkpoints_.answer() == nullptr
                                          : exchange_.holds(id) || advised_to_stay(id, process)))
    return std::nullopt;
  Answer answer = attendance_.leave(process.rank, *whole);
  if (in_checkpoint_ && whole->agreed()) return *checkpoints_.answer();
  roll_call_.issue(process.rank, *whole, answer);
  return answer;
}

}  // namespace fdsm
