// Between a tenant and a keeper, about its lease. These may be lost, repeated or overtaken.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/types.h"

namespace fdsm {

/// One registration of a node in a shard. A node discards its copies before it takes a new number.
struct Tenant {
  Peer peer;
  std::uint64_t number = 0;
  auto operator<=>(const Tenant&) const = default;
};

namespace msg {

struct Register {
  ShardId shard{};
  View view;  ///< The newest that the tenant knows.
  std::uint64_t number = 0;
  bool bound = false;  ///< The tenancy belongs to that view's generation, and can join no other.
  bool writer = false;
  std::uint32_t attempt = 0;  ///< Of the ranks that may store under this tenancy.
  bool seeks_seat = false;    ///< It would be one of the keepers, if the shard is still empty.
};

struct Registered {
  ShardId shard{};
  View view;
  std::uint64_t number = 0;
  bool accepted = false;  ///< Otherwise this number is over for good.
  bool writer = false;
  std::uint32_t attempt = 0;
  std::uint64_t session = 0;
};

/// The sender knows of a newer view than the receiver seems to.
struct Opened {
  ShardId shard{};
  View view;
};

struct Listed {
  ShardId shard{};
  Generation generation{};  ///< Zero for none.
};

/// From a reader that goes by the keeper's list, and does not register.
struct Subscribe {
  std::uint64_t number = 0;  ///< Rises after each end.
  bool ends = false;         ///< The sender reads nothing by that list any more.
  /// The list that the sender has. Of the shards that had left it by then, it may still read only the `held`.
  Incarnation keeper{};
  std::uint64_t edition = 0;
  std::vector<ShardId> held;
  std::vector<Listed>
      wanted;  ///< With the last generation that it knows to have opened. These get an answer.
};

/// How the list of the shards that a keeper serves has changed between two editions.
struct Listing {
  std::uint64_t number = 0;
  std::uint64_t session = 0;
  std::uint64_t since = 0;
  std::uint64_t edition = 0;
  std::uint64_t floor = 0;  ///< It serves no tenancy of the receiver with this number or a lower one.
  bool urgent = false;      ///< A recall waits for an answer.
  std::vector<Listed> changes;
  std::vector<Opened> views;
};

struct Vacate {
  ShardId shard{};
  View view;
  Tenant tenant;
  bool gathers = false;   ///< The sender will tell the other keepers of the release.
  bool restores = false;  ///< The block is to go back to its checkpoint, or a writer was lost.
  bool awaited = false;   ///< A request from outside the job waits for the shard.
};

/// The answer to a Vacate that is not awaited: the tenant is giving up other shards first.
struct Postponed {
  ShardId shard{};
  Generation generation{};
};

/// A request from outside the job is late, and needs that shard.
struct Expedite {
  ShardId shard{};
};

/// The tenant has saved everything and holds nothing. From a writer, it also calls for a reset.
struct Release {
  ShardId shard{};
  Generation generation{};
  std::uint64_t number = 0;
  bool writer = false;
};

/// Asks whether that tenant's lease has run out for good. If it comes from the tenant itself, it says so.
struct Evict {
  ShardId shard{};
  Generation generation{};
  Tenant tenant;
};

struct Evicted {
  ShardId shard{};
  Generation generation{};
  Tenant tenant;
  bool released = false;      ///< It has said that it holds nothing.
  std::uint32_t attempt = 0;  ///< Of its ranks, if instead its lease here has run out.
};

/// From a steward, to a node with ranks whose lease some keeper has let run out.
struct Leave {
  ShardId shard{};
  Generation generation{};
};

/// Its programs can see no page of that generation or an earlier one, and never will again.
struct Left {
  ShardId shard{};
  Generation generation{};
};

/// No route leads from the sender to that tenant. If it still has its lease, only a reset can help.
struct Unreachable {
  ShardId shard{};
  Generation generation{};
  Peer tenant;
};

/// A request from outside the job is late, so for a while no host is waited for beyond its lease.
struct Urged {
  Duration lasts{};
};

using Tenancies =
    boost::mp11::mp_list<Register, Registered, Opened, Vacate, Release, Evict, Evicted, Unreachable, Urged,
                         Subscribe, Listing, Leave, Left, Postponed, Expedite>;

}  // namespace msg
}  // namespace fdsm
