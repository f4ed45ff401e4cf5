"""Step 0 has all of one attempt's set-up, or none."""

import mmap
import unittest

from known_issue import known_issue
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


def trap(access):
    """In the first attempt, a rank is killed by any other access to one of its variables."""
    return f"""
import ctypes, mmap
block.protect("trap", trap := numpy.frombuffer(mmap.mmap(-1, 1 << 20), "u1"))
if first_time("trapped") and rank == 1:
    kill = ctypes.CFUNCTYPE(None, ctypes.c_int)(lambda number: os.kill(os.getpid(), 9))
    libc = ctypes.CDLL(None); libc.signal(signal.SIGSEGV, kill)
    libc.mprotect(ctypes.c_void_p(trap.ctypes.data), 1 << 20, {access})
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

    def test_the_highest_step_is_not_taken_for_a_question_about_it(self):
        self.job("block.restore(); block.checkpoint(2**64 - 1); assert block.restore() == 2**64 - 1")

    def test_a_job_that_is_killed_while_they_are_copied_starts_again(self):
        code = SEED + IN_LOG + trap(0) + DIES_AFTER_THE_RESTORE + LOG_AGREES
        self.restarts(code, times=2)

    def test_one_that_is_killed_as_they_are_put_back_should_keep_the_same_log(self):
        agrees = "block.restore(); print('agrees:', open(f'log-{rank}').read() == f'{seed[0]}\\n')"
        output = self.job(SEED + IN_BLOCK + IN_LOG + trap(mmap.PROT_READ) + agrees)
        self.assertIn("restart 1", output)
        with known_issue("step-zero-outruns-files"):
            self.assertNotIn("False", output)


if __name__ == "__main__":
    unittest.main()
