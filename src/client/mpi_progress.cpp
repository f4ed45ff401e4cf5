// MPI moves a long message only while its sender is in an MPI call. So a rank that waits for the others in a
// call of ours makes such calls meanwhile, as it would in MPI_Barrier.
#include "client/mpi_progress.h"

#include <optional>

#include "client/connection/caller.h"
#include "client/connection/process.h"
#include "client/interpose/loaded_object.h"

namespace fdsm {
namespace {

constexpr int thread_serialized = 2;
constexpr int unlikely_tag = 32767;

/// A communicator is a pointer in Open MPI, and an int in MPICH and its kin. Either fits this register.
using Communicator = std::uintptr_t;

struct Mpi {
  using Question = int(int*);

  Question* initialized = nullptr;
  Question* finalized = nullptr;
  Question* is_thread_main = nullptr;
  Question* query_thread = nullptr;
  int (*iprobe)(int, int, Communicator, int*, void*) = nullptr;
  Communicator (*comm_f2c)(int) = nullptr;  ///< Null in MPICH's kin.
  void* (*win_f2c)(int) = nullptr;          ///< Likewise.
};

std::optional<Mpi> find_mpi() {
  Mpi mpi;
  const bool found = any_loaded_object([&](const LoadedObject& object) {
    const auto find = [&]<class Function>(Function*& to, const char* name) {
      to = reinterpret_cast<Function*>(object.function(name));
      return to != nullptr;
    };
    return find(mpi.iprobe, "PMPI_Iprobe") && find(mpi.initialized, "PMPI_Initialized") &&
           find(mpi.finalized, "PMPI_Finalized") && find(mpi.is_thread_main, "PMPI_Is_thread_main") &&
           find(mpi.query_thread, "PMPI_Query_thread") &&
           (object.function("MPIR_Dup_fn") != nullptr ||
            (object.function("ompi_mpi_init") != nullptr && find(mpi.comm_f2c, "PMPI_Comm_f2c") &&
             find(mpi.win_f2c, "PMPI_Win_f2c")));
  });
  return found ? std::optional{mpi} : std::nullopt;
}

int ask(Mpi::Question* question) {
  int answer = 0;
  question(&answer);
  return answer;
}

[[maybe_unused]] const bool drives = (Caller::while_ranks_are_awaited(drive_mpi), true);

}  // namespace

bool mpi_may_have_windows() {
  const std::optional<Mpi> mpi = fork_depth() == 0 ? find_mpi() : std::nullopt;
  if (!mpi) return true;
  if (ask(mpi->initialized) == 0 || ask(mpi->finalized) != 0) return false;
  // Open MPI gives each the lowest free number from 1.
  constexpr int most_windows = 1000;
  for (int number = 1; number < most_windows; ++number) {
    if (mpi->win_f2c == nullptr || mpi->win_f2c(number) != nullptr) return true;
  }
  return false;
}

bool drive_mpi() {
  // A child of fork must use neither the loader nor its parent's MPI.
  const std::optional<Mpi> mpi = fork_depth() == 0 ? find_mpi() : std::nullopt;
  if (!mpi || ask(mpi->initialized) == 0 || ask(mpi->finalized) != 0) return false;
  // At that level another thread may be in MPI, and only the program knows.
  if (ask(mpi->is_thread_main) == 0 || ask(mpi->query_thread) == thread_serialized) return false;
  constexpr Communicator world_of_mpich = 0x44000000;
  int found = 0;
  std::array<std::uint64_t, 8> status{};
  mpi->iprobe(0, unlikely_tag, mpi->comm_f2c != nullptr ? mpi->comm_f2c(0) : world_of_mpich, &found,
              status.data());
  return true;
}

}  // namespace fdsm
