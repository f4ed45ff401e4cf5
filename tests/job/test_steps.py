"""fdsm_step takes its checkpoints at the same steps in all ranks, and a job goes on from them."""

import os
import re
import sys
import unittest

from user import FDSM, Background, UserTest, attempt, cluster, run, socket_of

# Its ranks wait for each other in nothing, its steps stride, and it ends at its eighth chosen checkpoint.
MODEL = """
import fdsm, os, sys, time
block = fdsm.attach()
step = block.restore()
cells = block.array("cells", (block.ranks, 512))[block.rank]
def say(words):
    os.write(1, f"{block.rank} {words} {step}\\n".encode())
def once():
    return not os.path.exists("struck") and open("struck", "w")
def insist(call):
    while True:
        try:
            return call(step)
        except (fdsm.Unavailable, fdsm.Unknown):
            pass
block.before_checkpoint(lambda: say("saves"))
say("begins")
assert cells[0] == cells[1] == step
while cells[2] < 8:
    time.sleep(block.rank / 1000)
    step += 7
    cells[0] += 7
    exec(sys.argv[1])
    if insist(block.checkpoint_due):
        cells[1:3] = step, cells[2] + 1
    insist(block.step)
say("ends")
"""
KILL = "if block.rank == block.ranks - 1 and cells[2] == 4 and once(): os.kill(os.getpid(), 9)"


def steps(rank, word, output):
    return [int(step) for step in re.findall(rf"^{rank} {word} (\d+)$", output, re.M)]


