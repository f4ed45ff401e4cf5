// Notes the commands with which a rank ends its workers, as it would a call of `kill`. Where a command names
// no pids, as `pkill` does, the rank says which were given out while it ran, for victims to know their
// sender.
#pragma once

namespace fdsm {

/// Before an exec, also in a child of vfork.
void note_command(char* const* arguments);

}  // namespace fdsm
