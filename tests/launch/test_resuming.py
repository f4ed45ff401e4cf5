"""A job goes on only from the state that the user means."""

import os
import shutil
import signal
import unittest

from jobs import AS_UNIT, STEPPER, HostsTest, eventually, from_outside, rank_pid, steps
from user import FDSM, Background, attempt, cluster, run


class Resuming(HostsTest):
    def stop_after_a_checkpoint(self, *words, options=()) -> int:
        with Background(*words, *self.command(2, *options), STEPPER, self.stop_file) as job:
            job.await_line("passed")
            job.process.terminate()
            return max(steps("passed", job.finish()[1]))

    def assert_refused(self, why, *words, options=()) -> None:
        self.stop_file.touch()
        self.assertNotIn("begins", self.assert_fails(1, why, *words, *self.command(2, *options), STEPPER,
                                                     self.stop_file))

    def assert_goes_on(self, passed, *words, options=()) -> None:
        self.stop_file.touch()
        output = run(*words, *self.command(2, *options), STEPPER, self.stop_file)
        self.assertGreaterEqual(steps("begins", output)[0], passed)

    def test_a_stopped_job_goes_on_only_when_asked(self) -> None:
        passed = self.stop_after_a_checkpoint(options=["--continue"])
        for option in "--continue", "--fresh":
            self.assert_refused(option)
        self.assert_goes_on(passed, options=["--continue"])
        self.assert_refused("job has finished", options=["--continue"])

    def test_so_does_one_whose_hosts_have_all_lost_power(self) -> None:
        self.list_hosts(5)
        hosts = [self.launch(host, 2) for host in range(5)]
        hosts[0].await_line("passed")
        for number in signal.SIGSTOP, signal.SIGKILL:
            for host in hosts:
                host.process.send_signal(number)
        eventually(lambda: not self.survivors(), "the nodes had gone")
        self.stop_file.touch()
        for status, output in [host.finish() for host in [self.launch(host, 2) for host in range(5)]]:
            self.assertEqual((status, "--continue" in output, "begins" in output), (1, True, False), output)
        self.assertIn("resuming", self.finish(*[self.launch(host, 2, "--continue") for host in range(5)]))

    def test_a_systemd_unit_asks_but_not_a_script_that_it_runs(self) -> None:
        passed = self.stop_after_a_checkpoint(*AS_UNIT)
        self.assert_refused("--continue", *AS_UNIT, "timeout", "60")
        self.assert_goes_on(passed, *AS_UNIT)

    def test_a_requeue_asks_once_and_only_for_that_batch_jobs_own_work(self) -> None:
        def batch_job(number, requeues):
            return "env", f"SLURM_JOB_ID={number}", f"SLURM_RESTART_COUNT={requeues}"

        self.stop_after_a_checkpoint(*batch_job(7, 0))
        self.assert_refused("--continue", *batch_job(7, 0))
        self.assert_refused("--continue", *batch_job(8, 1))
        self.stop_file.unlink()
        passed = self.stop_after_a_checkpoint(*batch_job(7, 1))
        self.assert_refused("--continue", *batch_job(7, 1))
        self.assert_goes_on(passed, *batch_job(7, 3))

    def test_nor_for_a_later_run_of_the_same_command_in_its_script(self) -> None:
        first, requeued = (("env", "SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={count}") for count in "01")
        for options in [], ["--continue"], ["--fresh"]:
            self.assert_goes_on(0, *first, "MEMBER=1", options=options)
            self.stop_file.unlink()
            passed = self.stop_after_a_checkpoint(*first, "MEMBER=2", options=["--fresh"])
            for again in [], ["--continue"]:
                self.assert_refused("one of several runs", *requeued, "MEMBER=1", options=again)
            self.assert_goes_on(passed, "env", "SLURM_JOB_ID=8", "MEMBER=2", options=["--continue"])
            shutil.rmtree(self.dir)

    def test_nor_if_a_requeue_came_between_the_two(self) -> None:
        tries = [("env", "SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={count}") for count in "012"]
        self.assert_goes_on(0, *tries[0], "MEMBER=1", options=["--continue"])
        self.stop_file.unlink()
        passed = self.stop_after_a_checkpoint(*tries[1], "MEMBER=2", options=["--fresh"])
        self.assert_refused("one of several runs", *tries[2], "MEMBER=1", options=["--continue"])
        self.assert_goes_on(passed, *tries[2], "MEMBER=2", options=["--resume"])

    def test_nor_for_a_later_run_that_carried_on_from_the_first(self) -> None:
        first, requeued = (("env", "SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={count}") for count in "01")
        for options in [], ["--continue"], ["--fresh"]:
            self.assert_goes_on(0, *first, "PHASE=1", options=options)
            self.stop_file.unlink()
            passed = self.stop_after_a_checkpoint(*first, "PHASE=2", options=["--resume"])
            self.assert_refused("one of several runs", *requeued, "PHASE=1", options=options)
            self.assert_goes_on(passed, *requeued, "PHASE=2", options=["--resume"])
            shutil.rmtree(self.dir)

    def test_a_script_of_one_run_continues_at_each_requeue(self) -> None:
        tries = [("env", "SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={count}") for count in "012"]
        passed = [self.stop_after_a_checkpoint(*words, options=["--continue"]) for words in tries[:2]]
        self.assert_goes_on(passed[-1], *tries[2], options=["--continue"])

    def test_a_script_may_give_fresh_only_at_its_first_try(self) -> None:
        passed = self.stop_after_a_checkpoint("env", "SLURM_JOB_ID=7", options=["--fresh"])
        self.assert_goes_on(passed, "env", "SLURM_JOB_ID=7", "SLURM_RESTART_COUNT=1")

    def test_a_batch_job_on_one_machine_does_not_start_over_after_its_disk_was_cleaned(self) -> None:
        self.stop_after_a_checkpoint("env", "SLURM_JOB_ID=7")
        shutil.rmtree(self.dir)
        self.assert_refused("none of its work", "env", "SLURM_JOB_ID=7", "SLURM_RESTART_COUNT=1")
        self.assert_refused("none of its work", "env", "SLURM_JOB_ID=8", options=["--continue"])
        self.assert_goes_on(0, "env", "SLURM_JOB_ID=9")
        shutil.rmtree(self.dir)
        self.assert_goes_on(0, "env", "SLURM_JOB_ID=10", options=["--continue"])

    def test_a_member_of_a_job_array_continues_no_other_members_job(self) -> None:
        passed = self.stop_after_a_checkpoint("env", "SLURM_ARRAY_TASK_ID=1")
        self.assert_refused("job array", "env", "SLURM_ARRAY_TASK_ID=2", options=["--continue"])
        self.assert_goes_on(passed, "env", "SLURM_ARRAY_TASK_ID=1", options=["--continue"])

    def test_nor_under_another_batch_system(self) -> None:
        passed = self.stop_after_a_checkpoint()
        for name in "PBS_ARRAY_INDEX", "PBS_ARRAYID", "SGE_TASK_ID", "LSB_JOBINDEX":
            self.assert_refused("job array", "env", f"{name}=2", options=["--continue"])
        self.assert_goes_on(passed, "env", "SGE_TASK_ID=undefined", "LSB_JOBINDEX=0", options=["--continue"])

    def test_a_job_that_left_nothing_behind_starts_again_unasked(self) -> None:
        self.assertEqual([attempt(*self.command(1), "sh", "-c", "exit 3")[0] for _ in range(2)], [3, 3])

    def test_a_finished_job_needs_resume_or_fresh(self) -> None:
        last = steps("ends", self.finish(self.start_stepper(2)))[0]
        self.assert_fails(1, "job has finished", *self.command(2), STEPPER, self.stop_file)
        resumed = self.finish(self.start_stepper(2, "--resume"))
        self.assertIn(f"resuming from the checkpoint of step {last}\n", resumed)
        self.assertEqual(steps("begins", resumed), [last])
        fresh = self.finish(self.start_stepper(2, "--fresh"))
        self.assertNotIn("resuming", fresh)
        self.assertEqual(steps("begins", fresh), [0])

    def test_a_run_that_failed_before_its_restore_leaves_later_writes_safe(self) -> None:
        program = "sh", "-c", 'test -e "$1" && exec "$0" "$1"', STEPPER, self.stop_file
        self.stop_file.touch()
        run(*self.command(2), *program)
        self.stop_file.unlink()
        self.assert_fails(1, "exited with status 1", *self.command(2, "--resume"), *program)
        with cluster(self.dir):
            self.assertEqual(from_outside(self.dir, "poke"), "written")
        self.stop_file.touch()
        self.assert_fails(1, "its restore would undo that", *self.command(2, "--continue"), *program)

    def test_a_rebuilt_program_neither_restarts_nor_resumes_unasked(self) -> None:
        model = self.folder / "model"
        model.write_text(f'#!/bin/sh\nexec {STEPPER} "$1"\n')
        model.chmod(0o755)
        with Background(*self.command(2), "env", model, self.stop_file) as job:
            job.await_line("passed")
            model.write_text(model.read_text() + "# edited\n")
            os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
            status, output = job.finish()
        self.assertEqual(status, 1, output)
        self.assertIn("the program has changed", output)
        again = *self.command(2, "--continue"), "env", model, self.stop_file
        self.assert_fails(1, "the program has changed", *again)
        with Background(*self.command(2, "--resume"), model, self.stop_file) as job:
            resumed = self.finish(job)
        self.assertGreaterEqual(steps("begins", resumed)[0], max(steps("passed", output)))

    def test_a_late_host_whose_job_never_starts_erases_nothing(self) -> None:
        self.list_hosts(5)
        self.bring_up(5)
        last = steps("ends", self.finish(*[self.launch(host, 2, "--fresh") for host in range(5)]))
        late = self.launch(4, 2, "--fresh", "--wait-for-hosts", "1s", "--give-up-after", "3s")
        status, output = late.finish()
        self.assertEqual(status, 1, output)
        self.assertIn("gave up", output)
        self.assertEqual([int(from_outside(self.dir_of(0), "peek"))], last)
        self.assertIn("job has finished", self.launch(0, 2).finish()[1])
        run(FDSM, "dump", "--dir", self.dir_of(0), self.folder / "image")
        resumed = self.finish(*[self.launch(host, 2, "--resume") for host in range(5)])
        self.assertEqual(steps("begins", resumed), last)

    def test_a_checkpoint_on_local_disks_is_carried_to_other_hosts(self) -> None:
        job = self.start_stepper(3)
        job.process.terminate()
        passed = max(steps("passed", job.finish()[1]))
        with cluster(self.dir):
            run(FDSM, "dump", "--dir", self.dir, "--restore", self.folder / "image")
        self.list_hosts(3)
        self.bring_up(3)
        run(FDSM, "load", "--dir", self.dir_of(0), self.folder / "image")
        resumed = self.finish(*[self.launch(host, 3) for host in range(3)])
        self.assertIn("resuming from the checkpoint", resumed)
        self.assertGreaterEqual(steps("begins", resumed)[0], passed)

    def test_resume_does_not_join_a_late_host_that_waits_with_fresh(self) -> None:
        self.list_hosts(5)
        self.bring_up(5)
        last = steps("ends", self.finish(*[self.launch(host, 2) for host in range(5)]))
        late = self.launch(0, 2, "--fresh", "--wait-for-hosts", "1s")
        late.await_line("did not arrive")
        for status, output in (job.finish() for job in [self.launch(i, 2, "--resume") for i in range(1, 5)]):
            self.assertEqual(status, 1, output)
            self.assertIn("with --fresh", output)
        late.process.kill()
        late.finish()
        resumed = self.finish(*[self.launch(host, 2, "--resume") for host in range(5)])
        self.assertEqual(steps("begins", resumed), last)


if __name__ == "__main__":
    unittest.main()
