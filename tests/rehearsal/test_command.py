"""A rehearsal leaves the user's files and job alone, and says when it cannot tell."""

import contextlib
import signal
import sys
import time
import unittest
from pathlib import Path

from known_issue import known_issue
from landlock import HAS_LANDLOCK, REHEARSE
from rehearsals import MODEL, RUN, RehearsalTest
from user import FDSM, Background, attempt, cluster, run, socket_of

ONE_STEP = "--steps", 2
PASSED = "A restart from step 2 has changed nothing.\n"
needs_landlock = unittest.skipUnless(HAS_LANDLOCK, "the kernel has no Landlock")
LOGS = """
    block.keep_file("log")
    for step in steps(block.restore()):
        append("log", f"{step}\\n")
    """


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


def processes_in(folder):
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            found += [process] * (f"FDSM_REHEARSAL={folder}".encode() in (process / "environ").read_bytes())
    return found


class Harmless(RehearsalTest):
    def test_the_users_finished_job_its_archive_and_its_log_stay_as_they_were(self):
        self.write_model(LOGS)
        options = "--dir", self.work / "c", "--archive", self.folder / "archive"
        run(*RUN, *options, *MODEL, cwd=self.work)
        before = contents(self.folder)
        self.rehearse(0, PASSED, *RUN, *options, "--fresh", *MODEL, options=ONE_STEP)
        self.assertEqual(contents(self.folder), before)
        self.assertEqual(contents(self.scratch), {})

    def test_a_join_gets_a_cluster_as_large_as_the_users_which_stays_up_and_untouched(self):
        self.write_model("assert block.size == 24 << 20\nlist(steps(block.restore()))")
        with cluster(self.work / "c", 5, "24M") as users:
            script = f'"$@" && {FDSM} cluster down --dir {users}'
            job = "sh", "-c", script, "sh", FDSM, "join", "--dir", "c", "--fresh", *MODEL
            self.rehearse(0, PASSED, *job, options=ONE_STEP, PMI_RANK="0", PMI_SIZE="1")
            self.assertIn("no job is running", attempt(FDSM, "job", "--dir", users)[1])
            self.write_model(f"fdsm.attach('{socket_of(users)}')")
            self.rehearse(2, "a rehearsal uses only a cluster of its own", *RUN, *MODEL)
            run(FDSM, "arrays", "--dir", users)
        self.assertEqual(processes_in(self.scratch), [])

    @needs_landlock
    def test_files_outside_the_copy_are_read_and_never_changed(self):
        for path in self.folder / "input", self.work / "own":
            path.write_text("precious")
        (self.work / "outward").symlink_to(self.folder / "input")
        (self.work / "inward").symlink_to(self.work / "own")
        self.write_model(f"""
            assert open("../input").read() == open("outward").read() == "precious"
            open("inward", "w").write("new"); assert open("own").read() == "new"
            for name in "../input", "outward", "{self.work}/own":
                for harm in lambda: append(name, "x"), lambda: os.truncate(name, 0), lambda: os.remove(
                        os.path.realpath(name)):
                    try:
                        harm(), sys.exit("it was allowed")
                    except PermissionError:
                        pass
            list(steps(block.restore()))
            """)
        before = contents(self.folder)
        self.rehearse(0, PASSED, *RUN, *MODEL, options=ONE_STEP)
        self.assertEqual(contents(self.folder), before)

    @needs_landlock
    def test_output_elsewhere_needs_leave(self):
        self.write_model(f"append('{self.folder}/cache', 'x'), list(steps(block.restore()))")
        self.rehearse(2, "name a scratch folder by --may-write", *RUN, *MODEL)
        self.rehearse(0, PASSED, *RUN, *MODEL, options=(*ONE_STEP, "--may-write", self.folder))

    @needs_landlock
    def test_a_rank_that_a_daemon_starts_is_refused_since_nothing_confines_it(self):
        waits = FDSM, *REHEARSE, "sh", "-c", "touch up && sleep 600"
        with Background(*waits, cwd=self.work, env=self.environment) as job:
            self.await_file(job, "up")
            passed_on = self.environment | {"OMPI_FDSM_REHEARSAL": str(next(self.scratch.glob("*/run")))}
            join = FDSM, "join", "--dir", "c", "--", "true"
            self.assertIn("started from outside the rehearsal", attempt(*join, env=passed_on)[1])
        self.assertIn("and this is another", attempt(*join, env=passed_on)[1])

    def test_without_landlock_it_is_refused_until_the_user_lifts_the_guard(self):
        self.write_model(LOGS)
        rehearse = sys.executable, "-B", Path(__file__).with_name("without_landlock.py"), FDSM, "rehearse"
        status, output = attempt(*rehearse, "touch", self.folder / "ran", cwd=self.work, env=self.environment)
        self.assertEqual((status, (self.folder / "ran").exists()), (2, False), output)
        self.assertIn("--may-write /", output)
        lifted = *rehearse, "--may-write", "/", *ONE_STEP, "--", *RUN, *MODEL
        self.assertIn(PASSED, run(*lifted, cwd=self.work, env=self.environment))

    def await_file(self, job, name):
        while not list(self.scratch.glob(f"*/run/copy{self.work.resolve()}/{name}")):
            self.assertIsNone(job.process.poll())
            time.sleep(0.05)

    def test_a_signal_leaves_no_process_and_no_file(self):
        script = f"{FDSM} cluster up -n 5 --dir c --size 16M && touch up && sleep 600"
        for number in signal.SIGINT, signal.SIGKILL:
            with Background(FDSM, *REHEARSE, "sh", "-c", script, cwd=self.work, env=self.environment) as job:
                self.await_file(job, "up")
                self.assertGreater(len(processes_in(self.scratch)), 5)
                job.process.send_signal(number)
                status, _ = job.finish()
            if number == signal.SIGINT:
                self.assertEqual((status, processes_in(self.scratch), contents(self.scratch)), (130, [], {}))
            while processes_in(self.scratch):
                time.sleep(0.05)


