"""Step 0 has all of one attempt's set-up, or none."""

import unittest

from scripts import ScriptTest

SEED = """
seed = numpy.array([os.getpid()]); block.protect("seed", seed)
"""
IN_BLOCK = """
block.write(4096 * rank, seed.tobytes())
"""
IN_LOG = """
block.keep_file(f"log-{rank}"); append(f"log-{rank}", f"{seed[0]}\\n")
"""
DIES_AFTER_THE_RESTORE = """
assert block.restore() == 0
if first_time("killed"):
    die()
"""
BLOCK_AGREES = """
assert bytes(block.read(4096 * rank, 8)) == seed.tobytes()
"""
LOG_AGREES = """
assert open(f"log-{rank}").read() == f"{seed[0]}\\n"
"""


class StepZero(ScriptTest):
    def restarts(self, code, times=1, options=()):
        self.assertIn(f"restart {times}", self.job(code, *options))

    def test_it_has_the_variables_of_a_set_up_that_has_changed_the_block(self):
        self.restarts(SEED + IN_BLOCK + DIES_AFTER_THE_RESTORE + BLOCK_AGREES)

    def test_and_of_one_that_has_written_to_a_kept_file(self):
        self.restarts(SEED + IN_LOG + DIES_AFTER_THE_RESTORE + LOG_AGREES)

    def test_and_of_one_that_has_done_both_and_does_not_lend(self):
        code = SEED + IN_BLOCK + IN_LOG + DIES_AFTER_THE_RESTORE + BLOCK_AGREES + LOG_AGREES
        self.restarts(code, options=["--no-lending"])

    def test_a_job_that_is_killed_while_they_are_copied_starts_again(self):
        unreadable_once = """
import ctypes, mmap
area = mmap.mmap(-1, 1 << 20); block.protect("trap", trap := numpy.frombuffer(area, "u1"))
if first_time("trapped") and rank == 1:
    kill = ctypes.CFUNCTYPE(None, ctypes.c_int)(lambda number: os.kill(os.getpid(), 9))
    libc = ctypes.CDLL(None); libc.signal(signal.SIGSEGV, kill)
    libc.mprotect(ctypes.c_void_p(trap.ctypes.data), 1 << 20, 0)
"""
        self.restarts(SEED + IN_LOG + unreadable_once + DIES_AFTER_THE_RESTORE + LOG_AGREES, times=2)


if __name__ == "__main__":
    unittest.main()
