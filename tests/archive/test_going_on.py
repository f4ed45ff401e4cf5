"""A job starts from its own newest state or is refused, and erases nothing else."""

import contextlib
import os
import shutil
import signal
import sys
import unittest
from pathlib import Path

import numpy

from golden import unpack
from known_issue import known_issue
from test_archive import ArchiveTest, eventually, flip, node_pid, steps
from user import BUILD, FDSM, SOURCE, Background, attempt, cluster, python_on, run

# It adds $ADD in each step up to $LAST, waits for as long as the file "hold" exists, and exits with $STATUS.
ADDER = """
import fdsm, os, sys, time
block = fdsm.attach()
step = block.restore()
total = block.array("total", 1, "int64")
print("begins", step, flush=True)
for step in range(step + 1, int(os.environ["LAST"]) + 1):
    total += int(os.environ["ADD"])
    block.checkpoint(step)
exec(os.environ.get("AT_THE_END", ""))
print("total", total[0], flush=True)
while os.path.exists("hold"):
    time.sleep(0.02)
sys.exit(int(os.environ["STATUS"]))
"""
FINISH = {"STATUS": 0}


class GoingOnTest(ArchiveTest):
    inside = ()
    program = sys.executable, "adder.py"

    def setUp(self):
        super().setUp()
        Path("adder.py").write_text(ADDER)

    def adder(self, folder, last, *options, archive=True, name="a", where=None, **env):
        place = where or ["--size", "4M", *(["--dir", folder] if folder else [])]
        copies = ["--archive", self.archive] if archive else []
        env = {"ADD": 1, "STATUS": 3, "LAST": last, **env}
        job = FDSM, "run", "-n", 1, *place, *copies, *options, "--", *self.program, name
        return self.enterContext(Background(*self.inside, "env", *(f"{k}={v}" for k, v in env.items()), *job))

    def assert_adds(self, total, *job, **how):
        output = self.adder(*job, **how).finish()[1]
        self.assertEqual(steps("total", output), [total], output)
        return output

    def assert_turned_away(self, words, *job, **how):
        status, output = self.adder(*job, **how).finish()
        self.assertEqual((status, steps("begins", output)), (1, []), output)
        self.assertIn(words, output)

    def held(self, *job, **how):
        Path("hold").touch()
        job = self.adder(*job, **how)
        job.await_line("total")
        return job

    def kill(self, *jobs):
        for job in jobs:
            job.process.kill()
        eventually(lambda: not self.survivors(), "the job's processes had gone")
        Path("hold").unlink()

    def faulty(self, kind):
        self.fault(kind).touch()
        return {"LD_PRELOAD": next(BUILD.rglob("libtest-faulty-archive.so")), "FAULTY_ARCHIVE": self.archive}

    @contextlib.contextmanager
    def about_to_say(self, words, *job, **how):
        """Gives the job, and the id of its process that waits."""
        self.fault("words").write_text(words)
        launcher = self.adder(*job, **how, **self.faulty("words"))
        waits = self.fault("waits")
        try:
            eventually(lambda: waits.exists() and waits.read_text(), f"a process was about to say {words}")
            yield launcher, int(waits.read_text())
        finally:
            self.fault("words").unlink()

    def outsider(self, folder, code):
        with python_on(self.folder / folder, 1, code) as process:
            return process.finish()

    def load(self, folder, total):
        numpy.save("total.npy", numpy.array([total]))
        with cluster(self.folder / folder):
            run(FDSM, "load", "--dir", folder, "--restore", "--array", "total", "total.npy")


class Checks(GoingOnTest):
    """A copy gets the checks that a folder gets."""

    def test_a_finished_job_is_not_continued_although_its_copy_was_made_before_the_finish(self):
        self.assert_adds(2, "first", 2)
        self.assert_adds(2, "second", 2, "--continue", **FINISH)
        for folder in "blank", "first":
            self.assert_turned_away("has finished", folder, 2, "--continue", ADD=7)
        self.assert_adds(9, "blank", 3, "--resume", ADD=7)

    def test_a_finished_jobs_copy_is_open_to_a_stage_that_never_restores(self):
        self.assert_adds(1, "first", 1, **FINISH)
        Path("adder.py").write_text(ADDER.replace("block.restore()", "1"))
        self.assert_adds(101, "blank", 2, "--resume", ADD=100, **FINISH)
        self.assertEqual(self.listed(), [1, 2])

    def test_a_cluster_that_is_lost_says_what_its_copy_needs(self):
        self.assert_adds(1, "first", 1)
        for node in range(3):
            shutil.rmtree(f"first/node-{node}")
        job = self.adder("first", 2, "--continue", "--give-up-after", "60s", name="b")
        job.await_line("Add --resume")
        job.process.terminate()
        job.finish()
        self.assert_adds(2, "first", 2, "--resume", name="b")

    def test_a_requeued_scripts_first_line_does_not_take_a_later_lines_copy(self):
        self.assert_adds(2, "first", 2, "--continue", SLURM_JOB_ID=7, **FINISH)
        self.assert_adds(102, "first", 3, "--resume", SLURM_JOB_ID=7, ADD=100)
        requeued = {"SLURM_JOB_ID": 7, "SLURM_RESTART_COUNT": 1}
        self.assert_turned_away("several runs", "blank", 2, "--continue", **requeued)

    def test_a_load_is_not_undone_by_a_copy_from_before_it(self):
        self.assert_adds(2, "first", 2)
        self.load("first", 100)
        job = self.held("first", 2, "--resume")
        eventually(lambda: self.listed() == [2, 2], "the load was archived")
        self.kill(job)
        self.assert_adds(100, "second", 2, "--continue")
        shutil.rmtree(self.archive / "copy-000002-step-2")
        self.assert_turned_away("given up", "third", 2, "--continue")

    def test_only_resume_falls_back_to_an_earlier_jobs_copy(self):
        self.assert_adds(1, "first", 1)
        self.assert_adds(2, "first", 2, "--resume", name="b")
        flip(self.file_of(2, "part-0000"))
        self.assert_turned_away("no copy that can be loaded", "second", 3, "--continue", name="b")
        self.kill(self.held("second", 3, "--resume", name="b", ADD=10))
        self.assert_adds(22, "second", 4, "--continue", name="b")
        self.assertEqual(self.listed()[-1], 4)


