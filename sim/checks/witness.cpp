#include "checks/witness.h"

#include <algorithm>

#include "core/messages/runs.h"

namespace fdsm::sim {

void Witness::sent(const Batch& batch) {
  for (const Message& message : batch.casual) learn(batch, message);
  const auto granted = [&](Subject subject, std::uint64_t epoch) {
    const std::pair handoff{batch.from, batch.to};
    const auto first = grants_.try_emplace({subject.page, subject.generation, epoch}, handoff).first;
    world_.require(first->second == handoff, "ownership: epoch {} of page {} was granted twice", epoch,
                   raw(subject.page));
  };
  for (const Message& message : batch.numbered) {
    if (const auto* grant = std::get_if<msg::Grant>(&message))
      msg::expand(*grant, [&](const msg::Grant& single) { granted(single.subject, single.epoch); });
    if (const auto* regained = std::get_if<msg::Regained>(&message)) {
      for (const VersionRun& run : regained->versions)
        run.for_each([&](PageId page) { granted({page, regained->subject.generation}, 1); });
    }
  }
}

void Witness::learn(const Batch& batch, const Message& message) {
  const Peer sender = batch.from;
  const auto admit = [&](ShardId shard, Generation generation) {
    Generation& admitted = shards_[shard].admitted[sender.incarnation];
    admitted = std::max(admitted, generation);
  };
  if (const auto* open = std::get_if<msg::Open>(&message)) {
    View& opened = shards_[open->shard].opened;
    if (open->view.generation > opened.generation) opened = open->view;
    // A steward whose disk has failed admits the others, and passes itself over.
    if (batch.keeping && std::ranges::count(open->admitted, sender.incarnation) != 0)
      admit(open->shard, open->view.generation);
  } else if (const auto* accepted = std::get_if<msg::Accepted>(&message);
             accepted != nullptr && accepted->counts) {
    admit(accepted->shard, accepted->generation);
  } else if (const auto* registered = std::get_if<msg::Registered>(&message)) {
    admit(registered->shard, registered->view.generation);
  }
}

void Witness::sealed(ShardId shard, Generation generation) {
  Generation& newest = shards_[shard].sealed;
  newest = std::max(newest, generation);
}

void Witness::recorded(NodeId node, ShardId shard, const Record& record) {
  shards_[shard].proposed[record.view.generation] = record.view.seats;
  Rewind& restore = shards_[shard].restores[node];
  if (record.view.rewind.number > restore.number) restore = record.view.rewind;
  // A farewell has the same view, and lists nothing.
  shards_[shard].chosen.try_emplace(record.view.generation, record.versions);
}

void Witness::made_durable(NodeId node, const PageVersion& saved, const SharedBytes& bytes) {
  durable_[saved.page].emplace_back(node, bytes);
  reached_[saved].insert(node);
}

std::vector<PageVersion> Witness::saved(ShardId shard, const Layout& layout) const {
  const Generation generation = view(shard).generation;
  std::vector<PageVersion> versions = shards_.at(shard).chosen.at(generation);
  for (const auto& [one, nodes] : reached_) {
    if (layout.shard_of(one.page) == shard && one.version.generation == generation && nodes.size() >= quorum)
      versions.push_back(one);
  }
  return versions;
}

bool Witness::undone_at(NodeId node, const PageVersion& saved, const Layout& layout) const {
  const Shard& shard = shards_.at(layout.shard_of(saved.page));
  const auto restore = shard.restores.find(node);
  const bool locks = layout.holds_program_locks(saved.page);
  return restore != shard.restores.end() && restore->second.number > shard.opened.rewind.number &&
         (locks || layout.in_block(saved.page)) && saved.version.interval >= restore->second.checkpoint;
}

View Witness::view(ShardId shard) const {
  const auto known = shards_.find(shard);
  return known == shards_.end() ? View{} : known->second.opened;
}

bool Witness::caught_up(ShardId id, Peer keeper) const {
  const auto known = shards_.find(id);
  if (known == shards_.end()) return false;
  const Shard& shard = known->second;
  const auto admitted = shard.admitted.find(keeper.incarnation);
  if (admitted == shard.admitted.end()) return false;
  return std::all_of(shard.proposed.lower_bound(shard.opened.generation), shard.proposed.end(),
                     [&](const auto& entry) {
                       return std::ranges::any_of(entry.second, [&](const Seat& seat) {
                         return seat.node == keeper.node && seat.since <= admitted->second;
                       });
                     });
}

std::size_t Witness::most_seats(ShardId shard, const std::set<NodeId>& nodes) const {
  std::ptrdiff_t most = 0;
  for (const auto& [generation, seats] : shards_.at(shard).proposed) {
    if (generation < view(shard).generation) continue;
    most = std::max(
        most, std::ranges::count_if(seats, [&](const Seat& seat) { return nodes.contains(seat.node); }));
  }
  return most;
}

Generation Witness::newest_seal(ShardId shard) const { return shards_.at(shard).sealed; }

bool Witness::unseated(ShardId shard, NodeId node, Generation after, Generation through) const {
  return std::ranges::any_of(shards_.at(shard).proposed, [&](const auto& entry) {
    const auto& [generation, seats] = entry;
    return generation > after && generation <= through && std::ranges::count(seats, node, &Seat::node) == 0;
  });
}

std::size_t Witness::disks_with(Address address,
                                const std::function<bool(std::uint64_t)>& shows_write) const {
  const auto versions = durable_.find(address.page);
  if (versions == durable_.end()) return 0;
  std::set<NodeId> disks;
  for (const auto& [node, bytes] : versions->second) {
    if (shows_write(word_of(bytes, address.word))) disks.insert(node);
  }
  return disks.size();
}

}  // namespace fdsm::sim
