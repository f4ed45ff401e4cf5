// Finds out that this host loses much of its traffic while others do not, as with a bad cable. Enough would
// get through to renew its leases, and each request that passed through it would wait while TCP backs off. So
// it stands aside until that is over. Only waits depend on this, never a lease.
#pragma once

#include <deque>

#include "core/context.h"
#include "routes/probe_budget.h"

namespace fdsm {

class PacketLoss {
 public:
  /// What this node knows of a peer on another machine, which it has lately heard.
  struct Contact {
    NodeId node{};
    bool late = false;           ///< An echo from it is overdue.
    bool loses_packets = false;  ///< So it says of itself.
  };

  PacketLoss(Context& context, ProbeBudget& probes) : context_(context), probes_(probes) {}

  /// Call it at every tick. Asks deputies while peers are late.
  void review(std::span<const Contact> contacts);
  void take_answer(const DeputyAnswer& answer);

  /// Some, to most of its peers.
  [[nodiscard]] bool loses_packets() const { return context_.now < loses_until_; }
  [[nodiscard]] bool stands_aside() const { return stands_aside_; }

 private:
  /// Questions that left for one deputy at one moment. A cut or a dead host loses all of them, and says
  /// nothing about chance.
  struct Volley {
    Contact contact;
    Time sent_at{};
    int answers = 0;
  };
  struct Tally;

  [[nodiscard]] bool suspicious() const;
  void ask(std::span<const Contact> contacts);
  void judge();
  void stand_aside(bool aside);

  Context& context_;
  ProbeBudget& probes_;
  std::deque<Volley> volleys_;
  Time late_at_{};  ///< When there was last a reason to ask.
  Time rest_until_{};
  Time lossy_at_{};
  Time loses_until_{};
  bool stands_aside_ = false;
};

}  // namespace fdsm
