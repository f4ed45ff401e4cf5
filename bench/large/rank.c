/* The programs of bench/large/run. Each takes a size in MiB, and prints lines of a name and seconds.
 *   private   Fills so much private memory, and times passes over it.
 *   rank      The same in the block, as a job's rank. It then takes a checkpoint, says "dirty" after a
 *             further pass, and goes on with passes until the file $STOP exists.
 *   outsider  Reads random pages of those by call until then, and gives its longest wait.
 * The cells are a smooth field, which packs to about a third. */
#include <fdsm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { timed_passes = 3, page_cells = 512 };

static void check(int code) {
  if (code != FDSM_OK) fprintf(stderr, "%s\n", fdsm_last_error()), exit(1);
}

/* Since the last call. */
static double lap(void) {
  static double last;
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  const double before = last;
  last = (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
  return last - before;
}

static void say(const char* name, double seconds) { printf("%s %.4f\n", name, seconds), fflush(stdout); }

static int stopped(void) { return getenv("STOP") == NULL || access(getenv("STOP"), F_OK) == 0; }

static uint64_t cell(uint64_t index, uint64_t passes) {
  return 1000003 * index + (index * 0x9e3779b97f4a7c15 >> 57) + passes;
}

/* Not inlined, so that both kinds of memory get the same code. */
__attribute__((noinline)) static void pass(uint64_t* cells, uint64_t count) {
  for (uint64_t index = 0; index < count; index++) cells[index]++;
}

/* Gives a pass's time. */
static double fill_and_pass(uint64_t* cells, uint64_t count) {
  lap();
  for (uint64_t index = 0; index < count; index++) cells[index] = cell(index, 0);
  say("fill", lap());
  for (int done = 0; done < timed_passes; done++) pass(cells, count);
  const double usual = lap() / timed_passes;
  say("pass", usual);
  return usual;
}

static int is_right(const uint64_t* cells, uint64_t count, uint64_t passes) {
  for (uint64_t index = 0; index < count; index++) {
    if (cells[index] != cell(index, passes)) return fprintf(stderr, "a cell is wrong\n"), 0;
  }
  return 1;
}

static int be_private(uint64_t count) {
  uint64_t* cells = mmap(NULL, 8 * count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (cells == MAP_FAILED) return perror("mmap"), 1;
  fill_and_pass(cells, count);
  return !is_right(cells, count, timed_passes);
}

static int be_rank(fdsm_t* dsm, uint64_t count) {
  uint64_t* cells = NULL;
  uint64_t step = 0;
  check(fdsm_map(dsm, (void**)&cells));
  check(fdsm_restore(dsm, &step));
  if (step != 0) return fprintf(stderr, "the job was restarted\n"), 1;
  const double usual = fill_and_pass(cells, count);
  uint64_t passes = timed_passes;
  lap();
  check(fdsm_checkpoint(dsm, 1));
  say("checkpoint", lap());
  pass(cells, count), passes++;
  say("dirty", lap());
  double held_up = 0;
  for (; !stopped(); passes++) {
    pass(cells, count);
    const double took = lap();
    if (took > 2 * usual) held_up += took - usual;
  }
  say("held_up", held_up);
  if (!is_right(cells, count, passes)) return 1;
  check(fdsm_detach(dsm));
  return 0;
}

static int be_outsider(fdsm_t* dsm, uint64_t count) {
  double longest = 0;
  while (!stopped()) {
    const uint64_t index = (uint64_t)random() % (count / page_cells) * page_cells;
    uint64_t found = 0;
    usleep(20000), lap();
    check(fdsm_read(dsm, 8 * index, &found, sizeof found));
    const double took = lap();
    longest = took > longest ? took : longest;
    if (found - cell(index, timed_passes) > 1000000) return fprintf(stderr, "a read is wrong\n"), 1;
  }
  say("longest_read", longest);
  check(fdsm_detach(dsm));
  return 0;
}

int main(int argc, char** argv) {
  if (argc != 3) return fprintf(stderr, "usage: %s private|rank|outsider MEBIBYTES\n", argv[0]), 2;
  const uint64_t count = strtoull(argv[2], NULL, 10) << 17;
  if (strcmp(argv[1], "private") == 0) return be_private(count);
  fdsm_t* dsm = NULL;
  check(fdsm_attach(NULL, &dsm));
  return strcmp(argv[1], "rank") == 0 ? be_rank(dsm, count) : be_outsider(dsm, count);
}
