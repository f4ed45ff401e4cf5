// A system call that the library did not see may have spoilt what the process has computed. Some kinds leave
// a trace, for which the process is ended before it can pass for a success.
#pragma once

namespace fdsm::vouching {

/// For each mapping, with its userfaultfd.
void begin(int userfault);

/// Before a checkpoint, a detach, or an exit with status 0. Returns only if there is no such trace. Safe in a
/// signal handler.
void vouch();

}  // namespace fdsm::vouching
