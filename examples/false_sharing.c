/* A mistake for `fdsm run` and `fdsm top` to find.
 *
 * Each rank counts in a slot of its own, but the odd ranks' slots in
 * "crowded" share one page, which has to travel between them. In "padded" each slot has a page to itself.
 *
 *   fdsm run -n 4 --dir cluster -- example-false-sharing 30 &
 *   fdsm top --dir cluster
 */
#include <fdsm.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static void check(int code) {
  if (code == FDSM_OK) return;
  fprintf(stderr, "false_sharing: %s\n", fdsm_last_error());
  exit(1);
}

int main(int argc, char** argv) {
  const double seconds = argc > 1 ? atof(argv[1]) : 30;
  fdsm_t* dsm;
  void* base;
  check(fdsm_attach(NULL, &dsm));
  check(fdsm_map(dsm, &base));

  const int rank = fdsm_rank(dsm);
  const uint64_t shape[] = {fdsm_ranks(dsm), FDSM_PAGE_SIZE / sizeof(uint64_t)};
  fdsm_array_t padded, crowded;
  check(fdsm_array_create(dsm, "padded", FDSM_UINT64, 2, shape, &padded));
  check(fdsm_array_create(dsm, "crowded", FDSM_UINT64, 1, shape, &crowded));
  const uint64_t offset =
      rank % 2 ? crowded.offset + rank * sizeof(uint64_t) : padded.offset + rank * (uint64_t)FDSM_PAGE_SIZE;
  volatile uint64_t* count = (uint64_t*)((char*)base + offset);

  check(fdsm_barrier(dsm));
  if (rank == 0) printf("counting for %g seconds\n", seconds);
  fflush(stdout);
  for (const time_t start = time(NULL); difftime(time(NULL), start) < seconds;) ++*count;
  printf("rank %d counted to %" PRIu64 " in %s\n", rank, *count, rank % 2 ? crowded.name : padded.name);
  check(fdsm_detach(dsm));
  return 0;
}
