// Notes the commands with which a rank ends its workers, such as `kill` and `pkill`. A victim learns only the
// sender's pid. So the rank says which pids were given out while such a command ran.
#pragma once

namespace fdsm {

/// Before an exec, also in a child of vfork.
void note_command(char* const* arguments);

}  // namespace fdsm
