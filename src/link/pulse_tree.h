// A pulse shows every node which others were alive a moment ago, in two batches a node. The nodes form a tree
// by their numbers. Each enters a pulse once its children have, the root sends down who is present, and each
// leaves the pulse when that comes. The tree only decides who takes part: no promise rests on its shape.
#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <optional>

#include "core/context.h"
#include "core/messages/pulse.h"

namespace fdsm {

class PulseTree {
 public:
  struct Hooks {
    std::function<bool(NodeId)> silent;
    std::function<void(NodeId)> ping;
    std::function<void(NodeId, Pulse)> send;
    /// This node leaves a pulse in good time. It must renew each that is present, or else strike it. If it
    /// was present in the last one too, all who are present have renewed its leases `from` then.
    std::function<void(const Pulse&, std::optional<Time> from)> leave;
    /// It has missed one.
    std::function<void()> miss;
  };

  PulseTree(Context& context, Hooks hooks) : context_(context), hooks_(std::move(hooks)) {}

  /// In a small cluster, heartbeats are about as few.
  [[nodiscard]] bool active() const {
    return context_.settings.tuning.pulse && context_.hosts.size() >= context_.settings.least_pulsed_hosts;
  }
  void take(NodeId from, Pulse pulse);
  /// Call it at the end of every turn.
  void advance(Stake stake);
  /// That node will be absent from the next pulse that this one enters. It may be this one.
  void strike(NodeId node) { gathered_.struck.add(node); }
  /// This node stood still for so long.
  void forgive(Duration gap) { absent_until_ += gap; }

 private:
  struct Child {
    Time heard_at{};
    bool reported = false;  ///< Since the last pulse.
    Time entry{};           ///< By its clock, if that was counted.
  };

  void take_report(NodeId from, const Pulse& report);
  void gather(Stake stake);
  void enter(Stake stake);
  void leave(Pulse pulse);
  /// The first of its ancestors that answers, or else of all lower nodes. None for a root.
  [[nodiscard]] std::optional<NodeId> choose_parent();
  /// How long it waits for its children.
  [[nodiscard]] Duration patience() const;

  Context& context_;
  Hooks hooks_;
  std::optional<NodeId> parent_;
  Time probed_at_{};  ///< The better parents.
  boost::container::flat_map<NodeId, Child> children_;
  std::uint64_t pulses_begun_ = 0;
  /// By then no tenant holds a lease from this node's last start.
  Time absent_until_ = context_.now + context_.timing.given_lease;

  PulseId last_;
  Time left_at_ = context_.now;
  bool renewed_ = false;           ///< On leaving the last pulse.
  bool awaited_ = false;           ///< The next is not late yet.
  std::optional<Time> renewable_;  ///< Its entry into the last, less that one's age, if it was present.

  Pulse gathered_;
  Time oldest_entry_ = never;
  Time entered_at_ = never;
  Time reported_at_{};
};

}  // namespace fdsm
