#pragma once

namespace fdsm {

/// Lets MPI move its messages. False unless the program has MPI running, and lets this thread call it.
bool drive_mpi();

}  // namespace fdsm
