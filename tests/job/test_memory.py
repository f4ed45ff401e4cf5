"""A job that calls fdsm_step goes on from a checkpoint in memory, unless that might not be right."""

import itertools
import re
import sys
import unittest

from user import FDSM, UserTest, attempt, run

# Each rank changes one page in every step, and takes turns at another. Rank 1 is killed in some steps.
MODEL = """
import fdsm, os, sys, threading, time
setup, blows, blow, each_step = sys.argv[1:]
block = fdsm.attach()
exec(setup)
step = block.restore()
own = block.array("own", (block.ranks, 512))[block.rank]
shared = block.array("shared", (512,))
block.rank or os.write(1, f"begins {step}\\n".encode())
assert own[0] == step == shared[0], (own[0], shared[0], step)
while step < 60:
    block.barrier()
    step += 1
    own[0] += 1
    if step % block.ranks == block.rank:
        shared[0] += 1
    time.sleep(0.03)
    if step in eval(blows) and block.rank == 1 and not os.path.exists(f"struck-{step}"):
        open(f"struck-{step}", "w").close()
        exec(blow)
        os.kill(os.getpid(), 9)
    exec(each_step)
    block.step(step)
assert own[0] == 60
"""
# Step 0 lacks the file, and a late variable. The first attempt is killed after so many steps, if any.
GOES_BACK = """
import fdsm, numpy, os, sys
block = fdsm.attach()
late, killed_at = sys.argv[1] == "late", int(sys.argv[2])
count = numpy.full(1, 100)
other = numpy.zeros(1)
block.protect("other", other)
block.keep_file("log")
late or block.protect("count", count)
# The first makes room for them, and the next checkpoint would then be a synced one.
block.restore()
first = block.restore()
late and block.protect("count", count)
assert count[0] == 100 + first
for step in range(first + 1, first + 6):
    count += 1
    block.rank or print(step, file=open("log", "a"), flush=True)
    block.step(step)
    # A late variable's first checkpoint is synced anyway. Until one has been timed, the next is due soon.
    step != 1 or late or block.checkpoint(step)
    if step == killed_at and block.rank == 1 and not os.path.exists("struck"):
        open("struck", "w").close()
        os.kill(os.getpid(), 9)
step = block.restore()
lines = len(open("log").readlines()) if os.path.exists("log") else 0
os.write(1, f"from {first} back to {step}: {count[0]}, {lines} lines\\n".encode())
"""
KILL_ITS_NODE = "os.kill(int(open(os.path.dirname(os.environ['FDSM_SOCKET']) + '/pid').read().split()[0]), 9)"


class Memory(UserTest):
    def restarts(self, *options, setup="", blows="[50]", blow="", each_step=""):
        """The steps that the job has gone on from."""
        command = FDSM, "run", "-n", 3, "--size", "4M", "--dir", self.folder / "c", *options
        program = sys.executable, "-c", MODEL, setup, blows, blow, each_step
        status, self.output = attempt(*command, "--", *program, cwd=self.folder)
        self.assertEqual(status, 0, self.output)
        self.assertNotIn("AssertionError", self.output)
        return [int(step) for step in re.findall(r"^begins (\d+)$", self.output, re.M)][1:]

    def test_with_one_at_every_step_a_killed_node_undoes_at_most_two(self):
        (step,) = self.restarts("--memory-checkpoints", "every-step", blow=KILL_ITS_NODE)
        self.assertIn(step, (48, 49))
        self.assertIn(f"goes on from step {step}, which was in memory", self.output)

    def test_by_default_a_short_job_does_not_start_anew(self):
        self.assertGreater(self.restarts()[0], 0)

    def test_they_can_be_turned_off(self):
        self.assertEqual(self.restarts("--memory-checkpoints", "off"), [0])

    def test_a_program_that_asks_which_steps_are_due_gets_none_at_the_others(self):
        self.assertEqual(self.restarts(each_step="block.checkpoint_due(step)"), [0])

    def test_a_function_that_saves_its_own_state_needs_only_that_of_its_last_two_checkpoints(self):
        setup = "block.rank or block.before_checkpoint(lambda: print(step, file=open('saved', 'a')))"
        goes_back = "step < 60 or block.rank or print('last', *open('saved').read().split()[-2:], flush=True)"
        goes_back += "\nif step == 60: print('back', block.restore(), flush=True); exit()"
        self.restarts("--memory-checkpoints", "every-step", setup=setup, blows="[]", each_step=goes_back)
        last_two = re.search(r"last (\d+) (\d+)", self.output).groups()
        self.assertIn(re.search(r"back (\d+)", self.output)[1], last_two)

    def test_a_job_that_keeps_a_prefix_gets_synced_ones(self):
        self.restarts("--memory-checkpoints", "every-step", setup="block.keep_files(f'log-{block.rank}')")
        self.assertNotIn("in memory", self.output)

    def test_a_variable_and_a_kept_file_come_back_with_the_block(self):
        setup = "import numpy; count = numpy.zeros(1); block.protect('count', count); block.keep_file('log')"
        each_step = "count += 1; assert count[0] == step; block.rank or print(step, file=open('log', 'a'))"
        self.restarts("--memory-checkpoints", "every-step", setup=setup, each_step=each_step)
        self.assertIn("which was in memory", self.output)
        self.assertEqual((self.folder / "log").read_text().split(), [str(step) for step in range(1, 61)])

    def test_a_restore_that_goes_back_past_them_gives_a_variable_as_it_was_at_that_step(self):
        for when, killed_at in itertools.product(("early", "late"), (0, 4)):
            with self.subTest(when=when, killed_at=killed_at):
                folder = self.folder / f"{when}-{killed_at}"
                folder.mkdir()
                command = FDSM, "run", "-n", 3, "--size", "4M", "--memory-checkpoints", "every-step"
                output = run(*command, "--", sys.executable, "-c", GOES_BACK, when, killed_at, cwd=folder)
                ends = re.findall(r"from (\d+) back to (\d+): (\d+), (\d+) lines", output)
                self.assertEqual(ends, ends[:1] * 3, output)
                first, step, count, lines = map(int, ends[0])
                self.assertIn(first, (3, 4) if killed_at else (0,), output)
                self.assertLessEqual(step, 1, output)
                self.assertEqual((count, lines), (100 + step, step), output)

    def test_restarts_that_get_further_are_not_counted_against_the_job(self):
        options = "--memory-checkpoints", "every-step", "--max-restarts", 2
        self.assertEqual(len(self.restarts(*options, blows="range(10, 60, 10)")), 5)


if __name__ == "__main__":
    unittest.main()
