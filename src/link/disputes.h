// Two machines that go by one node number would each fill that node's seats, and two sets of three keepers
// could then have none in common. So while any peer lists a number differently, nobody is heard under it.
#pragma once

#include <map>

#include "core/context.h"
#include "core/messages.h"

namespace fdsm {

class Disputes {
 public:
  explicit Disputes(Context& context) : context_(context) {}

  /// `own_list` is the digest of this node's host list. Gives what to tell the sender, if anything.
  [[nodiscard]] std::optional<msg::HostNames> take(const Batch& batch, std::uint32_t own_list);
  [[nodiscard]] bool disputed(NodeId node) const;

 private:
  void compare(NodeId peer, const msg::HostNames& theirs);

  Context& context_;
  std::map<NodeId, Time> tell_at_;  ///< The peers whose lists differ.
  std::map<NodeId, Time> disputed_until_;
};

}  // namespace fdsm