class Forks(GoingOnTest):
    def test_another_jobs_checkpoint_is_not_erased_for_a_copy_that_is_further(self):
        self.assert_adds(1, "first", 1)
        self.assert_adds(4, "second", 4, "--continue")
        self.assert_adds(101, "first", 2, "--resume", name="b", archive=False, ADD=100)
        self.assert_turned_away("another job's copies", "first", 5, "--continue")
        self.assert_adds(101, "first", 2, "--continue", name="b", archive=False)

    def test_a_folder_past_its_copy_gives_way_to_the_same_job_only_once_that_is_as_far(self):
        self.assert_adds(1, "first", 1)
        self.kill(self.held("first", 3, "--continue"))
        self.assert_adds(2, "second", 2, "--continue")
        self.assert_turned_away("also gone on elsewhere", "first", 5, "--continue")
        self.assert_adds(4, "second", 4, "--continue")
        self.assertIn("begins 4", self.assert_adds(5, "first", 5, "--continue"))

    def test_a_copy_of_the_folder_does_not_pass_for_the_original(self):
        self.assert_adds(1, "first", 1)
        shutil.copytree("first", "twin")
        self.assert_adds(2, "first", 2, "--continue", "--keep", 1, **FINISH)
        self.assert_adds(9, "twin", 9, "--resume", name="b", archive=False)
        self.assert_turned_away("another job's copies", "twin", 10, "--continue", "--keep", 1, name="b")

    def test_a_job_that_was_paused_leaves_its_successors_result_alone(self):
        self.assert_adds(1, "first", 1)
        job = self.held("first", 9, "--continue", "--keep", 1)
        job.process.send_signal(signal.SIGSTOP)
        self.addCleanup(job.process.send_signal, signal.SIGCONT)
        Path("hold").unlink()
        self.assert_adds(2, "second", 2, "--resume", name="b", **FINISH)
        job.process.send_signal(signal.SIGCONT)
        self.assertIn("step 9 is not in the archive", job.finish()[1])
        self.assertEqual(self.listed()[-1], 2)


class Results(GoingOnTest):
    def temporary_folders(self):
        return len(list(self.folder.glob("fdsm-*/cluster.toml")))

    def test_a_temporary_folder_goes_only_once_the_archive_has_the_result(self):
        self.assertNotIn("not in the archive", self.assert_adds(1, None, 1, **FINISH))
        self.assertEqual(self.temporary_folders(), 0)
        output = self.assert_adds(2, None, 2, "--resume", **FINISH, **self.faulty("full"))
        self.assertIn("are kept in", output)
        self.assertEqual(self.temporary_folders(), 1)

    def test_stores_after_the_last_checkpoint_are_not_lost_in_silence(self):
        output = self.assert_adds(6, None, 1, AT_THE_END="total += 5", **FINISH)
        self.assertIn("result is not in the archive", output)
        self.assertEqual(self.temporary_folders(), 1)

    def test_a_job_whose_runs_are_all_short_gets_a_copy(self):
        self.kill(self.held("first", 2))
        job = self.held("first", 2, "--continue")
        eventually(lambda: self.listed() == [2], "the first run's work was archived")
        self.kill(job)

    def test_a_part_that_has_changed_since_it_was_written_is_not_sealed(self):
        self.assertIn("not as it was written", self.assert_adds(1, "first", 1, **self.faulty("rot")))
        self.assertEqual(self.listed(), [])

    def test_a_last_copy_that_has_rotted_is_made_again(self):
        self.assert_adds(1, "first", 1)
        flip(self.file_of(1, "part-0000"))
        self.assert_adds(1, "first", 1, "--continue", "--keep", 1, **FINISH)
        run(FDSM, "archive", "--verify", self.archive)


class Neighbours(GoingOnTest):
    def test_files_that_fdsm_did_not_write_stay(self):
        users = [self.archive / "writer-3" / name for name in ("ice.nc", "part-0000")]
        users[0].parent.mkdir(parents=True)
        for file in users:
            file.write_text("a year")
        self.assert_adds(1, "first", 1)
        self.file_of(1, "analysis.nc").write_text("by hand")
        self.assert_adds(2, "first", 2, "--continue", "--keep", 1)
        self.assertEqual(self.listed(), [2])
        users += self.archive.glob("left-from-copy-000001-step-1-*/*")
        self.assertEqual([file.read_text() for file in users], ["a year", "a year", "by hand"])

    def test_a_job_does_not_write_among_copies_that_appear_after_its_start(self):
        self.assert_adds(9, "first", 9, **FINISH)
        self.archive.rename("unmounted")
        job = self.held("second", 2, "--keep", 1, name="b")
        self.archive.rename("covered")
        Path("unmounted").rename(self.archive)
        Path("hold").unlink()
        self.assertIn("copies of another job", job.finish()[1])
        self.assertEqual(self.listed(), [9])


