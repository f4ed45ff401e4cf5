// Asks some shards about a restore on behalf of a node that would otherwise ask thousands. It gives up after
// a lease, when that node asks for itself.
#pragma once

#include <map>
#include <set>

#include "keeping/directory.h"
#include "link/links.h"

namespace fdsm {

/// The keeper to ask first.
[[nodiscard]] inline NodeId likely_steward(const View& view) {
  return view.generation != Generation{} ? view.steward.node : view.seats[0].node;
}

class DelegatedInquiries {
 public:
  DelegatedInquiries(Context& context, Links& links, Directory& directory);

  void begin(NodeId asker, const msg::InquireShare& share);
  void take(const msg::Standing& standing);
  void tick();

 private:
  struct Share {
    Rewind rewind;
    Time began{};
    Time asked_at{};
    std::set<ShardId> unanswered;
    std::vector<ShardId> unreported;
  };

  void ask(ShardId shard, const Share& share);
  void report(NodeId asker, Share& share);

  Context& context_;
  Links& links_;
  Directory& directory_;
  std::map<NodeId, Share> shares_;  ///< The latest of each asker.
};

}  // namespace fdsm
