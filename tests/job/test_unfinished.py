"""What each command may do with a block whose job did not finish."""

import os
import signal
import sys

from user import FDSM, Argument, Background, UserTest, attempt, cluster, python_on, run

PREAMBLE = """
import fdsm, os, signal, subprocess, sys, time
block = fdsm.attach()
words = block.map().view("u8")
def once():
    return not os.path.exists("tried") and not open("tried", "w").close()
def die():
    os.kill(os.getpid(), signal.SIGKILL)
"""
HALF_A_STEP = """
step = block.restore()
words[0] = 1
block.checkpoint(1)
words[0] = 2
block.sync()
sys.exit(3 if once() else 0)
"""
NEEDS_INPUT = "if not os.path.exists('input'): sys.exit(4)" + HALF_A_STEP
FAR = 1 << 20


class Unfinished(UserTest):
    def setUp(self):
        super().setUp()
        self.dir = self.enterContext(cluster(self.folder / "c", 5))

    def command(self, code, *options: Argument, ranks=1):
        program = [sys.executable, "-c", PREAMBLE + code]
        return [FDSM, "run", "-n", ranks, "--dir", self.dir, *(options or ["--continue"]), "--", *program]

    def job(self, code, *options: Argument, ranks=1):
        return attempt(*self.command(code, *options, ranks=ranks), cwd=self.folder)

    def dump(self, *options: Argument):
        return attempt(FDSM, "dump", "--dir", self.dir, "--format", "raw", *options, self.folder / "out")

    def outsider(self, code):
        with python_on(self.dir, 4, code) as process:
            return process.finish()

    def assert_refused(self, result, words):
        self.assertIn(words, result[1])
        self.assertNotEqual(result[0], 0)

    def assert_done(self, result):
        self.assertEqual(result[0], 0, result[1])

    def kill_during_first_restore(self, set_up):
        """Rank 0 has begun the restore, which rank 1 never comes to. Outsiders may then not write."""
        return f"""
{set_up}
if block.rank == 1 and once():
    alone = {{name: value for name, value in os.environ.items() if "FDSM_RANK" not in name}}
    alone["FDSM_SOCKET"] = "c/node-4/socket"
    write = "import fdsm; fdsm.attach().write({FAR}, bytes(8))"
    while subprocess.run([sys.executable, "-c", write], env=alone, capture_output=True).returncode == 0:
        pass
    die()
block.restore()
print("total %d" % words[0])
"""

    def test_a_job_that_set_the_block_up_does_not_start_again_on_top_of_that(self):
        code = self.kill_during_first_restore("block.fetch_add(0, 10)\nblock.barrier()")
        self.assert_refused(self.job(code, ranks=2), "had changed the block before its first checkpoint")
        self.assert_refused(self.job(code, ranks=2), "no checkpoint to go back to")
        self.assertIn("total 20", self.job(code, "--fresh", ranks=2)[1])

    def test_a_job_that_had_changed_nothing_starts_again(self):
        result = self.job(self.kill_during_first_restore(""), ranks=2)
        self.assert_done(result)
        self.assertIn("1 restart", result[1])

    def test_the_same_command_does_not_repeat_stores_that_nothing_can_undo(self):
        code = "words[0] += 10\nblock.sync()\nif once(): die()\nblock.restore()\nprint('total', words[0])"
        self.assert_refused(self.job(code), "never called fdsm_restore")
        self.assert_refused(self.job(code), "no checkpoint to go back to")
        self.assertIn("total 20", self.job(code, "--resume")[1])

    def test_outsiders_cannot_write_until_the_job_has_finished(self):
        code = "block.restore()\nif once(): print('ready', flush=True); time.sleep(600)"
        with Background(*self.command(code), cwd=self.folder) as job:
            job.await_line("ready")
            job.process.kill()
        self.assert_refused(self.outsider(f"block.write({FAR}, b'x')"), "Resume it")
        self.assert_refused(self.outsider(f"block.map()[{FAR}] = 1; block.sync()"), "it stored to the block")
        self.assert_done(self.job(code))
        self.assert_done(self.outsider(f"block.write({FAR}, b'x')"))

    def test_a_job_that_was_given_up_needs_resume(self):
        for way_out in ("--restore", "--accept-loss"):
            for writes in (False, True):
                with self.subTest(way_out=way_out, writes=writes):
                    (self.folder / "tried").unlink(missing_ok=True)
                    self.assertEqual(self.job(HALF_A_STEP, "--fresh")[0], 3)
                    self.assert_done(self.dump(way_out))
                    if writes:
                        self.assert_done(self.outsider(f"block.map()[{FAR}] = 1; block.sync()"))
                    self.assert_refused(self.job(HALF_A_STEP), "its restore would undo that")
                    for verb in "down", "up":
                        run(FDSM, "cluster", verb, "--dir", self.dir)
                    if writes:
                        self.assert_refused(self.job(HALF_A_STEP, "--resume"), "has been written since")
                        self.assertEqual(self.outsider(f"print(block.map()[{FAR}])"), (0, "1\n"))
                        self.assert_done(self.dump("--restore"))
                    self.assert_done(self.job(HALF_A_STEP, "--resume"))

    def test_a_resume_that_fails_early_does_not_let_the_next_undo_a_write(self):
        for option in "--resume", "--accept-loss":
            with self.subTest(option=option):
                (self.folder / "tried").unlink(missing_ok=True)
                (self.folder / "input").touch()
                self.assertEqual(self.job(NEEDS_INPUT, "--fresh")[0], 3)
                self.assert_done(self.dump("--restore"))
                (self.folder / "input").unlink()
                self.assertEqual(self.job(NEEDS_INPUT, option)[0], 4)
                self.assert_a_write_is_not_undone()
                self.assert_refused(self.job(NEEDS_INPUT, "--resume"), "has been written since")
                self.assertEqual(self.outsider(f"print(bytes(block.read({FAR}, 1)))"), (0, "b'x'\n"))

    def test_a_program_that_restores_and_checkpoints_outside_a_job_takes_its_place(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assert_done(self.outsider("block.restore(); block.checkpoint(2); block.fetch_add(0, 1)"))
        self.assert_done(self.job(HALF_A_STEP, "--resume"))

    def test_a_runs_own_writes_before_its_restore_do_not_count(self):
        code = "words[1] = 7; block.sync()\n" + NEEDS_INPUT
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assert_done(self.dump("--restore"))
        self.assertEqual(self.job(code, "--resume")[0], 4)
        for verb in "down", "up":
            run(FDSM, "cluster", verb, "--dir", self.dir)
        (self.folder / "input").touch()
        self.assert_done(self.job(code, "--resume"))

    def test_another_commands_early_failure_does_not_let_resume_undo_a_write(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assert_done(self.dump("--restore"))
        self.assertEqual(self.job(NEEDS_INPUT, "--resume")[0], 4)
        self.assert_a_write_is_not_undone()
        self.assert_refused(self.job(NEEDS_INPUT, "--resume"), "has been written since")

    def test_nor_does_one_that_came_before_the_job_was_given_up(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assertEqual(self.job(NEEDS_INPUT, "--resume")[0], 4)
        self.assert_done(self.dump("--restore"))
        self.assert_done(self.outsider(f"block.fetch_add({FAR}, 1)"))
        self.assert_no_restore_undoes_it()
        task = "env", "SLURM_JOB_ID=7", "SLURM_STEP_ID=0", "SLURM_PROCID=0", "SLURM_STEP_NUM_TASKS=1"
        join = FDSM, "join", *self.command("block.restore()", "--resume")[4:]
        self.assert_refused(attempt(*task, f"XDG_CONFIG_HOME={self.folder}", *join), "has been written since")

    def test_nor_does_a_load_or_a_run_that_finishes_without_restoring(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assert_done(self.dump("--restore"))
        self.assertEqual(self.job(NEEDS_INPUT, "--resume")[0], 4)
        (self.folder / "in").write_bytes(bytes(4096))
        run(FDSM, "load", "--dir", self.dir, "--format", "raw", "--step", 1, self.folder / "in")
        self.assert_done(self.outsider(f"block.fetch_add({FAR}, 1)"))
        self.assert_no_restore_undoes_it()
        self.assert_done(self.job("print(words[0])", "--resume"))
        self.assert_no_restore_undoes_it()

    def assert_no_restore_undoes_it(self):
        for code in HALF_A_STEP, "block.restore()":
            self.assert_refused(self.job(code, "--resume"), "has been written since")
        self.assertEqual(self.outsider(f"print(block.read({FAR}, 1)[0])"), (0, "1\n"))

    def test_a_half_step_that_was_kept_stays_until_the_program_restores(self):
        for first in "", "block.checkpoint(2); ":
            (self.folder / "tried").unlink(missing_ok=True)
            code = f"if os.path.exists('tried'): {first}sys.exit(10 + int(words[0]))" + HALF_A_STEP
            self.assertEqual(self.job(code, "--fresh")[0], 3)
            self.assert_done(self.dump("--accept-loss"))
            status, output = self.job(code, "--resume")
            self.assertEqual(status, 12, output)

    def test_a_write_after_the_start_ends_only_a_run_that_restores(self):
        waits = f"words[{FAR // 8} + 1] = 1\nprint('ready', flush=True)\n"
        waits += "while not os.path.exists('go'): time.sleep(0.02)\n"
        store = f"block.map()[{FAR}] = 1; block.sync()"
        # On the rank's node the page is writable already.
        add = f"block.fetch_add({FAR}, 1)"
        for node, write, then in (4, add, "restore"), (0, store, "restore"), (0, store, "sync"):
            with self.subTest(write=write, then=then):
                for name in "tried", "go":
                    (self.folder / name).unlink(missing_ok=True)
                self.assertEqual(self.job(HALF_A_STEP, "--fresh")[0], 3)
                self.assert_done(self.dump("--restore"))
                with Background(*self.command(f"{waits}block.{then}()", "--resume"), cwd=self.folder) as job:
                    job.await_line("ready")
                    with python_on(self.dir, node, write) as outsider:
                        self.assert_done(outsider.finish())
                    (self.folder / "go").touch()
                    result = job.finish()
                self.assertEqual(self.outsider(f"print(block.read({FAR}, 1)[0])"), (0, "1\n"))
                if then == "restore":
                    self.assert_refused(result, "has been written since")
                else:
                    self.assert_done(result)

    def test_a_finished_jobs_last_steps_are_no_later_writes_when_its_extension_fails_early(self):
        for name in "input", "tried":
            (self.folder / name).touch()
        self.assert_done(self.job(NEEDS_INPUT))
        (self.folder / "input").unlink()
        self.assertEqual(self.job(NEEDS_INPUT, "--resume")[0], 4)
        (self.folder / "input").touch()
        self.assert_done(self.job(NEEDS_INPUT, "--resume"))

    def test_so_does_a_command_that_took_it_over_and_failed_before_its_restore(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assertEqual(self.job(NEEDS_INPUT, "--resume")[0], 4)
        self.assert_done(self.dump("--restore"))
        self.assert_a_write_is_not_undone()

    def assert_a_write_is_not_undone(self):
        self.assert_done(self.outsider(f"block.write({FAR}, b'x')"))
        (self.folder / "input").touch()
        self.assert_refused(self.job(NEEDS_INPUT), "its restore would undo that")

    def test_and_one_that_fails_before_its_restore_on_a_block_that_others_may_write(self):
        self.assert_done(self.outsider("block.checkpoint(1)"))
        self.assertEqual(self.job(NEEDS_INPUT, "--resume")[0], 4)
        self.assert_a_write_is_not_undone()

    def test_one_that_fails_so_on_an_unfinished_jobs_block_keeps_others_out_and_goes_on(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assertEqual(self.job(NEEDS_INPUT, "--resume")[0], 4)
        self.assert_refused(self.outsider(f"block.write({FAR}, b'x')"), "Resume it")
        (self.folder / "input").touch()
        self.assert_done(self.job(NEEDS_INPUT))

    def test_a_resume_that_fails_at_once_does_not_lift_a_refusal(self):
        code = "if os.path.exists('tried'): sys.exit(4)\nblock.fetch_add(0, 1)\nonce()\ndie()"
        self.assert_refused(self.job(code), "never called fdsm_restore")
        self.assertEqual(self.job(code, "--resume")[0], 4)
        self.assert_refused(self.job(code), "no checkpoint to go back to")

    def test_stores_that_were_confirmed_or_read_outlast_a_node(self):
        code = """
block.restore()
for turn in range(1, 18):
    if turn % 2 == block.rank:
        words[block.rank] = turn
    block.barrier()
    if turn == 16 and block.rank == 0:
        block.sync()
    block.barrier()
print("ready", flush=True)
time.sleep(600)
"""
        read = "print(*numpy.frombuffer(block.read(0, 16), 'u8'))"
        with Background(*self.command(code, "--max-restarts", 0, ranks=2)) as job:
            job.await_line("ready")
            self.assertEqual(self.outsider(read), (0, "16 17\n"))
            os.kill(int((self.dir / "node-1" / "pid").read_text()), signal.SIGKILL)
            self.assertNotEqual(job.finish()[0], 0)
        self.assertEqual(self.outsider(read), (0, "16 17\n"))

    def test_another_command_finds_the_checkpoint_and_no_half_done_step(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assert_refused(self.dump(), "half-done step")
        for status in (2, 0):
            result = self.job(f"print('word', words[0]); sys.exit({status})", "--resume")
            self.assertEqual(result[0], status)
            self.assertIn("word 1", result[1])
            self.assert_done(self.dump())
            self.assertEqual((self.folder / "out").read_bytes()[0], 1)
        self.assert_refused(self.job("block.checkpoint(9)", "--resume"), "restore first")

    def test_unless_it_accepts_the_block_as_it_stands(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        result = self.job("print('word', words[0])", "--accept-loss")
        self.assertIn("word 2", result[1])
        self.assertNotIn("from the checkpoint", result[1])

    def test_its_own_half_done_work_is_undone_for_the_next_run_too(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assertEqual(self.job("words[0] = 7; block.sync(); sys.exit(4)", "--resume")[0], 4)
        self.assert_refused(self.dump(), "half-done step")
        self.assertIn("word 1", self.job("print('word', words[0])", "--resume")[1])

    def test_a_job_that_made_a_checkpoint_but_never_restored_undoes_no_write_unasked(self):
        code = "words[0] = 1; block.checkpoint(1); words[0] = 2; block.sync(); sys.exit(3)"
        show = "print('words', words[0], words[1])"
        for goes_back in False, True:
            with self.subTest(goes_back=goes_back):
                self.assertEqual(self.job(code, "--fresh")[0], 3)
                self.assert_done(self.outsider("block.fetch_add(8, 7)"))
                self.assert_refused(self.job(show, "--resume"), "--accept-loss to keep the block")
                if goes_back:
                    self.assert_done(self.dump("--restore"))
                result = self.job(show, "--resume" if goes_back else "--accept-loss")
                self.assertIn("words 1 0" if goes_back else "words 2 7", result[1])

    def test_nor_does_one_that_had_changed_nothing_and_restores_in_its_next_run(self):
        code = "if once(): block.checkpoint(1); sys.exit(3)\nblock.restore()"
        self.assertEqual(self.job(code)[0], 3)
        self.assert_done(self.outsider("block.fetch_add(8, 7)"))
        self.assert_refused(self.job(code), "its restore would undo that")
        self.assertIn("words 7", self.job("print('words', words[1])", "--resume")[1])

    def test_a_checkpoint_of_another_process_is_not_the_failed_jobs_own(self):
        self.assertEqual(self.job("words[0] = 1; block.sync(); sys.exit(3)")[0], 3)
        self.assert_done(self.outsider("block.checkpoint(1); block.fetch_add(8, 7)"))
        self.assertIn("words 1 7", self.job("print('words', words[0], words[1])", "--resume")[1])

    def test_a_job_that_has_overwritten_an_unfinished_one_does_not_repeat_its_stores_unasked(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        code = "block.fetch_add(8, 1)\nif os.path.exists('broken'): sys.exit(4)"
        self.assert_done(self.job(code, "--resume"))
        (self.folder / "broken").touch()
        self.assertEqual(self.job(code, "--resume")[0], 4)
        self.assert_refused(self.job(code), "nothing would undo that")

    def test_a_resume_that_fails_at_once_does_not_let_a_finished_job_run_again(self):
        code = "if os.path.exists('broken'): sys.exit(4)\nblock.fetch_add(0, 1)"
        self.assert_done(self.job(code))
        (self.folder / "broken").touch()
        for _ in range(2):
            self.assertEqual(self.job(code, "--resume")[0], 4)
            self.assert_refused(self.job(code), "needed --resume")

    def test_a_finished_jobs_result_is_not_undone_for_one_that_failed_after_it(self):
        self.assert_done(self.job("block.restore(); block.checkpoint(1); words[0] = 5"))
        self.assertEqual(self.job("words[1] = 7; block.sync(); sys.exit(4)", "--resume")[0], 4)
        self.assert_refused(self.job("pass"), "--resume to carry on from its block as it stands")
        result = self.job("print('word', words[0])", "--resume")
        self.assertIn("word 5", result[1])
        self.assertNotIn("from the checkpoint", result[1])

    def test_a_checkpoint_does_not_let_a_job_that_never_restores_repeat_its_stores(self):
        (self.folder / "in").write_bytes((100).to_bytes(4096, "little"))
        load = [FDSM, "load", "--dir", self.dir, "--format", "raw", "--step", 0, self.folder / "in"]
        for then in ("block.sync()", "block.checkpoint(5)"):
            with self.subTest(then=then):
                (self.folder / "tried").unlink(missing_ok=True)
                code = f"words[0] += 1\n{then}\nif once(): die()\nprint('total', words[0])"
                run(*load)
                self.assert_refused(self.job(code, "--resume"), "cannot start again")
                self.assert_refused(self.job(code), "nothing would undo that")
                self.assert_refused(attempt(*load), "would keep what it left")
                run(*load, "--as-is")
                self.assertIn("total 101", self.job(code, "--resume")[1])

    def test_a_restore_does_not_let_such_a_job_start_again_unasked(self):
        for then in ("block.sync()", "block.checkpoint(5)"):
            with self.subTest(then=then):
                (self.folder / "tried").unlink(missing_ok=True)
                self.assert_done(self.job("block.checkpoint(0)", "--fresh"))
                code = f"words[0] += 1\n{then}\nif once(): die()\nprint('total', words[0])"
                self.assert_refused(self.job(code, "--resume"), "cannot start again")
                self.assert_done(self.dump("--restore"))
                self.assert_refused(self.job(code), "was given up")
                self.assertIn("total 1" if "sync" in then else "total 2", self.job(code, "--resume")[1])

    def test_a_resumed_job_does_not_undo_the_writes_of_one_that_never_restored(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assert_done(self.job("print(words[0])", "--resume"))
        for code in f"block.write({FAR}, b'x')", "pass":
            self.job(code, "--resume")
            self.assert_refused(self.job(HALF_A_STEP, "--resume"), "a restore would undo that")
        self.assert_done(self.dump("--restore"))
        self.assert_done(self.job(HALF_A_STEP, "--resume"))

    def test_a_job_that_was_given_up_does_not_stop_the_dump_of_a_later_one(self):
        self.assertEqual(self.job(HALF_A_STEP)[0], 3)
        self.assert_done(self.dump("--accept-loss"))
        self.assert_done(self.job("words[0] = 42", "--resume"))
        self.assert_done(self.dump())
        self.assertEqual((self.folder / "out").read_bytes()[0], 42)
