// The board's counterpart between machines: ranks tell each other their tallies on lanes of their own, and no
// node hears of it. A rank that stops waiting cannot know whether others have passed, so it asks for a
// RollCall.
#pragma once

#include <functional>

#include "collective/board.h"
#include "collective/course.h"
#include "collective/shape_trials.h"
#include "core/desk.h"

namespace fdsm {

/// From one rank to another. Any may be lost.
struct LaneNote {
  enum class Kind : std::uint8_t {
    part,   ///< The tally of all that the sender has heard of.
    whole,  ///< From a parent.
    off,    ///< Nobody can pass this meeting here.
  };
  Kind kind = Kind::off;
  NodeId from{};  ///< A rank, as in its course.
  std::uint64_t number = 0;
  Tally tally{};
};

/// One process's part. It has no I/O or clock, and no call waits. A BoardPass says when to use it.
class LaneMeetings {
 public:
  struct Post {
    /// Makes the lanes, if there are none yet. Its name is zero if there can be none.
    std::function<LaneAddress()> address;
    /// Notes may come from there.
    std::function<void(const LaneAddress&)> expect;
    std::function<void(const LaneAddress&, const LaneNote&)> send;
    /// A note for there will follow in a later round, so whatever else goes there may wait for it.
    std::function<void(const LaneAddress&)> announce = [](const LaneAddress&) {};
    /// To other machines, as far as that is known.
    std::function<Duration()> round_trip = [] { return Duration{}; };
  };

  LaneMeetings(Desk& desk, Post post, std::uint64_t meetings_a_lap = 16)
      : desk_(desk), post_(std::move(post)), meetings_a_lap_(meetings_a_lap) {}

  /// For each call, with what the BoardPass has said of it.
  void enter(const call::Barrier& call, bool quiet);
  /// With a number from one of its own tickets, one of these two follows.
  void arrive(Board::Number number, const call::Barrier& call, Time now);
  void stay_away(Board::Number number);

  void hear(LaneNote note);
  /// Sends what has become due.
  [[nodiscard]] Board::Verdict look();
  /// After this the meeting waits no more.
  void give_up();
  /// It has given this call's meeting up, so the call counts even if its node never gets it.
  [[nodiscard]] bool in_doubt() const { return state_ == State::in_doubt; }
  /// Of a meeting that has passed.
  [[nodiscard]] std::vector<std::byte> take_values();

  /// Before a call goes to the node.
  void hand_in(call::Barrier& call, std::uint32_t rank);
  /// From its answer. Returns the serial of a ticket, or zero.
  [[nodiscard]] std::uint64_t renew(const Combined& answer);

 private:
  enum class State : std::uint8_t { away, waits, passed, in_doubt };
  /// What rank 0 knows of the tickets that it gives out at one call site. One that is of no use costs
  /// packets.
  struct Site {
    bool next_is_quiet = false;
    std::uint16_t backoff = 0;
    std::uint16_t to_skip = 0;
  };

  [[nodiscard]] const Course& course() const;
  void tell(std::span<const NodeId> ranks, LaneNote::Kind kind);
  [[nodiscard]] LaneNote* heard(NodeId from, LaneNote::Kind kind);
  [[nodiscard]] bool collect(const std::vector<NodeId>& ranks);
  void advance();
  void pass();
  void call_off();
  [[nodiscard]] const LaneAddress& address_of(NodeId rank) const;
  void take_seat(const Seating& seating);
  void fit_shapes();
  [[nodiscard]] LaneTicket offer();

  Desk& desk_;
  Post post_;
  std::uint64_t meetings_a_lap_;
  std::uint32_t rank_ = 0;
  std::uint32_t ranks_ = 0;
  std::vector<std::pair<Shape, Course>> courses_;
  std::vector<RankAddress> partners_;  ///< By rank.
  bool enrols_ = false;                ///< In its next call.

  State state_ = State::away;
  Shape shape_{};
  std::optional<Shape> expected_;  ///< The last whose partners the Post was told of.
  LaneNote own_;                   ///< Its tally is all that this rank knows of the meeting.
  std::size_t rounds_begun_ = 0;
  std::vector<LaneNote> notes_;

  // Only rank 0 uses the rest.
  std::vector<std::uint32_t> machines_;
  std::optional<Duration> round_trip_;  ///< That the shapes were chosen for.
  std::vector<Shape> shapes_;
  ShapeTrials trials_;
  std::mt19937_64 random_;  // NOLINT(cert-msc*): it only orders the trials.
  std::array<Site, 251> sites_{};
  std::size_t site_ = 0;
  std::optional<std::size_t> unused_ticket_;  ///< The site that gave it out.
  std::uint64_t quiet_calls_missed_ = 0;      ///< Since a meeting last passed here.
};

}  // namespace fdsm
