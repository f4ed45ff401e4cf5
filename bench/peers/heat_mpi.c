/* examples/tiled_heat.c on MPI, with no checkpoints. Usage: fdsm-peer-heat ROWS COLUMNS STEPS */
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static int share(int cells, int part, int parts) {
  return (int)((int64_t)cells * (part + 1) / parts - (int64_t)cells * part / parts);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc != 4) MPI_Abort(MPI_COMM_WORLD, 2);
  int given[3], ranks, rank, parts[2] = {0, 0}, place[2], north, south, west, east;
  for (int i = 0; i < 3; i++) given[i] = (int)strtol(argv[i + 1], NULL, 10);
  MPI_Comm grid;
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Dims_create(ranks, 2, parts);
  MPI_Cart_create(MPI_COMM_WORLD, 2, parts, (int[]){0, 0}, 0, &grid);
  MPI_Comm_rank(grid, &rank);
  MPI_Cart_coords(grid, rank, 2, place);
  MPI_Cart_shift(grid, 0, 1, &north, &south);
  MPI_Cart_shift(grid, 1, 1, &west, &east);

  const int rows = share(given[0], place[0], parts[0]), columns = share(given[1], place[1], parts[1]);
  double(*plate)[columns + 2] = calloc(rows + 2, sizeof *plate);
  double(*next)[columns + 2] = calloc(rows + 2, sizeof *next);
  if (plate == NULL || next == NULL) abort();
  if (place[0] == 0)
    for (int64_t x = 1; x <= columns; x++) plate[0][x] = 100;
  MPI_Datatype column;
  MPI_Type_vector(rows, 1, columns + 2, MPI_DOUBLE, &column);
  MPI_Type_commit(&column);

  MPI_Barrier(grid);
  const double began = MPI_Wtime();
  for (int step = 0; step < given[2]; step++) {
    MPI_Request requests[8];
    MPI_Irecv(&plate[0][1], columns, MPI_DOUBLE, north, 0, grid, &requests[0]);
    MPI_Irecv(&plate[rows + 1][1], columns, MPI_DOUBLE, south, 0, grid, &requests[1]);
    MPI_Irecv(&plate[1][0], 1, column, west, 0, grid, &requests[2]);
    MPI_Irecv(&plate[1][columns + 1], 1, column, east, 0, grid, &requests[3]);
    MPI_Isend(&plate[1][1], columns, MPI_DOUBLE, north, 0, grid, &requests[4]);
    MPI_Isend(&plate[rows][1], columns, MPI_DOUBLE, south, 0, grid, &requests[5]);
    MPI_Isend(&plate[1][1], 1, column, west, 0, grid, &requests[6]);
    MPI_Isend(&plate[1][columns], 1, column, east, 0, grid, &requests[7]);
    MPI_Waitall(8, requests, MPI_STATUSES_IGNORE);
    for (int64_t y = 1; y <= rows; y++)
      for (int64_t x = 1; x <= columns; x++)
        next[y][x] = (plate[y - 1][x] + plate[y + 1][x] + plate[y][x - 1] + plate[y][x + 1]) / 4;
    for (int64_t y = 1; y <= rows; y++)
      for (int64_t x = 1; x <= columns; x++) plate[y][x] = next[y][x];
  }

  int64_t heat = 0;
  for (int64_t y = 1; y <= rows; y++)
    for (int64_t x = 1; x <= columns; x++) heat += (int64_t)(plate[y][x] * 1e6);
  MPI_Allreduce(MPI_IN_PLACE, &heat, 1, MPI_INT64_T, MPI_SUM, grid);
  if (rank == 0) printf("heat=%" PRId64 " seconds=%.4f\n", heat, MPI_Wtime() - began);
  free(plate);
  free(next);
  MPI_Finalize();
}
