// It stores atomically to an object that is too wide for an instruction: its own, and then one in the block.
#include <fdsm.h>
#include <stdio.h>

struct wide {
  long parts[3];
};

int main(void) {
  fdsm_t* dsm = NULL;
  void* block = NULL;
  struct wide own = {{0}};
  struct wide one = {{1}};
  struct wide two = {{2}};
  struct wide seen = {{0}};
  if (fdsm_attach(NULL, &dsm) != FDSM_OK || fdsm_map(dsm, &block) != FDSM_OK) return 1;
  __atomic_store(&own, &one, __ATOMIC_SEQ_CST);
  __atomic_compare_exchange(&own, &one, &two, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
  __atomic_exchange(&own, &one, &seen, __ATOMIC_SEQ_CST);
  __atomic_load(&own, &two, __ATOMIC_SEQ_CST);
  printf("own %ld %ld\n", seen.parts[0], two.parts[0]);
  if (fflush(stdout) != 0) return 1;
  __atomic_store((struct wide*)block, &one, __ATOMIC_SEQ_CST);
  return fdsm_detach(dsm);
}
