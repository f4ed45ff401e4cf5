"""One submission is one job, however often Slurm or systemd starts it. Slurm's commands are stand-ins."""

import os
import shutil
import signal
import sys
import unittest
from pathlib import Path

from jobs import STEPPER, JobTest, eventually, node_pid, rank_pid, steps
from known_issue import known_issue
from test_slurm import SlurmTest
from user import FDSM, Background, attempt, run


class BatchTest(SlurmTest):
    def setUp(self):
        super().setUp()
        (self.folder / "bin").mkdir()
        for name in "squeue", "scontrol":
            (self.folder / "bin" / name).symlink_to(Path(__file__).with_name("slurm_control"))
        self.slurm_says()

    def slurm_says(self, **fields):
        fields = {"JobState": "RUNNING", "Restarts": 0, "TimeLimit": "10:00:00", "StartTime": 5} | fields
        (self.folder / "draft").write_text(" ".join(f"{name}={value}" for name, value in fields.items()))
        (self.folder / "draft").rename(self.folder / "job")

    def start(self, options="", job=7, redirect="", hosts=1, around="{}", **variables):
        slurm = {"SLURM_JOB_ID": str(job), "SLURM_CLUSTER_NAME": "test", "FDSM_DIR": "run"} | variables
        batch = f"fdsm batch --size 16M {options} 1 ./model {redirect}"
        # In a session of its own, so that a signal from here comes from outside the job.
        line = f"setsid env PATH=$PWD/bin:$PATH SLURM_TASK_PID=$$ {batch}"
        return self.submit(dict.fromkeys(range(1, hosts + 1), 1), around.format(line), **slurm)

    def member(self, index, options="", chain="--chain", **more):
        self.slurm_says(ArrayTaskId=index)
        array = {"SLURM_ARRAY_JOB_ID": "7", "SLURM_ARRAY_TASK_MIN": "1", "SLURM_ARRAY_TASK_ID": str(index)}
        return self.start(f"{chain} {options}", 7 + index, **array, **more)

    def requeued(self, options="", **more):
        self.slurm_says(Restarts=1)
        return self.start(options, SLURM_RESTART_COUNT="1", **more)

    def signal_launcher(self, job, number=signal.SIGTERM):
        """Returns the last step that was saved."""
        job.await_line("passed")
        os.kill(steps("has pid", job.output)[0], number)
        return max(steps("passed", job.finish()[1]))

    def assert_goes_on(self, saved, job):
        self.assertGreaterEqual(steps("begins", self.finish(job))[0], saved)

    def assert_runs_nothing(self, status, words, job):
        self.stop_file.touch()
        ended, output = job.finish()
        self.stop_file.unlink()
        self.assertEqual((ended, words in output, "begins" in output), (status, True, False), output)

    def clean_disks(self):
        shutil.rmtree(self.folder / "run")

    def assert_requeues(self, count):
        (self.folder / "requeues").touch()
        self.assertEqual((self.folder / "requeues").read_text().split(), ["7"] * count)


