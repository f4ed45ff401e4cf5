"""What a job survives under a real Slurm. Each class has a rig of its own, to run beside the others."""

import json
import re
import time
import unittest

from known_issue import known_issue
from rig import Job, RigTest, until

STEPPER = "test-stepper stop slow"
ON_DISKS = "--dir /mnt/run"


class StepperTest(RigTest):
    def start(self, slurm, options=""):
        job = self.submit(f"sbatch {slurm} survive.sbatch --size 16M {options} 5 {STEPPER}")
        job.await_words("passed")
        return job

    def finish(self, *jobs):
        """The stepper checks the block. This checks that no start has lost a step that was saved."""
        (self.rig.home / "stop").touch()
        self.assertEqual(jobs[-1].end(), "COMPLETED")
        log, saved = "".join(job.log for job in jobs), 0
        self.assertIn("ends at step", log)
        for word, step in re.findall(r"(begins at step|passed) (\d+)", log):
            self.assertGreaterEqual(int(step), saved + (word == "passed"))
            saved = int(step)

    def cancel(self, job):
        self.rig.lab(f"scancel {job.name}")
        self.assertEqual(job.end(), "CANCELLED")

    def await_health(self, host):
        self.rig.lab("until [ -e /mnt/run/cluster.toml ]; do sleep 0.2; done", host)
        self.rig.lab(f"fdsm status {ON_DISKS} --wait 90", host)


class Reboot(StepperTest):
    def test_a_host_that_reboots_before_slurm_has_missed_it_rejoins_and_erases_nothing(self):
        rig = self.start_rig(5, down_after=300)
        job = self.start("-N5", f"--fresh {ON_DISKS}")
        rig.cut_power("n3")
        job.await_words("begins at step")
        rig.boot("n3")
        self.await_health("n3")
        job.await_progress()
        rig.cut_power("n4")  # Slurm has not missed this one either when the job ends.
        job.await_words("n4")
        (rig.home / "stop").touch()
        until(lambda: job.field("T") == "COMPLETING", "the job had given its other hosts back")
        rig.root("scontrol", "update", "NodeName=n4", "State=DOWN", "Reason=off")
        self.finish(job)


class BatchHost(StepperTest):
    def test_a_job_that_loses_its_batch_host_is_requeued_and_a_new_host_takes_its_place(self):
        rig = self.start_rig(6)
        job = self.start("-N5", ON_DISKS)
        rig.cut_power(job.field("B"))
        job.await_words("resuming from the checkpoint")
        self.await_health("n6")
        self.finish(job)


class BatchHostReboot(StepperTest):
    def test_so_it_is_if_the_batch_host_only_reboots(self):
        rig = self.start_rig(5, down_after=300)
        job = self.start("-N5")
        job.await_words("passed 90")  # In a job's first 20 s, Slurm takes a missing script for a late one.
        host = job.field("B")
        rig.cut_power(host)
        rig.boot(host)
        job.await_words("resuming from the checkpoint")
        self.finish(job)


class EarlyReboot(StepperTest):
    def test_and_if_it_reboots_while_slurm_still_takes_a_missing_script_for_a_late_one(self):
        rig = self.start_rig(5, down_after=300, settings="BatchStartTimeout=600\n")
        job = self.start("-N5")
        job.await_words("passed 8")
        host = job.field("B")
        rig.cut_power(host)
        rig.boot(host)
        job.await_words("resuming from the checkpoint")
        self.finish(job)


class PowerBlip(StepperTest):
    def test_a_job_that_loses_all_its_launchers_with_its_batch_host_should_not_idle(self):
        rig = self.start_rig(2, down_after=300)
        job = self.start("-N2")
        for host in "n1", "n2":
            rig.cut_power(host)
        rig.boot("n2")
        rig.root("scontrol", "update", "NodeName=n1", "State=DOWN", "Reason=off")
        with known_issue("power-blip-idles-job"):
            until(lambda: job.field("T") != "RUNNING", "it was requeued", seconds=5)


class SilentBatchHostTest(StepperTest):
    def await_ended_ranks(self, count):
        def have_ended():
            view = json.loads(self.rig.lab("fdsm job --dir run --json", "n3"))
            states = [rank["state"] for rank in view["ranks"]]
            return view["state"] != "starting" and states.count("ended") == count

        until(have_ended, "the ranks had ended")

    def miss_and_finish(self, job, host):
        self.rig.root("scontrol", "update", f"NodeName={host}", "State=DOWN", "Reason=off")
        self.finish(job)


class UnheardFinish(SilentBatchHostTest):
    def test_ranks_that_end_before_slurm_has_missed_the_batch_host_print_their_end_after_a_requeue(self):
        rig = self.start_rig(6, down_after=300)
        job = self.start("-N5", "--dir run")
        host = job.field("B")
        rig.cut_power(host)
        (rig.home / "stop").touch()
        self.await_ended_ranks(5)
        self.miss_and_finish(job, host)


