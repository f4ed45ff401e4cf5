// Watches the wire and the disks from outside, and so knows who keeps what without asking any engine.
#pragma once

#include <set>

#include "core/layout.h"
#include "core/messages.h"
#include "world/words.h"
#include "world/world.h"

namespace fdsm::sim {

class Witness {
 public:
  explicit Witness(World& world) : world_(world) {}

  void sent(const Batch& batch);

  void sealed(ShardId shard, Generation generation);
  void recorded(NodeId node, ShardId shard, const Record& record);
  void made_durable(NodeId node, const PageVersion& saved, const SharedBytes& bytes);

  /// The newest view that has opened.
  [[nodiscard]] View view(ShardId shard) const;
  /// The incarnation has caught up, and holds a seat in that view and in any that may yet replace it.
  [[nodiscard]] bool caught_up(ShardId shard, Peer keeper) const;
  /// The newest generation that a keeper has sealed for.
  [[nodiscard]] Generation newest_seal(ShardId shard) const;
  /// A view after `after`, and up to `through`, has been recorded without the node.
  [[nodiscard]] bool unseated(ShardId shard, NodeId node, Generation after, Generation through) const;
  /// How many seats they have in the newest view that has opened, or in one that may yet replace it.
  [[nodiscard]] std::size_t most_seats(ShardId shard, const std::set<NodeId>& nodes) const;
  /// The versions of the newest record that has opened, and those that have reached three disks since.
  [[nodiscard]] std::vector<PageVersion> saved(ShardId shard, const Layout& layout) const;
  /// That keeper has dropped the version for a restore after which its shard has yet to open.
  [[nodiscard]] bool undone_at(NodeId node, const PageVersion& saved, const Layout& layout) const;
  /// How many disks have ever durably held a version in which the word satisfies `shows_write`.
  [[nodiscard]] std::size_t disks_with(Address address,
                                       const std::function<bool(std::uint64_t)>& shows_write) const;

 private:
  struct Shard {
    View opened;
    Generation sealed{};
    std::map<NodeId, Rewind> restores;  ///< The last that each keeper has recorded.
    std::map<Generation, Seats> proposed;
    std::map<Generation, std::vector<PageVersion>> chosen;
    std::map<Incarnation, Generation> admitted;
  };

  void learn(const Batch& batch, const Message& message);

  World& world_;
  std::map<ShardId, Shard> shards_;
  std::map<std::tuple<PageId, Generation, std::uint64_t>, std::pair<Peer, Peer>> grants_;
  std::map<PageId, std::vector<std::pair<NodeId, SharedBytes>>> durable_;
  std::map<PageVersion, std::set<NodeId>> reached_;
};

}  // namespace fdsm::sim
