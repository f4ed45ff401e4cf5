// This node's ranks at their collective calls. They gather here first, and then the node meets the others.
#pragma once

#include <boost/container/flat_map.hpp>

#include "core/calls.h"

namespace fdsm {

/// A rank keeps its place when its call times out, when it attaches again, and when it starts another
/// program.
class Attendance {
 public:
  /// For an attempt that is new to this node.
  void begin(const Membership& membership, NodeId self);

  /// The rank comes to its next gathering, or back to the one that it stepped out of. Otherwise, the answer
  /// that refuses it.
  [[nodiscard]] std::optional<Answer> enter(std::uint32_t rank, const Purpose& purpose,
                                            std::vector<std::byte> values = {}, BoardTicket ticket = {});
  /// Once for each gathering, when the last rank has entered: what they all brought.
  [[nodiscard]] std::optional<Tally> take_tally();
  /// The rank has entered a gathering whose tally has not been taken.
  [[nodiscard]] bool early(std::uint32_t rank) const;
  /// Of the gathering that the rank has entered and not left.
  [[nodiscard]] std::optional<Purpose> purpose_of(std::uint32_t rank) const;
  /// Its call has timed out.
  void step_out(std::uint32_t rank);
  /// The answer to its call, given the tally of the whole job.
  [[nodiscard]] Answer leave(std::uint32_t rank, const Tally& whole);

 private:
  struct Seat {
    std::optional<Purpose> purpose;  ///< From entering until leaving.
    bool early = false;
    bool calling = false;
  };

  std::uint32_t ranks_ = 1;
  boost::container::flat_map<std::uint32_t, Seat> seats_;
  std::size_t present_ = 0;
  std::optional<Tally> tally_;
};

/// What a rank is told at the end of a meeting: the combined values, or that the job must end.
[[nodiscard]] Answer answer_to(std::uint32_t rank, const Tally& whole);

}  // namespace fdsm