class Mounts(GoingOnTest):
    def test_a_missing_parent_is_not_taken_for_an_empty_archive(self):
        self.archive = self.folder / "mnt" / "user" / "run"
        self.assert_turned_away("out of reach", "first", 1, "--continue")
        self.assertFalse(Path("mnt").exists())

    def test_nor_is_an_empty_mount_point(self):
        for folder in "mnt", "shared":
            os.mkdir(folder)
        self.inside = "unshare", "-m", "sh", "-c", 'mount --bind shared mnt && exec "$@"', "sh"
        if attempt(*self.inside, "true")[0] != 0:
            self.skipTest("it needs a mount namespace")
        self.archive = self.folder / "mnt" / "run"
        self.assert_adds(1, "first", 1)
        self.inside = ()
        self.assert_turned_away("nothing is mounted", "blank", 2, "--continue")
        self.assertIn("step 2 is not in the archive", self.assert_adds(2, "first", 2, "--continue"))
        self.assertEqual(os.listdir("mnt"), [])


class Loads(GoingOnTest):
    def test_a_branch_that_never_restores_is_not_started_again_on_its_own_changes(self):
        self.assert_adds(1, "first", 1)
        Path("adder.py").write_text(ADDER.replace("block.restore()", "0"))
        once = "total += 100; block.sync()\n"
        once += "os.path.exists('died') or os.mkdir('died') or os.kill(os.getpid(), 9)"
        status, output = self.adder("second", 0, "--from", 1, AT_THE_END=once).finish()
        self.assertEqual((status, steps("total", output)), (137, []), output)

    def test_a_branch_that_ends_before_its_restore_goes_on_from_its_own_copy(self):
        self.assert_adds(1, "first", 1)
        early = "block = fdsm.attach()\nos.environ['LAST'] != '0' or sys.exit(3)"
        Path("adder.py").write_text(ADDER.replace("block = fdsm.attach()", early))
        branch = "--continue", "--from-archive", self.archive, "--from", 1
        self.archive = self.folder / "branch"
        self.assertEqual((self.adder("second", 0, *branch).finish()[0], self.listed()), (3, [1]))
        self.assertIn("begins 1", self.assert_adds(2, "blank", 2, *branch))

    def test_a_copy_replaces_a_block_that_was_only_read_and_none_that_was_written(self):
        self.assert_adds(1, "first", 1)
        with cluster(self.folder / "read", 5, "4M") as folder:
            with python_on(folder, 0, "block.read(1 << 20, 8)") as outsider:
                self.assertEqual(outsider.finish(), (0, ""))
            self.assert_adds(1, folder, 1, "--continue")
        with cluster(self.folder / "written", 5, "4M") as folder:
            with python_on(folder, 0, "block.write(1 << 20, b'survey')") as outsider:
                self.assertEqual(outsider.finish(), (0, ""))
            for options in ["--continue"], ["--from", 1]:
                self.assert_turned_away("written outside any job", folder, 2, *options)

    def test_nor_does_it_erase_a_write_that_comes_after_the_block_was_found_empty(self):
        self.assert_adds(1, "first", 1)
        with cluster(self.folder / "up", 5, "4M"):
            for folder in "up", "new":
                with self.about_to_say("resuming", folder, 1, "--from", 1) as (job, _):
                    self.assertIn("only read", self.outsider(folder, "block.write(1 << 20, b'survey')")[1])
                self.assertEqual(steps("total", job.finish()[1]), [1], job.output)
                self.fault("waits").unlink()

    def test_a_loader_that_is_killed_after_its_checkpoint_loads_no_second_copy_over_it(self):
        clear = "block.write(1 << 20, bytes([step == 1])); block.checkpoint(step)"
        for last in 1, 2:
            self.assert_adds(last, "first", last, "--continue", AT_THE_END=clear)
        flip(self.file_of(2, "part-0000"))
        how = {"AT_THE_END": "print('far', block.read(1 << 20, 1)[0])"}
        with self.about_to_say("loaded step 1", "second", 0, "--continue", **how) as (job, loader):
            flip(self.file_of(2, "part-0000"))
            os.kill(loader, signal.SIGKILL)
        output = job.finish()[1]
        self.assertIn(steps("begins", output) + steps("far", output), ([1, 1], [2, 0]), output)

    def test_a_program_that_was_attached_before_reads_nothing_while_a_copy_is_loaded(self):
        self.assert_adds(1, "first", 1)
        read = "block.read(0, 8); print('ready')\nwhile not os.path.exists('go'): time.sleep(0.02)\n"
        with cluster(self.folder / "second", 5, "4M") as folder:
            with python_on(folder, 1, f"import time; {read}block.read(0, 8)") as reader:
                reader.await_line("ready")
                flip(self.file_of(1, "part-0000"))
                with self.about_to_say("is damaged", folder, 1, "--continue") as (job, _):
                    Path("go").touch()
                    reader.finish()
                job.finish()
        self.assertIn("is under way", reader.output)

    def test_only_an_image_or_the_load_itself_opens_a_block_that_is_half_loaded(self):
        widen = "block.array('wide', 2048, 'i8')[:] = 1; block.checkpoint(1)"
        self.assert_adds(1, "first", 1, AT_THE_END=widen)
        with cluster(self.folder / "first"):
            run(FDSM, "dump", "--dir", "first", "--restore", "image")
        numpy.save("total.npy", numpy.array([5]))
        with cluster(self.folder / "cut", 5, "4M") as folder:
            job = self.adder(folder, 1, "--continue", "--max-restarts", 1, **self.faulty("deadly"))
            self.assertEqual(job.finish()[0], 137, job.output)
            for use in "block.read(0, 8)", "block.restore()":
                with python_on(folder, 1, use) as outsider:
                    self.assertIn("was cut short", outsider.finish()[1])
            load = FDSM, "load", "--dir", folder
            self.assert_fails(1, "was cut short", *load, "--restore", "--array", "total", "total.npy")
            run(*load, "image")
            self.assertIn("begins 1", self.assert_adds(2, folder, 2, "--resume", archive=False))

    def test_a_copy_remembers_which_lock_holders_have_died(self):
        with cluster(self.folder / "first", 5, "4M") as folder:
            with python_on(folder, 1, "import os\nwith block.lock(7): os._exit(1)") as holder:
                holder.finish()
            self.assert_adds(1, folder, 1, AT_THE_END="with block.lock(8): pass\nblock.checkpoint(1)")
        take = "for lock in 7, 8:\n with block.lock(lock, lambda: print('repairs', lock)): pass"
        self.assert_adds(2, "second", 2, "--continue")
        output = self.assert_adds(2, "third", 2, "--continue", AT_THE_END=take)
        self.assertEqual(steps("repairs", output), [7])

    def test_so_does_an_image_of_the_block_or_of_a_checkpoint(self):
        with cluster(self.folder / "first", 5, "4M") as folder:
            for lock in 7, 8:
                self.outsider(folder, f"with block.lock({lock}): os._exit(1)")
            run(FDSM, "dump", "--dir", folder, "block")
            self.assertEqual(self.outsider(folder, "with block.lock(8, lambda: 0): pass"), (0, ""))
            run(FDSM, "dump", "--dir", folder, "mended")
            job = self.held(folder, 1, archive=False)
            run(FDSM, "dump", "--dir", folder, "checkpoint")
            Path("hold").unlink()
            job.finish()
            run(FDSM, "dump", "--dir", folder, "--restore", "restored")
        take = "for lock in 7, 8, 9:\n with block.lock(lock, lambda: print('repairs', lock)): pass"
        for image, broken in {"block": [7, 8], "mended": [7], "checkpoint": [7], "restored": [7]}.items():
            with cluster(self.folder / f"of-{image}", 5, "4M") as folder:
                run(FDSM, "load", "--dir", folder, image)
                output = self.assert_adds(1, folder, 1, archive=False, AT_THE_END=take)
            self.assertEqual(steps("repairs", output), broken, image)

    def test_an_image_changes_nothing_while_a_program_holds_one_of_those(self):
        with cluster(self.folder / "first", 5, "4M") as folder:
            for lock in 7, 8:
                self.outsider(folder, f"with block.lock({lock}): os._exit(1)")
            run(FDSM, "dump", "--dir", folder, "image")
            self.outsider(folder, "with block.lock(7, lambda: 0): block.fetch_add(0, 5)")
            hold = "import time\nwith block.lock(8, lambda: 0): print('held', flush=True); time.sleep(600)"
            with python_on(folder, 2, hold) as holder:
                holder.await_line("held")
                load = FDSM, "load", "--dir", folder, "--timeout", "8s", "image"
                self.assertEqual(attempt(*load)[0], 1)
            # A first restore undoes nothing, unless the load has left a checkpoint.
            use = "with block.lock(7): block.fetch_add(0, 1)\nblock.restore(); print(block.fetch_add(0, 0))"
            self.assertEqual(self.outsider(folder, use), (0, "6\n"))

    def test_a_cluster_in_memory_is_replaced_by_one_in_memory(self):
        self.assert_adds(1, "first", 1, "--durability", "memory")
        self.assert_adds(2, "first", 2, "--continue")
        self.assertIn('durability = "memory"', Path("first/cluster.toml").read_text())


