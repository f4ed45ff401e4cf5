// What checkpoints and restores need of the node's processes.
#pragma once

#include "checkpoint/agent.h"
#include "coherence/coherence.h"

namespace fdsm {

class CheckpointUsers : public OwnCalls {
 public:
  /// The ranks' program locks, or that process's, are about to be freed.
  virtual void forget_locks(std::optional<ProcessId> alone) = 0;
  /// Their tables do not show that yet.
  [[nodiscard]] virtual bool forgetting_locks() const = 0;
  /// Whether they hold any, or have a request for one under way. Those that have called a restore do not
  /// count.
  [[nodiscard]] virtual bool use_locks(std::optional<ProcessId> alone) const = 0;
  /// Whether a rank's process that holds one has been in a single wait for a word or a lock for so long.
  [[nodiscard]] virtual bool section_sleeps_since(Time since) const = 0;
  /// Some may begin no section from now on, or may again.
  virtual void close_sections() = 0;
  virtual void open_sections() = 0;
  /// Some write or atomic of theirs may have been applied, and has not been answered.
  [[nodiscard]] virtual bool ranks_writes_under_way() = 0;
  [[nodiscard]] virtual Fate fate_of_stores(ProcessId process) = 0;
  /// Every shard has run the ranks' restore of that number, which this node need not have seen for itself.
  virtual void ranks_restored(std::uint32_t number) = 0;
  /// LoneCalls::note_store() must hear of the next store of that process or its descendants.
  virtual void watch_stores(ProcessId process) = 0;
  /// That process's own restore has undone its stores, whether or not it still waits for the answer.
  virtual void stores_given_up(ProcessId process) = 0;
  /// The block is being loaded, by that process.
  [[nodiscard]] virtual bool loads(ProcessId process) const = 0;
  /// The node has gone to a meeting on its ranks' behalf, and lets them store again.
  virtual void met_for_checkpoint() = 0;
  virtual void thawed() = 0;
  /// Each of the ranks' processes waits in a checkpoint, and runs nothing else. Once that changes on a frozen
  /// node, its pages are protected before any can store.
  [[nodiscard]] virtual bool ranks_rest() const = 0;
  /// Checkpoints::overlays() has become true.
  virtual void hold_ranks_stores() = 0;
  /// Some lock has been put off.
  [[nodiscard]] virtual bool sections_wait() const = 0;
  /// So has a write, until the block is no longer `watched`.
  [[nodiscard]] virtual bool outsider_waits() const = 0;
};

}  // namespace fdsm