class Submissions(BatchTest):
    def test_another_standard_input_is_another_experiment(self):
        for name in "ab":
            (self.folder / name).write_text(name)
        saved = self.signal_launcher(self.start(redirect="<a"))
        self.assert_runs_nothing(1, "standard input", self.start(job=8, redirect="<b"))
        self.assert_runs_nothing(1, "standard input", self.requeued(redirect="<b"))
        self.assert_goes_on(saved, self.start(job=9, redirect="<a"))

    def test_rank_zero_gets_the_input_that_the_script_gives(self):
        code = 'import fdsm, sys; fdsm.attach(); print("read", len(sys.stdin.read()))'
        self.use_model(f"{sys.executable} -c '{code}'")
        (self.folder / "lines").write_text("heading\nrest\n")
        for script, sizes in (
            ("echo four | {}", [5]),
            ("(sleep 4; echo late) | {}", [5]),
            ("head -c 300000 /dev/zero | ({}; echo read $(wc -c))", [300000, 300000]),
            ("(read heading; {}) <lines", [5]),
            ("cat lines | while read line; do {}; done", [5, 0]),
        ):
            with self.subTest(script):
                status, output = self.start("--fresh", around="; " + script, ENVIRONMENT="BATCH").finish()
                self.assertEqual((status, steps("read", output)), (0, sizes), output)

    def test_a_pipe_that_cannot_be_left_as_it_is_is_refused(self):
        self.assert_runs_nothing(1, "over 1 MB", self.start(around="; head -c 3000000 /dev/zero | {}"))

    def test_another_offset_is_another_input(self):
        (self.folder / "lines").write_text("heading\nrest\n")
        self.signal_launcher(self.start(redirect="<lines"))
        self.assert_runs_nothing(1, "standard input", self.start(job=8, around="; (read heading; {}) <lines"))

    def test_a_long_input_bears_a_restart_although_srun_makes_it_a_pipe(self):
        srun = self.folder / "bin" / "srun"
        srun.write_text(f'#!/bin/sh\ncat | "{Path(__file__).with_name("srun")}" "$@"\n')
        srun.chmod(0o755)
        (self.folder / "deck").write_text("x" * 200000)
        self.use_model(f"""sh -c 'echo read $(wc -c); exec "$@"' sh {STEPPER} {self.stop_file}""")
        job = self.start(redirect="<deck")
        job.await_line("passed")
        os.kill(rank_pid(self.folder / "run", 0), signal.SIGKILL)
        self.await_restart(job)
        self.assertEqual(set(steps("read", self.finish(job))), {200000})

    def test_a_requeued_sweep_that_removes_its_folder_does_not_give_a_later_run_to_its_first_line(self):
        self.stop_file.touch()
        job = self.start(around="; {0} >first 2>&1; rm -r run stop; exec {0}")
        self.signal_launcher(job)
        for options in "", "--continue", "--fresh":
            self.assert_runs_nothing(1, "one of several runs", self.requeued(options))

    def test_a_chain_erases_once_and_does_not_run_its_finished_job_again(self):
        saved = self.signal_launcher(self.member(1, "--fresh"))
        self.assert_goes_on(saved, self.member(2, "--fresh"))
        self.clean_disks()
        self.assert_runs_nothing(0, "has finished", self.member(3, "--fresh"))

    def test_a_requeue_does_not_run_a_finished_job_again(self):
        self.finish(self.start())
        self.clean_disks()
        self.assert_runs_nothing(0, "has finished", self.requeued())

    def test_fresh_does_not_start_over_where_a_requeue_finds_none_of_its_work(self):
        self.signal_launcher(self.start("--fresh"))
        self.clean_disks()
        self.assert_runs_nothing(1, "unfinished", self.requeued("--fresh"))

    def test_the_submitting_jobs_count_of_requeues_is_not_taken_for_this_ones(self):
        saved = self.signal_launcher(self.start("--fresh", SLURM_RESTART_COUNT="1"))
        self.assert_goes_on(saved, self.requeued("--fresh"))

    def stop(self, job):
        job.await_line("passed")
        run(FDSM, "stop", "--dir", self.folder / "run")
        self.assertEqual(job.finish()[0], 75)
        return max(steps("passed", job.output))

    def test_a_stop_ends_a_chain_and_the_next_submission_goes_on(self):
        saved = self.stop(self.member(1))
        self.assert_runs_nothing(75, "`fdsm stop` was given", self.member(2))
        self.assert_goes_on(saved, self.start(job=20))

    def test_a_stop_outlasts_a_requeue_that_the_script_has_not_lived_to_note(self):
        self.stop(self.start("--continue"))
        for note in self.folder.glob("home/fdsm/.fdsm-batch-*"):
            note.unlink()
        self.assert_runs_nothing(75, "`fdsm stop` was given", self.requeued("--continue"))
        self.assert_requeues(0)


