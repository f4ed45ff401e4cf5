/* Waves on a ring, whose ranks put their edges into each other's halos. Arguments: a last step, and a file
 * that ends it sooner. With a third, the window is protected between two restores, and with a fourth after
 * the only one. */
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#ifdef UNPROTECTED
#define PROTECTED(call)
#else
#include <fdsm.h>
#define PROTECTED(call) \
  if ((call) != FDSM_OK) return puts(fdsm_last_error()), 1
static fdsm_t* dsm;
#endif

enum { cells = 500 };

int main(int argc, char** argv) {
  static double speed[cells + 2];
  double* height = NULL;
  int rank = 0, ranks = 0, ends = 0;
  uint64_t step = 0;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Win_allocate(sizeof speed, sizeof *speed, MPI_INFO_NULL, MPI_COMM_WORLD, (void*)&height, &window);
  for (int i = 0; i < cells + 2; ++i) height[i] = (i + 31 * rank) % 17;
  MPI_Win_lock_all(0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  PROTECTED(fdsm_attach(NULL, &dsm) || fdsm_protect(dsm, "speed", speed, sizeof speed));
  PROTECTED(argc == 3 && fdsm_protect(dsm, "height", height, sizeof speed));
  PROTECTED(fdsm_restore(dsm, &step));
  if (rank == 0) usleep(50000); /* It reads the forcing. */
  PROTECTED(fdsm_protect(dsm, "height", height, sizeof speed));
  PROTECTED(argc == 4 && fdsm_restore(dsm, &step));
  if (rank == 0) printf("begins at step %" PRIu64 "\n", step);
  while (step < strtoull(argv[1], NULL, 10) && !ends) {
    MPI_Put(&height[cells], 1, MPI_DOUBLE, (rank + 1) % ranks, 0, 1, MPI_DOUBLE, window);
    MPI_Put(&height[1], 1, MPI_DOUBLE, (rank + ranks - 1) % ranks, cells + 1, 1, MPI_DOUBLE, window);
    MPI_Win_flush_all(window);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_sync(window);
    for (int i = 1; i <= cells; ++i) speed[i] += 0.3 * (height[i - 1] - 2 * height[i] + height[i + 1]);
    for (int i = 1; i <= cells; ++i) height[i] += speed[i];
    ends = access(argv[2], F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &ends, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (++step % 25 == 0 && rank == 0) puts("went on"), fflush(stdout);
    PROTECTED((usleep(2000), fdsm_step(dsm, step)));
  }
  double sum = 0;
  for (int i = 1; i <= cells; ++i) sum += i * height[i];
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("result %" PRIu64 " %a\n", step, sum);
  PROTECTED(fdsm_detach(dsm));
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
