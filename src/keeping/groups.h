// Hosts form fixed groups of about five, and each shard belongs to one. So three failures seldom meet in a
// shard, and a keeper has few peers to watch.
#pragma once

#include <span>

#include "core/settings.h"

namespace fdsm {

/// Puts the hosts in another order for each shard.
[[nodiscard]] std::uint64_t rendezvous(ShardId shard, NodeId node);

class Groups {
 public:
  /// Unless `grouped`, all are in one.
  Groups(std::span<const Host> founders, bool grouped);

  [[nodiscard]] std::size_t count() const { return rings_.size(); }
  /// Hosts that were added join the groups in turn.
  [[nodiscard]] std::size_t group_of(NodeId node) const;
  /// `writer` is as in View.
  [[nodiscard]] std::size_t group_of(ShardId shard, NodeId writer) const;
  /// Where the shard starts out. Part of the stored format, and so are the founders' domains.
  [[nodiscard]] const Seats& first_seats(ShardId shard) const { return first_[raw(shard) % first_.size()]; }
  /// Who should keep it now: its writer, and others of its group, as far apart as that allows. They are its
  /// first keepers as far as can be, but added hosts get their share. Fewer than five if the group has
  /// shrunk.
  [[nodiscard]] std::vector<NodeId> home(ShardId shard, NodeId writer, std::span<const Host> hosts) const;
  /// Zero if no three of them are closer in the host list than three of one group can be. It grows with the
  /// square of what is lacking, so that the closest three count most.
  [[nodiscard]] int closeness(const Seats& seats) const;

 private:
  /// In the order of the deal, which is that of the host list but for domains.
  [[nodiscard]] std::size_t place_of(NodeId node) const;

  std::vector<std::vector<NodeId>> rings_;  ///< Each group's founders, with one from each domain in turn.
  std::vector<std::size_t> places_;         ///< By founder.
  std::vector<Seats> first_;                ///< As many as there are founders.
};

}  // namespace fdsm