class Steps(UserTest):
    def job(self, code, *arguments, max_lost="100ms"):
        command = FDSM, "run", "-n", 3, "--size", "4M", "--dir", self.folder / "c", "--max-lost", max_lost
        return attempt(*command, "--fresh", "--", sys.executable, "-c", code, *arguments, cwd=self.folder)

    def assert_agreed(self, result, ranks=3):
        status, output = result
        self.assertEqual(status, 0, output)
        for rank in range(ranks):
            self.assertEqual(steps(rank, "ends", output), steps(0, "saves", output)[-1:], output)
        return output

    def test_ranks_at_different_speeds_go_on_from_a_chosen_step(self):
        output = self.assert_agreed(self.job(MODEL, KILL))
        self.assertIn(steps(0, "begins", output)[1], steps(0, "saves", output)[2:4], output)

    def test_calls_that_time_out_are_made_again(self):
        slow = "block.set_timeout(0.001); time.sleep(block.rank / 100)"
        self.assert_agreed(self.job(MODEL + "block.set_timeout(None)", slow))

    def test_the_program_may_take_checkpoints_of_its_own(self):
        own = "if step % 35 == 0 and step < 2000: cells[1] = step; block.checkpoint_start(step)"
        self.assert_agreed(self.job(MODEL, own, max_lost="1ms"))

    def test_a_rank_keeps_its_count_when_it_attaches_again(self):
        code = """if True:
            import fdsm, time
            block, step, saves = fdsm.attach(), 0, 0
            while saves < 8:
                if block.rank == 1 and step % 3 == 0:
                    block.close()
                    block = fdsm.attach()
                saves += block.checkpoint_due(step := step + 1)
                block.step(step)"""
        status, output = self.job(code)
        self.assertEqual(status, 0, output)

    def test_a_checkpoint_comes_due_though_the_number_stays_the_same(self):
        code = """if True:
            import fdsm
            block = fdsm.attach()
            for _ in range(3):
                assert any(block.checkpoint_due(5) for _ in range(5_000_000))
                block.checkpoint(5)"""
        status, output = self.job(code)
        self.assertEqual((status, "AssertionError" in output), (0, False), output)

    def test_a_rank_that_leaves_its_steps_out_ends_the_job(self):
        for last in 0, 3:
            code = "import fdsm; block = fdsm.attach()\n"
            code += f"for step in range({last} if block.rank else 10**12): block.step(step)\nblock.barrier()"
            status, output = self.job(code)
            self.assertEqual((status, "where rank 1 called fdsm_barrier" in output), (1, True), output)

    def test_a_rank_that_is_held_at_a_step_is_named(self):
        code = "import fdsm; block = fdsm.attach(); block.restore()\n"
        code += "for step in range(3 if block.rank else 10**12): block.step(step)\n"
        code += "block.rank == 1 or block.wait_at_least(8, 1)"
        command = FDSM, "run", "-n", 3, "--size", "4M", "--dir", self.folder / "c"
        # After so costly a checkpoint, no other comes due that would end the wait.
        slow = "import fdsm, time; block = fdsm.attach(); block.restore()\n"
        slow += "while not block.checkpoint_due(1): pass\ntime.sleep(1.5); block.checkpoint(1)"
        run(*command, "--max-lost", "100ms", "--", sys.executable, "-c", slow)
        command += "--memory-checkpoints", "off"
        with Background(*command, "--resume", "--", sys.executable, "-c", code) as job:
            job.await_line("which exited, while all others wait: rank 0 in fdsm_step, rank 2 in fdsm_wait_at")

    def test_refusals_cannot_be_ignored_for_ever(self):
        code = """if True:
            import contextlib, fdsm
            block, other = fdsm.attach(), fdsm.attach()
            block.restore()
            block.rank == 1 and other.lock(1).acquire()
            for step in range(10**12):
                with contextlib.suppress(fdsm.Invalid):
                    block.step(step)"""
        status, output = self.job(code)
        self.assertEqual(status, 1, output)
        self.assertIn("it cannot be protected: no checkpoint was taken: a rank holds a lock", output)

    def test_a_checkpoint_that_one_rank_cannot_take_is_refused_in_all_and_stays_due(self):
        # The number first repeats just after the refusal, where the call looks like a second try.
        code = """if True:
            import contextlib, fdsm, os, sys
            block = fdsm.attach()
            restored = block.restore()
            passes = block.array("passes", (block.ranks, 512))
            if restored:
                sys.exit(0 if len(set(passes[:, 0])) == 1 else f"cut at {passes[:, 0]}")
            step, refusals = 0, 0
            def hindered(by):
                return block.rank == 1 and refusals == 0 and sys.argv[1] == by
            block.before_checkpoint(lambda: 1 / (not hindered("function")))
            while True:
                step += refusals == 0
                passes[block.rank, 0] += 1
                due = block.checkpoint_due(step)
                assert due or not refusals
                try:
                    with block.lock(1) if due and hindered("lock") else contextlib.nullcontext():
                        block.step(step)
                except (fdsm.Invalid, ZeroDivisionError):
                    refusals += 1
                    continue
                if due:
                    break
            block.checkpoint_wait()
            os.write(1, f"refusals: {refusals}\\n".encode())
            block.barrier()
            block.rank or os.kill(os.getpid(), 9)
            block.barrier()"""
        for hindrance in "function", "lock":
            status, output = self.job(code, hindrance)
            self.assertEqual((status, output.count("refusals: 1")), (0, 3), output)

    def test_numbers_that_come_to_differ_are_never_saved(self):
        code = "import fdsm; block = fdsm.attach(); block.restore(); block.step(4); block.checkpoint(5)\n"
        status, output = self.job(code + "for step in range(6, 10**12): block.step(step + block.rank)")
        self.assertEqual((status, "where rank 1 called fdsm_checkpoint_start" in output), (1, True), output)
        resume = "-n", 1, "--dir", self.folder / "c", "--resume", "--", sys.executable, "-c"
        self.assertIn("at 5", run(FDSM, "run", *resume, "import fdsm; print('at', fdsm.attach().restore())"))

    def test_nor_are_numbers_that_have_differed_and_agree_again(self):
        code = """if True:
            import fdsm
            block, step = fdsm.attach(), 1
            block.restore(); block.step(0)
            while step == 1:
                while not block.checkpoint_due(step + block.rank):
                    step += 1
                block.checkpoint(step)"""
        status, output = self.job(code)
        self.assertEqual((status, "has given fdsm_step other numbers" in output), (1, True), output)

    def test_a_limit_of_nothing_is_refused(self):
        self.assertIn("must be above zero", self.job("", max_lost="0s")[1])

    def test_under_join_the_next_run_goes_on(self):
        self.enterContext(cluster(self.folder / "c", 5))
        command = FDSM, "join", "--dir", self.folder / "c", "--continue", "--max-lost", "100ms", "--"

        def both():
            places = [{"SLURM_PROCID": rank, "SLURM_STEP_NUM_TASKS": "2"} for rank in "01"]
            words = *command, sys.executable, "-c", MODEL, KILL
            tasks = [Background(*words, cwd=self.folder, env=os.environ | place) for place in places]
            statuses, outputs = zip(*[self.enterContext(task).finish() for task in tasks])
            return max(statuses), "".join(outputs)

        saves = steps(0, "saves", both()[1])
        self.assertIn(steps(0, "begins", self.assert_agreed(both(), 2))[0], saves[2:4])

    def test_a_lone_process_saves_its_first_step_and_then_only_some(self):
        self.enterContext(cluster(self.folder / "c", 5))
        alone = os.environ | {"FDSM_SOCKET": str(socket_of(self.folder / "c", 0))}
        command = sys.executable, "-c", MODEL.replace("< 8", "< 2"), ""
        first, second = steps(0, "saves", run(*command, env=alone))
        self.assertTrue(first == 7 and second > 14)
        self.assertEqual(steps(0, "begins", run(*command, env=alone)), [second])


if __name__ == "__main__":
    unittest.main()
