#include "programs/lifetime.h"

#include <algorithm>

namespace fdsm::sim {
namespace {

using Meant = Purpose::Kind;

bool alive(const Process* process) { return process != nullptr && process->alive(); }

}  // namespace

Lifetime::Lifetime(Cluster& cluster, Duration beat, std::optional<std::set<NodeId>> spares)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random),
      beat_(beat),
      spares_(std::move(spares)),
      arena_(cluster),
      rank_mix_{&Racer::store, &Racer::store, &Racer::store, &Racer::load, &Racer::load},
      meeting_mix_{Meant::barrier},
      sabotage_percent_(random_.one_of({0, 0, 10, 30})),
      outsiders_(random_.between(0, 3)) {
  // Each run leaves some out. Acknowledgements leave little that is unsaved.
  for (const Racer::Activity activity : {&Racer::read, &Racer::wait, &Racer::write, &Racer::sync,
                                         &Racer::store_and_sync, &Racer::prefetch, &Racer::use_lock})
    rank_mix_.insert(rank_mix_.end(), random_.one_of({0, 0, 1, 2}), activity);
  meeting_mix_.insert(meeting_mix_.end(), random_.one_of({0, 2}), std::nullopt);
  meeting_mix_.insert(meeting_mix_.end(), random_.one_of({0, 1}), Meant::checkpoint);
  meeting_mix_.insert(meeting_mix_.end(), random_.one_of({0, 2, 6}), Meant::checkpoint_start);
  meeting_mix_.insert(meeting_mix_.end(), random_.one_of({0, 0, 1}), Meant::restore);
  supervise();
}

bool Lifetime::finished() const {
  return idle_ && !alive(operator_) && !alive(dumper_) && std::ranges::none_of(outsiders_, alive);
}

void Lifetime::supervise() {
  const auto revive = [this](Process*& process, Task (Lifetime::*program)(Process&)) {
    Machine* machine = cluster_.any_up();
    // A monitor is most likely to see too much beside a rank.
    if (program == &Lifetime::watch && !attempts_.empty() && !attempts_.back().ranks.empty() &&
        random_.percent(50)) {
      Machine& home = random_.pick(attempts_.back().ranks)->machine();
      if (home.up()) machine = &home;
    }
    if (alive(process) || machine == nullptr || machine->paused()) return;
    process = &machine->spawn();
    process->checks_refusals = true;
    process->start_thread((this->*program)(*process));
  };
  if (idle_) return;
  for (const Attempt& attempt : attempts_) {
    const bool harmed = std::ranges::any_of(attempt.ranks, &Process::fenced);
    world_.require(!harmed || attempt.doomed || !spares_,
                   "fencing: attempt {} has ended, although none of its hosts failed",
                   attempt.membership.attempt);
  }
  revive(operator_, &Lifetime::operate);
  for (Process*& outsider : outsiders_) {
    if (!winding_down_) revive(outsider, &Lifetime::watch);
  }
  if (!winding_down_ && random_.percent(10)) revive(dumper_, &Lifetime::dump);
  world_.after(random_.up_to(beat_ / 2), [this] { supervise(); });
}

std::optional<std::uint64_t> Lifetime::freedom() const {
  return may_be_held_ ? std::nullopt : std::optional(holds_);
}

// Each operator does one thing, and the next begins from the job record.
Task Lifetime::operate(Process& process) {
  const auto free = freedom();
  const auto may_have_been_held = [&] { return !free || free != freedom(); };
  JobRecord record;
  co_await read_record(process, record);
  world_.require(record.block.now != Block::held || may_have_been_held(),
                 "job: the record holds the block, although no job is unfinished");
  ended_ = std::max(ended_, record.era().ended);
  if (record.active()) co_return co_await attend_to_job(process, record);
  idle_ = winding_down_;
  if (idle_) co_return;

  Racer racer{arena_, process, 0};
  for (const PageId page : arena_.pages) {
    if (random_.percent(50)) co_await racer.read(page);
  }
  const std::uint64_t choice = record.has_checkpoint ? random_.below(10) : random_.one_of({0, 0, 0, 5, 9});
  if (choice < 4) {
    kind_ = random_.one_of(
        {Kind::lends, Kind::lends, Kind::lends, Kind::lends, Kind::strict, Kind::never_restores});
    co_await launch(process, record);
  } else if (choice == 4) {
    co_await restore_alone(process, record);
  } else if (choice == 5) {
    co_await racer.write(random_.pick(arena_.pages));
    world_.require(!racer.was_refused() || may_have_been_held(),
                   "job: an outsider's write was refused, although no job is unfinished");
  } else {
    if (choice < 8) co_await accept_loss(process, record);
    if (choice > 6) co_await checkpoint_alone(process, racer, record);
  }
}

