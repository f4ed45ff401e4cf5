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
/// Zero if this process has made neither.
[[nodiscard]] std::uint64_t own();
/// False also if no handle of the process can tell.
[[nodiscard]] bool is_last(std::uint64_t name);

}  // namespace fdsm::lone_checkpoint
