#include "checkpoint/flushes.h"

#include "keeping/finder.h"

namespace fdsm {

std::uint64_t Flushes::begin_round(std::optional<CallId> call, std::size_t first_host) {
  // A plain count would repeat after a restart, and could then match an answer from before the call.
  const std::uint64_t nonce = scramble(raw(context_.self.incarnation)) + ++started_;
  Round& round = rounds_[nonce] = {call};
  for (std::size_t index = first_host; index < context_.hosts.size(); ++index) {
    if (!context_.hosts[index].lost) round.unanswered.insert(static_cast<NodeId>(index));
  }
  ask_nodes(nonce, round);
  return nonce;
}

void Flushes::start(CallId call, const call::Flush& flush) {
  Round& round = rounds_.at(begin_round(call, 0));
  if (flush.of_those_running) round.gives_up_at = context_.now + context_.lease_over(2);
}

void Flushes::cancel(CallId call) {
  std::erase_if(rounds_, [call](const auto& entry) { return entry.second.call == call; });
}

void Flushes::ask_nodes(std::uint64_t nonce, Round& round) {
  round.asked_at = context_.now;
  for (const NodeId node : round.unanswered)
    links_.post(node, msg::Flush{nonce, static_cast<std::uint32_t>(context_.hosts.size())});
}

void Flushes::ask_keepers(std::uint64_t nonce, Round& round) {
  msg::AnyWriters question{.nonce = nonce, .among = {round.unanswered.begin(), round.unanswered.end()}};
  for (std::uint32_t index = 0; index < context_.layout.shards(); ++index) {
    question.shard = ShardId{index};
    if (finder_.lost(question.shard)) round.clear.insert(question.shard);
    if (round.clear.contains(question.shard)) continue;
    for (const Seat& seat : directory_.view(question.shard).seats) links_.post(seat.node, question);
    finder_.seek(question.shard);
  }
}

void Flushes::tick() {
  for (auto& [nonce, round] : rounds_) {
    if (context_.now - round.asked_at < repeat_after(context_.lease_over(6), context_.layout.shards()))
      continue;
    // One that is only slow will answer for itself.
    const bool hopeless = std::ranges::none_of(
        round.unanswered, [&](NodeId node) { return links_.answered_since(node, round.asked_at); });
    if (hopeless) ask_keepers(nonce, round);
    if (round.gives_up_at && !hopeless) round.gives_up_at = context_.now + context_.lease_over(2);
    if (round.gives_up_at && context_.now >= *round.gives_up_at) round.unanswered.clear();
    ask_nodes(nonce, round);
    for (const NodeId node : round.unanswered) {
      links_.keep_in_touch(node);
      links_.ping(node);
    }
  }
}

void Flushes::on(Peer from, const msg::Flushed& flushed) {
  const auto round = rounds_.find(flushed.nonce);
  if (round == rounds_.end() || round->second.unanswered.erase(from.node) == 0) return;
  // Writes wait meanwhile, and have paid for those nodes' failure already.
  const std::set<NodeId>& left = round->second.unanswered;
  const auto silent = [&](NodeId node) { return links_.silent(links_.peer(node)); };
  if (!left.empty() && std::ranges::all_of(left, silent)) ask_keepers(flushed.nonce, round->second);
}

// A writer has registered with three keepers, and stays with them until it has released, or a reset has
// dealt with its stores. One that registers later hears the era from one of these three, even if they
// restart.
void Flushes::on(Peer from, const msg::NoWriters& answer) {
  const auto round = rounds_.find(answer.nonce);
  if (round == rounds_.end()) return;
  std::set<NodeId>& witnesses = round->second.witnesses[{answer.shard, answer.view.generation}];
  witnesses.insert(from.node);
  if (witnesses.size() >= quorum) round->second.clear.insert(answer.shard);
  directory_.learn(answer.shard, answer.view);
}

std::vector<CallId> Flushes::take_finished() {
  std::vector<CallId> calls;
  std::erase_if(rounds_, [&](const auto& entry) {
    const Round& round = entry.second;
    const bool finished = round.unanswered.empty() || round.clear.size() == context_.layout.shards();
    if (finished && round.call) calls.push_back(*round.call);
    return finished;
  });
  return calls;
}

void Flushes::on(Peer from, const msg::Flush& flush) {
  const auto [duty, fresh] = duties_.try_emplace({from.node, flush.nonce});
  if (!fresh) return;
  duty->second.stores = coherence_.frames().save_all();
  duty->second.next_bundle = coherence_.local().next_bundle_number();
  if (context_.just_restored()) duty->second.backlog.emplace(context_, coherence_.table());
  if (flush.listed < context_.hosts.size()) duty->second.round = begin_round(std::nullopt, flush.listed);
}

void Flushes::answer_those_done() {
  for (auto& [asker, duty] : duties_) {
    if (duty.backlog && (!context_.just_restored() || duty.backlog->is_served())) duty.backlog.reset();
  }
  std::erase_if(duties_, [&](const auto& entry) {
    const auto& [asker, duty] = entry;
    const bool done = !duty.backlog && coherence_.frames().saved(duty.stores) &&
                      coherence_.local().bundles_settled() >= duty.next_bundle &&
                      !(duty.round && rounds_.contains(*duty.round));
    if (done) links_.post(asker.first, msg::Flushed{asker.second});
    return done;
  });
}

void Flushes::on(Peer from, const msg::AnyWriters& question) {
  const View& view = directory_.view(question.shard);
  if (!keeper_.serving(question.shard)) return links_.post(from.node, msg::Opened{question.shard, view});
  const bool any = std::ranges::any_of(keeper_.find(question.shard)->tenants, [&](const auto& entry) {
    const auto& [tenant, registration] = entry;
    return registration.writer && registration.state != Registration::State::released &&
           std::ranges::count(question.among, tenant.node) != 0;
  });
  if (!any)
    keeper_.witness_era(question.shard, from.node, msg::NoWriters{question.shard, question.nonce, view});
}

}  // namespace fdsm
