#include "launch/mpi_place.h"

#include <array>
#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <cstdlib>

namespace fdsm::launch {
namespace {

struct Names {
  const char* rank;
  const char* ranks;
  const char* local_rank;
  const char* step;
};

// Slurm's come last, because under it mpirun's processes inherit those of mpirun's own helpers.
constexpr std::array launchers{
    Names{"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_LOCAL_RANK", "PMIX_NAMESPACE"},
    Names{"PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", "PMI_KVSNAME"},
    Names{"SLURM_PROCID", "SLURM_STEP_NUM_TASKS", "SLURM_LOCALID", "SLURM_STEP_ID"},
};

bool read(const char* name, std::uint32_t& number) {
  const char* text = std::getenv(name);
  return text != nullptr && boost::conversion::try_lexical_convert(text, number);
}

}  // namespace

Result<MpiPlace> mpi_place() {
  for (const Names& names : launchers) {
    MpiPlace place;
    if (!read(names.rank, place.rank) || !read(names.ranks, place.ranks) || place.rank >= place.ranks)
      continue;
    if (!read(names.local_rank, place.local_rank)) place.local_rank = place.rank;
    if (const char* step = std::getenv(names.step)) place.step = step;
    place.under_mpi = &names != &launchers.back() || std::getenv("PMIX_RANK") != nullptr;
    return place;
  }
  return fail("this process has no rank; start it with mpirun, mpiexec or srun, or use `fdsm run`");
}

}  // namespace fdsm::launch
