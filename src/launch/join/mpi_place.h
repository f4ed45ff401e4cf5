// What mpirun, mpiexec or srun tells each of its processes, in the environment.
#pragma once

#include <cstdint>

#include "system/result.h"

namespace fdsm::launch {

struct MpiPlace {
  std::uint32_t rank = 0;
  std::uint32_t ranks = 0;
  std::uint32_t local_rank = 0;  ///< Among those on this host.
  /// Its launcher sums up the ranks' statuses, and sees that one has left MPI only when `join` exits.
  bool under_mpi = false;
  std::string step;  ///< The same for all ranks that were started together, and for no others.
};

[[nodiscard]] Result<MpiPlace> mpi_place();

}  // namespace fdsm::launch
