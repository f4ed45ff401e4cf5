// This node's clock beside one peer's. A host that is frozen with its clock takes its leases for good when
// it wakes, and its programs load what has since been rewritten. Nothing can prevent those loads, but the
// time that it has missed shows in the first batch that passes either way.
#pragma once

#include <optional>

#include "core/context.h"
#include "core/messages.h"

namespace fdsm {

class Clocks {
 public:
  /// For each batch that is meant for this start of this node. How much time this node's clock has missed
  /// for certain, since it sent the last batch that the peer had echoed.
  [[nodiscard]] Duration missed_here(const Batch& batch, const Context& context);
  /// This peer can tell nothing of a standstill before then.
  [[nodiscard]] Time compared_since() const { return compared_since_; }

  /// For each batch. False for one that by its stamp is from the start of a long silence. It is a straggler,
  /// or its sender has yet to learn that it has missed that time.
  [[nodiscard]] bool admits(const Batch& batch, const Context& context, Duration patience);

  /// This node stood still for so long, with its clock running, while batches waited for it.
  void forgive(Duration gap) {
    if (last_heard_) last_heard_->here += gap;
  }

 private:
  struct Readings {
    Time here{};
    Time there{};
  };

  std::optional<Readings> last_echoed_;  ///< Ours was taken first.
  std::optional<Readings> last_heard_;   ///< The peer's was, for the newest batch that was admitted.
  Time compared_since_ = never;
  Time doubted_since_ = never;
};

}  // namespace fdsm