class Members(BatchTest):
    def test_each_member_branches_from_its_own_archive(self):
        self.stop_file.touch()
        for index in 1, 2:
            self.assertEqual(self.member(index, "--archive copies1", "").finish()[0], 0)
        status, output = self.member(2, "--dir branch --archive copies1 --from 1", "").finish()
        self.assertEqual((status, "copies1-2" in output), (0, True), output)

    def test_members_that_both_find_their_index_in_the_variable_do_not_share_its_folder(self):
        saved = [self.signal_launcher(self.member(i, "--fresh", "", FDSM_DIR="disk1/run2")) for i in (1, 2)]
        self.assertEqual(len(list(self.folder.glob("disk1/*/cluster.toml"))), 2)
        for index in 2, 1:
            self.assert_goes_on(saved[index - 1], self.member(index, "--continue", "", FDSM_DIR="disk1/run2"))

    def test_a_new_submission_does_not_go_on_unasked_once_an_input_file_has_changed(self):
        self.use_model(f"{STEPPER} {self.stop_file} <namelist")
        (self.folder / "namelist").write_text("dt = 300")
        saved = self.signal_launcher(self.start())
        (self.folder / "namelist").write_text("dt = 600")
        self.assert_runs_nothing(1, "namelist has changed", self.start(job=8))
        for name in "namelist", "unread":
            (self.folder / name).write_text("dt = 300")
        self.assert_goes_on(saved, self.start(job=9))

    def test_it_does_if_the_file_may_change_and_so_does_a_requeue(self):
        self.use_model(f"{STEPPER} {self.stop_file} <history")
        (self.folder / "history").write_text("1")
        job = self.start()
        job.await_line("passed")
        notes = ".fdsm-inputs-" + "?" * 16
        eventually(lambda: any("history" in one.read_text() for one in self.folder.rglob(notes)), "a note")
        # As a rank on another host would.
        (self.folder / "history").write_text("12")
        saved = self.signal_launcher(job)
        self.assert_goes_on(saved, self.start("--may-change history", job=8))
        self.stop_file.unlink(missing_ok=True)
        saved = self.signal_launcher(self.start("--fresh --may-change history", job=9))
        (self.folder / "history").write_text("123")
        self.assert_goes_on(saved, self.requeued("--fresh --may-change history", job=9))

    def test_but_not_if_it_is_behind_the_ranks_own_link_beside_its_own_output(self):
        code = (
            "import fdsm, os, sys; block = fdsm.attach(); print('begins', block.restore());"
            "os.symlink('deck', 'fort.10'); open('fort.10').read(); open('count').read(); open('count', 'w');"
            "block.checkpoint(1); sys.exit(3)"
        )
        self.use_model(f'{sys.executable} -c "{code}"')
        for name in "count", "deck":
            (self.folder / name).write_text("a")
        self.assertEqual(self.start().finish()[0], 3)
        for name in "count", "deck":
            (self.folder / name).write_text("b")
        self.assert_runs_nothing(1, "deck has changed", self.start(job=8))

    def test_a_rank_that_runs_a_command_still_has_inputs(self):
        code = (
            "import fdsm, os, sys; block = fdsm.attach(); print('begins', block.restore());"
            "open('log').read(); os.system('true'); block.checkpoint(1); sys.exit(3)"
        )
        self.use_model(f'{sys.executable} -c "{code}"')
        (self.folder / "log").write_text("0")
        self.assertEqual(self.start().finish()[0], 3)
        (self.folder / "log").write_text("1")
        self.assert_runs_nothing(1, "log has changed", self.start(job=8))
        status, output = self.start("--may-change ./log", job=9).finish()
        self.assertEqual((status, steps("begins", output)), (3, [1]), output)

    def test_a_new_submission_should_not_go_on_if_an_input_was_edited_while_the_job_ran(self):
        self.use_model(f"{STEPPER} {self.stop_file} <namelist")
        (self.folder / "namelist").write_text("dt = 300")
        job = self.start()
        job.await_line("passed")
        (self.folder / "namelist").write_text("dt = 1200")
        self.signal_launcher(job)
        self.stop_file.touch()
        output = self.start(job=8).finish()[1]
        self.assertEqual((steps("begins", output), "has changed since" in output), ([], True), output)

    def test_nor_should_it_if_only_a_wrapper_reads_the_file(self):
        self.use_model(f'env DT="$(cat namelist)" {STEPPER} {self.stop_file}')
        (self.folder / "namelist").write_text("300")
        self.signal_launcher(self.start())
        (self.folder / "namelist").write_text("600")
        self.stop_file.touch()
        output = self.start(job=8).finish()[1]
        with known_issue("unseen-input-changes"):
            self.assertNotIn("resuming", output)

    def test_the_submitting_jobs_index_names_no_folder_but_may_mean_another_experiment(self):
        saved = self.signal_launcher(self.start())
        self.assert_runs_nothing(1, "another environment", self.start(job=8, SLURM_ARRAY_TASK_ID="3"))
        self.assert_goes_on(saved, self.start("--continue", 9, SLURM_ARRAY_TASK_ID="3"))


