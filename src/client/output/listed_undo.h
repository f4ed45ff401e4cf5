// This process's part in its node's UndoList. An undo file may outlast a call only while it is listed there.
#pragma once

#include <memory>
#include <optional>

#include "channel/undo_list.h"

namespace fdsm {

class NodeLink;

/// An entry stays listed until end(), even if this is destroyed or the process dies.
class ListedUndo {
 public:
  using Hold = std::unique_lock<UndoList::Entry>;

  /// Asks the node for the list, if this is a rank's process that has none yet.
  static void find_list();
  /// At a restore or checkpoint.
  static void note_steps(const NodeLink& link);
  [[nodiscard]] static bool rank_has_steps();
  [[nodiscard]] static bool is_in_own_checkpoint();

  /// Lists that file if it is not listed. Empty if it cannot be. No checkpoint ends it while it is held.
  [[nodiscard]] Hold hold(int descriptor);
  /// It has been listed, and end() has not been called since.
  [[nodiscard]] bool has_begun() const { return entry_ != nullptr; }
  /// By another process's checkpoint, or by a fork.
  [[nodiscard]] bool was_ended() const;
  void end();

 private:
  UndoList::Entry* entry_ = nullptr;
  std::uint64_t id_ = 0;
  std::uint64_t process_ = 0;
};

/// A rank's process has one for as long as it is in a checkpoint.
class UndoCheckpoint {
 public:
  explicit UndoCheckpoint(const NodeLink& link);
  UndoCheckpoint(const UndoCheckpoint&) = delete;
  UndoCheckpoint& operator=(const UndoCheckpoint&) = delete;
  ~UndoCheckpoint();

  /// Then end_others() must be called once all ranks have come, since any may have waited for a write.
  [[nodiscard]] bool has_others() const;
  [[nodiscard]] Result<> end_others() const;

 private:
  std::uint64_t process_;
};

}  // namespace fdsm