class Released(GoingOnTest):
    """What 0.3.0 wrote, with no ancestry. The archive has copies of steps 1 and 3, by batch job 7.

    "behind" made the first and was killed at 2, and "ahead" made the second and was killed at 4. Another job
    took "other" from 1 to 2. In "cut" a load was cut short.
    """

    # A job is known by its program's bytes and its working folder's name.
    program = "sh", "adder.sh"
    inside = "env", "PWD=/proc/self/cwd", f"PYTHON={sys.executable}"

    def setUp(self):
        super().setUp()
        unpack(Path(__file__).parent / "release-0.3.0.tar.xz", self.folder)

    def test_its_folders_go_on_or_give_way_to_their_own_job_only(self):
        self.assert_turned_away("another job's copies", "other", 5, "--continue")
        self.assert_adds(3, "other", 3, "--continue", name="b", archive=False)
        self.assertIn("begins 4", self.assert_adds(5, "ahead", 5, "--continue", "--keep", 1))
        self.assertEqual(self.listed(), [5])
        self.assertIn("begins 5", self.assert_adds(6, "behind", 6, "--continue"))

    def test_its_copies_are_loaded(self):
        self.assert_turned_away("was cut short", "cut", 3, "--resume", archive=False)
        requeued = {"SLURM_JOB_ID": 7, "SLURM_RESTART_COUNT": 2}
        self.assertIn("begins 3", self.assert_adds(3, "cut", 3, "--fresh", **requeued))
        self.assertIn("begins 4", self.assert_adds(5, "ahead", 5, "--continue"))


