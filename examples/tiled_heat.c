/* Heat spreads from the hot top edge of a plate that is cut in two directions.
 * Usage: tiled_heat [ROWS COLUMNS STEPS STEPS_A_CHECKPOINT]
 * Without the last, fdsm chooses the steps for checkpoints. */
#include <fdsm.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static void check(int code) {
  if (code == FDSM_OK) return;
  fprintf(stderr, "tiled_heat: %s\n", fdsm_last_error());
  exit(1);
}

static double now(void) {
  struct timespec time;
  timespec_get(&time, TIME_UTC);
  return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

int main(int argc, char** argv) {
  uint64_t given[] = {64, 500, 400, 0};
  for (int i = 1; i < argc && i <= 4; i++) given[i - 1] = strtoull(argv[i], NULL, 10);
  const uint64_t steps = given[2], every = given[3];

  fdsm_t* dsm;
  uint64_t step;
  fdsm_tile_t tile;
  const fdsm_tiling_t tiling = {.type = FDSM_FLOAT64,
                                .dimensions = 2,
                                .shape = {given[0], given[1]},
                                .halo = {1, 1},
                                .flags = FDSM_NO_CORNERS};
  check(fdsm_attach(NULL, &dsm));
  check(fdsm_restore(dsm, &step));
  check(fdsm_tile_open(dsm, "plate", &tiling, &tile));
  const int leads = fdsm_rank(dsm) == 0;
  if (leads)
    fprintf(stderr, "starting at step %" PRIu64 " on %d x %d tiles\n", step, tile.parts[0], tile.parts[1]);

  const int64_t rows = tile.count[0], columns = tile.count[1];
  double(*plate)[columns + 2] = tile.data;
  double(*next)[columns + 2] = calloc(rows + 2, sizeof *next);
  if (next == NULL) return 1;
  /* The halos beyond the plate are its fixed edges. */
  if (tile.first[0] == 0)
    for (int64_t x = 1; x <= columns; x++) plate[0][x] = 100;

  const double began = now();
  while (step < steps) {
    check(fdsm_tile_refresh(dsm, &tile));
    for (int64_t y = 1; y <= rows; y++)
      for (int64_t x = 1; x <= columns; x++)
        next[y][x] = (plate[y - 1][x] + plate[y + 1][x] + plate[y][x - 1] + plate[y][x + 1]) / 4;
    for (int64_t y = 1; y <= rows; y++)
      for (int64_t x = 1; x <= columns; x++) plate[y][x] = next[y][x];
    step++;
    if (argc <= 4) check(fdsm_step(dsm, step));
    if (every == 0 || step % every != 0) continue;
    check(fdsm_checkpoint(dsm, step));
    if (leads) fprintf(stderr, "saved step %" PRIu64 "\n", step);
  }

  /* In whole millionths of a degree, so that it does not depend on the number of ranks. */
  int64_t heat = 0;
  for (int64_t y = 1; y <= rows; y++)
    for (int64_t x = 1; x <= columns; x++) heat += (int64_t)(plate[y][x] * 1e6);
  check(fdsm_allreduce(dsm, &heat, 1, FDSM_INT64, FDSM_SUM));
  if (leads) printf("heat=%" PRId64 " seconds=%.4f\n", heat, now() - began);
  free(next);
  check(fdsm_detach(dsm));
  if (fflush(stdout) == 0) return 0;
  perror("tiled_heat: standard output");
  return 1;
}
