// MPI keeps its own places in a file, which a restore must bring to the file's new end as it does
// descriptors.
#pragma once

#include "system/result.h"

namespace fdsm {
class KeptPath;
}

namespace fdsm::mpi_files {

/// Puts the library in front of MPI_File_open and MPI_File_close, if MPI has been loaded.
void watch();

/// For the call that keeps them. That is no collective one, so it could not move a shared place.
[[nodiscard]] Result<> check_none_appends(const KeptPath& kept);
/// Before the ranks meet for a restore.
void note_places();
/// After its last meeting, by all the processes that have restored together.
[[nodiscard]] Result<> follow_ends(std::size_t processes);

}  // namespace fdsm::mpi_files
