"""A wait for a strip ends, however often it is interrupted."""

from c_program import c_program
from user import FDSM, UserTest, run

# After many rounds the ranks pass their strips themselves. Rank 1 then stores, and sends nothing.
PROGRAM = r"""
static fdsm_t* dsm;
static void interrupt(int number) { fdsm_interrupt(dsm); }
static uint64_t word(int rank, uint64_t round) { return (2 * rank + round % 2) * 512; }
int main(void) {
  volatile uint64_t* block;
  uint64_t round;
  if (fdsm_attach(NULL, &dsm) || fdsm_map(dsm, (void**)&block) || fdsm_restore(dsm, &round)) return 1;
  const int rank = fdsm_rank(dsm);
  signal(SIGALRM, interrupt);
  while (++round <= 9000) {
    block[word(rank, round)] = round;
    const int last = round % 3000 == 0;
    if (last && rank == 0) ualarm(10000, 10000);
    for (int tries = 0; !(last && rank == 1); ++tries) {
      if (fdsm_wait_at_least(dsm, 8 * word(!rank, round), round) == FDSM_OK) break;
      if (tries == 2000) return 2;
    }
    if (!last && block[word(!rank, round)] != round) return 3;
    if (last && (ualarm(0, 0), fdsm_checkpoint(dsm, round))) return 4;
  }
  return fdsm_detach(dsm);
}
"""


class Interrupted(UserTest):
    def test_a_wait_that_is_repeated_goes_to_the_node(self):
        program = c_program(self.folder, PROGRAM)
        run(FDSM, "run", "-n", 2, "--size", "16M", "--dir", self.folder / "job", "--", program)
