// Outside a job, a process of any host may take a checkpoint, and so none can end another's undo file. One
// that outlasts a call bears the name of its process's last checkpoint, and is used only while that is the
// cluster's.
#pragma once

#include <cstdint>

namespace fdsm {
class NodeLink;
}

namespace fdsm::lone_checkpoint {

/// After a checkpoint or restore outside a job.
void note(NodeLink& link);
/// After that, for a restore.
void note_restore();
/// Zero if this process has made neither.
[[nodiscard]] std::uint64_t own();
/// Or it was when this process restored, after the last write, in nanoseconds. False if no handle can tell.
[[nodiscard]] bool is_last(std::uint64_t name, std::int64_t written_at);

}  // namespace fdsm::lone_checkpoint
