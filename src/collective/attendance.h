// This node's ranks at their collective calls. They gather here first, and then the node meets the others.
#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>

#include "core/calls.h"

namespace fdsm {

/// A rank keeps its place when its call times out, when it attaches again, and when it starts another
/// program.
class Attendance {
 public:
  /// For an attempt that is new to this node.
  void begin(const Membership& membership, NodeId self);

  /// The rank comes to its next gathering, or back to the one that it stepped out of. Otherwise, the answer
  /// that refuses it. With the number of the same meeting on its lanes, it is not counted before decide().
  [[nodiscard]] std::optional<Answer> enter(std::uint32_t rank, call::Barrier call,
                                            std::uint64_t on_lanes = 0);
  /// `whole` gives the tally of such a meeting, or null if it has not passed. `counted` is then told the rank
  /// and its call's site.
  void decide(const std::function<const Tally*(std::uint64_t)>& whole,
              const std::function<void(std::uint32_t, std::uint32_t)>& counted);
  [[nodiscard]] bool any_undecided() const { return !undecided_.empty(); }
  /// Null unless the rank's meeting has turned out to have passed on the lanes.
  [[nodiscard]] const Tally* passed_already(std::uint32_t rank) const;
  /// Once for each gathering, when the last rank has entered: what they all brought.
  [[nodiscard]] std::optional<Tally> take_tally();
  /// The rank has entered a gathering whose tally has not been taken.
  [[nodiscard]] bool early(std::uint32_t rank) const;
  /// The same, and it is sure to belong to that gathering.
  [[nodiscard]] bool counted_early(std::uint32_t rank) const;
  /// Of the gathering that the rank has entered and not left.
  [[nodiscard]] std::optional<Purpose> purpose_of(std::uint32_t rank) const;
  /// Its call has timed out.
  void step_out(std::uint32_t rank);
  /// The answer to its call, given the tally of the whole job.
  [[nodiscard]] Answer leave(std::uint32_t rank, const Tally& whole);

 private:
  struct Seat {
    std::optional<Purpose> purpose;  ///< From entering until leaving.
    std::uint64_t process = 0;       ///< That began the call, if known.
    std::vector<std::byte> values;   ///< Another process can finish the call only with these.
    bool early = false;
    bool calling = false;
    std::optional<Tally> passed_already;
  };
  struct Undecided {
    std::uint64_t number = 0;
    std::uint32_t site = 0;
    Tally own;
  };

  void count(Tally own);

  std::uint32_t ranks_ = 1;
  boost::container::flat_map<std::uint32_t, Seat> seats_;
  std::size_t present_ = 0;
  std::optional<Tally> tally_;
  std::vector<Undecided> undecided_;
};

/// What a rank is told at the end of a meeting: the combined values, or that the job must end.
[[nodiscard]] Answer answer_to(std::uint32_t rank, const Tally& whole);

}  // namespace fdsm
