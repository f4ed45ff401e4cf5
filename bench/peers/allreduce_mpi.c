/* `fdsm bench allreduce` on MPI. Usage: fdsm-peer-allreduce SECONDS DOUBLES; with no doubles, barriers. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { most_calls = 1 << 20, calls_a_round = 20 };

static int compare(const void* one, const void* other) {
  return (*(const double*)one > *(const double*)other) - (*(const double*)one < *(const double*)other);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc != 3) MPI_Abort(MPI_COMM_WORLD, 2);
  int rank, ranks, calls = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int count = (int)strtol(argv[2], NULL, 10);
  static double waits[most_calls];
  double* values = calloc(count + 1, sizeof *values);
  if (values == NULL) abort();

  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime(), deadline = began + strtod(argv[1], NULL);
  for (int more = 1; more;) {
    for (int i = 0; i < calls_a_round; i++, calls++) {
      for (int at = 0; at < count; at++) values[at] = (double)(calls + at) * (rank + 1);
      const double before = MPI_Wtime();
      if (count == 0) MPI_Barrier(MPI_COMM_WORLD);
      if (count > 0) MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
      waits[calls] = 1e6 * (MPI_Wtime() - before);
      for (int at = 0; at < count; at++)
        if (values[at] != (double)(calls + at) * ranks * (ranks + 1) / 2) MPI_Abort(MPI_COMM_WORLD, 3);
    }
    more = MPI_Wtime() < deadline && calls + calls_a_round <= most_calls;
    MPI_Bcast(&more, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  const double seconds = MPI_Wtime() - began;
  qsort(waits, calls, sizeof *waits, compare);
  if (rank == 0) {
    printf("operations=%d rate=%.0f p50_us=%.1f p99_us=%.1f max_us=%.1f\n", calls, calls / seconds,
           waits[calls / 2], waits[calls * 99 / 100], waits[calls - 1]);
  }
  free(values);
  MPI_Finalize();
}
