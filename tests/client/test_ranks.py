"""What holds for any process holds for a rank."""

from user import BUILD, FDSM, SOURCE, UserTest, run

EXIT_INSIDE_A_LOCK = r"""
#include <fdsm.h>
#include <stdio.h>
int main(void) {
  fdsm_t* dsm;
  if (fdsm_attach(NULL, &dsm)) return 1;
  if (fdsm_rank(dsm) == 1) return fdsm_lock(dsm, 7) || fdsm_barrier(dsm);
  if (fdsm_barrier(dsm) == FDSM_OK && fdsm_lock(dsm, 7) == FDSM_HOLDER_DIED) puts("right");
  return fdsm_unlock(dsm, 7);
}
"""

COPY_WITHOUT_MAPPING = r"""
#define _GNU_SOURCE
#include <fdsm.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>
int main(void) {
  fdsm_t* dsm;
  struct { long pid; long* word; } window = {getpid()};
  long value = 42;
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  if (fdsm_attach(NULL, &dsm) || fdsm_restore(dsm, NULL)) return 1;
  if (fdsm_rank(dsm) == 1 && fdsm_map(dsm, (void**)&window.word)) return 1;
  if (fdsm_broadcast(dsm, &window, sizeof window, 1)) return 1;
  struct iovec here = {&value, 8}, there = {window.word, 8};
  if (fdsm_rank(dsm) == 0 && process_vm_writev(window.pid, &here, 1, &there, 1, 0) != 8) return 1;
  if (fdsm_barrier(dsm)) return 1;
  if (fdsm_rank(dsm) == 1 && *window.word == 42) puts("right");
  return fdsm_detach(dsm);
}
"""


class Ranks(UserTest):
    def output(self, text):
        source, program, library = self.folder / "a.c", self.folder / "a", BUILD / "lib"
        source.write_text(text)
        link = [f"-I{SOURCE}/include", f"-L{library}", f"-Wl,-rpath,{library}", "-lfdsm"]
        run("cc", source, "-o", program, *link)
        return run(FDSM, "run", "-n", 2, "--size", "4M", "--dir", self.folder / "c", "--", program)

    def test_one_that_exits_inside_a_lock_passes_it_on(self):
        self.assertIn("right", self.output(EXIT_INSIDE_A_LOCK))

    def test_one_that_has_not_mapped_the_block_may_copy_into_anothers(self):
        self.assertIn("right", self.output(COPY_WITHOUT_MAPPING))
