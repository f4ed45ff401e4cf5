// Who tells whom at a meeting. Nodes report to their parents, those that have none exchange what they know in
// rounds, and the whole goes back down.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/purpose.h"

namespace fdsm {

struct Attendee {
  NodeId node{};
  std::uint32_t machine = 0;
};

/// One node's part. No other node comes twice in it, but as a source and a target of one round.
struct Course {
  struct Round {
    std::vector<NodeId> targets;  ///< They are told all that this node knows as the round begins.
    std::vector<NodeId> sources;  ///< Each knows of other ranks than the rest do.
  };
  std::optional<NodeId> parent;
  std::vector<NodeId> children;  ///< Those with the most behind them come first.
  std::vector<Round> rounds;     ///< With a parent there is one, whose only target it is.
};

/// Every node must work it out from the same list, which is in the order of the nodes.
[[nodiscard]] Course course_of(NodeId self, std::vector<Attendee> attendees, Shape shape);

/// Those that could be the fastest for that list, with the likeliest first.
[[nodiscard]] std::vector<Shape> shapes_for(std::vector<Attendee> attendees);

/// For ranks that meet on their own lanes, given each one's machine. Ranks stand in the place of nodes.
[[nodiscard]] std::vector<std::pair<Shape, Course>> lane_courses(std::uint32_t rank,
                                                                 std::span<const std::uint32_t> machines);

/// Those of them that could be the fastest on a wire with that round trip, with the likeliest first.
[[nodiscard]] std::vector<Shape> lane_shapes(std::span<const std::uint32_t> machines, Duration round_trip);

/// All that it tells or hears from, once each.
[[nodiscard]] std::vector<NodeId> partners_in(const Course& course);

}  // namespace fdsm
