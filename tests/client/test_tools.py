"""Programs under tools that rule the mapping out are told so, and can still make explicit calls."""

import shutil
import unittest

from user import BUILD, FDSM, SOURCE, UserTest, attempt, run

PROGRAM = r"""
#include <fdsm.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  fdsm_t* dsm;
  void* base;
  if (fdsm_attach(NULL, &dsm) || fdsm_write(dsm, 0, "ice", 3)) return 1;
  if (fdsm_map(dsm, &base) == FDSM_INVALID) puts(fdsm_last_error());
#ifdef FORKS
  int status = 0;
  if (fork() == 0) exit(0);
  if (wait(&status) < 0 || status != 0) return 2;
#endif
  return fdsm_detach(dsm);
}
"""


class Tools(UserTest):
    def output(self, flags, tool):
        source, program, library = self.folder / "a.c", self.folder / "a", BUILD / "lib"
        source.write_text(PROGRAM)
        link = [f"-I{SOURCE}/include", f"-L{library}", f"-Wl,-rpath,{library}", "-lfdsm"]
        run("cc", *flags, source, "-o", program, *link)
        status, printed = attempt(*tool, program)
        if status != 1:
            self.skipTest(f"the tool does not work on this machine: {printed}")
        return run(FDSM, "run", "-n", 1, "--size", "4M", "--dir", self.folder / "c", "--", *tool, program)

    def test_thread_sanitizer_is_named(self):
        self.assertIn("under ThreadSanitizer", self.output(["-fsanitize=thread"], []))

    def test_address_sanitizer_finds_no_leak_in_a_rank_or_its_child(self):
        self.assertNotIn("detected memory leaks", self.output(["-fsanitize=address", "-DFORKS"], []))

    @unittest.skipUnless(shutil.which("valgrind"), "valgrind is not installed")
    def test_valgrind_is_named(self):
        self.assertIn("under valgrind", self.output([], ["valgrind", "-q"]))
