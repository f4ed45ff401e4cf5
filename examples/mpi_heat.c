/* An MPI program that has taken the first step to fdsm: its field lives in the block, so it resumes from a
 * checkpoint. Its halos, its sum and its parallel output are still MPI's. Heat spreads along a ring.
 *
 *   fdsm cluster up -n 5 --dir c
 *   mpirun -n 4 fdsm join --dir c --continue -- example-mpi-heat 2000 heat.bin
 */
#include <fdsm.h>
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { cells = 4096, checkpoint_every = 10 }; /* The cells of one rank fill whole pages. */

static void check(int code) {
  if (code == FDSM_OK) return;
  fprintf(stderr, "%s\n", fdsm_last_error());
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static void advance(double* mine, int rank, int ranks) {
  static double old[cells + 2];
  const int left = (rank + ranks - 1) % ranks, right = (rank + 1) % ranks;
  memcpy(old + 1, mine, cells * sizeof *mine);
  MPI_Sendrecv(&old[1], 1, MPI_DOUBLE, left, 0, &old[cells + 1], 1, MPI_DOUBLE, right, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  MPI_Sendrecv(&old[cells], 1, MPI_DOUBLE, right, 1, &old[0], 1, MPI_DOUBLE, left, 1, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  for (int i = 0; i < cells; i++) mine[i] = (old[i] + 2 * old[i + 1] + old[i + 2]) / 4;
}

int main(int argc, char** argv) {
  int rank = 0, ranks = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  if (argc != 3) {
    if (rank == 0) fprintf(stderr, "usage: %s STEPS OUTPUT\n", argv[0]);
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  const uint64_t last = strtoull(argv[1], NULL, 10);

  /* In place of malloc. Under `fdsm join`, fdsm_rank(dsm) is MPI's rank. */
  fdsm_t* dsm = NULL;
  void* block = NULL;
  fdsm_array_t heat;
  check(fdsm_attach(NULL, &dsm));
  check(fdsm_map(dsm, &block));
  check(fdsm_array_create(dsm, "heat", FDSM_FLOAT64, 2, (uint64_t[]){(uint64_t)ranks, cells}, &heat));
  double* mine = (double*)((char*)block + heat.offset) + (size_t)fdsm_rank(dsm) * cells;

  uint64_t step = 0;
  check(fdsm_restore(dsm, &step));
  for (int i = 0; step == 0 && i < cells; i++) mine[i] = rank + i % 100;
  while (step < last) {
    advance(mine, rank, ranks);
    if (++step % checkpoint_every != 0) continue;
    check(fdsm_checkpoint(dsm, step));
    if (rank == 0) printf("passed %" PRIu64 "\n", step);
    fflush(stdout);
  }

  double sum = 0, total = 0;
  for (int i = 0; i < cells; i++) sum += mine[i];
  MPI_Reduce(&sum, &total, 1, MPI_DOUBLE, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("total heat %.3f\n", total);
  MPI_File file;
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[2], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_write_at_all(file, (MPI_Offset)rank * cells * (MPI_Offset)sizeof *mine, mine, cells, MPI_DOUBLE,
                        MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  check(fdsm_detach(dsm));
  return MPI_Finalize();
}
