"""A wait for a strip ends, however often it is interrupted."""

from user import BUILD, FDSM, SOURCE, UserTest, run

# After many rounds the ranks pass their strips themselves. Rank 1 then stores, and sends nothing.
PROGRAM = r"""
#include <fdsm.h>
#include <signal.h>
#include <unistd.h>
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
        source, program = self.folder / "program.c", self.folder / "program"
        source.write_text(PROGRAM)
        run("cc", source, "-o", program, f"-I{SOURCE}/include", BUILD / "lib/libfdsm.so",
            f"-Wl,-rpath,{BUILD}/lib")
        run(FDSM, "run", "-n", 2, "--size", "16M", "--dir", self.folder / "job", "--", program)
