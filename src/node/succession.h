// Proof that a node's last incarnation has ended, with every program that was attached to it. Nothing can
// then use its leases, so its keepers need not wait them out.
#pragma once

#include <filesystem>
#include <optional>

#include "core/types.h"
#include "system/fd.h"

namespace fdsm {

/// Each incarnation locks a file of its own, and gives its programs the descriptor. The kernel frees the lock
/// when the last of them has closed it, which a paused process has not. Any error only forgoes the proof.
class Succession {
 public:
  /// Replaces the last incarnation's file, so hold the node's lock. Looks for its end until `give_up_at`.
  Succession(const std::filesystem::path& path, Incarnation self, Time give_up_at);

  /// For each program to hold for as long as it could use a page or a lock. Negative if there is none.
  [[nodiscard]] int token() const { return own_.get(); }
  /// The last incarnation, once, when it is seen to have ended.
  [[nodiscard]] std::optional<Incarnation> look(Time now);
  [[nodiscard]] Time next_look() const { return last_ ? next_look_ : never; }

 private:
  Fd own_;
  Fd last_;
  Incarnation predecessor_{};
  Time next_look_{};
  Time give_up_at_;
};

}  // namespace fdsm
