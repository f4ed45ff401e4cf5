// Between any node and the keepers of a shard, about its state. Whoever needs an answer asks again.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/version_runs.h"

namespace fdsm::msg {

/// How is the shard? It should have applied `rewind`.
struct Inquire {
  ShardId shard{};
  Rewind rewind;
  Time spread{};  ///< When the call::Spread began that asks, if one does. The keeper then stores the era
                  ///< first.
};

/// From a keeper that is serving.
struct Standing {
  ShardId shard{};
  View view;
  bool mended = false;           ///< Only the steward says so.
  std::vector<Peer> present;     ///< The keepers that it believes healthy.
  Time spread{};                 ///< As in the question.
  std::vector<PageId> copyless;  ///< From the steward, as in Health.
  std::uint32_t skipped = 0;  ///< The restore that was asked about, if the shard is as that would leave it.

  /// The last that it has run or skipped.
  [[nodiscard]] std::uint32_t restore() const { return std::max(view.rewind.number, skipped); }
};

/// To a delegate: inquire of every shard whose number leaves `part` when divided by `parts`.
struct InquireShare {
  Rewind rewind;
  std::uint32_t part = 0;
  std::uint32_t parts = 1;
};

/// From a delegate: these have answered, and have run or skipped that restore.
struct Serving {
  std::uint32_t restore = 0;
  std::vector<ShardId> shards;
};

/// A seat has moved. Tell your column.
struct Announce {
  ShardId shard{};
  View view;
  bool urgent = false;
};

/// From a steward whose reset cannot go on, because of those hosts.
struct Awaiting {
  enum class Kind : std::uint8_t {
    silent,    ///< They have yet to say whether the shard has moved.
    diskless,  ///< These and the forgotten are three of its keepers.
    diverged,  ///< Their records cannot have followed from the others'.
  };
  ShardId shard{};
  std::vector<NodeId> hosts;
  Kind kind = Kind::silent;
};

/// From a steward, to those who wait: three keepers have lost their disks, so no later generation can open.
struct Ended {
  ShardId shard{};
  Generation generation{};
};

/// To a peer whose host list has long differed: the sender's `Host::name`s.
struct HostNames {
  std::vector<std::uint32_t> names;
};

/// Do you know of other keepers of these shards, later than those that were seated by these generations?
struct Seek {
  struct Shard {
    ShardId shard{};
    Generation seating{};
  };
  Time asked_at{};
  std::vector<Shard> shards;
};

struct Found {
  struct Shard {
    ShardId shard{};
    View view;
  };
  Time asked_at{};
  std::vector<Shard> views;
  /// These retired hosts are known to have left each of those shards for good.
  std::vector<NodeId> handovers;
  std::vector<ShardId> handed_over;
  struct Kept {
    ShardId shard{};
    Moves moves;
  };
  std::vector<Kept> kept;
};

/// To the steward. See call::Stocktake.
struct Stocktake {
  ShardId shard{};
  std::uint64_t nonce = 0;
};

struct Stock {
  std::uint64_t nonce = 0;
  SharedBytes pages;
};

/// Which versions make up the pinned checkpoint? See call::ReadPinned.
struct Recollect {
  ShardId shard{};
  View view;
  std::uint64_t nonce = 0;
  Pin pin;
};

/// From a keeper that is serving: the newest of each page that it knows from before that checkpoint.
struct Recollected {
  ShardId shard{};
  std::uint64_t nonce = 0;
  Generation generation{};
  std::vector<VersionRun> versions;
};

using Inquiries = boost::mp11::mp_list<Inquire, Standing, Awaiting, Ended, HostNames, Seek, Found, Stocktake,
                                       Stock, Recollect, Recollected, InquireShare, Serving, Announce>;

}  // namespace fdsm::msg
