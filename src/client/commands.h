// Tells the node the pids of the commands that a rank runs. One that signals a worker has mostly gone before
// that can ask the kernel whose it was.
#pragma once

#include <sys/types.h>

namespace fdsm {

/// Puts the library in front of `system` and `posix_spawn`.
void watch_commands();
/// Before it can be reaped. Safe in a child of vfork.
void note_command(pid_t command);

}  // namespace fdsm
