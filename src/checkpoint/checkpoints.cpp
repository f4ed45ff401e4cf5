#include "checkpoint/checkpoints.h"

#include <fmt/format.h>

#include <set>

#include "collective/tally.h"
#include "record/events.h"

namespace fdsm {

Checkpoints::Checkpoints(Context& context, Coherence& coherence, Meetings& meetings, CheckpointUsers& users)
    : context_(context),
      coherence_(coherence),
      meetings_(meetings),
      users_(users),
      record_(std::make_unique<job::JobRecord>()) {}

Checkpoints::~Checkpoints() = default;

void Checkpoints::begin(const Membership& membership) {
  stop(ranks_);
  stop(overlapped_);
  pacer_.begin(membership);
  const std::set<NodeId> nodes(membership.nodes.begin(), membership.nodes.end());
  rank_ = static_cast<std::uint32_t>(std::ranges::find(membership.nodes, context_.self.node) -
                                     membership.nodes.begin());
  part_ = static_cast<std::uint32_t>(std::distance(nodes.begin(), nodes.find(context_.self.node)));
  parts_ = static_cast<std::uint32_t>(nodes.size());
}

void Checkpoints::start(Tally ours) {
  const Purpose purpose = ours.first.purpose;
  ranks_.tally = std::move(ours);
  pacer_.note_call();
  launch(ranks_, purpose);
}

std::optional<Answer> Checkpoints::start_alone(ProcessId process, const call::Checkpoint& call) {
  const Purpose& purpose = call.purpose;
  if (const auto old = alone_.find(process);
      old != alone_.end() && !old->second.awaited && !old->second.agent.busy()) {
    const Era& era = context_.era;
    const Milestones& reached = old->second.reached;
    if (call.anew || old->second.stored || era.checkpoint > reached.checkpoint ||
        era.arrangement.restores > reached.restore)
      alone_.erase(old);
  }
  const auto [entry, fresh] = alone_.try_emplace(process, *this, process);
  if (fresh) {
    entry->second.follows = call.follows;
    entry->second.only_then = call.only_then;
    launch(entry->second, purpose);
  }
  Party& party = entry->second;
  if (party.purpose != purpose) return refusal(call_again(party.purpose));
  if (!std::exchange(party.awaited, true) && (call.anew || party.stored)) party.outdated_by = call;
  return std::nullopt;
}

void Checkpoints::launch(Party& party, const Purpose& purpose) {
  party.purpose = purpose;
  party.answer = {};
  party.tries = 0;
  party.stored = false;
  party.under_way = true;
  if (party.alone) users_.watch_stores(*party.alone);
  party.agent.start(carry_out(party));
}

std::optional<Answer> Checkpoints::take_answer(ProcessId process) {
  const auto entry = alone_.find(process);
  if (entry == alone_.end()) return refusal("another thread has made the same call");
  Party& party = entry->second;
  if (party.agent.busy()) return std::nullopt;
  if (const auto repeat = std::exchange(party.outdated_by, std::nullopt); repeat && party.going()) {
    party.follows = repeat->follows;
    party.only_then = repeat->only_then;
    party.binding = false;
    launch(party, party.purpose);
    if (party.agent.busy()) return std::nullopt;
  }
  return std::move(alone_.extract(entry).mapped().answer);
}

void Checkpoints::note_store(const std::function<bool(ProcessId)>& concerns) {
  for (auto& [process, party] : alone_) party.stored = party.stored || concerns(process);
}

bool Checkpoints::cancel(ProcessId process) {
  const auto entry = alone_.find(process);
  if (entry != alone_.end() && entry->second.binding) {
    entry->second.left_at = context_.now;
    return entry->second.awaited = false;
  }
  forget(process);
  return true;
}

// A checkpoint that nobody asks about any longer must not hold back the node's stores for ever.
void Checkpoints::drop_the_forsaken() {
  std::vector<ProcessId> forsaken;
  for (const auto& [process, party] : alone_) {
    if (party.frozen && !party.awaited && context_.now >= party.left_at + 3 * context_.lease_over(2))
      forsaken.push_back(process);
  }
  for (const ProcessId process : forsaken) forget(process);
}

void Checkpoints::forget(ProcessId process) {
  const auto entry = alone_.find(process);
  if (entry == alone_.end()) return;
  Party& party = entry->second;
  party.awaited = false;
  party.orphaned = true;
  // Whoever writes next calls a checkpoint off, or learns that it was committed.
  if (party.binding && party.purpose.kind == Purpose::Kind::restore) return;
  stop(party);
  alone_.erase(entry);
}

void Checkpoints::stop(Party& party) {
  party.agent.stop();
  party.answer = {Outcome::fenced};
  drain(party, false);
  let_go(party);
}

bool Checkpoints::await_commit() {
  if (!overlapped_.agent.busy()) return true;
  if (!std::exchange(hastened_, true)) coherence_.debts().pay_interval(false);
  return false;
}

void Checkpoints::advance() {
  if (std::exchange(block_, context_.era.block) != context_.era.block) block_since_ = context_.now;
  // A debt that was lost has ended the attempt, and must not pass for one that was paid.
  for (Party* party : {&overlapped_, &ranks_, &overlapped_}) {
    if (party->agent.busy() && context_.attempt <= context_.era.ended) stop(*party);
    party->agent.advance();
  }
  while (pacer_.advance(ranks_.agent.busy() || overlapped_.agent.busy())) continue;
  drop_the_forsaken();
  for (auto& [process, party] : alone_) party.agent.advance();
  std::erase_if(alone_,
                [](const auto& entry) { return entry.second.orphaned && !entry.second.agent.busy(); });
  const bool awaited = coherence_.local().waits_for_record() ||
                       ((context_.restoring() || context_.job_restoring()) && users_.sections_wait());
  if (awaited && !opening_.agent.busy()) opening_.agent.start(open_block());
  opening_.agent.advance();
}

Task Checkpoints::carry_out(Party& party) {
  if (party.alone) {
    if (users_.loads(*party.alone)) party.load = context_.era.block;
    co_await party.agent.read_record();
    if (!party.only_then) party.follows = record_->milestones();
    if (auto refused = refusal_by(*record_, party)) party.answer = std::move(*refused);
  }
  // A commit that came after a restore would name a checkpoint whose versions are gone.
  while (!party.alone && !await_commit()) co_await party.agent.pause();
  if (!party.going()) co_return let_go(party);
  const bool restores = party.purpose.kind == Purpose::Kind::restore;
  if (restores && party.alone) {
    co_await restore_alone(party);
    party.reached = record_->milestones();
    co_return;
  }
  const bool overlap =
      party.purpose.kind == Purpose::Kind::checkpoint_start && !party.alone && context_.lending();
  if (restores) co_await restore(party);
  if (!restores) co_await take(party, party.purpose.argument, overlap);
  let_go(party);
  party.reached = record_->milestones();
  // Nothing has come of it, so a call that is made again starts afresh.
  party.orphaned = party.orphaned || (!party.awaited && !party.going());
}

std::optional<Answer> Checkpoints::refusal_by(const job::JobRecord& record, const Party& party) const {
  if (record.active())
    return refusal("a job is running (" + record.command.get() +
                   "), and only its ranks may checkpoint or restore");
  // A checkpoint outlives its caller, and would give the load's step to whatever the block holds by then.
  if (party.load && record.block != *party.load) return refusal("the block has been taken from this load");
  const bool given_up = party.purpose.kind != Purpose::Kind::restore && !party.awaited;
  if (record.milestones() != party.follows && (party.only_then || given_up))
    return refusal("a job, a checkpoint or a restore has come first");
  if (record.block.now == Block::loading && users_.loads(*party.alone)) return std::nullopt;
  const BlockUse use =
      party.purpose.kind == Purpose::Kind::restore ? BlockUse::restore : BlockUse::checkpoint;
  const std::string_view why = why_not(use, record.block.now);
  return why.empty() ? std::nullopt : std::optional{refusal(std::string{why})};
}

std::optional<Answer> Checkpoints::refusal_of_checkpoint(const Party& party) const {
  if (context_.era.checkpoint >= job::most_checkpoints)
    return refusal("this cluster has used up its checkpoint numbers; `fdsm dump` it, and load a new one");
  const bool restored = restored_in_ == context_.attempt || party.purpose.kind == Purpose::Kind::restore;
  if (!party.alone && !restored && context_.era.block.now == Block::held)
    return refusal("the last job did not finish, and may have left a step half done; restore first");
  return std::nullopt;
}

// A section that a rank's other process has begun must end first: a restore would free its lock, or bring
// back half of it. New ones are put off, or there might never be a moment with none. But one that is under
// way may be waiting for a new one, on any node. So they are let in again by turns, each twice as long as the
// last.
Task Checkpoints::come_to_rest(Party& party) {
  for (int turn = 0;; turn = std::min<int>(turn + 1, most_doublings)) {
    // A rank that has yet to come may need a store or a section of this node's first.
    co_await meet(party, Lane::calls);
    if (!party.going()) co_return;
    const Duration patience = (1 << turn) * context_.lease_over(2);
    drain(party, true);
    co_await await_sections(party, patience);
    bool drained = !users_.use_locks(party.alone);
    co_await poll(party, drained);
    if (drained) break;
    drain(party, false);
    co_await await_sections(party, patience);
  }
  if (party.alone) co_await await_turn(party);
  // Before the next meeting, or a faster rank's write could land on a dirty page and carry its stores away.
  freeze(party, true);
  drain(party, false);
}

Task Checkpoints::await_sections(Party& party, Duration patience) {
  for (const Time until = context_.now + patience; users_.use_locks(party.alone) && context_.now < until;)
    co_await party.agent.pause();
}

// Checkpoints that overlap would never let the node write. Those that come during one wait for its end and
// for the writes that it has held up, and then go together.
Task Checkpoints::await_turn(Party& party) {
  LocalWork& local = coherence_.local();
  for (const Time last = local.thawed_at(); local.frozen() && local.thawed_at() == last;)
    co_await party.agent.pause();
  while (!local.frozen() && context_.now < local.thawed_at() + context_.lease_over(2) && local.catching_up())
    co_await party.agent.pause();
}

Task Checkpoints::take(Party& party, std::uint64_t step, bool overlap) {
  if (auto refused = refusal_of_checkpoint(party)) co_return void(party.answer = std::move(*refused));
  const bool lent = !party.alone && context_.lending();
  const std::uint32_t next = context_.era.checkpoint + 1;
  Frames& frames = coherence_.frames();
  Debts& debts = coherence_.debts();
  // On one machine saves fill no network, but take the ranks' cores. Spread thinly, each would hold up all
  // ranks.
  const bool yields = overlap && !context_.one_machine();
  const Sweep::Pays early = yields ? Sweep::Pays::none : Sweep::Pays::what_fits;

  if (!party.frozen) co_await come_to_rest(party);
  if (!party.going()) co_return;
  if (!party.alone) pacer_.note_cut();
  if (lent) coherence_.sweep().begin(overlap ? early : Sweep::Pays::all);
  while (!coherence_.sweep().done()) co_await party.agent.pause();
  const std::uint64_t mark = overlap ? frames.snapshot_all() : frames.flush();
  if (!overlap) debts.call_in_unmoved();
  while (!frames.cleaned(mark) || coherence_.local().block_bundles_pending()) co_await party.agent.pause();
  debts.close_interval();
  co_await meet(party, Lane::calls);

  if (party.going()) debts.pay_interval(yields);
  if (party.going() && overlap) {
    context_.begun = {restore_, next};
    hastened_ = false;
    overlapped_.purpose = party.purpose;
    overlapped_.answer = {};
    overlapped_.agent.start(commit(overlapped_, step, lent));
  } else if (party.going()) {
    co_await commit(party, step, lent);
  }
}

Task Checkpoints::commit(Party& party, std::uint64_t step, bool lent) {
  while (!coherence_.debts().interval_paid()) co_await party.agent.pause();
  co_await meet(party, Lane::background);
  if (leads(party)) {
    // The meetings reach only the ranks' nodes. Any other may have stores that belong in the checkpoint, and
    // would take its next writes for part of it.
    const bool restores = party.purpose.kind == Purpose::Kind::restore;
    const bool others_write = party.alone || restored_in_ != context_.attempt;
    const Call flush = call::Flush{};
    // With a node away, the flush outlasts a short timeout, and each repeat of the call would begin it anew.
    party.binding = true;
    // Their stores wait meanwhile, or one could be in it without an earlier one. A restore has stopped them.
    const bool closes = others_write && !restores;
    job::Submitted closed;
    job::Submitted committed;
    const std::optional<Cadence> cadence = party.alone ? std::nullopt : pacer_.note_saved();
    while (party.going() && !committed.applied) {
      co_await check_stores(party);
      const job::Event close = job::CloseBlock{attempt_of(party), Block::keeping, party.tries};
      if (party.going() && closes) co_await change(party, close, closed);
      if (party.going() && others_write) co_await party.agent.make(flush);
      // A restore may have come just before the closing. Any later one makes the commit fail.
      co_await check_stores(party);
      const job::Event conclude = job::Commit{attempt_of(party),
                                              step,
                                              lent,
                                              restores,
                                              closes ? std::optional{closed.record.block} : std::nullopt,
                                              cadence};
      if (party.going()) co_await change(party, conclude, committed);
      if (!committed.applied) party.tried(record_->checkpoint == closed.record.checkpoint);
      if (party.going() && !committed.applied && party.alone) co_await finish_restore(party);
    }
    // This node knows of the commit, and need not wait until all do.
    if (party.alone) let_go(party);
    const Call spread = call::Spread{};
    if (party.going() && closes) co_await party.agent.make(spread);
  }
  co_await meet(party, Lane::background);
}

Task Checkpoints::check_stores(Party& party) {
  while (party.going() && party.alone) {
    const Fate fate = users_.fate_of_stores(*party.alone);
    if (fate == Fate::kept) co_return;
    if (fate == Fate::undone) co_return void(party.answer = {Outcome::fenced});
    co_await party.agent.pause();
  }
}

// Nothing of the job's is under way any longer when the record orders the restore. So whoever finds it
// unfinished can finish it.
Task Checkpoints::restore(Party& party) {
  job::Submitted changed;
  if (leads(party)) {
    const job::Event hold = job::HoldBlock{context_.attempt};
    const bool was_open = context_.era.exclusive % 2 == 0;
    co_await change(party, hold, changed);
    // A first restore tells them with its flush.
    const Call spread = call::Spread{};
    if (was_open && changed.record.has_checkpoint) co_await party.agent.make(spread);
  }
  co_await come_to_rest(party);
  if (!party.going()) co_return;
  // Sent again after the restore, it would be applied a second time.
  while (users_.ranks_writes_under_way()) co_await party.agent.pause();
  co_await meet(party, Lane::calls);
  const job::Event order = job::OrderRestore{context_.attempt};
  if (leads(party)) co_await change(party, order, changed);
  co_await meet(party, Lane::calls);
  if (!leads(party)) co_await party.agent.read_record();
  users_.forget_locks(std::nullopt);

  const std::uint32_t number = record_->restore;
  const bool first = !record_->has_checkpoint;
  const std::uint64_t step = first ? 0 : record_->step;
  const std::uint32_t changes = first ? record_->block.changes : record_->changes_at_checkpoint;
  // Or step zero would pass for the middle of their sections.
  while (first && users_.forgetting_locks()) co_await party.agent.pause();
  if (first) co_await take(party, 0, false);
  if (!party.going()) co_return;
  // Even a first restore must free the locks, and void the writes that are still on their way.
  const Call rewind = call::Restore{{number, context_.era.checkpoint, 0, changes}, part_, parts_};
  co_await party.agent.make(rewind);
  co_await meet(party, Lane::calls);
  const job::Event conclude = job::ConcludeRestore{context_.attempt};
  if (leads(party)) co_await change(party, conclude, changed);
  co_await meet(party, Lane::calls);
  users_.ranks_restored(number);
  restore_ = number;
  restored_in_ = context_.attempt;
  if (std::exchange(context_.unannounced, 0) != 0) coherence_.local().retry_stalled();
  party.answer.value = step;
}

// Every node hears that the block is closed before any shard hears of the restore. So whoever finds it
// unfinished can call it off, or finish it, and undoes no write that was acknowledged since.
Task Checkpoints::restore_alone(Party& party) {
  job::Submitted closed;
  job::Submitted ordered;
  BlockState closing;
  const Call flush = call::Flush{};
  do {
    const job::Event close = job::CloseBlock{0, Block::restoring, party.tries};
    co_await change(party, close, closed);
    if (closed.applied) closing = closed.record.block;
    if (party.going() && closing.now != Block::held) co_await party.agent.make(flush);
    if (party.going() && !record_->has_checkpoint) {
      users_.forget_locks(party.alone);
      while (users_.forgetting_locks()) co_await party.agent.pause();
    }
    const job::Event order = job::OrderLoneRestore{closing};
    if (party.going()) co_await change(party, order, ordered);
    if (!ordered.applied) party.tried(record_->restore == closed.record.restore);
  } while (party.going() && !ordered.applied && party.awaited);

  if (party.going() && ordered.applied) {
    party.answer.value = ordered.record.step;
    users_.forget_locks(party.alone);
    co_await finish_restore(party);
    co_return users_.stores_given_up(*party.alone);
  }
  const job::Event call_off = job::ReopenBlock{closing};
  co_await party.agent.submit(call_off, closed);
  // Nothing has come of it, so a call that is made again starts afresh.
  if (party.going() && party.awaited) co_return co_await restore_alone(party);
  party.orphaned = party.orphaned || party.going();
}

Task Checkpoints::finish_restore(Party& party) {
  if (!record_->rewinding) co_return;
  const Rewind due = record_->rewind_due();
  const Call rewind = call::Restore{due};
  co_await party.agent.make(rewind);
  const job::Event conclude = job::Rewound{due.number};
  job::Submitted concluded;
  co_await party.agent.submit(conclude, concluded);
}

Task Checkpoints::open_block() {
  // A job that is alive finishes its own restore, and the record is not read without a pause.
  for (const Time until = context_.now + context_.settings.lease;
       context_.job_restoring() && context_.now < until;)
    co_await opening_.agent.pause();
  const BlockState found = context_.era.block;
  const std::uint32_t attempt = context_.unannounced;
  // The node that began it may have died, or only be slow.
  const bool under_way = found.now == Block::restoring || found.now == Block::keeping;
  const Time patience =
      (found == block_ ? block_since_ : context_.now) +
      (under_way ? 1 << std::min(found.tries, most_doublings) : 0) * context_.settings.lease;
  while (context_.era.block == found && context_.now < patience) co_await opening_.agent.pause();
  if (context_.era.block == found) {
    job::Submitted changed;
    const job::Event reopen = job::ReopenBlock{found};
    if (under_way) co_await opening_.agent.submit(reopen, changed);
    // If it is refused, the record has been read.
    const job::Event note = job::NoteChange{attempt};
    if (!under_way || attempt != 0) co_await opening_.agent.submit(note, changed);
    if (context_.unannounced == attempt && record_->runs(attempt)) context_.unannounced = 0;
    const bool left = found.now == Block::restoring || context_.job_restoring();
    if (record_->block == found && left) co_await finish_restore(opening_);
  }
  coherence_.local().retry_stalled();
}

Task Checkpoints::meet(Party& party, Lane lane) {
  if (party.alone) co_return;
  Tally ours = std::exchange(party.tally, std::nullopt).value_or(tally_of(rank_, party.purpose));
  co_await attend(party, ours, lane);
  if (!meetings_.passed(lane)->agreed()) party.answer = {Outcome::invalid};
}

Task Checkpoints::attend(Party& party, Tally& ours, Lane lane) {
  meetings_.meet(std::move(ours), lane);
  if (lane == Lane::calls) users_.met_for_checkpoint();
  while (meetings_.passed(lane) == nullptr) co_await party.agent.pause();
}

Task Checkpoints::poll(Party& party, bool& ready) {
  if (party.alone) co_return;
  Purpose vote = party.purpose;
  vote.part = ready ? 0 : 1;
  Tally ours = tally_of(rank_, vote);
  co_await attend(party, ours, Lane::calls);
  ready = ready && meetings_.passed()->agreed();
}

Task Checkpoints::change(Party& party, const job::Event& event, job::Submitted& result) {
  party.binding = true;
  std::optional<Answer> refused;
  const std::function<bool()> allowed = [&] {
    if (party.alone) refused = refusal_by(*record_, party);
    // Nobody would learn that the restore has undone their writes.
    return !refused && !(party.orphaned && std::holds_alternative<job::OrderLoneRestore>(event));
  };
  co_await party.agent.submit(event, result, &allowed);
  if (refused) party.answer = std::move(*refused);
  // The record has told this node that its attempt is over, and so it will be stopped.
  while (!party.alone && !result.record.runs(context_.attempt)) co_await party.agent.pause();
}

void Checkpoints::drain(Party& party, bool draining) {
  if (std::exchange(party.draining, draining) == draining) return;
  draining ? users_.close_sections() : users_.open_sections();
}

void Checkpoints::freeze(Party& party, bool frozen) {
  if (std::exchange(party.frozen, frozen) == frozen) return;
  frozen ? ++freezes_ : --freezes_;
  coherence_.local().freeze(freezes_ > 0);
  if (freezes_ == 0) users_.thawed();
}

void Checkpoints::let_go(Party& party) {
  const bool held_locks_back = std::exchange(party.under_way, false);
  freeze(party, false);
  if (held_locks_back) users_.open_sections();
}

std::string Checkpoints::describe() const {
  return fmt::format("checkpoint: ranks wait {}, overlapped {}, alone {}, frozen {}, debts paid {}\n",
                     ranks_.agent.busy(), overlapped_.agent.busy(), alone_.size(), freezes_ > 0,
                     coherence_.debts().interval_paid());
}

}  // namespace fdsm