class OnHosts(GoingOnTest):
    def setUp(self):
        super().setUp()
        self.list_hosts(5)

    def list_only(self, hosts, slots=1):
        self.host_file.write_text("".join(f"{self.prefix}{host + 1} slots={slots}\n" for host in hosts))

    def on(self, hosts, *job, **how):
        return [self.adder(None, *job, where=self.where(host), **how) for host in hosts]

    def output_on(self, hosts, *job, slots=1, **how):
        self.list_only(hosts, slots)
        return "".join(launcher.finish()[1] for launcher in self.on(hosts, *job, **how))

    def assert_one_is_turned_away(self, words, launchers):
        """The others may wait for it."""
        eventually(lambda: any(one.process.poll() is not None for one in launchers), "a launcher had left")
        for launcher in launchers:
            launcher.process.terminate()
        output = "".join(launcher.finish()[1] for launcher in launchers)
        self.assertEqual(steps("begins", output), [], output)
        self.assertIn(words, output)


class Clusters(OnHosts):
    def test_a_sound_cluster_is_not_dropped_for_one_new_host_nor_for_other_names(self):
        self.assertIn("archived step 1", self.output_on(range(3), 1, slots=3))
        line = 2, "--continue", "--give-up-after", "20s"
        self.list_only([0, 1, 3], 3)
        self.assert_one_is_turned_away("is not a host of", self.on([0], *line))
        self.dir_of(1).rename(self.dir_of(4))
        self.list_only([4, 5, 6], 3)
        self.assert_one_is_turned_away("is not a host of", self.on([4], *line))
        self.assertEqual(list(self.folder.glob("host-*/left-behind")), [])

    def test_nor_for_notes_that_blank_hosts_have_left_behind(self):
        self.assertIn("archived step 1", self.output_on(range(5), 1))
        for host in 2, 3, 4:
            self.dir_of(host).rename(f"unmounted-{host}")
        Path("hold").touch()
        blank = self.on([2, 3, 4], 2, "--continue")
        eventually(lambda: len(list(self.archive.glob(".blank-" + 16 * "?"))) == 3, "all had left notes")
        self.kill(*blank)
        sound = self.on([0, 1], 2, "--continue", "--give-up-after", "15s")
        output = "".join(host.finish()[1] for host in sound)
        self.assertEqual(list(self.archive.glob(".lost-*")), [], output)

    def test_a_new_leader_claims_the_archive_at_once(self):
        Path("hold").touch()
        hosts = self.on(range(5), 1)
        hosts[0].await_line("total")
        hosts[0].process.kill()

        def holders():
            with contextlib.suppress(OSError):
                return [file.read_text() for file in self.archive.glob("writer-*/holder")]

        eventually(lambda: "host-1" in str(holders()), "the second host had claimed it")
        self.assert_turned_away("another job is writing", "other", 1, name="b")
        self.kill(*hosts)


class DroppedHosts(OnHosts):
    """Of eight hosts, the first three are lost after step 2, and the archive has step 1."""

    def setUp(self):
        super().setUp()
        self.assertIn("archived step 1", self.output_on(range(8), 1))
        for host in range(8):
            file = self.dir_of(host) / "cluster.toml"
            lines = [line for line in file.read_text().splitlines() if "replace_after" not in line]
            file.write_text("\n".join(['replace_after = "2s"', *lines]))
        Path("hold").touch()
        self.hosts = self.on(range(8), 2, "--continue")
        self.hosts[0].await_line("total")

    def test_a_cluster_that_has_replaced_them_is_not_set_aside(self):
        for host in range(3):
            node = node_pid(self.dir_of(host), host)
            self.hosts[host].process.kill()
            eventually(lambda: node not in self.survivors(), "its node had gone")
            run(FDSM, "status", "--dir", self.dir_of(6), "--wait", 100)
        self.kill(*self.hosts)
        line = range(3, 8), 2, "--continue"
        self.list_only(line[0])
        left = self.on(*line)
        left[0].await_line("`fdsm cluster forget`")
        for host in line[0]:
            run(FDSM, "cluster", "forget", 0, 1, 2, "--yes", "--dir", self.dir_of(host))
        Path("hold").touch()
        self.kill(*left)
        self.assertIn("begins 2", self.output_on(*line))

    def test_one_that_has_lost_them_at_once_gives_way_to_the_archive_on_old_and_new_hosts(self):
        self.kill(*self.hosts)
        self.assertIn("begins 1", self.output_on(range(3, 10), 2, "--continue"))