Task Lifetime::change(Process& process, JobRecord& record, job::Event event) {
  const auto next = job::apply(record, event);
  if (next && next->restore != record.restore) (void)ledger_.begin_restore();
  co_await submit(process, record, event);
  ended_ = std::max(ended_, record.era().ended);
}

Task Lifetime::attend_to_job(Process& process, JobRecord& record) {
  Attempt* attempt =
      !attempts_.empty() && record.runs(attempts_.back().membership.attempt) ? &attempts_.back() : nullptr;
  if (attempt != nullptr && attempt->done == attempt->ranks.size()) {
    attempt->doomed = true;
    const job::Event finish = job::EndRun{record.run, 0};
    co_await change(process, record, finish);
    world_.count("jobs finished");
    if (attempt->kind != Kind::never_restores) may_be_held_ = false;
    co_return;
  }
  if (attempt != nullptr &&
      attempt->done + std::ranges::count_if(attempt->ranks, alive) >= attempt->ranks.size()) {
    if (winding_down_ || !random_.percent(sabotage_percent_)) co_return;
    attempt->doomed = true;
    co_await process.sleep(until_next_beat(world_, beat_));
    if (random_.percent(50)) co_return random_.pick(attempt->ranks)->kill();
  }
  if (attempt != nullptr)
    attempt->doomed = attempt->doomed || std::ranges::none_of(attempt->ranks, &Process::fenced);
  const job::Event end = random_.percent(40) ? job::EndRun{record.run, 1} : attempt_lost(record);
  co_await change(process, record, end);
  if (!record.active()) co_return world_.count("jobs that failed for good");
  co_await launch(process, record);
}

// A launcher has put the checkpoint back, or finishes a restore that has been left.
Task Lifetime::finish_restore(Process& process, JobRecord& record) {
  const std::uint64_t number = ledger_.begin_restore();
  const Answer served = co_await process.call(call::Restore{record.rewind_due()});
  if (served.outcome != Outcome::ok) co_await exit_now(process);
  const job::Event conclude = job::Rewound{record.restore};
  co_await change(process, record, conclude);
  ledger_.restored(number, record.step, record.attempt);
  world_.count("launchers' restores");
}

Task Lifetime::launch(Process& process, JobRecord& record) {
  if (!record.active()) co_await begin_run(process, record, kind_ == Kind::strict);
  const job::Event begin =
      job_start(record, /*same_job=*/kind_ != Kind::never_restores && random_.percent(50));
  if (!record.begun) co_await change(process, record, begin);
  if (record.rewinding) co_await finish_restore(process, record);
  // A dead launcher may have begun the run for a job of another kind.
  if (kind_ != Kind::never_restores || record.restores) kind_ = record.strict ? Kind::strict : Kind::lends;
  co_await begin_attempt(process, record);
  ended_ = std::max(ended_, record.era().ended);
  world_.count("job attempts");

  Attempt& attempt = attempts_.emplace_back(Attempt{kind_, {.attempt = record.attempt}});
  const bool starts_early = kind_ == Kind::never_restores || random_.percent(record.has_checkpoint ? 15 : 50);
  attempt.needs_first_checkpoint = !record.has_checkpoint;
  attempt.membership.announces_changes = record.awaits_change();
  attempt.finds_block_held = record.block.now == Block::held;
  if (starts_early) attempt.meetings = {{}, {.kind = Meant::barrier, .then_race = false}};
  if (kind_ != Kind::never_restores) attempt.meetings.push_back({Meant::restore});
  for (std::uint64_t rounds = random_.one_of({2, 4, 8, 16}); rounds > 0; --rounds) {
    const std::optional<Meant> kind = random_.pick(meeting_mix_);
    attempt.meetings.push_back(
        {kind == Meant::restore && kind_ == Kind::never_restores ? Meant::barrier : kind});
  }
  std::vector<NodeId>& nodes = attempt.membership.nodes;
  for (std::size_t ranks = cluster_.size() > 16 ? 20 : random_.between(1, 5); ranks > 0; --ranks) {
    const NodeId node = !nodes.empty() && random_.percent(15) ? nodes.back() : cluster_.any_up()->id();
    if (!spares_ || !spares_->contains(node)) nodes.push_back(node);
  }
  for (std::uint32_t rank = 0; rank < nodes.size(); ++rank) {
    attempt.ranks.push_back(&cluster_.machine(nodes[rank]).spawn());
    attempt.ranks.back()->start_thread(run(attempt, *attempt.ranks.back(), rank));
  }
  // With no rank it cannot restore.
  if (nodes.empty()) attempt.kind = Kind::never_restores;
}

