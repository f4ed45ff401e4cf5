#pragma once

namespace fdsm {

/// Lets MPI move its messages. False unless the program has MPI running, and lets this thread call it.
bool drive_mpi();

[[nodiscard]] bool may_have_mpi();

/// False if the program's MPI is known to have no window.
[[nodiscard]] bool mpi_may_have_windows();

}  // namespace fdsm
