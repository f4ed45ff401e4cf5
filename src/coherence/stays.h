// Lets the advisor put off other nodes' requests, within bounds that no advice can break. Guesses wait
// longest, so a node presses its guess once a program needs the page.
#pragma once

#include <deque>

#include "coherence/advice.h"
#include "coherence/router.h"

namespace fdsm {

class Stays {
 public:
  Stays(Context& context, PageTable& table, Router& router)
      : context_(context), table_(table), router_(router) {}

  void listen_to(Advisor& advisor) { advisor_ = &advisor; }
  [[nodiscard]] Advisor& advisor() const { return *advisor_; }

  /// A program waits for the page, or has asked for it.
  [[nodiscard]] static bool needed(const Demand& demand);
  /// For a request that this node is about to make.
  [[nodiscard]] Urge urge_for(Page& page) const;
  /// Tells the owner, if this node's request was a guess and is one no longer.
  void press(Page& page, const Tenancy& tenancy);
  /// At the owner.
  static void pressed(Page& page, const msg::Request& press);
  /// Brings to the front of the owner's queue a request that need not wait. False, with a timer set, if all
  /// must.
  [[nodiscard]] bool admit(Page& page);
  /// Nobody waits at this node any longer.
  void forget_waits(Page& page);

 private:
  /// Brings a writer of this machine to the front of the queue, if that is fair to those that it passes.
  void prefer_this_machine(Page& page);
  [[nodiscard]] Time keep_until(Page& page, msg::Request& request);
  /// The same for the place that this node's own programs have in the queue.
  [[nodiscard]] Time keep_shut_until(Page& page, Urge& urge);
  [[nodiscard]] Time latest(Page& page, bool needed, std::size_t waiting) const;
  /// For a guess in this turn. If not, the page is woken in a later one.
  [[nodiscard]] bool has_room_for(Page& page);

  Context& context_;
  PageTable& table_;
  Router& router_;
  Advisor* advisor_ = nullptr;
  Time turn_{};
  std::size_t guesses_served_ = 0;  ///< In that turn.
  std::deque<PageId> put_off_;
};

}  // namespace fdsm