class Notes(OnHosts):
    def test_old_hosts_do_not_revive_a_run_that_fresh_has_replaced(self):
        old, new, how = [0, 1], [2, 3], {"archive": False}
        self.assertIn("total 100", self.output_on(old, 1, slots=3, ADD=100, **how))
        for options, status in (["--fresh"], 3), (["--continue"], 0):
            self.assertIn("total 2", self.output_on(new, 2, *options, slots=3, STATUS=status, **how))
            self.list_only(old, 3)
            self.assert_one_is_turned_away("has since run on", self.on(old, 3, "--continue", **how))
        self.assert_one_is_turned_away("has since run on", self.on(old, 3, "--resume", name="b", **how))
        self.assertIn("total 3", self.output_on(old, 3, "--fresh", slots=3, **how))

    def test_nor_do_they_under_join(self):
        old, new = [0, 1], [2, 3]
        for hosts in old, new:
            self.assertIn("total 1", self.output_on(hosts, 1, "--fresh", slots=3, archive=False))
        self.list_only(old, 3)
        self.bring_up(2)
        task = "SLURM_JOB_ID=7", "SLURM_STEP_ID=0", "SLURM_PROCID=0", "SLURM_STEP_NUM_TASKS=1"
        os.makedirs("config")
        Path("config/fdsm").symlink_to(self.folder)
        env = "env", *task, f"XDG_CONFIG_HOME={self.folder}/config", "ADD=1", "LAST=2", "STATUS=0"
        job = FDSM, "join", "--dir", self.dir_of(0), "--continue", "--", *self.program, "a"
        self.assert_fails(1, "has since run on", *env, *job)

    def test_a_cluster_that_another_stage_has_formed_is_not_taken_for_left_over(self):
        def stage(last, *options, **how):
            how |= {"SLURM_JOB_NODELIST": f"{self.prefix}[1-2]", "SLURM_JOB_ID": last, **FINISH}
            where = "--slurm", "--slots", 3, "--size", "4M", "--key", "key"
            places = ([*where, "--host", own.name, "--dir", own] for own in map(self.dir_of, (0, 1)))
            launchers = [self.adder(None, last, *options, where=place, **how) for place in places]
            return "".join(launcher.finish()[1] for launcher in launchers)

        self.assertIn("archived step 1", stage(1))
        for host in 0, 1:
            shutil.rmtree(self.dir_of(host))
        self.assertIn("total 101", stage(2, "--resume", name="b", ADD=100, **self.faulty("full")))
        output = stage(3, "--resume", "--give-up-after", "60s")
        self.assertEqual((steps("total", output), "left-behind" in output), ([102], False), output)

    def dir_of(self, host):
        return self.folder / f"{self.prefix}{host + 1}"

    def test_a_requeued_fresh_does_not_start_over_on_a_blank_disk(self):
        self.assert_adds(1, "first", 1, "--fresh", archive=False, SLURM_JOB_ID=7)
        shutil.rmtree("first")
        requeued = {"archive": False, "SLURM_RESTART_COUNT": 1}
        self.assert_turned_away("none of its work", "first", 2, "--fresh", SLURM_JOB_ID=7, **requeued)
        self.assert_adds(2, "first", 2, "--fresh", SLURM_JOB_ID=8, **requeued)

    def test_nor_does_a_job_that_had_the_array_index_of_the_one_that_submitted_it(self):
        os.mkdir("bin")
        for name in "squeue", "scontrol":
            Path("bin", name).symlink_to(SOURCE / "tests" / "launch" / "slurm_control")
        slurm = {"archive": False, "SLURM_CLUSTER_NAME": "a", "PATH": f"bin:{os.environ['PATH']}"}
        line = "first", 1, "--continue"
        Path("job").write_text("JobState=RUNNING")
        self.assert_adds(1, *line, **slurm, SLURM_JOB_ID=7, SLURM_ARRAY_TASK_ID=3)
        shutil.rmtree("first")
        for index in "", 4:
            self.assert_turned_away("none of its", *line, **slurm, SLURM_JOB_ID=8, SLURM_ARRAY_TASK_ID=index)
        Path("job").write_text("JobState=RUNNING ArrayTaskId=4")
        self.assert_adds(1, *line, **slurm, SLURM_JOB_ID=9, SLURM_ARRAY_TASK_ID=4)

    def test_nor_does_a_branch_that_has_no_archive_of_its_own(self):
        self.assert_adds(1, "first", 1)
        self.assert_adds(3, "branch", 3, "--from", 1, "--continue", SLURM_JOB_ID=7)
        shutil.rmtree("branch")
        self.assert_turned_away("none of its work", "branch", 4, "--from", 1, "--continue", SLURM_JOB_ID=8)

    def test_a_requeued_sweep_that_removes_its_folder_does_not_give_its_first_run_a_later_ones_work(self):
        for job, status in (7, 0), (8, 3):
            line, slurm = (f"run-{job}", 1, "--continue"), {"archive": False, "SLURM_JOB_ID": job}
            self.assert_adds(1, *line, **slurm, STATUS=status)
            shutil.rmtree(line[0])
            self.assert_adds(100, *line[:2], **slurm, ADD=100)
            self.assert_turned_away("several runs", *line, **slurm, SLURM_RESTART_COUNT=1)
            self.assert_adds(100, *line, archive=False, SLURM_JOB_ID=9)

    def test_a_requeued_fresh_does_not_erase_the_work_of_a_later_submission(self):
        for job in 7, 8:
            self.assert_adds(job, "first", 1, "--fresh", archive=False, SLURM_JOB_ID=job, ADD=job)
        requeued = {"archive": False, "SLURM_RESTART_COUNT": 1}
        self.assert_turned_away("another submission", "first", 1, "--fresh", SLURM_JOB_ID=7, **requeued)
        self.assert_adds(8, "first", 1, "--fresh", SLURM_JOB_ID=8, **requeued)

    def test_nor_that_in_a_folder_that_was_made_anew_or_carried_on_by_hand(self):
        for job, folder in (7, "anew"), (8, "by-hand"):
            slurm = {"archive": False, "SLURM_JOB_ID": job}
            self.assert_adds(1, folder, 1, "--fresh", **slurm)
            if folder == "anew":
                shutil.rmtree(folder)
            self.assert_adds(2, folder, 2, "--resume", archive=False, name="b", STATUS=0)
            self.assert_turned_away("has used this", folder, 1, "--fresh", **slurm, SLURM_RESTART_COUNT=1)

    def test_nor_what_a_later_line_of_its_script_has_built_on_its_own(self):
        slurm = {"archive": False, "SLURM_JOB_ID": 7, "STATUS": 0}
        self.assert_adds(1, "run", 1, "--fresh", **slurm)
        self.assert_adds(2, "run", 2, "--resume", name="b", **slurm)
        self.assert_turned_away("erases nothing", "run", 1, "--fresh", **slurm, SLURM_RESTART_COUNT=1)

    def test_nor_does_it_start_over_on_hosts_that_have_an_earlier_experiments_folder(self):
        for hosts, job, name in ([0, 1], 6, "b"), ([2, 3], 7, "a"):
            output = self.output_on(hosts, 1, "--fresh", slots=3, archive=False, name=name, SLURM_JOB_ID=job)
            self.assertIn("total 1", output)
        self.list_only([0, 1], 3)
        requeued = self.on([0, 1], 2, "--fresh", archive=False, SLURM_JOB_ID=7, SLURM_RESTART_COUNT=1)
        self.assert_one_is_turned_away("none of its work", requeued)

    def test_a_sweep_that_was_first_requeued_between_its_runs_is_known_for_one(self):
        slurm = {"archive": False, "SLURM_JOB_ID": 7}
        self.assert_adds(1, "run", 1, "--continue", **slurm, STATUS=0)
        shutil.rmtree("run")
        self.assert_adds(100, "run", 1, **slurm, ADD=100, SLURM_RESTART_COUNT=1)
        self.assert_turned_away("several runs", "run", 1, "--continue", **slurm, SLURM_RESTART_COUNT=2)

    def test_a_host_that_sees_a_copy_keeps_the_first_from_starting_over(self):
        self.assert_adds(1, "first", 1)
        self.list_only([0, 1], 3)
        second = self.on([1], 2, "--continue")
        self.archive = self.folder / "covered"
        self.assert_one_is_turned_away("other hosts see copies", self.on([0], 2, "--continue") + second)

    def test_a_host_that_lacks_the_option_does_not_run_with_the_others(self):
        Path("hold").touch()
        hosts = self.on(range(5), 1)
        hosts[0].await_line("total")
        hosts[0].process.terminate()
        hosts[0].finish()
        self.assert_one_is_turned_away("choice of --archive", self.on([0], 1, "--continue", archive=False))
        self.kill(*hosts)


