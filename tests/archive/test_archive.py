"""A job's archive has whole checkpoints, and the job goes on from it when its hosts have lost them."""

import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import unittest
from pathlib import Path

import numpy

from known_issue import known_issue
from user import BUILD, FDSM, SOURCE, Background, attempt, cluster, run

sys.path.append(str(SOURCE / "tests" / "launch"))
from jobs import HostsTest, eventually, node_pid, steps  # noqa: E402

# Every cell says which step it is of. It runs up to the step in the file "last", and exits with $STATUS.
MODEL = """
import fdsm, numpy, os, sys, time
block = fdsm.attach()
step = block.restore()
sea = block.tile("sea", (240, 300), halo=2)
ice = block.array("ic\\xe9 100%", (900, 512), "int64")[450]
cells = numpy.arange(240 * 300).reshape(240, 300)[sea.where]
assert (sea.inner == step * cells).all() and (ice == step % 2).all()
block.barrier()
block.rank or print("begins", step, flush=True)
while not block.allreduce(numpy.array([step >= int(open("last").read())], "i8"))[0]:
    step += 1
    sea.inner[:] += cells
    sea.refresh()
    if block.rank == 0:
        ice[:] = step % 2
    block.checkpoint_start(step)
    block.rank or print("made", step, flush=True)
    time.sleep(0.02)
block.checkpoint_wait()
sys.exit(int(os.environ.get("STATUS", 0)))
"""
FOR_EVER = 10**9
UNFINISHED = {"STATUS": "3"}


def reader():
    """Imported late, since Python cannot load a library with sanitizers, and `Ocean` runs with them."""
    import fdsm

    return fdsm.archive