// A launcher that has died may have left its change of the record on the way. No other job can have begun.
Task Lifetime::require_later_job(Process& process, const JobRecord& before, Outcome outcome,
                                 std::string_view complaint) {
  JobRecord after;
  co_await read_record(process, after);
  world_.require(outcome == Outcome::invalid && after.active() &&
                     (after.run > before.run || after.attempt > before.attempt),
                 "{}", complaint);
  world_.count("lone calls overtaken by a dead launcher");
}

Task Lifetime::restore_alone(Process& process, const JobRecord& record) {
  const bool rewinding = ledger_.rewinding();
  const std::uint64_t number = ledger_.begin_restore();
  const Call call = call::Checkpoint{{.kind = Meant::restore}};
  const Answer answer = co_await process.call(call);
  if (answer.outcome != Outcome::ok) {
    co_await require_later_job(process, record, answer.outcome, "restore: one outside any job was refused");
    co_return ledger_.restore_refused(number, rewinding);
  }
  ledger_.restored(number, answer.value, record.attempt);
  may_be_held_ = false;
  world_.count("lone restores");
}

Task Lifetime::checkpoint_alone(Process& process, Racer& racer, const JobRecord& record) {
  const std::uint64_t step = ledger_.next_step();
  ledger_.cut(racer.actor(), step);
  const Call call = call::Checkpoint{{.kind = Meant::checkpoint, .argument = step}};
  Answer answer;
  bool ended = true;
  if (random_.percent(50)) {
    co_await racer.make(call, answer);
  } else {
    co_await racer.try_briefly(call, answer, ended);
  }
  // It goes on meanwhile, and the repeat must have this write too.
  if (!ended) {
    const PageId page = random_.pick(arena_.pages);
    ++arena_.open_checkpoints_begun;
    co_await racer.write(page);
    const Ledger::Glance written = ledger_.begin_read(racer.actor(), page);
    const Call again = call::Checkpoint{.purpose = *purpose_of(call), .anew = true};
    co_await racer.make(again, answer);
    ++arena_.open_checkpoints_ended;
    if (answer.outcome == Outcome::ok) ledger_.cut_after(step, written);
  }
  world_.count(answer.outcome == Outcome::ok ? "lone checkpoints" : "lone checkpoints refused");
  if (answer.outcome == Outcome::ok) ledger_.saved(step);
  if (answer.outcome == Outcome::ok || record.block.now == Block::held) co_return;
  co_await require_later_job(process, record, answer.outcome,
                             "checkpoint: one was refused, although no job is unfinished");
}

Task Lifetime::accept_loss(Process& process, JobRecord& record) {
  if (!record.held()) co_return;
  const job::Event accept = job::AcceptLoss{};
  co_await change(process, record, accept);
  may_be_held_ = false;
  world_.count("losses accepted");
}

Task Lifetime::run(Attempt& attempt, Process& process, std::uint32_t rank) {
  Membership membership = attempt.membership;
  membership.rank = rank;
  JobRecord record;
  co_await read_record(process, record);
  if (!record.runs(membership.attempt)) co_return;
  process.deserves = [this, &attempt](Fence fence) {
    return fence == Fence::attempt_ended && (attempt.doomed || !spares_);
  };
  process.join(membership);
  // The library waits for its node here, so no rank touches the block before the node knows of it.
  if (const Answer joined = co_await process.call(call::AwaitCommit{}); joined.outcome != Outcome::ok)
    co_return;
  process.map();
  Racer racer{arena_, process, membership.attempt};
  std::optional<std::uint64_t> started;
  for (std::size_t round = 0; round < attempt.meetings.size(); ++round) {
    co_await meet(attempt, attempt.meetings[round], racer, started);
    if (!attempt.meetings[round].then_race) continue;
    co_await race(racer, process, rank_mix_);
    if (winding_down_ || scramble(membership.attempt * 31 + round) % 2 != 0) continue;
    co_await process.sleep(until_next_beat(world_, beat_));
    co_await race(racer, process, rank_mix_);
  }
  bool whole = false;
  co_await racer.sync_node(whole);
  if (whole && started) ledger_.saved(*started);
  attempt.done += whole ? 1 : 0;
}

