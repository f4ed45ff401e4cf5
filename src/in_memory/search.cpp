#include "in_memory/search.h"

#include <cstring>

#include "core/planted.h"

namespace fdsm {

std::vector<std::byte> Find::bytes() const {
  std::vector<std::byte> all(size_for(sources.size()));
  std::memcpy(all.data(), &checkpoint, sizeof checkpoint);
  std::memcpy(all.data() + sizeof checkpoint, sources.data(), all.size() - sizeof checkpoint);
  return all;
}

Find Find::from(std::span<const std::byte> bytes) {
  Find find{.sources = std::vector<Source>((bytes.size() - sizeof checkpoint) / sizeof(Source))};
  std::memcpy(static_cast<void*>(&find.checkpoint), bytes.data(), sizeof checkpoint);
  std::memcpy(static_cast<void*>(find.sources.data()), bytes.data() + sizeof checkpoint,
              find.sources.size() * sizeof(Source));
  return find;
}

void Search::start(std::function<bool(const MemoryCheckpoint&)> wanted, std::size_t ranks) {
  stop();
  wanted_ = std::move(wanted);
  ranks_ = ranks;
  nonce_ = context_.random();
  began_ = context_.now;
  for (std::size_t node = 0; node < context_.hosts.size(); ++node) {
    if (!context_.hosts[node].lost) silent_.insert(static_cast<NodeId>(node));
  }
  ask();
}

void Search::stop() {
  silent_.clear();
  seen_.clear();
}

void Search::ask() {
  asked_at_ = context_.now;
  for (const NodeId node : silent_) links_.post(node, msg::Census{nonce_});
}

void Search::tick() {
  if (!silent_.empty() && context_.now - asked_at_ >= context_.lease_over(8) + 2 * context_.round_trip) ask();
}

void Search::on(Peer from, const msg::Holding& holding) {
  if (holding.nonce != nonce_ || silent_.erase(from.node) == 0) return;
  for (const Portion& portion : holding.portions) {
    if (portion.rank >= ranks_ || !wanted_(portion.of)) continue;
    Find& find = seen_[portion.of.id];
    if (portion.of.unsynced >= find.checkpoint.unsynced) find.checkpoint = portion.of;
    find.sources.resize(ranks_);
    Source& source = find.sources[portion.rank];
    source.pieces = portion.pieces;
    if (source.count < Source::most_holders) source.holders.at(source.count++) = from.node;
  }
}

// Each portion is in three places, so two may stay silent.
bool Search::done() {
  std::set<std::uint32_t> places;
  const bool one_machine = context_.one_machine();
  for (const NodeId node : silent_) {
    if (!context_.host(node).retired) places.insert(one_machine ? raw(node) : context_.host(node).machine);
  }
  const Duration brief = context_.lease_over(32) + 2 * context_.round_trip;
  const Time until = began_ + (places.size() <= 2 ? brief : brief + context_.lease_over(2) + context_.grace);
  if (silent_.empty() || context_.now >= until) return true;
  context_.wake_at(until);
  return false;
}

std::optional<Find> Search::take_newest() {
  while (!seen_.empty()) {
    Find find = std::move(seen_.extract(std::prev(seen_.end())).mapped());
    const auto found = std::ranges::count_if(find.sources, [](const Source& one) { return one.count != 0; });
    if (found == find.checkpoint.portions || planted("portion-missing")) return find;
  }
  return std::nullopt;
}

}  // namespace fdsm