def flip(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


class ArchiveTest(HostsTest):
    def setUp(self):
        super().setUp()
        self.enterContext(contextlib.chdir(self.folder))
        self.archive = self.folder / "an archive"
        Path("model.py").write_text(MODEL)

    def run_to(self, last):
        Path("last.new").write_text(str(last))
        os.rename("last.new", "last")

    def start(self, last, *options, ranks=3, where=None, **env):
        self.run_to(last)
        where = where or ["--size", "16M", "--dir", self.dir]
        archive = [] if "--archive" in options else ["--archive", self.archive]
        env["LD_PRELOAD"] = str(next(BUILD.rglob("libtest-faulty-archive.so")))
        env["FAULTY_ARCHIVE"] = str(self.archive)
        command = FDSM, "run", "-n", ranks, *where, *archive, *options, "--", sys.executable, "model.py"
        return self.enterContext(Background(*command, env={**os.environ, **env}))

    def assert_runs(self, first, last, *options, **how):
        status, output = self.start(last, *options, **how).finish()
        self.assertEqual((status, steps("begins", output)), (int(how.get("STATUS", 0)), [first]), output)
        self.assertIn("0 restarts", output)
        return output

    def assert_refused(self, words, *options, **how):
        status, output = self.start(FOR_EVER, *options, **how).finish()
        self.assertEqual((status, steps("begins", output)), (1, []), output)
        self.assertIn(words, output)

    def stop(self, job):
        run(FDSM, "stop", "--dir", self.dir)
        self.assertEqual(job.finish()[0], 75, job.output)
        return steps("stopped", job.output)[0]

    def wipe(self):
        eventually(lambda: not self.survivors(), "the job's processes had gone")
        shutil.rmtree(self.dir)

    def listed(self, archive=None):
        listing = run(FDSM, "archive", archive or self.archive)
        return [int(step) for step in re.findall(r"^\d+", listing, re.M)]

    def assert_all_whole(self):
        run(FDSM, "archive", "--verify", self.archive)
        self.assertEqual(reader().steps(self.archive), self.listed())
        for step in self.listed():
            copy = reader().open_copy(self.archive, step)
            self.assertEqual(list(copy), ["sea", "ic\xe9 100%"])
            self.assertTrue((copy["sea"].ravel() == step * numpy.arange(240 * 300)).all())
            self.assertEqual(copy["ic\xe9 100%"].sum(), 512 * (step % 2))

    def contents(self):
        return {path: path.stat().st_mtime_ns for path in (self.archive, *self.archive.rglob("*"))}

    def file_of(self, step, name="part-0001"):
        return next(self.archive.glob(f"copy-*-step-{step}")) / name

    def fault(self, kind):
        return Path(f"{self.archive}.{kind}")

    def kill_at(self, call):
        """Loads a copy, makes the next, and removes the first. False if that takes fewer calls."""
        before = self.listed()[-1]
        self.wipe()
        status, _ = self.start(before + 1, "--resume", "--keep", 1, KILL_AT=str(call)).finish()
        self.assert_all_whole()
        output = self.start(before + 1, "--resume", "--keep", 1).finish()[1]
        self.assertIn(steps("begins", output), ([before], [before + 1]), output)
        self.assert_all_whole()
        self.assertGreaterEqual(self.listed()[-1], before)
        return status != 0


class Copies(ArchiveTest):
    def test_each_is_one_moment_although_checkpoints_commit_while_it_is_written(self):
        self.fault("slow").touch()
        job = self.start(FOR_EVER, "--archive-every", "10ms", "--keep", 3)
        for _ in range(3):
            job.await_line("archived step")
        step = steps("checkpoint", run(FDSM, "dump", "--dir", self.dir, "--array", "sea", "sea.npy"))[-1]
        self.assertEqual(numpy.load("sea.npy")[-1, -1], step * (240 * 300 - 1))
        os.kill(node_pid(self.dir, 1), signal.SIGKILL)
        job.await_line("begins")
        job.await_line("archived step")
        last = self.stop(job)
        copied = steps("archived step", job.output)
        self.assertGreater(max(later - step for step, later in itertools.pairwise(copied)), 2)
        self.assertEqual((self.listed(), copied[-1]), (copied[-3:], last))
        self.assert_all_whole()
        self.wipe()
        self.assert_runs(last, last + 2, "--continue", ranks=7, where=["--dir", self.dir])
        self.assertEqual(self.listed()[-2:], [last, last + 2])

    def test_a_sparse_block_stays_small(self):
        self.assert_runs(0, 3, where=["--size", "64G", "--dir", self.dir], **UNFINISHED)
        self.assertLess(sum(path.stat().st_size for path in self.archive.rglob("*")), 1 << 20)
        self.wipe()
        self.assert_refused("needs a block of", "--continue", where=["--size", "1M", "--dir", self.dir])
        self.assert_runs(3, 4, "--continue", ranks=1)

    def test_a_folder_goes_on_from_the_archive_only_if_that_is_further(self):
        job = self.start(FOR_EVER)
        job.await_line("made 2")
        self.stop(job)
        shutil.copytree(self.dir, "backup")
        job = self.start(FOR_EVER, "--continue")
        job.await_line("made")
        second = self.stop(job)
        self.assertNotIn("loaded", job.output)
        self.wipe()
        os.rename("backup", self.dir)
        job = self.start(FOR_EVER, "--continue")
        job.await_line(f"made {second + 3}")
        self.assertEqual(steps("begins", job.output), [second])
        job.process.send_signal(signal.SIGINT)
        job.finish()
        self.assertGreater(steps("begins", self.start(0, "--continue").finish()[1])[0], second)

    def test_a_branch_changes_nothing_in_the_archive(self):
        self.assert_runs(0, 3)
        self.assert_runs(3, 6, "--resume")
        before = self.contents()
        self.assert_refused("--from starts a new folder", "--from", 3, "--continue")
        self.dir = self.folder / "member"
        self.assert_refused("has no copy of step 4", "--from", 4)
        self.assertFalse(self.dir.exists())
        job = self.start(FOR_EVER, "--from", 3, ranks=2)
        job.await_line("made 4")
        step = self.stop(job)
        self.assert_refused("another job's copies", "--continue", ranks=2)
        self.assert_runs(step, step + 1, "--from", 3, "--continue", ranks=2)
        own = "--from", 3, "--from-archive", self.archive, "--archive", "own", "--continue"
        for first in 3, 4:
            self.wipe()
            self.assert_runs(first, first + 1, *own, **UNFINISHED)
        self.assertEqual((self.listed("own"), self.contents()), ([4, 5], before))


class Strangers(ArchiveTest):
    def test_another_job_neither_writes_to_it_nor_takes_its_work(self):
        self.assert_runs(0, 2, **UNFINISHED)
        before = self.contents()
        self.assert_refused("another job's copies", "--fresh")
        self.wipe()
        self.assert_refused("Add --continue")
        self.assert_refused("index in a job array", "--continue", SLURM_ARRAY_TASK_ID="2")
        Path("model.py").write_text(MODEL + "#")
        self.assert_refused("the program has changed", "--continue")
        self.assertEqual(self.contents(), before)
        self.assert_runs(2, 3, "--resume")

    def test_a_twin_on_a_copy_of_the_folder_is_refused_too(self):
        if attempt("unshare", "-rn", "true")[0] != 0:
            self.skipTest("the copy needs a network of its own")
        self.assert_runs(0, 2)
        shutil.copytree(self.dir, "twin")
        job = self.start(FOR_EVER, "--resume")
        job.await_line("made")
        apart = "unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"
        twin = FDSM, "run", "-n", 1, "--dir", "twin", "--archive", self.archive, "--resume", "true"
        self.assert_fails(1, "another job is writing", *apart, *twin)
        self.stop(job)

    def test_a_requeued_batch_job_goes_on_despite_its_fresh(self):
        self.assert_runs(0, 2, "--fresh", SLURM_JOB_ID="7", **UNFINISHED)
        self.wipe()
        self.assert_runs(2, 3, "--fresh", "--may-change", "last", SLURM_JOB_ID="7", SLURM_RESTART_COUNT="1")

    def test_a_twin_is_refused_while_the_job_lives_and_deposes_one_that_is_paused(self):
        job = self.start(FOR_EVER, "--archive-every", "200ms")
        job.await_line("archived step")
        elsewhere = ["--dir", self.folder / "twin"]
        self.assert_refused("another job is writing", "--continue", where=elsewhere)
        job.process.send_signal(signal.SIGTSTP)
        self.addCleanup(job.process.send_signal, signal.SIGCONT)
        twin = self.start(FOR_EVER, "--continue", where=elsewhere)
        twin.await_line("made")
        before = self.listed()
        job.process.send_signal(signal.SIGCONT)
        job.await_line("another job is writing")
        self.stop(job)
        self.assertEqual(self.listed(), before)


class StaleFolders(ArchiveTest):
    """A job comes back to hosts that it has run on before."""

    # It adds one at each of $STEPS.
    COUNTER = """
import fdsm, os, sys
block = fdsm.attach()
block.restore()
count = block.array("count", 1, "int64")
for step in os.environ["STEPS"].split():
    count += 1
    block.checkpoint(int(step))
print("counted", count[0])
sys.exit(int(os.environ["STATUS"]))
"""

    def count(self, folder, numbers, *options, argument="", status=3, archive=True):
        place = "--size", "16M", "--dir", folder, *(["--archive", self.archive] if archive else [])
        job = FDSM, "run", "-n", 1, *place, *options, sys.executable, "-c", self.COUNTER, argument
        return attempt("env", f"STEPS={numbers}", f"STATUS={status}", *job)

    def assert_counts(self, total, *job, **how):
        output = self.count(*job, **how)[1]
        self.assertEqual(steps("counted", output), [total], output)

    def assert_turned_away(self, words, *job, **how):
        before = self.listed()
        status, output = self.count(*job, **how)
        self.assertEqual((status, steps("counted", output), self.listed()), (1, [], before), output)
        self.assertIn(words, output)

    def test_what_is_further_does_not_depend_on_how_steps_are_numbered(self):
        self.assert_counts(2, "first", "7 8")
        self.assert_counts(2, "second", "", "--continue")
        self.assert_counts(4, "second", "1 2", "--continue", archive=False)
        self.assert_counts(5, "second", "2", "--continue")
        self.assert_counts(6, "first", "2", "--continue")
        self.assert_counts(6, "second", "", "--continue")

    def test_a_finished_job_is_neither_carried_on_a_second_time_nor_erased(self):
        self.assert_counts(1, "first", "1", status=0)
        self.assert_counts(3, "second", "2 3", "--resume", status=0)
        self.assert_turned_away("has gone on to step 3", "first", "4", "--resume")
        self.assert_counts(1, "first", "", "--resume", archive=False)

    def test_a_command_that_another_has_followed_keeps_out_of_the_archive(self):
        self.assert_counts(1, "first", "1")
        self.assert_counts(3, "second", "2 3", "--resume", argument="new")
        self.assert_turned_away("holds another job: 1 rank", "first", "2", "--continue")
        self.assert_counts(4, "first", "2 3 4", "--continue", archive=False)
        self.assert_turned_away("another job's copies", "first", "5", "--resume", argument="new")
        self.assert_counts(3, "third", "", "--resume", argument="newer")
        self.assert_counts(4, "third", "4", "--continue", argument="newer")


class Damage(ArchiveTest):
    def test_a_damaged_copy_is_named_and_the_one_before_is_loaded(self):
        for step in range(6):
            self.assert_runs(step, step + 1, "--resume", "--keep", 9, **UNFINISHED)
        flip(self.file_of(6, "manifest"))
        flip(self.file_of(5))
        os.truncate(self.file_of(4), 5000)
        flip(self.file_of(3, "arrays.json"))
        self.file_of(2).unlink()
        status, listing = attempt(FDSM, "archive", "--verify", self.archive)
        self.assertEqual((status, steps("the copy of step", listing)), (1, [2, 3, 4, 5, 6]), listing)
        for step in range(2, 7):
            with self.assertRaises(reader().Damaged):
                dict(reader().open_copy(self.archive, step))
        self.wipe()
        self.assert_refused("step 5 is damaged", "--from", 5)
        output = self.assert_runs(1, 1, "--continue")
        self.assertEqual(set(steps("the copy of step", output)), {2, 3, 4, 5, 6})
        self.wipe()
        flip(self.file_of(1))
        self.assert_refused("no copy that can be loaded", "--continue")

    def test_a_copy_that_cannot_be_read_for_now_is_not_passed_over(self):
        for step in range(2):
            self.assert_runs(step, step + 1, "--resume", **UNFINISHED)
        self.wipe()
        manifest = self.file_of(2, "manifest")
        away = manifest.rename(self.folder / "away")
        manifest.symlink_to(manifest.name)
        self.assert_refused("step 2 cannot be read", "--continue")
        away.rename(manifest)
        self.assert_runs(2, 3, "--continue")

    def test_a_copy_that_has_rotted_does_not_count_among_those_that_are_kept(self):
        for step in range(2):
            self.assert_runs(step, step + 1, "--resume", "--keep", 2)
        flip(self.file_of(2))
        self.assertIn("step 2 is damaged", self.assert_runs(2, 3, "--resume", "--keep", 2))
        self.assertEqual(self.listed(), [1, 2, 3])
        self.assert_runs(3, 4, "--resume", "--keep", 2)
        self.assertEqual(self.listed(), [3, 4])

    def test_nor_does_one_that_there_was_no_time_to_read_and_the_next_run_catches_up(self):
        self.assert_runs(0, 1)
        self.fault("unread").touch()
        self.assertIn("yet to be checked", self.assert_runs(1, 2, "--resume", "--keep", 1, *Faults.HURRY))
        self.assertEqual(self.listed(), [1, 2])
        self.fault("unread").unlink()
        self.start(FOR_EVER, "--resume", "--keep", 1)
        eventually(lambda: self.listed() == [2], "the older copy had gone")

    def test_a_folder_is_not_erased_for_a_copy_that_is_damaged(self):
        job = self.start(FOR_EVER)
        job.await_line("made 2")
        step = self.stop(job)
        self.assert_runs(step, step + 5, "--continue", "--keep", 1, where=["--dir", "elsewhere"])
        with self.file_of(step + 5).open("r+b") as part:
            part.write(b"ice")
        self.assertIn("is damaged", self.assert_runs(step, step + 1, "--continue"))
        self.assertEqual(self.listed()[-1], step + 1)


class Faults(ArchiveTest):
    def test_a_full_or_hung_archive_is_reported_and_holds_nothing_up(self):
        for kind, words in ("full", "No space left"), ("hung", "held up"):
            job = self.start(FOR_EVER, "--continue", "--archive-every", "50ms", "--keep", 1, *self.HURRY)
            job.await_line("archived step")
            self.fault(kind).touch()
            job.await_line(words)
            before = self.listed()
            job.await_line("made")
            last = self.stop(job)
            self.assertIn(f"step {last} is not in the archive", job.output)
            self.assertEqual(self.listed(), before)
            self.assert_all_whole()
            self.fault(kind).unlink()
        self.assert_runs(last, last, "--continue", "--keep", 1)
        self.assertEqual(self.listed(), [last])
        self.assertEqual([path.name for path in self.archive.glob("writer-*/*")], ["holder"])

    HURRY = "--give-up-after", "8s"

    def test_a_slow_check_of_the_copies_that_stay_does_not_put_off_new_ones(self):
        self.fault("unread").touch()
        job = self.start(FOR_EVER, "--archive-every", "50ms", "--keep", 1, *self.HURRY)
        job.await_line("yet to be checked")
        job.await_line("archived step")
        self.assertGreaterEqual(len(self.listed()), 3)
        self.fault("unread").unlink()
        last = self.stop(job)
        self.assertEqual(self.listed(), [last])

    def test_a_load_that_is_cut_short_passes_for_nothing(self):
        self.assert_runs(0, 3, **UNFINISHED)
        self.wipe()
        self.fault("deadly").touch()
        self.assertEqual(self.start(5, "--continue", "--max-restarts", 1).finish()[0], 137)
        self.assert_fails(1, "was cut short", *self.command(3, "--resume"), sys.executable, "model.py")
        with cluster(self.dir):
            self.assert_fails(1, "was cut short", FDSM, "dump", "--dir", self.dir, "--restore", "image")
        job = self.start(5, "--continue")
        job.await_line("restart 1")
        self.fault("deadly").unlink()
        self.assertEqual((job.finish()[0], steps("begins", job.output)), (0, [3]), job.output)

    def test_a_kill_loses_no_copy(self):
        self.assert_runs(0, 1)
        for call in 3, 20:
            self.assertTrue(self.kill_at(call))


class DeafCalls(ArchiveTest):
    def test_a_call_that_no_signal_ends_does_not_hold_the_launcher(self):
        if attempt("unshare", "-m", "sh", "-c", ": <> /dev/fuse")[0] != 0:
            self.skipTest("it needs FUSE and a mount namespace")
        self.archive.mkdir()
        mute = sys.executable, SOURCE / "tests/archive/mute_file_system.py", self.archive
        with Background("unshare", "-m", *mute) as server:
            server.await_line("mounted")
            inside = "nsenter", "-m", "-t", server.process.pid
            job = self.enterContext(Background(*inside, *self.command(1, "--archive", self.archive), "true"))
            job.await_line("finished in")
            state = Path(f"/proc/{job.process.pid}/stat")
            eventually(lambda: ") Z " in state.read_text(), "its first thread had exited")
            with contextlib.suppress(subprocess.TimeoutExpired):
                job.process.wait(2)
            with known_issue("hung-archive-holds-exit"):
                self.assertEqual(job.process.returncode, 0)
        self.assertEqual(job.finish()[0], 0)


class EveryKill(ArchiveTest):
    def test_a_kill_at_any_call_loses_no_copy(self):
        self.assert_runs(0, 1)
        self.assertGreater(len(list(itertools.takewhile(self.kill_at, itertools.count(1)))), 30)


class Losses(ArchiveTest):
    def stopped_job(self, *options):
        job = self.start(FOR_EVER, *options)
        job.await_line("made 2")
        return self.stop(job)

    def test_three_keepers_lose_their_disks(self):
        step = self.stopped_job("--nodes", 8)
        for node in 2, 3, 4:
            shutil.rmtree(self.dir / f"node-{node}")
        self.assert_runs(step, step + 1, "--continue", ranks=2)
        self.assertTrue(next(self.dir.glob("node-0/data/left-behind-*/identity")))

    def test_three_keepers_are_forgotten(self):
        step = self.stopped_job("--nodes", 8)
        for node in 1, 2, 3:
            shutil.rmtree(self.dir / f"node-{node}")
        run(FDSM, "cluster", "forget", "--dir", self.dir, "--yes", 1, 2, 3)
        self.assert_runs(step, step + 1, "--continue")

    def test_a_page_is_damaged_on_all_its_keepers(self):
        noise = random.Random(1).randbytes(4096)
        use = f"""
page = block.array("noise", (3, 4096), "uint8")[1]
assert step == 0 or page.tobytes() == {noise!r}
if step == block.rank == 0:
    page[:] = list({noise!r})
"""
        Path("model.py").write_text(MODEL.replace("block.barrier()", use + "block.barrier()"))
        step = self.stopped_job()
        for log in self.dir.glob("node-*/data/log"):
            log.with_name("parity").unlink(missing_ok=True)
            with log.open("r+b") as file:
                for place in re.finditer(re.escape(noise[2000:2032]), file.read()):
                    file.seek(place.start())
                    file.write(bytes(512))
        self.assertIn("goes on from its archive", self.assert_runs(step, step + 1, "--continue"))

    def test_a_block_in_memory(self):
        step = self.stopped_job("--durability", "memory")
        self.assert_runs(step, step + 1, "--continue", "--durability", "memory")


class Hosts(ArchiveTest):
    def start_all(self, last, ranks=4, hosts=range(5)):
        options = "--continue", "--stop-on", "USR1"
        return [self.start(last, *options, ranks=ranks, where=self.where(host)) for host in hosts]

    def stopped_job(self):
        self.list_hosts(5)
        hosts = self.start_all(FOR_EVER)
        hosts[0].await_line("made 2")
        hosts[3].process.send_signal(signal.SIGUSR1)
        self.assertEqual([host.finish()[0] for host in hosts], [75] * 5, hosts[0].output)
        self.assertEqual(self.listed(), steps("stopped", hosts[0].output))
        return self.listed()[0]

    def assert_goes_on(self, step, **how):
        results = [host.finish() for host in self.start_all(step + 1, **how)]
        output = "".join(text for _, text in results)
        self.assertEqual(({status for status, _ in results}, steps("begins", output)), ({0}, [step]), output)
        self.assertEqual(self.listed(), [step, step + 1])

    def test_all_are_wiped(self):
        step = self.stopped_job()
        for host in range(5):
            shutil.rmtree(self.dir_of(host))
        self.assert_goes_on(step, ranks=6)

    def test_a_sigterm_to_all_leaves_a_copy(self):
        self.list_hosts(5)
        hosts = self.start_all(FOR_EVER)
        hosts[0].await_line("made 3")
        for pid in self.survivors():
            with contextlib.suppress(ProcessLookupError):  # Its launcher may have ended it meanwhile.
                os.kill(pid, signal.SIGTERM)
        self.assertEqual([host.finish()[0] for host in hosts], [143] * 5, hosts[0].output)
        self.assertGreaterEqual(self.listed(), [2], hosts[0].output)
        self.assert_all_whole()

    def test_three_are_wiped(self):
        step = self.stopped_job()
        for host in 1, 2, 4:
            shutil.rmtree(self.dir_of(host))
        self.assert_goes_on(step, ranks=3)

    def test_three_are_wiped_and_another_is_dead(self):
        self.list_hosts(6)
        hosts = self.start_all(FOR_EVER, hosts=range(6))
        hosts[0].await_line("made 2")
        hosts[3].process.send_signal(signal.SIGUSR1)
        self.assertEqual([host.finish()[0] for host in hosts], [75] * 6, hosts[0].output)
        for host in 1, 2, 4:
            shutil.rmtree(self.dir_of(host))
        options = "--continue", "--give-up-after", "15s"
        hosts = [self.start(self.listed()[0] + 1, *options, where=self.where(host)) for host in range(5)]
        statuses = [host.finish()[0] for host in hosts]
        with known_issue("archive-waits-for-dead-host"):
            self.assertEqual(statuses, [0] * 5)

    def test_three_are_gone_and_the_host_file_has_others(self):
        step = self.stopped_job()
        self.host_file.write_text(f"{self.prefix}[4-8]\n")
        self.assert_goes_on(step, hosts=range(3, 8))

    def test_three_lose_their_data_in_a_shared_folder(self):
        self.shared = True
        step = self.stopped_job()
        for node in 0, 2, 3:
            shutil.rmtree(self.dir / f"node-{node}" / "data")
        self.assert_goes_on(step)

    def test_the_first_is_lost_during_the_last_copy(self):
        self.list_hosts(5)
        hosts = self.start_all(FOR_EVER)
        hosts[0].await_line("made 2")
        self.fault("hung").touch()
        hosts[3].process.send_signal(signal.SIGUSR1)
        hosts[0].await_line("held up")
        hosts[0].process.kill()
        self.fault("hung").unlink()
        self.assertEqual([host.finish()[0] for host in hosts[1:]], [75] * 4, hosts[1].output)
        self.assertEqual(self.listed(), steps("stopped", hosts[1].output), hosts[1].output)
        self.assert_all_whole()
        eventually(lambda: not self.survivors(), "the first host's processes had gone")


class Ocean(ArchiveTest):
    def test_it_stops_goes_on_on_blank_hosts_and_ends_as_the_serial_run(self):
        ocean = BUILD / "bin" / "fdsm-ocean", "--grid", "72x54x6", "--steps", 200, "-v"
        options = "--archive", self.archive, "--continue"
        with Background(*self.command(2, *options), *ocean, "--checkpoint-every", "auto") as job:
            job.await_line("step=2")
            self.stop(job)
        self.wipe()
        output = run(*self.command(2, *options), *ocean, "--checkpoint-every", "auto")
        self.assertIn("loaded step", output)
        self.assertIn(re.search(r"digest=\w+", run(*ocean, "--serial"))[0], output)


if __name__ == "__main__":
    unittest.main()
