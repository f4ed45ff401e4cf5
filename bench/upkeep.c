/* What a node spends on leases alone. Each rank reads a page of every shard, and then all sleep.
 *   fdsm run -n N --size SIZE -- ./upkeep SECONDS */
#include <fdsm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { COUNTERS = 5, MOST_SHARDS_A_HOST = 16, SETTLING_SECONDS = 3 };
static const char* const names[COUNTERS] = {"cpu_ns", "turns", "heartbeats_sent", "heartbeats_enclosed",
                                            "links_roused"};

static int fail(void) {
  fprintf(stderr, "%s\n", fdsm_last_error());
  return 1;
}

/* An older node lacks some, and those count as zero. */
static void add_counters(fdsm_t* dsm, double sign, double* sums) {
  for (int i = 0; i < COUNTERS; ++i) {
    uint64_t value = 0;
    if (fdsm_counter(dsm, names[i], &value) == FDSM_OK) sums[i] += sign * (double)value;
  }
}

int main(int count, char** arguments) {
  fdsm_t* dsm = NULL;
  void* base = NULL;
  uint64_t step = 0;
  const int seconds = count > 1 ? atoi(arguments[1]) : 10;
  if (fdsm_attach(NULL, &dsm) || fdsm_map(dsm, &base) || fdsm_restore(dsm, &step)) return fail();

  const uint64_t ranks = fdsm_ranks(dsm), places = MOST_SHARDS_A_HOST * ranks;
  const uint64_t stride = fdsm_size(dsm) / places / FDSM_PAGE_SIZE * FDSM_PAGE_SIZE;
  for (uint64_t i = 0; i < places; ++i)
    fdsm_prefetch(dsm, (i + fdsm_rank(dsm) * MOST_SHARDS_A_HOST) % places * stride, 1, 0);
  for (uint64_t i = 0; i < places; ++i) (void)((volatile char*)base)[i * stride];
  if (fdsm_barrier(dsm)) return fail();
  sleep(SETTLING_SECONDS);

  double rises[COUNTERS] = {0};
  add_counters(dsm, -1, rises);
  sleep(seconds);
  add_counters(dsm, 1, rises);
  uint64_t tenancies = 0;
  sleep(1);
  if (fdsm_counter(dsm, "tenancies", &tenancies) ||
      fdsm_allreduce(dsm, rises, COUNTERS, FDSM_FLOAT64, FDSM_SUM))
    return fail();
  if (fdsm_rank(dsm) == 0) {
    const double node_seconds = (double)ranks * seconds;
    printf("upkeep tenancies=%llu ms_a_second=%.2f", (unsigned long long)tenancies,
           rises[0] / node_seconds / 1e6);
    for (int i = 1; i < COUNTERS; ++i) printf(" %s=%.1f", names[i], rises[i] / node_seconds);
    puts(" measured");
  }
  return fdsm_detach(dsm);
}
