// Between keepers. These may be lost, repeated or overtaken.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/messages/tenancies.h"
#include "core/version_runs.h"

namespace fdsm::msg {

struct Complain {
  ShardId shard{};
  View view;
  bool certain = false;  ///< Otherwise it is one keeper's suspicion of a writer, and wants a second.
  Rewind rewind;
  bool steward_unreachable = false;  ///< For some tenant, so another keeper should take its place.
  std::vector<Peer> missed{};        ///< Spares whose leases have run out at the sender.
};

struct Recall {
  ShardId shard{};
  Generation generation{};
  View view;             ///< The one that the steward builds on.
  bool gathers = false;  ///< The shard is crowded, so at first only the steward recalls its tenants.
};

/// The releases that a steward has gathered.
struct Released {
  ShardId shard{};
  Generation generation{};
  std::vector<Tenant> tenants;
  bool last = false;  ///< It expects no more.
};

struct Recalled {
  ShardId shard{};
  Generation generation{};
  Generation promised{};  ///< Above `generation`, or equal with `refused`, if another steward is ahead.
  bool refused = false;
  bool rival_at_work = false;  ///< That other steward has lately been heard.
  View view;
  Generation admitted{};  ///< The last reset that this incarnation caught up in; zero if none.
  bool intact = false;
  Generation blank_until{};  ///< That says nothing of a seat from before this.
  bool first_start = false;
  /// As a newcomer: its disk has a seal for an earlier offer, which was called off, and that will do.
  bool prepared = false;
  bool drained = false;
  Rewind wanted;
  Generation served{};  ///< The one that it served last, once all leases on earlier ones must be over.
  /// Its tenants that released, and writers whose leases ran out.
  std::vector<Tenant> released;
  struct Loss {
    Tenant tenant;
    std::uint32_t attempt = 0;
  };
  std::vector<Loss> lost;
  /// Nodes with ranks that may have been reading the shard when their leases ran out. Subscribers have number
  /// 0.
  std::vector<Loss> passed_over;
  /// The reset that this incarnation sealed for as a newcomer, if any, and the open view's seats before it.
  Generation seated_by{};
  Seats seats_before{};
  /// What its disk has: whether it knows the start that the recall's view names, and the generation and
  /// `unanimous` of the record.
  bool knows_start = false;
  Generation recorded{};
  Generation unanimous{};
  bool knows_seats = false;  ///< It has synced a record with the seats of the recall's view.
};

struct Seal {
  ShardId shard{};
  Generation generation{};
  Incarnation keeper{};
  /// Its record is from before the cluster's last start, or from another copy of the cluster.
  bool outdated = false;
  bool start = false;            ///< The reset needs all five.
  std::vector<NodeId> movers{};  ///< If it is to move a seat: the keepers before and after.
};

struct Sealed {
  ShardId shard{};
  Generation generation{};
  View recorded;
  /// Versions of its record, and saves: those known to have been on three keepers, and the others.
  std::vector<VersionRun> confirmed;
  std::vector<VersionRun> unconfirmed;
  std::vector<VersionRun> held;  ///< Any versions whose bytes it has.
};

struct Mend {
  Generation generation{};
  PageId page{};
  Version version;
  Body body;
};

struct Mended {
  Generation generation{};
  PageId page{};
  Version version;
};

struct Accept {
  ShardId shard{};
  View view;  ///< These make up the Record.
  Era era;
  std::vector<VersionRun> versions;
  std::vector<NodeId> movers{};  ///< As in Seal.
};

/// Answers Accept, and Open once the keeper counts.
struct Accepted {
  ShardId shard{};
  Generation generation{};
  bool counts = false;
  bool syncs_opening = false;  ///< It serves, but the shard is not whole until it says so again.
};

struct Open {
  ShardId shard{};
  View view;
  /// Those that answered the recall before sealing began. The first count from now on, and the second must
  /// wait until every version is on three keepers again.
  std::vector<Incarnation> admitted;
  std::vector<Incarnation> refilling;
  bool mended = false;              ///< Former keepers may now delete what they have.
  std::vector<Incarnation> lapsed;  ///< Writers whose leases on the last generation had run out.
};

/// From the steward: has nobody written the shard since that checkpoint, and will nobody before its next
/// reset?
struct Skip {
  ShardId shard{};
  Generation generation{};
  Rewind restore;
};

struct Skipped {
  ShardId shard{};
  Generation generation{};
  Rewind restore;
};

using Resets = boost::mp11::mp_list<Complain, Recall, Released, Recalled, Seal, Sealed, Mend, Mended, Accept,
                                    Accepted, Open, Skip, Skipped>;

}  // namespace fdsm::msg