class Allocations(OnHosts):
    """Slurm chooses the hosts, which each have a disk of their own."""

    def allocation(self, hosts, last, patience="60s", late=(), **how):
        names = [f"{self.prefix}{host}" for host in hosts]
        where = "--slurm", "--size", "4M", "--key", "key", "--give-up-after", patience
        how |= {"SLURM_JOB_NODELIST": ",".join(names), "SLURM_JOB_ID": last}
        places = ([*where, "--host", name, "--dir", f"{name}/run"] for name in names)
        on_time = (place for host, place in zip(hosts, places) if host not in late)
        launchers = [self.adder(None, last, "--continue", where=place, **how) for place in on_time]
        return "".join(launcher.finish()[1] for launcher in launchers)

    def assert_step_on(self, hosts, last, patience="60s", **how):
        output = self.allocation(hosts, last, patience, **how)
        self.assertEqual((steps("begins", output), steps("total", output)), ([last - 1], [last]), output)

    def test_a_cluster_that_has_replaced_a_lost_one_takes_a_new_host(self):
        for step, hosts in enumerate([range(1, 7), range(4, 10), [4, 5, 6, 7, 8, 10]], 1):
            self.assert_step_on(hosts, step)

    def test_a_host_that_had_only_taken_a_lost_clusters_description_joins_the_new_one(self):
        self.assert_step_on(range(1, 7), 1)
        self.assert_step_on([1, 2, 3, 4, 5, 7], 2)
        shutil.rmtree(f"{self.prefix}7/run/node-5")
        self.assert_step_on([1, 2, 8, 9, 10, 11], 3)
        self.assert_step_on([1, 2, 7, 8, 9, 10], 4)

    def test_hosts_keep_their_data_for_successors_that_have_not_caught_up(self):
        self.assert_step_on(range(1, 7), 1, archive=False)
        self.allocation([1, 2, 3, 4, 7, 8], 2, "1s", late=[7, 8], archive=False)
        output = self.allocation([1, 2, 5, 6, 7, 8], 2, "10s", archive=False)
        self.assertIn(f"may lack pages without {self.prefix}3,{self.prefix}4.", output)
        with known_issue("second-swap-refused"):
            self.assertIn("total 2", output)
        # The last two are then needed.
        shutil.rmtree(f"{self.prefix}1")
        self.assert_step_on(range(1, 7), 2, archive=False)

    def test_nodes_that_have_caught_up_count_again_and_part_when_hosts_come(self):
        for step, hosts in enumerate([range(1, 6), [1, 2, 3, 6], [1, 2, 3, 6, 7], [3, 6, 7, 4, 5]], 1):
            self.assert_step_on(hosts, step, archive=False)
            described = Path(f"{self.prefix}3/run/cluster.toml").read_text()
            self.assertEqual(described.count(self.prefix), 5, described)

    def test_a_catching_up_that_only_status_has_seen_counts_too(self):
        self.assert_step_on(range(1, 6), 1, archive=False)
        names = [f"{self.prefix}{host}" for host in (1, 2, 3, 6, 7)]
        up = "env", f"SLURM_JOB_NODELIST={','.join(names)}", "SLURM_JOB_ID=9", FDSM, "cluster", "up"
        up += "--no-wait", "--slurm", "--key", "key"
        with contextlib.ExitStack() as stack:
            starts = []
            for name in names:
                place = "--host", name, "--dir", f"{name}/run"
                stack.callback(attempt, FDSM, "cluster", "down", *place)
                starts.append(stack.enter_context(Background(*up, *place)))
            self.assertEqual([start.finish()[0] for start in starts], [0] * 5)
            run(FDSM, "status", "--dir", f"{names[0]}/run", "--wait", 60)
        self.assert_step_on([2, 3, 4, 6, 7], 2, archive=False)

    def test_a_job_should_go_on_with_fewer_hosts_and_does_with_all_again(self):
        self.assert_step_on(range(1, 7), 1, archive=False)
        self.assert_step_on(range(2, 6), 2, archive=False)
        self.assert_step_on(range(1, 7), 3, archive=False)

    def test_a_smaller_allocation_that_is_cancelled_loses_nothing(self):
        self.assert_step_on(range(1, 7), 1, archive=False)
        self.allocation(range(2, 6), 2, "1s", late=[4, 5], archive=False)
        self.assert_step_on(range(1, 7), 2, archive=False)


