// Whom to hear while host lists differ.
//
// A moved copy of a cluster has its id and key, and only its addresses tell it apart. So a start of a peer is
// heard only once its list has been seen to agree with this node's, as far as both go.
//
// Two machines that go by one node number would each fill that node's seats, and two sets of three keepers
// could then have none in common. So while any peer lists a number differently, nobody is heard under it.
#pragma once

#include <map>

#include "core/context.h"
#include "core/messages.h"
#include "core/per_node.h"

namespace fdsm {

class Disputes {
 public:
  explicit Disputes(Context& context) : context_(context) {}

  struct Ruling {
    bool admitted = false;
    std::optional<msg::HostNames> reply;
  };
  /// `own_list` is the digest of this node's host list.
  [[nodiscard]] Ruling take(const Batch& batch, std::uint32_t own_list);

 private:
  struct Standing {
    Incarnation agreed{};  ///< The latest start whose list has agreed. It stays one of ours.
    Time ask_at{};
    Time tell_at = never;  ///< While its list differs.
  };

  [[nodiscard]] bool agrees(const msg::HostNames& theirs) const;
  [[nodiscard]] msg::HostNames own_names(bool asks, bool lasting) const;
  void dispute(NodeId peer, const msg::HostNames& theirs);
  [[nodiscard]] bool disputed(NodeId node) const;

  Context& context_;
  PerNode<Standing> standings_;
  std::map<NodeId, Time> disputed_until_;
};

}  // namespace fdsm
