"""The README's line for Slurm, as printed, with a stand-in for srun and loopback addresses for hosts."""

import os
import re
import signal
import unittest
from pathlib import Path

from jobs import STEPPER, JobTest, eventually, steps
from user import BUILD, FDSM, SOURCE, Background, own_subnet, run

LINE = next(line for line in (SOURCE / "README.md").read_text().splitlines() if line.startswith("srun "))
OCEAN = [str(BUILD / "bin" / "fdsm-ocean"), "--grid", "96x48x6", "--fields", "7", "--steps", "40"]


class SlurmTest(JobTest):
    def setUp(self) -> None:
        super().setUp()
        self.prefix = own_subnet()
        self.use_model(f"{STEPPER} {self.stop_file}")

    def use_model(self, command: str) -> None:
        (self.folder / "model").write_text(f"#!/bin/sh\nexec {command}\n")
        (self.folder / "model").chmod(0o755)

    def submit(self, tasks: dict[int, int], line: str = LINE, **slurm: str) -> Background:
        environment = os.environ | slurm | {
            "PATH": f"{Path(__file__).parent}:{FDSM.parent}:{os.environ['PATH']}",
            "XDG_CONFIG_HOME": str(self.folder / "home"),
            "SLURM_JOB_NODELIST": ",".join(f"{self.prefix}{host}" for host in tasks),
            "ALLOCATION": " ".join(f"{self.prefix}{host}:{count}" for host, count in tasks.items()),
        }
        return self.enterContext(Background("sh", "-c", f"exec {line}", env=environment, cwd=self.folder))

    def reach_time_limit(self, job: Background, words: str = "passed") -> str:
        job.await_line(words)
        job.process.terminate()
        status, output = job.finish()
        self.assertEqual(status, 143, output)
        return output


class Ocean(SlurmTest):
    def test_the_ocean_resumes_after_a_time_limit_and_ends_with_the_serial_digest(self) -> None:
        self.use_model(" ".join([*OCEAN, "--verbose"]))
        tasks = {1: 2, 2: 1, 3: 1, 4: 1, 5: 1}
        self.assertNotIn("resuming", self.reach_time_limit(self.submit(tasks), "step=3 "))
        status, output = self.submit(tasks).finish()
        self.assertEqual(status, 0, output)
        self.assertIn("6 ranks", output)
        self.assertGreaterEqual(steps("resuming from the checkpoint of step", output)[0], 2)
        self.assertIn(re.findall(r"digest=\w+", run(*OCEAN, "--serial"))[0], output)


