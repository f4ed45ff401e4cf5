// A job's nodes add up their tallies, until each has the whole. A barrier is the meeting that carries no
// values. Messages name their meeting, so repeats do no harm. Each meeting's whole gives the shape of the
// next.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "collective/course.h"
#include "collective/shape_trials.h"
#include "core/calls.h"
#include "link/repeat.h"

namespace fdsm {

class Meetings {
 public:
  Meetings(Context& context, Links& links) : context_(context), links_(links) {}

  /// For an attempt that is new to this node. Meetings of the one before are forgotten.
  void begin(const Membership& membership);

  /// Before a meeting that may be the attempt's only one. A checkpoint or restore has several.
  void greet_if_first();
  /// Goes to the lane's next meeting, on behalf of all this node's ranks. The last one must have passed.
  void meet(Tally ours, Lane lane = Lane::calls);
  /// How many meetings it has gone to in this attempt.
  [[nodiscard]] std::uint64_t reached(Lane lane = Lane::calls) const { return series(lane).reached; }
  /// The tally of all ranks, from the moment that the last meeting has passed until the next meet(). Null
  /// while it waits. The ranks may have disagreed.
  [[nodiscard]] const Tally* passed(Lane lane = Lane::calls) const;
  /// For the job's lowest node, before it goes to the lane's next meeting: that waits for no other. Not for
  /// Lane::calls, which alone changes its shape.
  [[nodiscard]] bool others_have_come(Lane lane) const;
  /// Once they have: whether any of them has brought an objection.
  [[nodiscard]] bool others_object(Lane lane) const;

  [[nodiscard]] const Course& tree() const { return courses_.at(tree_shape); }
  /// Every node gives the same.
  [[nodiscard]] std::uint32_t machine_of(NodeId node) const;
  /// The ranks may meet on a Board.
  [[nodiscard]] bool share_memory() const { return share_memory_; }

  void on(Peer from, msg::Arrive arrive);
  void on(Peer from, msg::Depart depart);
  void tick();

 private:
  struct Arrival {
    std::uint32_t attempt = 0;
    std::uint64_t number = 0;
    Tally tally;
  };
  struct Series {
    Lane lane{};
    std::uint64_t reached = 0;
    std::uint64_t passed = 0;
    Time reported_at{};
    Reminders reminders{};
    const Course* course = nullptr;  ///< Of the meeting that it has reached.
    Tally ours;                      ///< All that it knows so far.
    std::vector<Tally> told;         ///< In each round that it has begun.
    Tally whole;                     ///< Of the meeting that passed last, for those who missed it.
    /// By the lowest bit of the number, because an equal may be one meeting ahead.
    std::array<boost::container::flat_map<NodeId, Arrival>, 2> arrivals;
  };

  [[nodiscard]] Series& series(Lane lane) { return series_.at(raw(lane)); }
  [[nodiscard]] const Series& series(Lane lane) const { return series_.at(raw(lane)); }
  void advance(Series& series);
  /// Adds those nodes' tallies, if all have arrived.
  bool collect(Series& series, const std::vector<NodeId>& nodes, Tally& into) const;
  [[nodiscard]] bool has_arrived(const Series& series, NodeId node) const;
  /// Whether it has restarted since it took part in this attempt.
  [[nodiscard]] bool has_forgotten(NodeId node) const;
  [[nodiscard]] const Course& course(Shape shape);
  /// Those that it will wait for at the first meeting, and has not heard from in this attempt. Meeting zero
  /// serves as a greeting.
  [[nodiscard]] std::vector<NodeId> strangers() const;
  void ask_strangers(Series& series);
  /// False if the sender has restarted during that attempt, which ends it.
  [[nodiscard]] bool hear_from(Peer from, std::uint32_t attempt);
  void tell(Series& series, std::size_t round, bool again = false);
  [[nodiscard]] bool may_remind(Series& series, NodeId node);
  void remind(Series& series);
  void pass(Series& series, Tally whole);

  Context& context_;
  Links& links_;
  std::uint32_t attempt_ = 0;
  std::uint32_t ranks_ = 1;
  std::vector<Attendee> attendees_;
  std::map<Shape, Course> courses_;
  ShapeTrials trials_;
  bool share_memory_ = false;
  bool wary_ = false;  ///< It has greeted its partners, and waits to be greeted.
  /// The latest attempt in which each node was heard from, and the start of it that spoke first in that.
  boost::container::flat_map<NodeId, std::pair<std::uint32_t, Peer>> partners_;
  std::array<Series, 4> series_{Series{Lane::calls}, Series{Lane::background}, Series{Lane::pacing},
                                Series{Lane::roll_calls}};
};

}  // namespace fdsm