class UnansweredFinish(SilentBatchHostTest):
    def test_so_they_do_if_slurm_does_not_answer_as_they_end(self):
        rig = self.start_rig(6, down_after=300)
        asked = rig.home / "asked"
        (self.folder / "bin/squeue").write_text(
            '#!/bin/sh\n[ -e ~/asked ] || exec /usr/bin/squeue "$@"\necho >> ~/asked; exit 1\n'
        )
        (self.folder / "bin/squeue").chmod(0o755)
        job = self.start("-N5", "--dir run")
        host = job.field("B")
        rig.cut_power(host)
        rig.lab("touch asked stop")
        self.await_ended_ranks(5)
        before = asked.stat().st_size
        until(lambda: asked.stat().st_size >= before + 8, "the launchers had asked in vain")
        asked.unlink()
        self.miss_and_finish(job, host)


class SecondFinish(SilentBatchHostTest):
    def test_and_if_the_other_hosts_were_done_already_when_it_was_lost(self):
        rig = self.start_rig(6, down_after=300)
        (rig.home / "model").write_text(
            f'{STEPPER} && while [ "$(hostname)" = n1 ]; do sleep 1; done; touch "left-$(hostname)"\n'
        )
        job = self.submit("sbatch -N5 survive.sbatch --size 16M --dir run 5 sh model")
        job.await_words("passed")
        self.assertEqual(job.field("B"), "n1")
        (rig.home / "stop").touch()
        until(lambda: len(list(rig.home.glob("left-*"))) == 4, "the other hosts' ranks had ended")
        time.sleep(3)  # For their launchers to look at the batch host.
        rig.cut_power("n1")
        rig.lab("rm left-*")
        until(lambda: len(list(rig.home.glob("left-*"))) == 4, "the ranks had run again")
        self.await_ended_ranks(5)
        self.miss_and_finish(job, "n1")


class BatchHostAtTheEnd(StepperTest):
    def test_a_plain_srun_that_ends_before_slurm_has_missed_the_batch_host_gives_its_hosts_back(self):
        rig = self.start_rig(5, down_after=30)
        line = f"srun --no-kill -K0 -W0 fdsm run --slurm --size 16M --dir run1 -- {STEPPER}"
        job = self.submit(f"sbatch -N5 --no-kill --no-requeue --wrap '{line}'")
        job.await_words("passed")
        rig.cut_power(job.field("B"))
        (rig.home / "stop").touch()
        self.assertEqual(job.end(), "CANCELLED")


class Replacement(StepperTest):
    def test_new_hosts_take_the_places_of_two_and_one_that_returns_does_not_use_its_old_disk(self):
        self.start_rig(8)
        jobs = []
        for hosts, newcomer in ("1-5", "n1"), ("2,4-7", "n6"), ("1,3-6", "n3"):
            if newcomer == "n3":
                earlier = self.folder / "n3/disk/run/left-behind"
                earlier.mkdir()
                (earlier / "kept").touch()
            jobs.append(self.start(f"-N5 -w 'n[{hosts}]'", ON_DISKS))
            self.await_health(newcomer)
            self.cancel(jobs[-1])
        self.assertTrue((self.folder / "n3/disk/run/left-behind/node-2/data").exists())
        self.assertEqual(len(list(self.folder.glob("n3/disk/run/left-behind-*/kept"))), 1)

        too_few = self.submit(f"sbatch -N5 -w 'n[1-3,7,8]' survive.sbatch --size 16M {ON_DISKS} 5 {STEPPER}")
        self.assertEqual((too_few.end(), "begins at" in too_few.log), ("FAILED", False))
        jobs.append(self.start("-N6 -w 'n[1,3-6,8]'", ON_DISKS))
        self.await_health("n8")
        self.finish(*jobs)


class Archives(StepperTest):
    def test_with_an_archive_a_member_goes_on_from_any_mix_of_old_and_blank_hosts(self):
        rig = self.start_rig(8)
        jobs = []
        for count, hosts, ending in (5, "1-5", "scancel -bs USR1"), (5, "1,2,6-8", "scancel"), (6, "3-8", ""):
            line = f"survive.sbatch --size 16M {ON_DISKS} --archive copies --stop-on USR1 5 {STEPPER}"
            array = self.submit(f"sbatch -N{count} -w 'n[{hosts}]' --array=7 {line}")
            jobs.append(Job(rig, f"{array.name}_7"))
            jobs[-1].await_words("passed")
            if ending:
                rig.lab(f"{ending} {jobs[-1].name}")
                jobs[-1].end()
        rig.lab("fdsm status --dir /mnt/run-7 --wait 90", "n3")
        self.finish(*jobs)
        self.assertEqual(len(rig.lab("fdsm archive copies-7").splitlines()), 3)


