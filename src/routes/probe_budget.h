// What this node may send to a late machine beyond its work: races, repeated questions, fresh dials and
// probes of the MTU. Each is meant for a way that loses packets. On one that only delays them it lengthens
// the queue, so the later a machine's answers are, the fewer it gets.
#pragma once

#include <boost/container/flat_map.hpp>

#include "core/context.h"

namespace fdsm {

class ProbeBudget {
 public:
  explicit ProbeBudget(Context& context) : context_(context) {}

  /// An answer has come from that node, and took so long.
  void note(NodeId node, Duration round_trip);
  /// How long its machine's last answer took, if that was late and may still hold. Otherwise zero.
  [[nodiscard]] Duration delay(NodeId node) const;
  /// True if one more may go to that node's machine now.
  [[nodiscard]] bool take(NodeId node);

 private:
  struct Queue {
    Duration delay{};
    Time noted_at{};
    Time probed_at{};
  };

  Context& context_;
  boost::container::flat_map<std::uint32_t, Queue> late_machines_;
};

}  // namespace fdsm
