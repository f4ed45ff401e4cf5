// A rank that was paused must not write to a kept file once its job has gone on without it. So from its first
// fdsm_keep_file until it ends, it has a Guard even while it maps nothing.
#pragma once

#include "client/connection/node_link.h"

namespace fdsm::writer_guard {

/// For a process that keeps a file. It also puts the library in front of `write`.
/// A tool that rules out a mapping rules this out too.
[[nodiscard]] Result<> begin(const NodeLink& link);
/// At each restore and checkpoint, for one that may write NetCDF or HDF5 files with no other guard.
[[nodiscard]] Result<> begin_for_formats(const NodeLink& link);
/// Before such a file is opened for writing. After a detach it waits for the node, and ends the process if
/// its attempt is over.
void before_opening();

/// A mapping has one of these for as long as it has its own guard.
class Relief {
 public:
  Relief();
  Relief(const Relief&) = delete;
  Relief& operator=(const Relief&) = delete;
  ~Relief();
};

// Call one of these before any link is closed, in case the guard needs that one.
/// If there has been a file to guard, the guard gets a link of its own, for which it waits for the node.
void outlive(const NodeLink& link);
/// For a detach that has failed, and may not wait any longer.
void end_with(const NodeLink& link);

}  // namespace fdsm::writer_guard
