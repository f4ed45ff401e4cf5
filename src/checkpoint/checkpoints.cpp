#include "checkpoint/checkpoints.h"

#include <fmt/format.h>

#include <set>

#include "collective/tally.h"

namespace fdsm {
namespace {

using job::JobRecord;

Answer refusal_for_job(const JobRecord& record) {
  return refusal("a job is running (" + record.command.get() +
                 "), and only its ranks may checkpoint or restore");
}

}  // namespace

void Checkpoints::begin(const Membership& membership) {
  stop(ranks_);
  stop(overlapped_);
  stop(noting_);
  const std::set<NodeId> nodes(membership.nodes.begin(), membership.nodes.end());
  rank_ = static_cast<std::uint32_t>(std::ranges::find(membership.nodes, context_.self.node) -
                                     membership.nodes.begin());
  part_ = static_cast<std::uint32_t>(std::distance(nodes.begin(), nodes.find(context_.self.node)));
  parts_ = static_cast<std::uint32_t>(nodes.size());
}

void Checkpoints::start(Tally ours) {
  const Purpose purpose = ours.first.purpose;
  ranks_.tally = std::move(ours);
  launch(ranks_, purpose);
}

std::optional<Answer> Checkpoints::start_alone(ProcessId process, const Purpose& purpose) {
  const auto [entry, fresh] = alone_.try_emplace(process, *this, process);
  if (fresh) launch(entry->second, purpose);
  if (entry->second.purpose == purpose) return std::nullopt;
  return refusal(call_again(entry->second.purpose));
}

void Checkpoints::launch(Party& party, const Purpose& purpose) {
  party.purpose = purpose;
  party.answer = {};
  party.agent.start(carry_out(party));
}

std::optional<Answer> Checkpoints::take_answer(ProcessId process) {
  const auto entry = alone_.find(process);
  if (entry == alone_.end()) return refusal("another thread has made the same call");
  if (entry->second.agent.busy()) return std::nullopt;
  return std::move(alone_.extract(entry).mapped().answer);
}

bool Checkpoints::cancel(ProcessId process) {
  const auto entry = alone_.find(process);
  if (entry != alone_.end() && entry->second.binding) return false;
  forget(process);
  return true;
}

void Checkpoints::forget(ProcessId process) {
  if (auto entry = alone_.extract(process)) stop(entry.mapped());
}

void Checkpoints::stop(Party& party) {
  party.agent.stop();
  party.answer = {Outcome::fenced};
  freeze(party, false);
}

bool Checkpoints::await_commit() {
  if (!overlapped_.agent.busy()) return true;
  if (!std::exchange(hastened_, true)) coherence_.debts().pay_interval(false);
  return false;
}

bool Checkpoints::note_early_use() {
  if (record_.runs(context_.attempt) && record_.uses_block_early) return true;
  if (!noting_.agent.busy())
    noting_.agent.start(change(noting_, [](JobRecord& record) { record.uses_block_early = true; }));
  return false;
}

void Checkpoints::advance() {
  // A debt that was lost has ended the attempt, and must not pass for one that was paid.
  for (Party* party : {&overlapped_, &ranks_, &overlapped_, &noting_}) {
    if (party->agent.busy() && context_.attempt <= context_.era.ended) stop(*party);
    party->agent.advance();
  }
  for (auto& [process, party] : alone_) party.agent.advance();
}

Task Checkpoints::carry_out(Party& party) {
  if (party.alone) {
    co_await party.agent.read_record();
    if (record_.active()) party.answer = refusal_for_job(record_);
  }
  // A commit that came after a restore would name a checkpoint whose versions are gone.
  while (!party.alone && !await_commit()) co_await party.agent.pause();
  if (!party.going()) co_return;
  if (party.purpose.kind == Purpose::Kind::restore) co_return co_await restore(party);
  const bool overlap =
      party.purpose.kind == Purpose::Kind::checkpoint_start && !party.alone && context_.lending();
  co_await take(party, party.purpose.argument, overlap);
}

std::optional<Answer> Checkpoints::refusal_of_checkpoint(const Party& party) const {
  if (context_.era.checkpoint >= job::most_checkpoints)
    return refusal("this cluster has used up its checkpoint numbers; `fdsm dump` it, and load a new one");
  // It would take in a lost page's older bytes, and a restore would then serve them.
  if (context_.era.settled < context_.era.lender && (party.alone || !context_.lending()))
    return refusal("the last job did not finish, and some of its pages may be lost; restore first");
  return std::nullopt;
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

  // Before the meeting, or a faster rank's write could land on a dirty page and carry its stores away.
  freeze(party, true);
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
  freeze(party, false);
}

Task Checkpoints::commit(Party& party, std::uint64_t step, bool lent) {
  while (!coherence_.debts().interval_paid()) co_await party.agent.pause();
  co_await meet(party, Lane::background);
  if (leads(party)) {
    // Versions of the next interval may be left from an attempt that never committed its last checkpoint.
    const std::function<void(JobRecord&)> edit = [step, lent](JobRecord& record) {
      record.checkpoint += lent ? 1 : 2;
      record.step = step;
      record.has_checkpoint = true;
      record.wiping = false;
      record.stalls = 0;
    };
    co_await change(party, edit);
    // The meeting tells only the ranks' nodes. Any other would take its next writes for part of the
    // checkpoint.
    const Call spread = call::Spread{};
    if (party.going() && record_.exclusive % 2 == 0) co_await party.agent.make(spread);
  }
  co_await meet(party, Lane::background);
}

Task Checkpoints::restore(Party& party) {
  bool opened_to_others = false;
  if (leads(party)) {
    const std::function<void(JobRecord&)> announce = [&](JobRecord& record) {
      opened_to_others = record.exclusive % 2 == 0;
      ++record.restore;
      record.restores = record.restores || !party.alone;
      record.set_exclusive(!party.alone);
    };
    co_await change(party, announce);
    const Call spread = call::Spread{};
    if (party.going() && !party.alone && opened_to_others) co_await party.agent.make(spread);
  }
  if (party.going()) co_await meet(party, Lane::calls);
  if (!party.going()) co_return;
  if (!leads(party)) co_await party.agent.read_record();
  users_.forget_locks(party.alone);

  const std::uint32_t number = record_.restore;
  const std::uint32_t lender = party.alone || record_.strict ? 0 : context_.attempt;
  const bool first = !record_.has_checkpoint;
  const std::uint64_t step = first ? 0 : record_.step;
  if (first) co_await take(party, 0, false);
  if (!party.going()) co_return;
  // Even a first restore must tell every shard whose marks its pages will bear.
  if (!first || lender != 0) {
    const Call rewind = call::Restore{
        {number, context_.era.checkpoint, lender}, party.alone ? 0 : part_, party.alone ? 1 : parts_};
    co_await party.agent.make(rewind);
    co_await meet(party, Lane::calls);
  }
  if (leads(party)) {
    const std::function<void(JobRecord&)> conclude = [lender](JobRecord& record) {
      lender != 0 ? void(record.lender = lender) : record.settle();
    };
    co_await change(party, conclude);
  }
  co_await meet(party, Lane::calls);
  if (!party.alone) restore_ = number;
  party.answer.value = step;
}

Task Checkpoints::meet(Party& party, Lane lane) {
  if (party.alone) co_return;
  std::optional<Tally> first = std::exchange(party.tally, std::nullopt);
  meetings_.meet(first ? std::move(*first) : tally_of(rank_, party.purpose), lane);
  if (lane == Lane::calls) users_.met_for_checkpoint();
  while (meetings_.passed(lane) == nullptr) co_await party.agent.pause();
  if (!meetings_.passed(lane)->agreed()) party.answer = {Outcome::invalid};
}

Task Checkpoints::change(Party& party, std::function<void(JobRecord&)> edit) {
  party.binding = true;
  const std::function<bool(JobRecord&)> if_entitled = [&](JobRecord& record) {
    const bool entitled = party.alone ? !record.active() : record.runs(context_.attempt);
    if (entitled) edit(record);
    return entitled;
  };
  bool changed = false;
  co_await party.agent.change_record(if_entitled, changed);
  if (party.alone && !changed) party.answer = refusal_for_job(record_);
  // The record has told this node that its attempt is over, and so it will be stopped.
  while (!party.alone && !changed) co_await party.agent.pause();
}

void Checkpoints::freeze(Party& party, bool frozen) {
  if (std::exchange(party.frozen, frozen) == frozen) return;
  frozen ? ++freezes_ : --freezes_;
  coherence_.local().freeze(freezes_ > 0);
  if (freezes_ == 0) users_.thawed();
}

std::string Checkpoints::describe() const {
  return fmt::format("checkpoint: ranks wait {}, overlapped {}, alone {}, frozen {}, debts paid {}\n",
                     ranks_.agent.busy(), overlapped_.agent.busy(), alone_.size(), freezes_ > 0,
                     coherence_.debts().interval_paid());
}

}  // namespace fdsm