class Requeues(BatchTest):
    def test_a_warning_long_before_the_limit_requeues_whatever_squeues_defaults_are(self):
        self.signal_launcher(self.start("--stop-on USR1", SQUEUE_PARTITION="other"), signal.SIGUSR1)
        self.assert_requeues(1)

    def test_the_requeue_is_repeated_until_the_controller_is_back(self):
        job = self.start("--stop-on USR1")
        job.await_line("passed")
        (self.folder / "down").touch()
        os.kill(steps("has pid", job.output)[0], signal.SIGUSR1)
        job.await_line("Slurm has yet to requeue it")
        (self.folder / "down").unlink()
        self.assertEqual(job.finish()[0], 75)
        self.assert_requeues(1)

    def test_launchers_that_are_told_to_end_are_requeued_only_for_a_preemption(self):
        self.signal_launcher(self.start())
        self.assert_requeues(0)
        self.slurm_says(PreemptTime=6)
        self.signal_launcher(self.start())
        self.assert_requeues(1)

    def test_a_shutdown_of_the_scripts_host_requeues_and_a_cancellation_does_not(self):
        for state, count in ("COMPLETING", 0), ("RUNNING", 1):
            self.slurm_says(JobState=state)
            job = self.start()
            job.await_line("passed")
            job.process.terminate()
            self.signal_launcher(job)
            self.assert_requeues(count)

    def test_requeues_that_save_no_step_are_bounded(self):
        idle = "[ -e idle ] && echo passed 0 && exec sleep 600"
        self.use_model(f'sh -c "{idle}; exec {STEPPER} {self.stop_file}"')
        self.signal_launcher(self.start())
        (self.folder / "idle").touch()
        for restarts in range(1, 6):
            self.slurm_says(Restarts=restarts, TimeLimit="1:00")
            job = self.start("--stop-before 2m", SLURM_RESTART_COUNT=str(restarts))
            for words in "passed", "time limit":
                if words not in job.output:
                    job.await_line(words)
            os.kill(rank_pid(self.folder / "run", 0), signal.SIGKILL)
            self.assertEqual(job.finish()[0], 75, job.output)
        self.assertIn("its last 5 starts have saved no new step", job.output)
        self.assert_requeues(4)

    def test_a_frozen_host_does_not_hold_the_requeue_up(self):
        job = self.start("--stop-on USR1", hosts=5)
        job.await_line("passed")
        first, last = (steps(f"{self.prefix}{host} has pid", job.output)[0] for host in (1, 5))
        for pid in last, node_pid(self.folder / "run", 4):
            os.kill(pid, signal.SIGSTOP)
        os.kill(first, signal.SIGUSR1)
        try:
            eventually((self.folder / "requeues").exists, "the job was requeued")
        finally:
            os.kill(last, signal.SIGKILL)
        self.assertEqual(job.finish()[0], 75)
        eventually(lambda: not self.survivors(), "the frozen host had gone")

    def test_sruns_defaults_do_not_divert_a_launchers_news(self):
        self.finish(self.start(SLURM_STDERRMODE="errors"))


class Units(JobTest):
    def test_a_script_erases_in_only_one_start_of_its_unit(self):
        def script(start, option):
            unit = "setsid", "env", f"INVOCATION_ID={start}", "SYSTEMD_EXEC_PID=1"
            return *unit, *self.command(1, option), STEPPER, self.stop_file

        for _ in range(2):
            with Background(*script("first", "--fresh")) as job:
                job.await_line("passed")
                self.assertEqual(steps("begins", job.output), [0])
        self.stop_file.touch()
        self.assert_fails(1, "systemd has started this unit again", *script("second", "--fresh"))
        self.assertIn("resuming from the checkpoint", attempt(*script("second", "--continue"))[1])


if __name__ == "__main__":
    unittest.main()
