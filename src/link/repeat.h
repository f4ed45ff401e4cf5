// When to send again what one peer has yet to answer. To repeat a message that only stands in a queue would
// give the most work to whoever is slowest. So this goes by the peer's progress, and backs off.
#pragma once

#include <boost/container/flat_map.hpp>

#include "link/links.h"

namespace fdsm {

/// For one message, or for a line of them which the peer deals with in order.
class Repeat {
 public:
  /// No message is repeated sooner than `least` after it was sent.
  Repeat(const Context& context, Duration least) : context_(&context), least_(least), pause_(least) {}

  /// The peer has just answered one.
  void answered();
  /// That one was sent then, so any older one is lost.
  void reached(Time sent_at) { reached_ = sent_at; }
  /// A repeat has been answered in its place. Until it answers itself, that lets two more be repeated.
  void bypassed();

  /// Whether to repeat the oldest unanswered one, which was sent then. `passed` says that it stands in no
  /// queue, as when the peer has echoed a later batch.
  [[nodiscard]] bool due(Time sent_at, bool passed = false);

 private:
  const Context* context_;
  Duration least_;
  Duration pause_;
  Time quiet_since_{};  ///< Its last answer, or the end of the last pause.
  Time reached_{};
  std::size_t allowed_ = 0;  ///< Of those that were sent before that.
};

/// For a word that goes to several peers in each period, until they have acted on it.
class Reminders {
 public:
  /// Whether it should go to that peer in this period. One that is overloaded or silent gets it only if it
  /// has echoed a batch since the last, or after a longer pause each time.
  [[nodiscard]] bool admit(const Context& context, const Links& links, NodeId peer, Duration period);

 private:
  struct Late {
    Repeat repeat;
    Time sent_at{};
  };
  boost::container::flat_map<NodeId, Late> late_;
};

}  // namespace fdsm