class ManyLost(StepperTest):
    def test_a_job_is_requeued_if_a_host_is_dead_at_its_start_or_three_are_lost(self):
        rig = self.start_rig(9)
        script = f"until [ -e go ]; do sleep 0.2; done; fdsm batch --size 16M --give-up-after 40s 5 {STEPPER}"
        job = self.submit(f"sbatch -N5 --no-kill --open-mode=append --wrap 'echo started; {script}'")
        job.await_words("started")
        rig.cut_power("n2")
        (rig.home / "go").touch()
        job.await_words("passed")
        for host in "n3", "n4", "n5":
            rig.cut_power(host)
        job.await_words("resuming from the checkpoint")
        self.finish(job)


class SharedHosts(StepperTest):
    def test_jobs_and_the_members_of_an_array_start_at_once_on_the_same_hosts(self):
        rig = self.start_rig(3)
        line = f"srun --no-kill -K0 -W0 fdsm run --slurm --size 16M --dir run$SLURM_JOB_ID -- {STEPPER}"
        jobs = [self.submit(f"sbatch -N3 --wrap '{line}'") for _ in range(2)]
        array = self.submit(f"sbatch -N3 --array=1-2 --wrap 'fdsm batch --size 16M {ON_DISKS} 3 {STEPPER}'")
        jobs += [Job(rig, f"{array.name}_{member}") for member in (1, 2)]
        for job in jobs:
            job.await_words("begins at step 0")
            job.await_words("passed")
        for job in jobs:
            self.finish(job)


class TimeLimit(StepperTest):
    def test_only_the_member_whose_time_is_up_is_requeued_and_not_one_that_was_told_to_stop(self):
        rig = self.start_rig(4)
        array = self.submit(f"sbatch -N2 -t 60 --array=1-2 survive.sbatch --size 16M --dir run 2 {STEPPER}")
        first, last = (Job(rig, f"{array.name}_{member}") for member in (1, 2))
        for job in first, last:
            job.await_words("passed")
        rig.lab(f"scontrol update job={last.name} TimeLimit=4")
        last.await_words("back into Slurm's queue")
        last.await_words("resuming from the checkpoint")
        rig.lab("fdsm stop --dir run-1")
        self.assertEqual((first.end(), first.log.count("begins at step")), ("FAILED", 1))
        self.assertIn("ExitCode=75:0", rig.lab(f"scontrol show job {first.name}"))
        self.finish(last)


class LongSteps(StepperTest):
    def test_a_job_that_cannot_stop_in_time_is_requeued_only_if_it_has_saved_a_step(self):
        rig = self.start_rig(4)
        idle = self.submit("sbatch -N2 -t 1 survive.sbatch --size 16M 2 sleep 1000")
        job = self.start("-N2 -t 1", "--dir run")
        job.await_words("passed")
        rig.lab("kill -STOP $(cat run/rank-0.pid)", job.field("B"))
        job.await_words("resuming from the checkpoint")
        self.finish(job)
        self.assertEqual(idle.end(), "TIMEOUT")


class Topology(StepperTest):
    def test_a_job_survives_the_loss_of_all_three_hosts_on_a_switch(self):
        leaves = "".join(f"SwitchName=s{i} Nodes=n[{i + 1},{i + 4},{i + 7}]\n" for i in range(3))
        rig = self.start_rig(9, topology=leaves + "SwitchName=top Switches=s[0-2]\n")
        job = self.start("-N9", "--dir run")
        domains = re.findall(r'domain = "s(\d)"', (rig.home / "run/cluster.toml").read_text())
        self.assertEqual("".join(domains), "012" * 3)
        for host in "n2", "n5", "n8":
            rig.cut_power(host)
        job.await_words("begins at step")
        until(lambda: job.field("D") == "6", "Slurm had taken those hosts from the running job")
        job.await_progress()
        self.assertEqual((job.field("T"), job.field("D")), ("RUNNING", "6"))
        self.finish(job)


class Endings(StepperTest):
    def test_failures_are_not_tried_again_and_no_node_outlives_its_job(self):
        rig = self.start_rig(3)
        for arguments, status, words in (
            ("3 sh -c 'exit 7'", 7, "status 7"),
            ("3 sh -c 'exit 75'", 75, "status 75"),
            ("3 ./missing", 127, "cannot run ./missing"),
            ("./model 3", 1, "the number of ranks"),
        ):
            job = self.submit(f"sbatch -N3 -t 60 survive.sbatch --size 16M {arguments}")
            self.assertEqual((job.end(), words in job.log), ("FAILED", True), job.log)
            self.assertIn(f"ExitCode={status}:0", rig.lab(f"scontrol show job {job.name}"))
        job = self.submit("sbatch -N3 --wrap 'srun fdsm cluster up --slurm --size 16M --dir c'")
        self.assertEqual(job.end(), "COMPLETED")
        for host in "n1", "n2", "n3":
            until(lambda: "fdsm" not in rig.root("ps", "-e", host=host), f"the nodes on {host} had ended")


if __name__ == "__main__":
    unittest.main()
