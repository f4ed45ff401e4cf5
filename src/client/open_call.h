// A rank's process has one collective call at a time. One that has timed out stays open: the same call goes
// on where it was, and any other is refused before it has had any effect.
#pragma once

#include <functional>

#include "client/output/shut_sections.h"
#include "client/reserve/private_state.h"
#include "core/purpose.h"

namespace fdsm {

class UndoCheckpoint;

struct OpenCall {
  Purpose purpose;
  bool begun = false;  ///< Other ranks may count on it.

  std::size_t pieces_done = 0;  ///< Of a reduction or a broadcast.

  // Of a checkpoint or a restore.
  bool has_private_state = false;
  bool may_be_in_memory = false;
  PrivateState::Taken taken = PrivateState::Taken::nothing;
  std::shared_ptr<UndoCheckpoint> undo_files;
  bool all_have_come = false;
  std::optional<std::uint64_t> digest_at_timeout;  ///< Of the variables, if they had yet to be copied.
  call::Checkpoint::Copies to_restore{};           ///< What a restore tells the node next.
  std::optional<std::uint64_t> restored_step;
  std::vector<flushing::MovedDescriptor> moved_descriptors;  ///< Their FILEs have yet to be reset.
  /// This process's own part has failed. It says so once it has seen the call out.
  std::optional<arrays::Refusal> failure;

  /// Of the call that the process must repeat, if any.
  [[nodiscard]] static std::optional<Purpose> unfinished(const Attachment& self);
  /// Refuses if there is one. Returns a code of the C API.
  [[nodiscard]] static int check_none(const Attachment& self);
  /// Runs `body`, which returns such a code, for a new call or the open one. Outside a job each is new.
  [[nodiscard]] static int make(const Attachment& self, const Purpose& purpose,
                                const std::function<int(OpenCall&)>& body);
};

}  // namespace fdsm