class Inputs(GoingOnTest):
    def setUp(self):
        super().setUp()
        code = ADDER.replace('os.environ["ADD"]', 'open("input").read()')
        Path("adder.py").write_text(code.replace("exec(", "open('count').read()\nexec("))
        Path("count").touch()

    def start(self, requeues, add):
        Path("input").write_text(str(add))
        return {"archive": False, "SLURM_JOB_ID": 7, "SLURM_RESTART_COUNT": requeues}

    def test_a_requeue_goes_on_although_a_file_has_changed_and_should_not_if_that_is_an_input(self):
        self.assert_adds(1, "run", 1, **self.start(0, 1))
        Path("count").write_text("from the script")
        self.assert_adds(2, "run", 2, "--may-change", "count", **self.start(1, 1))
        output = self.adder("run", 3, **self.start(2, 5)).finish()[1]
        self.assertEqual(steps("begins", output), [])

    def test_nor_should_a_unit(self):
        self.inside = "sh", "-c", 'SYSTEMD_EXEC_PID=$$ exec "$@"', "sh"
        Path("input").write_text("1")
        self.assert_adds(1, "run", 1, archive=False)
        Path("input").write_text("5")
        output = self.adder("run", 2, archive=False).finish()[1]
        self.assertEqual(steps("begins", output), [])

    def test_nor_should_a_restart(self):
        job = self.held("run", 1, **self.start(0, 1))
        self.start(0, 5)
        os.kill(int(Path("run/rank-0.pid").read_text()), signal.SIGKILL)
        Path("hold").unlink()
        output = job.finish()[1]
        self.assertEqual(steps("begins", output), [0])

    def sweep(self, *adds):
        for add in adds:
            shutil.rmtree("run", ignore_errors=True)
            self.assert_adds(add, "run", 1, **self.start(0, add))

    def test_a_sweep_that_skips_its_finished_runs_should_go_on_with_the_last(self):
        self.sweep(1, 2)
        self.assert_turned_away("several runs", "run", 2, "--continue", **self.start(1, 1))
        output = self.adder("run", 1, **self.start(1, 2)).finish()[1]
        with known_issue("skipping-sweep-refused"):
            self.assertNotIn("several runs", output)


class Open(OnHosts):
    def setUp(self):
        super().setUp()

        def with_own_key(host, shared=self.where):
            (own := self.folder / f"home-{host}").mkdir(exist_ok=True)
            (own / "key").write_text("5a" * 32)
            (own / "key").chmod(0o600)
            words = list(shared(host))
            words[words.index("--key") + 1] = own / "key"
            return words

        self.where = with_own_key

    def test_a_unit_begins_a_job_on_hosts_that_share_nothing_only_once_they_have_been_brought_up(self):
        self.inside = "sh", "-c", 'SYSTEMD_EXEC_PID=$$ exec "$@"', "sh"
        for _ in "its first start", "a reboot":
            output = self.output_on([0, 1], 1, slots=3, archive=False)
            self.assertEqual((steps("begins", output), "fdsm cluster up" in output), ([], True), output)
        for host in 0, 1:
            run(FDSM, "cluster", "up", "--no-wait", *self.where(host))
        for host in 0, 1:
            run(FDSM, "cluster", "down", "--dir", self.dir_of(host))
        for step in 1, 2:
            output = self.output_on([0, 1], step, slots=3, archive=False)
            self.assertEqual(steps("begins", output), [step - 1], output)

    def test_blank_hosts_that_share_nothing_with_the_last_do_not_start_over(self):
        self.assertIn("total 1", self.output_on([0, 1], 1, slots=3, archive=False))
        output = self.output_on([2, 3], 2, "--continue", slots=3, archive=False)
        self.assertEqual((steps("begins", output), "leave out --continue" in output), ([], True), output)
        self.assertIn("total 2", self.output_on([2, 3], 2, slots=3, archive=False))


if __name__ == "__main__":
    unittest.main()
