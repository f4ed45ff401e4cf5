#include "in_memory/consignment.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// If so many nodes have no room, the others have none either.
constexpr std::size_t most_refusals = 4;
/// If so many are slow, this node's own link is.
constexpr std::size_t most_stragglers = 2;
constexpr int leases_shunned = 8;
constexpr int most_doublings_of_a_shun = 6;

std::size_t other_copies() { return planted("one-holder") ? 1 : 2; }

}  // namespace

void Consignment::start(const Portion& portion, MemoryId kept, std::vector<Piece> pieces) {
  stop();
  state_ = State::under_way;
  heading_ = {.attempt = context_.attempt, .kept = kept, .portion = portion};
  pieces_ = std::move(pieces);
  advance();
}

void Consignment::stop() {
  end(State::none);
  holders_.clear();
  given_up_.clear();
  refusals_ = stragglers_ = 0;
  overdue_ = false;
}

void Consignment::end(State outcome) {
  state_ = outcome;
  pieces_.clear();
}

// Neighbours in the host list tend to fail together, so the copies lie about a third of it apart. All nodes
// go equally far, which gives each as many to hold.
std::optional<std::pair<NodeId, Consignment::Fitness>> Consignment::next_holder() const {
  std::vector<NodeId> have{context_.self.node};
  for (const Holder& holder : holders_) have.push_back(holder.node());
  const std::size_t hosts = context_.hosts.size();
  const std::size_t slots =
      context_.one_machine() ? 1 : std::max<std::size_t>(1, context_.nodes_on_this_machine());
  const std::size_t first =
      raw(context_.self.node) + have.size() * slots * std::max<std::size_t>(1, hosts / slots / 3);

  std::optional<std::pair<NodeId, Fitness>> best;
  for (std::size_t at = first; at < first + hosts; ++at) {
    const auto node = static_cast<NodeId>(at % hosts);
    const Host host = context_.host(node);
    if (host.retired || host.lost || std::ranges::count(have, node) != 0 ||
        std::ranges::any_of(given_up_, [&](NodeId gone) { return goes_with(node, gone); }))
      continue;
    const auto shun = shunned_.find(node);
    Fitness fitness{.suspect = links_.silent(links_.peer(node)) ||
                               (shun != shunned_.end() && context_.now < shun->second.until)};
    for (const NodeId other : have) {
      if (planted("holders-share-a-machine")) break;
      fitness.shared_machines += context_.host(other).machine == host.machine ? 1 : 0;
      fitness.shared_domains += context_.host(other).domain == host.domain ? 1 : 0;
    }
    // A whole rack may be away.
    for (const NodeId gone : given_up_)
      fitness.shared_domains += context_.host(gone).domain == host.domain ? 1 : 0;
    if (!best || fitness < best->second) best = {node, fitness};
  }
  return best;
}

Consignment::Holder Consignment::holder_at(NodeId node) const {
  return {{context_, node, heading_.portion.pieces}, context_.now};
}

void Consignment::add_holders() {
  if (planted("lost-holders-stay-lost") && given_up_.size() > 2) return;
  while (holders_.size() < other_copies() && refusals_ < most_refusals) {
    const auto next = next_holder();
    if (!next) return;
    holders_.push_back(holder_at(next->first));
    context_.wake_at(context_.now);
  }
}

bool Consignment::send(NodeId to, std::uint32_t index) {
  const bool crosses = !context_.same_machine(to);
  if (crosses && links_.room_for_bulk() == 0) return false;
  msg::Deposit deposit = heading_;
  deposit.index = index;
  deposit.extent = pieces_[index].extent;
  deposit.checksum = pieces_[index].checksum;
  crosses ? links_.post_bulk(to, std::move(deposit)) : links_.post(to, std::move(deposit));
  return true;
}

// What ails a node elsewhere probably ails its machine.
bool Consignment::goes_with(NodeId node, NodeId other) const {
  return node == other ||
         (!context_.same_machine(other) && context_.host(node).machine == context_.host(other).machine);
}

void Consignment::shun(NodeId node) {
  const int doublings = shunned_[node].doublings;
  const Shun next{context_.now + (leases_shunned << doublings) * context_.settings.lease,
                  std::min(doublings + 1, most_doublings_of_a_shun)};
  for (std::size_t at = 0; at < context_.hosts.size(); ++at) {
    if (goes_with(static_cast<NodeId>(at), node)) shunned_[static_cast<NodeId>(at)] = next;
  }
}

Consignment::Holders::iterator Consignment::give_up(Holders::iterator holder) {
  shun(given_up_.emplace_back(holder->node()));
  return holders_.erase(holder);
}

void Consignment::note_overdue() {
  overdue_ = true;
  for (const Holder& holder : holders_) {
    if (holder.ended == never) shun(holder.node());
  }
}

// Only a holder on another machine shows how quickly the portion can leave this one.
void Consignment::replace_straggler() {
  const auto [quick, slow] = std::ranges::minmax_element(holders_, {}, &Holder::ended);
  if (holders_.empty() || quick->ended == never || slow->ended != never || stragglers_ >= most_stragglers ||
      context_.same_machine(quick->node()) || planted("slow-holder-kept"))
    return;
  const Time due = slow->began + 2 * (quick->ended - quick->began) + context_.lease_over(4) + context_.grace;
  if (context_.now < due) return context_.wake_at(due);
  const auto next = next_holder();
  const bool is_sound = next && !next->second.suspect && next->second.shared_machines == 0;
  stragglers_ = is_sound ? stragglers_ + 1 : most_stragglers;
  if (is_sound) give_up(slow);
}

void Consignment::on(Peer from, const msg::Deposited& answer) {
  if (state_ == State::none || failed() || answer.piece.checkpoint != heading_.portion.of.id ||
      answer.piece.rank != heading_.portion.rank)
    return;
  const auto holder = std::ranges::find(holders_, from.node, &Holder::node);
  const bool is_holder = holder != holders_.end();
  if (answer.refused && (is_holder ? state_ == State::copied : from.node == context_.self.node))
    return end(State::no_room);
  if (!is_holder || state_ != State::under_way || from.incarnation < holder->incarnation) return;
  if (answer.refused) {
    ++refusals_;
    return void(give_up(holder));
  }
  // It has lost the earlier pieces.
  if (holder->incarnation != Incarnation{} && holder->incarnation != from.incarnation &&
      !planted("restarted-holder-counts"))
    *holder = holder_at(from.node);
  holder->incarnation = from.incarnation;
  if (holder->transfer.settle(context_, answer.piece.index) && holder->transfer.done())
    holder->ended = context_.now;
}

void Consignment::advance() {
  if (state_ == State::none) return;
  if (heading_.attempt <= context_.era.ended || heading_.portion.of.base < context_.era.checkpoint)
    return stop();
  if (state_ != State::under_way) return;
  replace_straggler();
  add_holders();
  for (auto holder = holders_.begin(); holder != holders_.end();) {
    const auto send_there = std::bind_front(&Consignment::send, this, holder->node());
    holder = holder->transfer.advance(context_, links_, send_there) ? std::next(holder) : give_up(holder);
  }
  add_holders();
  if (std::ranges::count(holders_, never, &Holder::ended) != 0) return;
  if (holders_.size() < other_copies() && (holders_.empty() || !planted("one-holder-counts-as-two")))
    return end(refusals_ != 0 ? State::no_room : State::unheard);
  if (!overdue_) {
    for (const Holder& holder : holders_) shunned_.erase(holder.node());
  }
  end(State::copied);
}

}  // namespace fdsm
