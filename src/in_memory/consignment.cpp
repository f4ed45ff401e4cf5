#include "in_memory/consignment.h"

#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::size_t other_copies = 2;
constexpr std::size_t most_replacements = 2;
constexpr int leases_shunned = 8;

}  // namespace

void Consignment::start(const Portion& portion, MemoryId kept, std::vector<Piece> pieces) {
  stop();
  state_ = State::under_way;
  heading_ = {.attempt = context_.attempt, .kept = kept, .portion = portion};
  pieces_ = std::move(pieces);
  std::erase_if(shunned_until_, [&](const auto& entry) { return entry.second <= context_.now; });
  for (std::size_t copy = planted("one-holder") ? 1 : 0; copy < other_copies; ++copy) {
    if (const auto holder = next_holder()) transfers_.emplace_back(context_, *holder, portion.pieces);
  }
  advance();
}

void Consignment::stop() {
  state_ = State::none;
  pieces_.clear();
  transfers_.clear();
  failures_ = 0;
  refused_ = false;
}

// Neighbours in the host list tend to fail together, so the copies lie about a third of it apart. All nodes
// go equally far, which gives each as many to hold.
std::optional<NodeId> Consignment::next_holder() const {
  std::vector<NodeId> have{context_.self.node};
  for (const Transfer& transfer : transfers_) have.push_back(transfer.other());
  const std::size_t hosts = context_.hosts.size();
  const std::size_t slots =
      context_.one_machine() ? 1 : std::max<std::size_t>(1, context_.nodes_on_this_machine());
  const std::size_t first =
      raw(context_.self.node) + have.size() * slots * std::max<std::size_t>(1, hosts / slots / 3);

  std::optional<NodeId> best;
  std::pair<std::size_t, std::size_t> least_shared;
  for (std::size_t at = first; at < first + hosts; ++at) {
    const auto node = static_cast<NodeId>(at % hosts);
    const Host host = context_.host(node);
    if (host.retired || host.lost || shunned_until_.contains(node) || std::ranges::count(have, node) != 0)
      continue;
    std::pair<std::size_t, std::size_t> shared;
    for (const NodeId other : have) {
      shared.first +=
          !planted("holders-share-a-machine") && context_.host(other).machine == host.machine ? 1 : 0;
      shared.second +=
          !planted("holders-share-a-machine") && context_.host(other).domain == host.domain ? 1 : 0;
    }
    if (!best || shared < least_shared) std::tie(best, least_shared) = std::pair{node, shared};
  }
  return best;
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

// Its machine has probably gone with it.
void Consignment::replace(std::vector<Transfer>::iterator failed) {
  const NodeId gone = failed->other();
  for (std::size_t at = 0; at < context_.hosts.size(); ++at) {
    const auto node = static_cast<NodeId>(at);
    if (node == gone ||
        (!context_.same_machine(gone) && context_.hosts[at].machine == context_.host(gone).machine))
      shunned_until_[node] = context_.now + leases_shunned * context_.settings.lease;
  }
  transfers_.erase(failed);
  if (const auto holder = failures_++ < most_replacements ? next_holder() : std::nullopt)
    transfers_.emplace_back(context_, *holder, heading_.portion.pieces);
}

void Consignment::on(Peer from, const msg::Deposited& answer) {
  const auto transfer = std::ranges::find(transfers_, from.node, &Transfer::other);
  if (transfer == transfers_.end() || answer.piece.checkpoint != heading_.portion.of.id) return;
  if (!answer.refused) return void(transfer->settle(context_, answer.piece.index));
  refused_ = true;
  replace(transfer);
}

void Consignment::advance() {
  if (state_ != State::under_way) return;
  if (heading_.attempt <= context_.era.ended) return stop();
  for (std::size_t at = 0; at < transfers_.size();) {
    Transfer& transfer = transfers_[at];
    if (transfer.advance(context_, links_, std::bind_front(&Consignment::send, this, transfer.other()))) {
      ++at;
    } else {
      replace(transfers_.begin() + static_cast<std::ptrdiff_t>(at));
    }
  }
  if (!std::ranges::all_of(transfers_, &Transfer::done)) return;
  const State outcome = !transfers_.empty() ? State::copied : refused_ ? State::no_room : State::unheard;
  stop();
  state_ = outcome;
}

}  // namespace fdsm
