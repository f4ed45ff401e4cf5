#include "checkpoint/lone_calls.h"

#include "collective/tally.h"
#include "core/planted.h"
#include "record/events.h"

namespace fdsm {

void LoneCalls::hear_of_check(Lone& lone, const call::Checkpoint& call) {
  const bool is_same = lone.call.purpose == call.purpose;
  if (is_same && lone.question == Lone::Question::put && call.checks != 0) {
    lone.question = Lone::Question::none;
    lone.call.copies = call.copies;
    return lone.advance();
  }
  // The process has given up without hearing the question. Nothing has been committed.
  lone.question = Lone::Question::due;
  if (!is_same || call.anew || lone.stored) forget(lone.process);
}

std::optional<Answer> LoneCalls::start(ProcessId process, const call::Checkpoint& call) {
  if (const auto old = calls_.find(process);
      old != calls_.end() && old->second.question != Lone::Question::none)
    hear_of_check(old->second, call);
  if (const auto old = calls_.find(process);
      old != calls_.end() && old->second.caller != Lone::Caller::waits && !old->second.busy()) {
    const Era& era = context_.era;
    const Milestones& reached = old->second.reached;
    if ((call.anew && !planted("repeat-takes-up-outdated-call")) || old->second.stored ||
        era.checkpoint > reached.checkpoint || era.arrangement.restores > reached.restore)
      calls_.erase(old);
  }
  const auto [entry, fresh] = calls_.try_emplace(process, parts_, process);
  Lone& lone = entry->second;
  if (fresh) launch(lone, call);
  if (lone.call.purpose != call.purpose) return refusal(call_again(lone.call.purpose));
  const bool repeats = std::exchange(lone.caller, Lone::Caller::waits) != Lone::Caller::waits;
  if (!planted("repeat-takes-up-outdated-call") && repeats && (call.anew || lone.stored))
    lone.outdated_by = call;
  return std::nullopt;
}

void LoneCalls::launch(Lone& lone, const call::Checkpoint& call) {
  lone.call = call;
  lone.answer = {};
  lone.binding = lone.stored = false;
  lone.enter(Procedure::Phase::called);
  users_.watch_stores(lone.process);
  lone.start(carry_out(lone));
}

std::optional<Answer> LoneCalls::take_answer(ProcessId process) {
  const auto entry = calls_.find(process);
  if (entry == calls_.end()) return refusal("another thread has made the same call");
  Lone& lone = entry->second;
  if (lone.question == Lone::Question::due) {
    lone.question = Lone::Question::put;
    lone.left_at = context_.now;
    return Answer{.value = call::Checkpoint::check_copies};
  }
  if (lone.busy()) return std::nullopt;
  if (const auto repeat = std::exchange(lone.outdated_by, std::nullopt); repeat && lone.going()) {
    launch(lone, *repeat);
    return std::nullopt;
  }
  return std::move(calls_.extract(entry).mapped().answer);
}

void LoneCalls::note_store(const std::function<bool(ProcessId)>& concerns) {
  for (auto& [process, lone] : calls_) lone.stored = lone.stored || concerns(process);
}

bool LoneCalls::cancel(ProcessId process) {
  const auto entry = calls_.find(process);
  // With a node away, the flush outlasts a short timeout, and each repeat of the call would begin it anew.
  if (entry != calls_.end() && entry->second.binding) {
    entry->second.caller = Lone::Caller::may_return;
    entry->second.left_at = context_.now;
    return false;
  }
  forget(process);
  return true;
}

void LoneCalls::forget(ProcessId process) {
  const auto entry = calls_.find(process);
  if (entry == calls_.end()) return;
  Lone& lone = entry->second;
  lone.caller = Lone::Caller::gone;
  // Whoever writes next calls a checkpoint off, or learns that it was committed.
  if (lone.binding && lone.restores()) return;
  lone.abort();
  calls_.erase(entry);
}

bool LoneCalls::checkpoints_for(ProcessId process) const {
  const auto entry = calls_.find(process);
  return entry != calls_.end() && !entry->second.restores() &&
         entry->second.phase() != Procedure::Phase::over;
}

bool LoneCalls::restores_for(ProcessId process) const {
  const auto entry = calls_.find(process);
  return entry != calls_.end() && entry->second.restores() && entry->second.busy();
}

void LoneCalls::advance() {
  for (auto next = calls_.begin(); next != calls_.end();) {
    const Lone& lone = next++->second;
    // A checkpoint that nobody asks about any longer must not hold back the node's stores for ever.
    const bool checks = lone.question == Lone::Question::put;
    const int doublings =
        checks ? static_cast<int>(std::min<std::uint32_t>(lone.call.checks, most_doublings_of_a_wait)) : 0;
    if (lone.phase() == Procedure::Phase::frozen && (checks || lone.caller == Lone::Caller::may_return) &&
        context_.now >= lone.left_at + (3 << doublings) * context_.lease_over(2))
      forget(lone.process);
  }
  for (auto& [process, lone] : calls_) lone.advance();
  std::erase_if(calls_, [](const auto& entry) {
    return entry.second.caller == Lone::Caller::gone && !entry.second.busy();
  });
}

Task LoneCalls::carry_out(Lone& lone) {
  if (users_.loads(lone.process)) lone.load = context_.era.block;
  co_await lone.read_record();
  if (!lone.call.only_then) lone.call.follows = record_.milestones();
  if (auto refused = refusal_of(lone)) lone.answer = std::move(*refused);
  if (lone.going() && lone.restores()) co_await let_others_in(lone);
  if (lone.going() && lone.restores()) co_await restore(lone);
  if (lone.going() && !lone.restores() && lone.has_a_number_left()) co_await take(lone);
  lone.enter(Procedure::Phase::over);
  lone.reached = record_.milestones();
  // Nothing has come of it, so a call that is made again starts afresh.
  if (lone.caller == Lone::Caller::may_return && !lone.going()) lone.caller = Lone::Caller::gone;
}

std::optional<Answer> LoneCalls::refusal_of(const Lone& lone) const {
  if (record_.active())
    return refusal("a job is running (" + record_.command.get() +
                   "), and only its ranks may checkpoint or restore");
  // A checkpoint outlives its caller, and would give the load's step to whatever the block holds by then.
  if (lone.load && record_.block != *lone.load) return refusal("the block has been taken from this load");
  const bool given_up = !lone.restores() && lone.caller != Lone::Caller::waits;
  if (record_.milestones() != lone.call.follows && (lone.call.only_then || given_up))
    return refusal("a job, a checkpoint or a restore has come first");
  if (record_.loading() && users_.loads(lone.process)) return std::nullopt;
  const std::string_view why =
      why_not(lone.restores() ? BlockUse::restore : BlockUse::checkpoint, record_.block.now);
  return why.empty() ? std::nullopt : std::optional{refusal(std::string{why})};
}

Task LoneCalls::take(Lone& lone) {
  lone.enter(Procedure::Phase::draining);
  while (users_.use_locks(lone.process)) co_await lone.pause();
  // Checkpoints that overlap would never let the node write. Those that come during one wait for its end and
  // for the writes that it has held up, and then go together.
  LocalWork& local = parts_.coherence.local();
  for (const Time last = local.thawed_at(); local.frozen() && local.thawed_at() == last;)
    co_await lone.pause();
  while (!local.frozen() && context_.now < local.thawed_at() + context_.lease_over(2) && local.catching_up())
    co_await lone.pause();

  co_await lone.cut(Procedure::Saving::unlent);
  co_await lone.replicate(Procedure::Saving::unlent);
  job::Commit commit{.step = lone.call.purpose.argument,
                     .by_restorer = last_restorer_ == lone.process,
                     .way_back = lone.call.way_back};
  const Procedure::Change if_allowed = std::bind_front(&LoneCalls::change, this, std::ref(lone));
  const Procedure::Check check = [&] { return await_check(lone); };
  co_await lone.commit(commit, /*others_write=*/true, if_allowed, check);
}

Task LoneCalls::await_check(Lone& lone) {
  if (lone.call.copies != call::Checkpoint::Copies::none) lone.question = Lone::Question::due;
  while (lone.question != Lone::Question::none) co_await lone.pause();
  if (lone.call.copies == call::Checkpoint::Copies::flawed)
    lone.answer = refusal("no checkpoint was taken: something has written to the block's end");
}

// In a row of restores, other nodes would hear of each closing and of no opening.
Task LoneCalls::let_others_in(Lone& lone) const {
  if (record_.block.now == Block::restoring) co_await lone.finish_restore();
  const Call flush = call::Flush{.of_those_running = true};
  if (context_.just_restored()) co_await lone.make(flush);
}

// Every node hears that the block is closed before any shard hears of the restore. So whoever finds it
// unfinished can call it off, or finish it, and undoes no write that was acknowledged since.
Task LoneCalls::restore(Lone& lone) {
  job::Submitted closed;
  job::Submitted ordered;
  BlockState closing;
  const Call flush = call::Flush{};
  std::uint8_t tries = 0;
  do {
    const job::Event close = job::CloseBlock{0, Block::restoring, tries};
    co_await change(lone, close, closed);
    if (closed.applied) closing = closed.record.block;
    if (lone.going() && closing.now != Block::held) co_await lone.make(flush);
    if (lone.going() && !record_.has_checkpoint) {
      users_.forget_locks(lone.process);
      while (users_.forgetting_locks()) co_await lone.pause();
    }
    const job::Event order = job::OrderLoneRestore{closing};
    if (lone.going()) co_await change(lone, order, ordered);
    const bool too_slow = record_.restore == closed.record.restore;
    if (too_slow && tries < most_doublings_of_a_wait) ++tries;
    // The winner's next restore may join this one's next closing, and then neither would have made way.
    if (lone.going() && !ordered.applied && !too_slow) co_await let_others_in(lone);
  } while (lone.going() && !ordered.applied && lone.caller == Lone::Caller::waits);

  if (lone.going() && ordered.applied) {
    lone.answer.value = ordered.record.step;
    last_restorer_ = lone.process;
    users_.forget_locks(lone.process);
    co_await lone.finish_restore();
    co_return users_.stores_given_up(lone.process);
  }
  const job::Event call_off = job::ReopenBlock{closing};
  co_await lone.submit(call_off, closed);
  // Nothing has come of it, so a call that is made again starts afresh.
  if (lone.going() && lone.caller == Lone::Caller::waits) co_return co_await restore(lone);
  if (lone.going()) lone.caller = Lone::Caller::gone;
}

Task LoneCalls::change(Lone& lone, const job::Event& event, job::Submitted& result) {
  lone.binding = true;
  // Another's restore may have undone the caller's stores. One that comes after the closing makes the commit
  // fail.
  while (!lone.restores()) {
    const Fate fate = users_.fate_of_stores(lone.process);
    if (fate == Fate::kept) break;
    if (fate == Fate::undone) co_return void(lone.answer = {Outcome::fenced});
    co_await lone.pause();
  }
  std::optional<Answer> refused;
  const std::function<bool()> allowed = [&] {
    refused = refusal_of(lone);
    // Nobody would learn that the restore has undone their writes.
    return !refused &&
           !(lone.caller == Lone::Caller::gone && std::holds_alternative<job::OrderLoneRestore>(event));
  };
  co_await lone.submit(event, result, &allowed);
  if (refused) co_return void(lone.answer = std::move(*refused));
  if (!result.applied && std::holds_alternative<job::Commit>(event)) co_await lone.finish_restore();
}

}  // namespace fdsm
