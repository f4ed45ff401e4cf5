// Makes runs of the messages that leave, and spreads those that arrive over turns.
#pragma once

#include <deque>
#include <list>

#include "core/context.h"
#include "core/messages.h"

namespace fdsm {

struct Delivery {
  Peer from;
  Message message;
};

/// True if `next` has become a sequel of `last`, which then names at most `longest` pages.
[[nodiscard]] bool extend_run(Message& last, Message& next, std::size_t longest);
/// How many messages it stands for.
[[nodiscard]] std::size_t run_length(const Message& message);

/// A turn takes only so many pages of runs, so that their entries and bytes are still in the processor's
/// cache when the answers leave, and other nodes' faults do not wait for the rest. To the engine, a message
/// that waits here is one that the network has delayed.
class Intake {
 public:
  explicit Intake(Context& context) : context_(context) {}

  /// These add the numbered messages that are due in this turn. Each sender's keep their order.
  void begin_turn(std::vector<Delivery>& due);
  void take(Peer from, Message&& message, std::vector<Delivery>& due);
  /// Its incarnation has ended.
  void forget(NodeId node);

 private:
  using Line = std::deque<Delivery>;

  [[nodiscard]] bool make_room(const Message& message);

  Context& context_;
  std::list<Line> lines_;  ///< One for each sender that has any waiting. They take turns.
  std::size_t taken_ = 0;
  std::size_t waiting_ = 0;  ///< Messages.
};

}  // namespace fdsm