class Slurm(SlurmTest):
    def test_the_job_survives_a_host(self) -> None:
        job = self.submit(dict.fromkeys(range(1, 6), 2))
        job.await_line("passed")
        os.kill(steps(f"{self.prefix}3 has pid", job.output)[0], signal.SIGKILL)
        self.await_restart(job)
        self.stop_file.touch()
        self.assertRegex(job.finish()[1], r"(?s)ends at step.*finished in .* 10 ranks, 1 restart")

    def test_the_job_resumes_on_other_hosts_and_on_fewer_or_more(self) -> None:
        passed = 0
        for hosts in [1, 2, 3, 4, 5], [4, 6, 7, 1, 8], [9, 10, 6], [1, 2, 3, 4, 5, 6]:
            tasks = dict.fromkeys(hosts, 1)
            output = self.reach_time_limit(self.submit(tasks, LINE.replace("--slurm", "--slurm -n 5")))
            self.assertGreaterEqual(steps("begins", output)[0], passed)
            passed = max(steps("passed", output))
            described = re.findall(r"127\.\d+\.\d+\.(\d+)", (self.folder / "run1/cluster.toml").read_text())
            self.assertEqual(set(map(int, described)), set(hosts))

    def test_a_job_that_has_moved_from_six_hosts_to_five_survives_the_loss_of_two(self) -> None:
        line = LINE.replace("--slurm", "--slurm -n 4")
        self.reach_time_limit(self.submit(dict.fromkeys(range(1, 7), 1), line))
        job = self.submit(dict.fromkeys(range(1, 6), 1), line)
        job.await_line("passed")
        for host in 1, 2:
            os.kill(steps(f"{self.prefix}{host} has pid", job.output)[0], signal.SIGKILL)
        self.await_restart(job)
        self.stop_file.touch()
        self.assertRegex(job.finish()[1], r"(?s)resuming.*ends at step.*finished in .* 4 ranks")

    def test_a_cluster_that_runs_stays_where_it_is(self) -> None:
        job = self.submit(dict.fromkeys([1, 2, 3], 1))
        job.await_line("passed")
        status, output = self.submit(dict.fromkeys([4, 5, 6], 1)).finish()
        self.assertEqual(status, 1, output)
        self.assertIn("is not a host of the cluster", output)
        self.assertIn("0 restarts", self.finish(job))

    def test_a_requeued_script_with_fresh_keeps_its_progress(self) -> None:
        line, tasks = LINE.replace("--continue", "--fresh"), dict.fromkeys([1, 2, 3], 1)
        first = self.reach_time_limit(self.submit(tasks, line, SLURM_JOB_ID="7"))
        again = self.reach_time_limit(self.submit(tasks, line, SLURM_JOB_ID="7", SLURM_RESTART_COUNT="1"))
        self.assertIn("resuming", again)
        self.assertGreaterEqual(steps("begins", again)[0], max(steps("passed", first)))
        self.assertEqual(steps("begins", self.finish(self.submit(tasks, line, SLURM_JOB_ID="8"))), [0])

    def test_the_example_script_resumes_when_it_is_submitted_again_and_outlives_a_host(self) -> None:
        line, tasks = f"bash {SOURCE}/examples/launch/survive.sbatch 4 ./model", dict.fromkeys(range(1, 6), 1)
        slurm = {"SLURM_SUBMIT_DIR": str(self.folder), "FDSM_SIZE": "16M"}
        first = self.submit(tasks, line, SLURM_JOB_ID="7", **slurm)
        first.await_line("passed")
        for task in steps("has pid", first.output):  # Where Slurm signals only the tasks themselves.
            os.kill(task, signal.SIGTERM)
        eventually(lambda: not self.survivors(), "the time limit had ended the job")
        self.assertEqual(first.finish()[0], 143)
        again = self.submit(tasks, line, SLURM_JOB_ID="8", **slurm)
        again.await_line("passed")
        os.kill(steps(f"{self.prefix}3 has pid", again.output)[0], signal.SIGKILL)
        self.await_restart(again)
        self.assertNotEqual(steps("begins", self.finish(again))[0], 0)

    def submit_script(self, job: int, *options: str, **variables: str) -> Background:
        line = f"bash {SOURCE}/examples/launch/survive.sbatch {' '.join(options)} 2 ./model"
        slurm = {"SLURM_SUBMIT_DIR": str(self.folder), "FDSM_SIZE": "16M", "SLURM_JOB_ID": str(job)}
        return self.submit({1: 1, 2: 1}, line, **slurm, **variables)

    def first_step(self, job: Background) -> int:
        """The job then reaches its time limit."""
        job.await_line("passed")
        for task in steps("has pid", job.output):
            os.kill(task, signal.SIGTERM)
        return steps("begins", job.finish()[1])[0]

    def test_the_members_of_an_array_are_jobs_of_their_own_unless_they_are_a_chain(self) -> None:
        for options, goes_on in ((), [False, False, True]), (("--chain",), [False, True, True]):
            members = (self.submit_script(7 + i, *options, SLURM_ARRAY_TASK_ID="121"[i]) for i in range(3))
            self.assertEqual([self.first_step(member) != 0 for member in members], goes_on)

    def test_members_do_not_share_a_folder_whose_path_has_both_their_numbers(self) -> None:
        for i in 1, 2:
            member = self.submit_script(7 + i, "--dir", "disk1-run2", "--resume", SLURM_ARRAY_TASK_ID=str(i))
            self.assertEqual(self.first_step(member), 0)

    def test_the_script_does_not_continue_with_another_environment_unasked(self) -> None:
        self.first_step(self.submit_script(7, MEMBER="1", SSH_CLIENT="one login"))
        self.assertNotEqual(self.first_step(self.submit_script(8, MEMBER="1", SSH_CLIENT="another")), 0)
        self.assert_script_is_refused(9, MEMBER="2")
        self.assertIn("resuming", self.finish(self.submit_script(10, "--continue", MEMBER="2")))

    def assert_script_is_refused(self, job: int, *options: str, **variables: str) -> None:
        self.stop_file.touch()
        status, output = self.submit_script(job, *options, **variables).finish()
        self.stop_file.unlink()
        self.assertEqual((status, "another environment" in output), (1, True), output)

    def test_a_refused_submission_does_not_keep_the_right_one_from_going_on(self) -> None:
        self.first_step(self.submit_script(7))
        for job, name in enumerate(["WINDOW", "TERMS", "TERM_COUNT"], 8):
            self.assert_script_is_refused(job, **{name: "2"})
        self.assertNotEqual(self.first_step(self.submit_script(11, "--label")), 0)

    def test_a_submission_whose_fresh_erased_nothing_does_not_inherit_the_checkpoint(self) -> None:
        first = self.submit_script(7, MEMBER="1")
        first.await_line("passed")
        self.assertEqual(self.submit_script(8, "--fresh", MEMBER="2").finish()[0], 1)
        self.first_step(first)
        self.assert_script_is_refused(9, MEMBER="2")

    def test_a_requeue_or_a_chain_goes_on_although_the_site_sets_a_variable_for_each_try(self) -> None:
        self.first_step(self.submit_script(7))
        self.first_step(self.submit_script(8, "--chain", SLURM_ARRAY_JOB_ID="8"))
        for job, slurm in (8, {"SLURM_RESTART_COUNT": "1"}), (9, {"SLURM_ARRAY_JOB_ID": "8"}):
            again = self.submit_script(job, *["--chain"] * (job == 9), **slurm, SCRATCH=str(job))
            self.assertNotEqual(self.first_step(again), 0)

    def test_a_launcher_takes_over_the_processors_of_its_hosts_tasks_and_no_others(self) -> None:
        self.use_model("grep Cpus_allowed: /proc/self/status")
        first, *others = sorted(os.sched_getaffinity(0))
        line = LINE.replace("fdsm run", f"taskset -c {first} fdsm run --no-bind")
        line = line.replace("--continue", "--fresh")
        for second in first, *others[-1:]:
            for kind, entry in ("mask_cpu:", lambda core: hex(1 << core)), ("map_cpu:", str):
                entries = f"{entry(first)},{entry(second)}"
                binding = {"SLURM_CPU_BIND_TYPE": kind, "SLURM_CPU_BIND_LIST": entries}
                output = self.submit({1: 2}, line, **binding).finish()[1].replace(",", "")
                masks = [int(mask, 16) for mask in re.findall(r"Cpus_allowed:\s(\w+)", output)]
                self.assertEqual(masks, [1 << first | 1 << second] * 2, output)

    def test_without_a_folder_to_resume_from_nothing_starts(self) -> None:
        status, output = self.submit({1: 1}, LINE.replace("--dir run1", "")).finish()
        self.assertEqual(status, 1, output)
        self.assertIn("--slurm needs --dir", output)


if __name__ == "__main__":
    unittest.main()
