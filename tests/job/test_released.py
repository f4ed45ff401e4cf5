"""Folders that each release left behind.

In those with a plain name, three ranks of the stepper were killed with their launcher and nodes, in the
middle of step 13. In "lent" only one node was killed there, which ended the job.
"""

import json
import os
import signal
from pathlib import Path

from golden import unpack
from user import BUILD, FDSM, UserTest, attempt, cluster, python_on, run

GOLDEN = Path(__file__).parent / "golden"
STEPPER = BUILD / "bin" / "test-stepper"
# The folders named "written" know this program by its bytes.
FAILS_ONCE = """import fdsm, sys
block = fdsm.attach()
step = block.restore()
print("begins at step", step)
block.checkpoint(step + 1)
sys.exit(0 if step else 3)
"""


class Released(UserTest):
    def unpack(self, release):
        return unpack(GOLDEN / f"{release}.tar.xz", self.folder / release)

    def start(self, release):
        return self.enterContext(cluster(self.unpack(release)))

    def resume(self, release):
        folder = self.start(release)
        # The job passes for running until its launcher's lock has run out.
        status, output = attempt(FDSM, "dump", "--dir", folder, self.folder / "image")
        self.assertIn("half-done step" if status else "the checkpoint at step 12", output)
        with python_on(folder, 4, "block.write(1 << 19, b'x')") as outsider:
            self.assertIn("Resume it", outsider.finish()[1])

        # The stepper compares the block with a serial run at each step. It stops, as its own file exists.
        output = run(FDSM, "run", "-n", 3, "--dir", folder, "--resume", "--", STEPPER, STEPPER)
        self.assertIn("begins at step 12", output)
        self.assertIn("ends at step 13", output)
        self.assertIn("the checkpoint at step 13", run(FDSM, "dump", "--dir", folder, self.folder / "image"))

    def test_the_first(self):
        self.resume("release-1")

    def test_the_second(self):
        self.resume("release-2")

    def test_the_third(self):
        self.resume("release-3")

    def test_the_fourth(self):
        self.resume("release-4")

    def test_a_job_that_lent_and_lost_a_host(self):
        self.resume("release-4-lent")

    def test_a_job_that_lent_and_lost_all(self):
        self.resume("release-4-lent-killed")

    def steps_seen(self, folder):
        """By a call and by a load, or None for one that is refused."""
        seen = []
        for look in "block.read(0, 1)[0]", "block.map()[0]":
            with python_on(folder, 4, f"print({look})") as reader:
                status, output = reader.finish()
            if status != 0:
                self.assertIn("--accept-loss", output)
            seen.append(None if status else int(output))
        return seen

    def test_others_may_have_read_more_than_such_a_job_saved_so_its_block_is_refused(self):
        for release, way_out in ("release-4-lent", "--accept-loss"), ("release-4-lent-killed", "--restore"):
            with self.subTest(release):
                folder, image = self.start(release), self.folder / "image"
                self.assertEqual(self.steps_seen(folder), [None, None])
                self.assertIn("--accept-loss", attempt(FDSM, "dump", "--as-is", "--dir", folder, image)[1])
                # The job passes for running until its launcher's lock has run out.
                while "is running" in (dumped := attempt(FDSM, "dump", way_out, "--dir", folder, image))[1]:
                    pass
                self.assertEqual(dumped[0], 0, dumped[1])
                self.assertIn(self.steps_seen(folder), ([12, 12], [13, 13]))

    def test_such_a_job_may_use_the_block_before_its_restore(self):
        job = FDSM, "run", "-n", 3, "--dir", self.start("release-4-lent"), "--resume"
        self.assertIn("begins at step 12", run(*job, "--", STEPPER, STEPPER, "early"))

    def test_another_job_may_give_it_up(self):
        job = FDSM, "run", "-n", 1, "--dir", self.start("release-4-lent"), "--accept-loss", "-q"
        self.assertIn(run(*job, "--", STEPPER, "peek").split()[-1], ("12", "13"))

    def test_what_three_lost_keepers_leave_of_its_block_is_salvaged_once_it_is_given_up(self):
        """On eight nodes, its checkpoint has 1 in every byte, and it has lent 2. The job record goes too."""
        folder, out = self.start("release-4-lent-eight"), self.folder / "out"
        for node in 0, 1, 2:
            os.kill(int((folder / f"node-{node}" / "pid").read_text()), signal.SIGKILL)
        # Until they have died.
        while attempt(FDSM, "cluster", "forget", 0, 1, 2, "--yes", "--dir", folder)[0] != 0:
            pass
        salvage = FDSM, "dump", "--salvage", "--format", "raw", "--dir", folder, out
        self.assertIn("--accept-loss", attempt(*salvage)[1])
        run(*salvage, "--accept-loss")
        lost = json.loads(attempt(FDSM, "status", "--json", "--dir", folder)[1])["lost"]
        salvaged = out.read_bytes()
        self.assertEqual(salvaged.count(0xFF), sum(part["bytes"] for part in lost))
        self.assertIn(set(salvaged) - {0xFF}, ({1}, {2}, {1, 2}))

    def test_the_block_of_one_that_finished_is_served(self):
        self.assertEqual(self.steps_seen(self.start("release-4-lent-finished")), [13, 13])

    def repairs_after(self, calls, release="release-3-dead-holder"):
        """A process died in a section of lock 7, and another then took a checkpoint."""
        folder = self.enterContext(cluster(self.unpack(release)))
        with python_on(folder, 0, calls + "\nwith block.lock(7, lambda: print('repaired')): pass") as process:
            status, output = process.finish()
        if status != 0:
            raise RuntimeError(output)
        return output.count("repaired")

    def test_a_dead_holder_is_reported_after_a_checkpoint_and_a_restore(self):
        self.assertEqual(self.repairs_after("block.checkpoint(2); block.restore()"), 1)

    def test_and_after_a_restore_of_the_releases_checkpoint(self):
        self.assertEqual(self.repairs_after("block.restore()"), 1)

    def test_so_is_once_a_section_that_the_releases_checkpoint_cut_and_that_has_ended_since(self):
        calls = "block.restore()\nwith block.lock(7, lambda: print('repaired')): pass"
        self.assertEqual(self.repairs_after(calls, "release-3-cut-section"), 1)

    def test_even_after_another_checkpoint_and_restore(self):
        calls = "block.restore(); block.checkpoint(2); block.restore()"
        self.assertEqual(self.repairs_after(calls, "release-3-cut-section"), 1)

    def test_but_not_without_a_restore(self):
        calls = "block.checkpoint(2); block.restore()"
        self.assertEqual(self.repairs_after(calls, "release-3-cut-section"), 0)

    def start_written(self, how):
        """The job ended so, and another process then wrote a byte. Returns the job's command."""
        (self.folder / "job.py").write_text(FAILS_ONCE)
        self.dir = self.enterContext(cluster(self.unpack(f"release-3-written-{how}")))
        run_here, program = [FDSM, "run", "-n", 1, "--dir", self.dir], ["--", "/usr/bin/python3", "job.py"]
        return lambda *options: attempt(*run_here, *options, *program, cwd=self.folder)

    def has_the_byte(self):
        with python_on(self.dir, 0, "print(block.read(1 << 19, 1))") as reader:
            status, output = reader.finish()
        if status != 0:
            raise RuntimeError(output)
        return "b'x'" in output

    def assert_resumes_only_after_a_restore(self, job):
        self.assertIn("has been written since", job("--resume")[1])
        self.assertTrue(self.has_the_byte())
        run(FDSM, "dump", "--restore", "--dir", self.dir, self.folder / "image")
        status, output = job("--resume")
        self.assertEqual(status, 0, output)
        self.assertIn("begins at step 1", output)

    def test_a_job_that_was_given_up_does_not_undo_a_later_write_unasked(self):
        job = self.start_written("given-up")
        self.assertIn("restore would undo that", job("--continue")[1])
        self.assert_resumes_only_after_a_restore(job)

    def test_nor_does_one_that_the_fourth_would_have_resumed_until_the_first_write(self):
        (self.folder / "job.py").write_text(FAILS_ONCE)
        self.dir = self.start("release-4-given-up")
        with python_on(self.dir, 4, "block.write(1 << 19, b'x')") as writer:
            self.assertEqual(writer.finish(), (0, ""))
        job, program = [FDSM, "run", "-n", 1, "--dir", self.dir], ["--", "/usr/bin/python3", "job.py"]
        self.assertIn("Add --resume", attempt(*job, "--continue", *program, cwd=self.folder)[1])
        self.assert_resumes_only_after_a_restore(lambda way: attempt(*job, way, *program, cwd=self.folder))

    def test_nor_does_one_that_had_only_failed(self):
        job = self.start_written("failed")
        for options in (), ("--continue",):
            self.assertIn("Add --resume", job(*options)[1])
        run(FDSM, "dump", "--accept-loss", "--dir", self.dir, self.folder / "image")  # It had lent.
        self.assert_resumes_only_after_a_restore(job)
