#include <utility>

#include "core/invariant.h"
#include "core/planted.h"
#include "record/ancestry.h"
#include "record/events.h"
#include "record/placement.h"

namespace fdsm::job {
namespace {

using Verdict = std::optional<Refused>;
constexpr Verdict accepted;
constexpr Verdict overtaken = Refused::overtaken;
constexpr Verdict needless = Refused::needless;

// Versions of the next interval may be left from a lending attempt that never committed its last checkpoint.
constexpr std::uint32_t numbers_unless_lent = 2;

// Who may.

bool open_to_launchers(const JobRecord& record, std::uint32_t run) {
  // Ranks that another program has started cannot start again.
  return record.run == run && (record.active() || (record.state == State::abandoned && !record.unlaunched));
}

bool is_at(const JobRecord& record, Stage stage) { return Stage{record.state, record.attempt} == stage; }

bool entitled(const JobRecord& record, std::uint32_t attempt) {
  return attempt == 0 ? !record.active() : record.runs(attempt);
}

bool undisturbed(const JobRecord& record, const Seen& seen) {
  return !record.active() && record.milestones() == seen.milestones && record.block == seen.block &&
         !record.rewinding;
}

// What several events do.

void set_block(JobRecord& record, Block next) {
  if (record.block.now == next) return;
  const bool has_job = record.begun || record.held();
  record.block = record.block.followed_by(next);
  // Its launchers may be alive after all, and must not take up a job whose block has gone to others.
  // A run that still gathers has no job yet, and looks at the block before it begins one.
  if (record.state == State::abandoned && has_job) record.state = State::failed;
}

void set_exclusive(JobRecord& record, bool wanted) {
  if ((record.exclusive % 2 == 1) != wanted) ++record.exclusive;
}

/// No attempt so far has left anything out of the block.
void settle(JobRecord& record) { record.settled = record.attempt; }

void pin(JobRecord& record, std::uint32_t checkpoint) {
  if (record.pinned.checkpoint != checkpoint) record.pinned = {record.pinned.number + 1, checkpoint};
}

void order_rewind(JobRecord& record) {
  ++record.restore;
  record.rewinding = record.has_checkpoint;
}

/// The next checkpoint is no job's.
void pass_to_outsiders(JobRecord& record) {
  if (is_outsiders(record.run_id)) return;
  record.job_id = record.run_id = 2 * (record.run_id + record.cluster + record.revision);
}

void note_checkpoint(JobRecord& record, std::uint64_t step, bool lent) {
  if (record.filling == 0 || record.legs.empty()) extend_legs(record);
  record.checkpoint += planted("checkpoint-adds-one") || lent ? 1 : numbers_unless_lent;
  record.changes_at_checkpoint = record.block.changes;
  if (record.has_checkpoint && record.filling == 0 && step <= record.step)
    record.steps_before += record.step - step + 1;
  record.step = step;
  record.memory.ahead = false;
  record.has_checkpoint = true;
}

/// The block no longer belongs to the last job.
void give_up(JobRecord& record) {
  if (!record.has_checkpoint) return;
  const bool had_a_stake = record.contents != Contents::whole || record.restores;
  record.contents = had_a_stake && !record.last_job.finished ? Contents::given_up : Contents::whole;
}

void accept_loss(JobRecord& record, Block opened = Block::settled) {
  settle(record);
  if (record.loading()) return;
  give_up(record);
  if (record.held()) set_block(record, record.rewinding ? Block::restoring : opened);
}

void finish_rewind(JobRecord& record) {
  record.rewinding = record.moved_cells = false;
  // A job may lend after its own restore, and its next attempt makes another.
  const bool for_new_job = record.state == State::starting && record.begun && record.attempts == 0;
  if (!record.held() || for_new_job) settle(record);
  if (record.held() && for_new_job) record.contents = Contents::at_checkpoint;
  if (record.block.now == Block::restoring) set_block(record, Block::settled);
}

void finish_job(JobRecord& record) {
  record.last_job.finished = true;
  record.moved_cells = false;
  // An attempt that never restored has not finished the job that holds the block.
  if (record.held() && record.has_checkpoint && !record.attempt_restored()) {
    if (record.contents == Contents::unrestored) record.contents = Contents::overwritten;
    return;
  }
  if (record.stake.command_digest == record.last_job.command_digest) record.stake = {};
  // To the job that was given up, this one's result is another's write.
  const bool stays_watched = record.watched() && record.stake && record.contents == Contents::given_up;
  record.contents = Contents::whole;
  if ((record.held() || record.watched()) && !stays_watched) set_block(record, Block::settled);
}

/// Other processes may write again, unless the job's next restore would undo that.
void end_run(JobRecord& record, State state, int status, std::string_view why) {
  const std::string stopped_at = "it has stopped at step " + std::to_string(record.step) +
                                 ", which is saved" +
                                 (record.ranks_restore() ? "; --continue goes on from there" : "");
  if (record.stop == Stop::saved)
    std::tie(state, status, why) = std::tuple{State::failed, stopped_status, std::string_view{stopped_at}};
  if (record.block.now == Block::held) record.filling = 0;  // All of the copy is in the checkpoint.
  if (state == State::finished && record.unattached == 0) finish_job(record);
  if (record.reserved() || (record.block.now == Block::held && !record.has_checkpoint))
    set_block(record, Block::settled);
  record.state = state;
  record.move = Stop::none;
  record.status = static_cast<std::uint8_t>(status);
  record.reason.set(why);
  if (!planted("memory-outlasts-its-run")) record.memory = {};
  set_exclusive(record, false);
}

void note_restart(JobRecord& record) {
  std::vector<Restart>& last = record.restarts;
  if (record.attempts == 0 || (!last.empty() && last.back().number == record.attempts)) return;
  if (last.size() == most_restarts_kept) last.erase(last.begin());
  last.push_back({record.attempts, record.step, !record.after_loss, record.reason.get()});
}

void restart(JobRecord& record, std::string_view why) {
  record.state = State::starting;
  record.move = Stop::none;
  record.reason.set(why);
  note_restart(record);
  // A program may use the block before it restores, and must not find cells that have moved.
  if (record.begun && record.moved_cells && record.held() && record.starts_from_checkpoint())
    order_rewind(record);
}

/// The running attempt gives way to one on other nodes, as soon as that loses no step.
void ask_to_move(JobRecord& record, std::string_view why) {
  if (record.stop != Stop::none || record.move != Stop::none) return;
  if (!record.attempt_restored() || record.filling != 0) return restart(record, why);
  record.move = Stop::asked;
  record.reason.set(why);
}

bool fits_in_record(const NodeSet& nodes) { return edges_of(nodes).count() <= 2 * most_node_ranges; }

/// The run is then as if it had just begun on a folder that had the copy for its checkpoint.
void finish_filling(JobRecord& record) {
  record.filling = record.attempts = record.stalls = 0;
  record.restarts.clear();
  record.state = State::starting;
  order_rewind(record);
  record.cadence = {record.cadence.max_lost};
  set_exclusive(record, false);
}

/// Why the job cannot start again, or nothing.
std::string bar_to_restart(const JobRecord& record, std::uint32_t most_stalls) {
  if (!record.ranks_restore()) return "and the job cannot start again because it never called fdsm_restore";
  if (!record.can_restart())
    return "and the job cannot start again because it had changed the block before its first checkpoint was "
           "saved";
  if (record.stalls < most_stalls) return {};
  return "after " + std::to_string(record.stalls) + (record.stalls == 1 ? " restart" : " restarts") +
         " in a row that reached no new checkpoint";
}

void lose_attempt(JobRecord& record, const Loss& loss) {
  // A restart would only go back to the checkpoint, unless it has files to put back.
  if (record.stop == Stop::asked && record.attempts != 0 && record.filling == 0 && record.can_restart() &&
      record.has_checkpoint && !record.keeps_files)
    record.stop = Stop::saved;
  if (record.stop == Stop::saved) return end_run(record, State::failed, stopped_status, "");
  if (record.move == Stop::saved) return restart(record, record.reason.get());
  if (record.attempts != 0) {
    // Hosts that fail together are found in turn, so a loss that leaves fewer than ever is part of the last.
    const auto hosts = static_cast<std::uint16_t>(record.launchers.count());
    if (record.stalls == 0 || hosts < record.fewest_hosts) {
      record.fewest_hosts = hosts;
      record.stalls -= std::min(record.stalls, 1U);
    }
    if (const std::string bar = bar_to_restart(record, loss.most_stalls); !bar.empty())
      return end_run(record, State::failed, loss.status, loss.why + ", " + bar);
    ++record.stalls;
    record.cadence.note_failure();
    record.after_loss = true;
  }
  restart(record, loss.why);
}

// Launchers' events.

Verdict on(JobRecord& record, const BeginRun& event) {
  if (record.run != event.last_run || record.active() != event.gathers_again) return overtaken;
  if (event.gathers_again && record.begun) return overtaken;
  record.previous_state = event.gathers_again ? State::abandoned : record.state;
  record.previous_status = event.gathers_again ? 1 : record.status;
  if (!event.gathers_again) std::tie(record.stop, record.stopper) = std::pair{Stop::none, Stopper::nobody};
  record.blame = Blame::unknown;
  end_run(record, State::starting, 0, "");
  ++record.run;
  record.cluster = event.cluster;
  record.command_digest = event.command_digest;
  record.program_digest = event.program_digest;
  record.terms = event.terms;
  record.ranks = event.ranks;
  record.homes = event.homes;
  record.host_runs = event.host_runs;
  record.sockets = event.sockets;
  record.launchers = event.launchers;
  record.usable = event.usable;
  record.fresh = event.fresh;
  record.strict = event.strict;
  record.unlaunched = event.unlaunched;
  record.cadence.max_lost = event.max_lost;
  // Only a later attempt of this run could use them.
  record.memory_policy = event.unlaunched ? MemoryPolicy::off : event.memory_policy;
  record.attempts = record.stalls = 0;
  record.begun = record.after_loss = false;
  record.drained = record.slow = {};
  record.restarts.clear();
  return accepted;
}

void erase(JobRecord& record) {
  set_block(record, Block::erasing);
  record.contents = Contents::whole;
  record.has_checkpoint = false;
  record.stake = {};
  record.step = 0;
  order_rewind(record);
  pin(record, 0);
}

void expect_copy(JobRecord& record, const Filling& copy) {
  record.filling = copy.number;
  record.steps_before = copy.steps_before;
  record.legs = copy.legs;
}

/// Of a block that has just been made, erased or put back.
Block state_at_rest(const JobRecord& record) { return record.filling != 0 ? Block::filling : Block::settled; }

Verdict on(JobRecord& record, const ReserveBlock& event) {
  if (record.revision != event.revision || record.state != State::starting || record.begun) return overtaken;
  if (record.reserved()) return needless;
  if (record.held() || record.rewinding || record.filling != 0 || record.loading() || record.erasing())
    return overtaken;
  set_block(record, record.has_checkpoint ? Block::keeping : Block::held);
  return accepted;
}

Verdict on(JobRecord& record, const BeginJob& event) {
  using Start = BeginJob::Start;
  if (record.revision != event.revision || record.state != State::starting || record.begun) return overtaken;
  if (record.loading() && event.start != Start::erase) return overtaken;
  if (record.reserved()) set_block(record, event.untouched ? Block::watched : Block::settled);
  if (event.start == Start::erase) erase(record);
  if (event.start == Start::accept_loss) accept_loss(record, record.stake ? Block::watched : Block::settled);
  record.stake.guarded = record.stake && !record.held() && event.guarded;
  if (record.contents == Contents::kept) return overtaken;
  if (!planted("run-starts-mid-step") && record.starts_from_checkpoint()) order_rewind(record);
  // Leave to undo others' writes, or to build on the last job's, must not pass to the next run.
  const bool has_leave = event.start == Start::resume || event.start == Start::accept_loss;
  const bool follows_another = record.last_job.ranks != 0 && (record.last_job.finished || !event.same_job);
  if (has_leave && (record.has_checkpoint || follows_another) && record.contents == Contents::whole)
    record.contents = Contents::given_up;
  const bool anew = event.start == Start::erase || event.start == Start::blank;
  if (!anew && record.filling != 0) return overtaken;
  if (anew || record.lineage == 0) {
    record.lineage = event.lineage;
    record.origin = event.origin;
  }
  record.run_id = event.run_id;
  record.job_id = event.job_id;
  if (anew) expect_copy(record, event.filling);
  if (event.start == Start::blank && record.filling != 0) set_block(record, Block::filling);
  if (record.has_checkpoint && record.legs.empty()) extend_legs(record);
  record.branches = event.branches;
  const bool goes_on = event.same_job && !anew;
  if (!goes_on) record.restores = event.restores;
  if (anew) record.keeps_files = false;
  if (goes_on && !record.last_job.finished) {
    if (record.previous_status != stopped_status) record.cadence.note_failure();
  } else {
    record.cadence = {record.cadence.max_lost};
  }
  record.resumed = has_leave || event.resumes;
  record.last_job = {record.command_digest, record.program_digest, record.ranks};
  record.command.set(event.command);
  record.surroundings = event.surroundings;
  record.input = 0;
  record.build = event.build;
  record.build_noted_in = 0;
  record.erasures = event.erasures;
  record.erased_for = event.erased_for;
  record.begun = true;
  return accepted;
}

Verdict on(JobRecord& record, const FallBack& event) {
  if (!record.runs(event.attempt) || !record.half_filled() || event.filling.number == 0) return overtaken;
  expect_copy(record, event.filling);
  return accepted;
}

Verdict on(JobRecord& record, const BeginAttempt& event) {
  if (record.run != event.run || !is_at(record, {State::starting, event.last_attempt})) return overtaken;
  if (!record.begun || record.restore != event.restore) return overtaken;
  if (record.erasing()) settle(record);
  if (record.rewinding) finish_rewind(record);
  if (event.opens_block && record.contents == Contents::at_checkpoint) {
    accept_loss(record);
    record.stake = {};
  }
  if (!record.held() && !record.watched()) set_block(record, state_at_rest(record));
  record.state = State::running;
  record.attempt = std::max(record.attempt, event.ended) + 1;
  ++record.attempts;
  const NodeSet trusted = record.usable & ~event.suspects;
  record.placed = preferred(record, trusted.any() ? trusted : record.usable);
  record.after_loss = false;
  record.unattached = 0;
  record.blame = Blame::unknown;
  // Each rank then stands for a host.
  if (record.unlaunched) record.launchers = ~(~NodeSet{} << record.ranks);
  return accepted;
}

Verdict on(JobRecord& record, const LoseAttempt& event) {
  if (!open_to_launchers(record, event.run) || !is_at(record, event.at)) return overtaken;
  lose_attempt(record, event.loss);
  return accepted;
}

Verdict on(JobRecord& record, const OfferNodes& event) {
  const bool listed = record.launchers[raw(event.host)];
  if (!open_to_launchers(record, event.run) || (!listed && !event.may_rejoin)) return overtaken;
  const bool returns = event.returns && fits_in_record(record.drained & ~event.nodes);
  const NodeSet returned = returns ? record.drained & event.nodes : NodeSet{};
  const bool known = listed && (record.usable & event.nodes) == event.usable && returned.none();
  record.drained &= ~returned;
  record.launchers.set(raw(event.host));
  record.usable = (record.usable & ~event.nodes) | event.usable;
  if (record.stop != Stop::none || record.move != Stop::none || !could_spread(record, event.usable))
    return known ? needless : accepted;
  ask_to_move(record, "a node has come back, so ranks need no longer share one");
  return accepted;
}

Verdict on(JobRecord& record, const Drain& event) {
  if (record.run != event.run || !record.active() || record.unlaunched) return overtaken;
  const NodeSet drained = event.undo ? record.drained & ~event.nodes : record.drained | event.nodes;
  if (std::exchange(record.drained, drained) == drained) return needless;
  if (!fits_in_record(drained)) return overtaken;
  if (event.undo) return accepted;
  if ((record.usable & ~drained).none()) return overtaken;
  if (record.state != State::running || !has_ranks_on(record, event.nodes)) return accepted;
  if (!record.can_move()) return overtaken;
  ask_to_move(record, event.why);
  return accepted;
}

Verdict on(JobRecord& record, const ReplaceStraggler& event) {
  if (!record.runs(event.attempt) || !record.can_move() || !fits_in_record(event.nodes)) return overtaken;
  if (record.stop != Stop::none || record.move != Stop::none) return overtaken;
  const auto has_spare = [&] { return (preferred(record, record.usable) & event.nodes).none(); };
  record.slow |= event.nodes;
  // Earlier stragglers may have recovered.
  if (!fits_in_record(record.slow) || !has_spare()) record.slow = event.nodes;
  if (!has_spare()) return overtaken;
  ask_to_move(record, event.why);
  return accepted;
}

Verdict on(JobRecord& record, const WithdrawNodes& event) {
  if (!open_to_launchers(record, event.run)) return overtaken;
  record.usable &= ~event.nodes;
  return accepted;
}

Verdict on(JobRecord& record, const RemoveHost& event) {
  if (!open_to_launchers(record, event.run)) return overtaken;
  if (!event.by_itself && !(record.active() && record.launchers[raw(event.host)])) return overtaken;
  record.launchers.reset(raw(event.host));
  record.launchers &= ~event.nodes;  // It may speak for others that leave with it.
  record.usable &= ~event.nodes;
  if (record.launchers.none()) {
    end_run(record, State::failed, event.loss.status, event.loss.why);
  } else if (record.state == State::running && has_ranks_on(record, event.nodes)) {
    lose_attempt(record, event.loss);
  }
  return accepted;
}

Verdict on(JobRecord& record, const EndRun& event) {
  const bool has_failed = record.state == State::failed || record.state == State::abandoned;
  if (record.run == event.run && record.unlaunched && has_failed && event.blame > record.blame) {
    record.blame = event.blame;
    return accepted;
  }
  if (!open_to_launchers(record, event.run) || (event.only_at && !is_at(record, *event.only_at)))
    return overtaken;
  if (event.status == 0 && record.attempts == 0) return overtaken;
  if (event.status == 0 && record.rewinding) {
    end_run(record, State::failed, 1, "its ranks left while the block was being restored");
    return accepted;
  }
  if (event.status == 0 && record.filling != 0 && record.stop != Stop::saved) {
    if (record.state != State::running || !record.attempt_restored() || record.block.now != Block::held)
      return overtaken;
    finish_filling(record);
    return accepted;
  }
  if (event.status == 0 && record.blame == Blame::program && record.unattached != 0) {
    end_run(record, State::failed, 1,
            "rank " + std::to_string(record.unattached - 1) +
                " is a script or driver that exited without attaching, so its program may never have "
                "started. Run a command that does not use the block without fdsm");
    return accepted;
  }
  // After an abort, only a loss explains more.
  record.blame = record.unattached == 0 ? std::max(record.blame, event.blame) : event.blame;
  end_run(record, event.status == 0 ? State::finished : State::failed, event.status, event.why);
  return accepted;
}

Verdict on(JobRecord& record, const Abandon& event) {
  if (!record.active() || record.run != event.run) return overtaken;
  // Locks are tried one after another. Hosts that restart in turn would each be found dead, but a survivor
  // writes each loss in the record.
  if (record.launchers != event.launchers || record.attempt != event.attempt) return overtaken;
  end_run(record, State::abandoned, 1, "its launchers were gone");
  return accepted;
}

Verdict on(JobRecord& record, const AskToStop& event) {
  if (record.run != event.run || !record.active()) return overtaken;
  if (event.by <= record.stopper) return needless;
  record.stopper = event.by;
  if (record.stop != Stop::none) return accepted;
  record.stop = Stop::asked;
  if (record.state == State::running || record.attempts == 0) record.reason.set(event.why);
  return accepted;
}

Verdict on(JobRecord& record, const NoteKeeping&) {
  if (record.state != State::running) return overtaken;
  return std::exchange(record.keeps_files, true) ? needless : accepted;
}

Verdict on(JobRecord& record, const NoteInput& event) {
  if (!record.runs(event.attempt) || record.input != 0) return overtaken;
  record.input = event.mark;
  return accepted;
}

Verdict on(JobRecord& record, const NoteAbort& event) {
  if (!record.runs(event.attempt)) return overtaken;
  if (record.blame == Blame::program) return needless;
  record.blame = Blame::program;
  return accepted;
}

Verdict on(JobRecord& record, const NoteUnattached& event) {
  if (!record.runs(event.attempt)) return overtaken;
  if (record.unattached != 0 && (record.blame == Blame::program || !event.was_wrapper)) return needless;
  if (event.was_wrapper) record.blame = Blame::program;
  record.unattached = event.rank + 1;
  return accepted;
}

// Ranks' events.

Verdict on(JobRecord& record, const NoteChange& event) {
  if (!record.runs(event.attempt)) return overtaken;
  if (!record.awaits_change()) return needless;
  record.contents = record.contents_once_changed();
  return accepted;
}

Verdict on(JobRecord& record, const NoteMove&) {
  if (!record.active()) return overtaken;
  if (record.moved_cells) return needless;
  record.moved_cells = true;
  return accepted;
}

Verdict on(JobRecord& record, const NoteBuild& event) {
  if (!record.runs(event.attempt)) return overtaken;
  if (!record.build.conflicts_with(event.build)) {
    if (record.build.processor == 0) record.build_noted_in = record.attempt;
    return record.build.take_in(event.build) ? accepted : needless;
  }
  const NodeSet drained = record.drained | whole_hosts(record, NodeSet{}.set(raw(event.node)));
  if (drained == record.drained) return needless;
  if (fits_in_record(drained)) {
    record.drained = drained;
  } else {
    end_run(record, State::failed, 1,
            "too many hosts differ in their libraries or processors; list hosts of one kind");
  }
  return accepted;
}

// Each restart drains a host more, so these need not count as stalls.
Verdict on(JobRecord& record, const ShunHosts& event) {
  if (!record.runs(event.attempt) || record.stop == Stop::saved) return overtaken;
  const NodeSet working = whole_hosts(record, set_of(placement(record)));
  const NodeSet agreeing = working & ~record.drained;
  const NodeSet others_drained = record.drained ^ working;
  // The first rank to speak has set the build, and may be on the odd host itself.
  const bool outvoted = event.at_restore && record.build_noted_in == record.attempt && agreeing.any() &&
                        2 * agreeing.count() < working.count() && fits_in_record(others_drained);
  if (outvoted) {
    record.drained = others_drained;
    record.build = {.since = record.build.since};
  }
  const std::string why = outvoted ? "some hosts have other libraries or processors than most" : event.why;
  const std::size_t left = (record.usable & ~record.drained).count();
  if (record.can_move() && left != 0 &&
      2 * left >= std::min<std::size_t>(record.ranks, record.usable.count())) {
    record.after_loss = !event.at_restore;
    restart(record, why);
  } else {
    end_run(record, State::failed, 1,
            why + ". Give the job what it began with, or --resume to carry on with this");
    record.blame = Blame::program;
  }
  return accepted;
}

Verdict on(JobRecord& record, const HoldBlock& event) {
  if (!record.runs(event.attempt)) return overtaken;
  // The run ends, since a program may not look at what its call returns.
  if (record.stake.guarded && !record.watched()) {
    end_run(record, State::failed, 1, why_not_restore(record));
    record.blame = Blame::program;
    return accepted;
  }
  if (record.filling == 0) record.restores = true;
  if (record.has_checkpoint) {
    record.contents = Contents::mid_step;
    record.stake = record.stake_of_last_job();
  }
  set_exclusive(record, true);
  if (!record.held()) set_block(record, Block::held);
  return accepted;
}

bool has_block(const JobRecord& record, std::uint32_t attempt) {
  return record.runs(attempt) && record.exclusive % 2 == 1;
}

Verdict on(JobRecord& record, const OrderRestore& event) {
  if (!has_block(record, event.attempt)) return overtaken;
  record.build.settle();
  order_rewind(record);
  return accepted;
}

Verdict on(JobRecord& record, const ConcludeRestore& event) {
  if (!has_block(record, event.attempt) || !record.has_checkpoint) return overtaken;
  record.rewinding = false;
  settle(record);
  if (!record.strict) record.lender = record.attempt;
  const MemoryId taken_up = event.taken_up.id;
  record.memory = {record.restore, taken_up, record.memory.in_use, bool{taken_up}, event.taken_up.step};
  if (taken_up && !record.restarts.empty()) record.restarts.back().step = event.taken_up.step;
  return accepted;
}

Verdict on(JobRecord& record, const NoteMemoryCheckpoint& event) {
  if (!has_block(record, event.attempt) || event.taken.id.restore != record.restore ||
      event.taken.base != record.checkpoint)
    return overtaken;
  record.memory.in_use = record.memory.ahead = true;
  record.memory.step = event.taken.step;
  if (event.uptime) std::tie(record.stalls, record.cadence.uptime) = std::pair{0U, *event.uptime};
  return accepted;
}

// Any node's events.

Verdict on(JobRecord& record, const CloseBlock& event) {
  if (!entitled(record, event.attempt)) return overtaken;
  const bool gives_way = record.block.now == Block::keeping &&
                         (event.state == Block::restoring || event.seniority > record.block.seniority());
  if (gives_way) set_block(record, Block::settled);
  if (record.block.now != Block::settled && !record.watched()) return accepted;
  set_block(record, event.state);
  record.block.claim = BlockState::claim_of(event.tries, event.seniority);
  return accepted;
}

Verdict on(JobRecord& record, const ReopenBlock& event) {
  const bool for_a_call = record.block.now == Block::keeping || record.block.now == Block::restoring;
  if (record.block != event.closed || (!for_a_call && !record.watched()) || record.rewinding)
    return overtaken;
  set_block(record, Block::settled);
  return accepted;
}

Verdict on(JobRecord& record, const Commit& event) {
  const bool alone = event.attempt == 0;
  if (!entitled(record, event.attempt) || (event.closed && record.block != *event.closed)) return overtaken;
  // A shard that ran the restore later would drop this checkpoint's versions.
  if (alone && (record.rewinding || record.held() || record.erasing())) return overtaken;
  if (alone) pass_to_outsiders(record);
  if (event.way_back && !record.has_checkpoint) {
    record.checkpoint += numbers_unless_lent;
    record.changes_at_checkpoint = record.block.changes;
    if (record.block.now == Block::keeping) set_block(record, Block::settled);
    return accepted;
  }
  if (alone) record.filling = 0;
  if (event.by_restorer && !record.loading()) record.stake = {};
  if (!alone) record.stake = record.stake_of_last_job();
  if (record.half_filled() && !event.for_restore) set_block(record, Block::held);
  if (!event.unchanged || !record.has_checkpoint || event.step != record.step) record.stalls = 0;
  note_checkpoint(record, event.step, event.lent);
  record.cadence = event.cadence.value_or(record.cadence);
  record.rewinding = event.for_restore;
  if (!event.adds_variables) record.at_start = event.for_restore || record.filling != 0;
  if (event.stops) (record.stop != Stop::none ? record.stop : record.move) = Stop::saved;
  if (record.held()) {
    record.contents = Contents::mid_step;
  } else if (record.left_unrestorable() && !record.loading() && !(alone && record.restores)) {
    if (record.contents != Contents::kept) record.contents = alone ? Contents::unrestored : Contents::kept;
  } else if (alone) {
    give_up(record);
  } else {
    record.contents = Contents::given_up;  // The block stays open to others.
  }
  if (record.loading() || record.block.now == Block::keeping) set_block(record, Block::settled);
  return accepted;
}

Verdict on(JobRecord& record, const OrderLoneRestore& event) {
  const bool closed = record.held() || record.loading() || record.block.now == Block::restoring;
  if (record.active() || record.block != event.closed || !closed || record.half_filled()) return overtaken;
  if (!record.has_checkpoint) pass_to_outsiders(record);
  if (!record.has_checkpoint) note_checkpoint(record, 0, false);
  order_rewind(record);
  give_up(record);
  if (record.held()) set_block(record, Block::restoring);
  return accepted;
}

Verdict on(JobRecord& record, const Rewound& event) {
  if (record.restore != event.restore) return overtaken;
  if (!record.rewinding) return needless;
  finish_rewind(record);
  return accepted;
}

// Dumps' and loads' events.

Verdict on(JobRecord& record, const AcceptLoss&) {
  if (record.active() || record.half_filled()) return overtaken;
  accept_loss(record);
  return accepted;
}

Verdict on(JobRecord& record, const PinCheckpoint& event) {
  // Any other job has not asked for the checkpoint that it found, and may have left it far behind.
  const bool its_own = record.active() && record.begun && record.has_checkpoint && record.filling == 0 &&
                       (record.restores || record.checkpoint > event.found);
  // An earlier dump may have died with its pin in place.
  const std::uint32_t wanted = its_own ? record.checkpoint : 0;
  if (record.pinned.checkpoint == wanted) return needless;
  pin(record, wanted);
  return accepted;
}

Verdict on(JobRecord& record, const PinForArchive& event) {
  if (record.run != event.run || !record.has_checkpoint || record.filling != 0 || record.loading())
    return overtaken;
  if (record.pinned.checkpoint == record.checkpoint) return needless;
  pin(record, record.checkpoint);
  return accepted;
}

Verdict on(JobRecord& record, const Unpin& event) {
  if (record.pinned != event.pin) return overtaken;
  pin(record, 0);
  return accepted;
}

Verdict on(const JobRecord& record, const FenceLoader&) { return record.active() ? overtaken : accepted; }

Verdict on(JobRecord& record, const BeginLoad& event) {
  if (!undisturbed(record, event.seen)) return overtaken;
  if (!record.loading())
    record.load = {.names = record.erasing() ? Load::Names::replaced : Load::Names::kept};
  record.load.target = event.target;
  if (event.has_way_back && !record.has_checkpoint) {
    extend_legs(record);
    record.has_checkpoint = true;
    record.at_start = false;
    record.filling = 0;
    record.step = 0;
    give_up(record);
  }
  settle(record);
  set_block(record, Block::loading);
  ++record.block.changes;  // Also after another load, whose last change may still be on its way.
  return accepted;
}

Verdict on(JobRecord& record, const CancelLoad& event) {
  if (!undisturbed(record, event.seen) || !record.loading()) return overtaken;
  set_block(record, event.found);
  record.load.target = event.target;
  if (event.before_checkpoint) {
    record.has_checkpoint = false;
    record.contents = *event.before_checkpoint;
  }
  return accepted;
}

Verdict on(JobRecord& record, const NoteNames& event) {
  if (!undisturbed(record, event.seen) || !record.loading()) return overtaken;
  record.load.names = event.names;
  record.load.names_before = event.names_before;
  // A dump of the last job's checkpoint would give its bytes the new names.
  if (event.names != Load::Names::added) pin(record, 0);
  return accepted;
}

Verdict on(JobRecord& record, const UndoLoad& event) {
  if (record.block != event.seen.block || !record.loading()) return overtaken;
  // The restore's answer may have been that of an earlier call, which had timed out.
  if (record.restore == event.seen.milestones.restore || record.rewinding) return overtaken;
  set_block(record, state_at_rest(record));
  if (record.half_filled()) record.contents = Contents::mid_step;
  return accepted;
}

}  // namespace

tl::expected<JobRecord, Refused> apply(const JobRecord& record, const Event& event) {
  JobRecord next = record;
  const Event::variant& which = event;
  if (const Verdict refused = std::visit([&](const auto& one) { return on(next, one); }, which))
    return tl::unexpected{*refused};
  ++next.revision;
  // An earlier version kept no invariant, and its records must not stop every node that reads them.
  const std::string_view flaw = flaw_in(next);
  INVARIANT(flaw.empty() || !flaw_in(record).empty(), std::string{flaw}.c_str());
  return next;
}

}  // namespace fdsm::job