Task Lifetime::meet(Attempt& attempt, Meeting& meeting, Racer& racer, std::optional<std::uint64_t>& started) {
  if (!meeting.kind) co_return;
  const std::uint32_t number = attempt.membership.attempt;
  const bool restores = meeting.kind == Meant::restore;
  const bool cuts = !restores && meeting.kind != Meant::barrier;
  if (meeting.arrived++ == 0) {
    if (cuts) meeting.number = ledger_.next_step();
    // A restore with no checkpoint to go back to takes one, of step zero.
    if (restores && number > ended_ && std::exchange(attempt.needs_first_checkpoint, false))
      ledger_.cut(racer.actor(), 0);
    if (restores && number > ended_) {
      meeting.number = ledger_.begin_restore();
      may_be_held_ = true;
      ++holds_;
    }
  }
  if (cuts && meeting.arrived == attempt.ranks.size()) ledger_.cut(racer.actor(), meeting.number);

  const Call call =
      cuts || restores
          ? Call{call::Checkpoint{{.kind = *meeting.kind, .argument = cuts ? meeting.number : 0}}}
          : Call{call::Barrier{}};
  Answer answer;
  co_await racer.make(call, answer);
  if (answer.outcome != Outcome::ok) {
    world_.require(cuts && attempt.kind == Kind::never_restores && attempt.finds_block_held,
                   "job: a meeting of attempt {} was refused", number);
    co_return world_.count("checkpoints refused to a job that had not restored");
  }
  if (!cuts && !restores) co_return;
  if (started) ledger_.saved(*std::exchange(started, std::nullopt));
  if (restores) {
    racer.restored(attempt.kind == Kind::lends);
    if (number <= ended_) co_return;
    ledger_.restored(meeting.number, answer.value, number - 1);
    co_return;
  }
  if (meeting.kind == Meant::checkpoint_start && attempt.kind == Kind::lends) {
    if (on_half_saved) on_half_saved();
    started = meeting.number;
    if (random_.percent(85)) co_return;
    co_await racer.make(call::AwaitCommit{}, answer);
  }
  ledger_.saved(meeting.number);
}

Task Lifetime::race(Racer& racer, Process& process, const std::vector<Racer::Activity>& mix) {
  for (std::uint64_t burst = random_.between(0, 6); burst > 0; --burst) {
    co_await (racer.*random_.pick(mix))(random_.pick(arena_.pages));
    if (random_.percent(30)) co_await process.sleep(random_.scaled(2ms));
  }
}

Task Lifetime::watch(Process& process) {
  JobRecord record;
  co_await read_record(process, record);
  if (random_.percent(50)) process.map();
  process.deserves = [this, upheavals = ledger_.upheavals(), rewinding = ledger_.rewinding()](Fence fence) {
    return fence == Fence::lock_restored && (rewinding || upheavals != ledger_.upheavals());
  };
  const Racer::Activity look = process.maps() ? &Racer::load : &Racer::read;
  const std::vector<Racer::Activity> mix{&Racer::read, look, look, look,
                                         random_.one_of({&Racer::prefetch, &Racer::wait, &Racer::use_lock})};
  Racer racer{arena_, process, 0};
  for (std::uint64_t rounds = random_.between(1, 4); rounds > 0; --rounds) {
    co_await process.sleep(until_next_beat(world_, beat_));
    for (int bursts = 0; bursts < 2; ++bursts) co_await race(racer, process, mix);
  }
}

// As `fdsm dump` does while a job runs. One that dies leaves its pin to the next.
Task Lifetime::dump(Process& process) {
  JobRecord record;
  co_await read_record(process, record);
  if (!record.has_checkpoint || !record.active()) co_return;
  const job::Event pin = job::PinCheckpoint{};
  co_await submit(process, record, pin);
  if (record.pinned.checkpoint == 0) co_return;
  for (std::uint64_t reads = random_.between(1, 4); reads > 0; --reads) {
    if (!winding_down_) co_await process.sleep(random_.scaled(8 * beat_));
    for (const PageId page : arena_.pages) {
      const Call read = call::ReadPinned{page, record.pinned};
      const Answer answer = co_await process.call(read);
      if (answer.outcome == Outcome::ok) ledger_.saw_pinned(record.step, page, answer.bytes);
    }
  }
  const job::Event unpin = job::Unpin{record.pinned};
  co_await read_record(process, record);
  co_await submit(process, record, unpin);
}

Task Lifetime::audit(Process& auditor) {
  auditor.checks_refusals = true;
  for (const bool restores : {false, true}) {
    JobRecord record;
    co_await read_record(auditor, record);
    // A dead launcher's attempt may have begun only after the last operator had looked.
    const job::Event fail = job::EndRun{record.run, 1};
    if (record.active()) co_await change(auditor, record, fail);
    if (restores && record.has_checkpoint) co_await restore_alone(auditor, record);
    Racer racer{arena_, auditor, 0};
    for (const PageId page : arena_.pages) co_await racer.read(page);
  }
}

}  // namespace fdsm::sim