class Verdicts(RehearsalTest):
    def test_a_log_with_times_cannot_be_judged_unless_it_is_ignored(self):
        self.write_model(LOGS.replace("{step}", "{time.time()}"))
        self.rehearse(2, "so these cannot be judged: file 'log'\n", *RUN, *MODEL, options=ONE_STEP)
        self.rehearse(0, PASSED, *RUN, *MODEL, options=(*ONE_STEP, "--ignore", "l?g"))

    def test_a_log_with_times_still_has_its_lines_counted_and_both_runs_are_kept(self):
        self.write_model(LOGS.replace("{step}", "{time.time()}").replace("block.keep_file", ""))
        words = "not exact: file 'log' has 4 lines when unbroken, and 5 when restarted"
        kept = Path(self.rehearse(1, words, *RUN, *MODEL, options=ONE_STEP).split()[-1])
        counts = [(kept / name / "work/log").read_text().count("\n") for name in ("unbroken", "restarted")]
        self.assertEqual(counts, [4, 5])

    def test_a_variable_that_a_checkpoint_only_carries_should_be_no_difference(self):
        self.write_model("""
            block.protect_later("rare"); rare = None
            for step in steps(block.restore()):
                if step % 3 == 1:
                    if rare is None:
                        block.protect("rare", rare := numpy.zeros(1))
                    rare += step
            assert rare == 5
            """)
        command = FDSM, *REHEARSE, *ONE_STEP, "--", *RUN, *MODEL
        status, output = attempt(*command, cwd=self.work, env=self.environment)
        self.assertRegex(output, f"{PASSED}|variable 'rare' of rank 0 exists at step 3 only in the unbroken")
        with known_issue("rehearsal-misses-carried-values"):
            self.assertEqual(status, 0)

    def test_a_tile_is_named(self):
        self.write_model("""
            first = block.restore(); tile = block.tile("plate", (8, 8), halo=1)
            for count, step in enumerate(steps(first)):
                tile.refresh(); tile.inner[...] += count
            """)
        self.rehearse(1, "not exact: array 'plate' differs at step 3\n", *RUN, *MODEL, options=ONE_STEP)

    def test_netcdf_is_compared_by_what_it_holds(self):
        self.write_model("""
            import netCDF4
            first = block.restore(); file = netCDF4.Dataset("out.nc", "a" if first else "w")
            first or (file.createDimension("time", None), file.createVariable("sea", float, "time"))
            for count, step in enumerate(steps(first)):
                file["sea"][step - 1] = step; file["sea"].count = str(step if is_mended else count)
            file.close()
            """)
        self.rehearse(1, "exact: attribute count of /sea in file 'out.nc'", *RUN, *MODEL, options=ONE_STEP)
        self.rehearse(0, PASSED, *RUN, *MODEL, options=ONE_STEP, IS_MENDED="1")

    def test_every_run_gets_standard_input_from_a_file(self):
        self.write_model("assert input() == 'seven'\nlist(steps(block.restore()))")
        (self.work / "input").write_text("seven\n")
        command = "sh", "-c", '"$@" < input', "sh", FDSM, *REHEARSE, *ONE_STEP, "--", *RUN, *MODEL
        self.assertIn(PASSED, run(*command, cwd=self.work, env=self.environment))

    def test_a_restart_that_fails_is_shown(self):
        self.write_model("first = block.restore(); assert first == 0, 'no way on'\nlist(steps(first))")
        words = "A restart does not work: the job has ended with 1 after a kill that followed step 2"
        self.assertIn("no way on", self.rehearse(1, words, *RUN, *MODEL, options=ONE_STEP))

    def test_a_job_that_only_starts_over_does_not_pass(self):
        self.write_model("list(steps(0))")
        job = "sh", "-c", '"$@" || "$@"', "sh", *RUN, *MODEL
        self.rehearse(1, "no fdsm_restore has gone back to step 2", *job, options=ONE_STEP)

    def test_bad_input_is_refused_and_leaves_nothing(self):
        self.write_model(LOGS)
        for steps in "5-3", "x", "-1", "1-", "", "99999999999999999999":
            self.rehearse(105, "a range such as 28-33", "true", options=("--steps", steps))
        self.rehearse(106, "command is required")
        self.rehearse(105, "does not exist", "true", options=("--may-write", "missing"))
        self.rehearse(2, "no-such-program", "no-such-program")
        self.rehearse(2, "must start one by `fdsm run` or `fdsm join`", "true")
        self.rehearse(2, "ended with 3 even when unbroken:\n  why", "sh", "-c", "echo why; exit 3")
        self.rehearse(2, "in steps 50-60", *RUN, *MODEL, options=("--steps", "50-60"))
        self.rehearse(2, "raise --copy-limit", "true", options=("--copy-limit", "10"))
        self.rehearse(2, "runs on one machine", *RUN, "--hosts", "hosts", *MODEL)
        self.rehearse(2, "runs on one machine", FDSM, "batch", 1, "true")
        self.rehearse(2, "within another", FDSM, *REHEARSE, "true")
        self.assertEqual(contents(self.scratch), {})
