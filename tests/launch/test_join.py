"""`fdsm join`: ranks that mpirun or srun starts form one job, on a cluster that stays up."""

import os
import re
import shutil
import signal
import sys
import unittest

import numpy
from jobs import STEPPER, HostsTest, JobTest, environment_of, eventually, from_outside, node_pid, steps
from user import BUILD, FDSM, Background, attempt, cluster, run


class Join(HostsTest):
    def tasks(self, hosts, *options, program=None, absent=()):
        """As srun starts them. `hosts` has each rank's."""
        started = []
        for rank, host in enumerate(hosts):
            place = {"PROCID": rank, "STEP_NUM_TASKS": len(hosts), "LOCALID": hosts[:rank].count(host)}
            slurm = {f"SLURM_{name}": str(value) for name, value in place.items()}
            command = FDSM, "join", "--dir", self.dir_of(host), *options, "--"
            if rank not in absent:
                task = Background(*command, *program or (STEPPER, self.stop_file), env=os.environ | slurm)
                started.append(self.enterContext(task))
        return started

    def test_ranks_in_any_order_of_hosts_are_one_job_that_resumes_in_another_order(self) -> None:
        self.list_hosts(3, slots=2)
        self.bring_up(3)
        tasks = self.tasks([2, 0, 1, 0, 2, 0])
        tasks[0].await_line("passed")
        self.assertEqual(from_outside(self.dir_of(1), "poke", node=2), "refused")
        rival = FDSM, "run", "-n", 6, "--dir", self.dir_of(0), "--", STEPPER, self.stop_file
        self.assert_fails(1, "is running on this cluster", *rival)
        for task in tasks:
            task.process.kill()
        passed = max(steps("passed", tasks[0].finish()[1]))
        for status, output in (task.finish() for task in self.tasks([0, 0, 1, 1, 2, 2])):
            self.assertEqual((status, "Add --continue" in output), (1, True), output)
        output = self.finish(*self.tasks([0, 0, 1, 1, 2, 2], "--continue"))
        self.assertIn("resuming from the checkpoint", output)
        self.assertGreaterEqual(steps("begins", output)[0], passed)

        for status, output in (task.finish() for task in self.tasks([0, 0, 1, 1, 2, 2])):
            self.assertEqual(status, 1, output)
            self.assertIn("job has finished", output)
        self.assertEqual(steps("begins", self.finish(*self.tasks([1, 2], "--fresh"))), [0])

    def test_ranks_of_launches_that_overlap_do_not_mix(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        # As Hydra's proxy does, it makes the socket, and has mpiexec's address among its arguments.
        proxy = "import os, socket, subprocess, sys; _, end = socket.socketpair(); fd = end.fileno()\n"
        proxy += "os.environ['PMI_FD'] = str(fd); exit(subprocess.call(sys.argv[3:], pass_fds=[fd]))"
        hydra = "env", "PMI_RANK=R", "PMI_SIZE=2", "MPI_LOCALRANKID=R"
        srun = "env", "SLURM_PROCID=R", "SLURM_STEP_NUM_TASKS=2", "SLURM_STEP_ID=0", "SLURM_JOB_ID=L"
        for launcher in [
            (*hydra, "OWN=R", sys.executable, "-c", proxy, "--control-port", "head:400L"),
            (*hydra, "PMI_JOBID=outer", sys.executable, "-c", proxy, "--control-port", "head:400L"),
            (*hydra, "PMI_JOBID=outer", "I_MPI_HYDRA_UUID=L"),
            (*hydra, "MEMBER=L"),
            (*hydra, "OWN=R", "FDSM_LAUNCH=L"),
            srun,
            (*srun, "PMI_RANK=R", "PMI_SIZE=2"),
        ]:

            def start(launch, rank, patience, launcher=launcher):
                words = (re.sub("(?<=[=0])L$", launch, re.sub("=R$", f"={rank}", word)) for word in launcher)
                options = "--dir", self.dir, "--fresh", "--give-up-after", patience
                return self.enterContext(Background(*words, FDSM, "join", *options, "--", "echo", "ran"))

            with self.subTest(launcher):
                ends = [task.finish() for task in (start("1", 0, "1s"), start("2", 1, "1s"))]
                self.assertEqual([status for status, _ in ends], [1, 1], ends)
                ends = [task.finish() for task in (start("3", 0, "60s"), start("3", 1, "60s"))]
                self.assertEqual([status for status, _ in ends], [0, 0], ends)

    def test_a_batch_job_does_not_start_over_after_its_disks_were_cleaned(self) -> None:
        def start():
            slurm = "SLURM_PROCID=0", "SLURM_STEP_NUM_TASKS=1", "SLURM_JOB_ID=7"
            words = FDSM, "join", "--dir", self.dir, "--continue", "--", STEPPER, self.stop_file
            return self.enterContext(Background("env", *slurm, *words))

        with cluster(self.dir, 5):
            self.finish(start())
        shutil.rmtree(self.dir)
        with cluster(self.dir, 5), start() as task:
            task.await_line("passed")
        shutil.rmtree(self.dir)
        self.stop_file.touch()
        with cluster(self.dir, 5):
            status, output = start().finish()
        self.assertEqual((status, "none of its work" in output), (1, True), output)

    def test_under_nohup_a_hang_up_does_not_fail_the_job(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        command = "SLURM_PROCID=0", "SLURM_STEP_NUM_TASKS=1", "nohup", FDSM, "join", "--dir", self.dir, "--"
        with Background("env", *command, STEPPER, self.stop_file) as task:
            task.await_line("passed")
            task.process.send_signal(signal.SIGHUP)
            self.finish(task)

    def test_a_failing_rank_ends_the_others_and_a_missing_one_is_named(self) -> None:
        self.shared = True
        self.enterContext(cluster(self.dir, 5))
        tasks = self.tasks([0] * 3, "--give-up-after", "2s", absent=[1])
        self.assertEqual([task.finish()[0] for task in tasks], [1, 1])
        self.assertIn("rank 1 to join", tasks[0].output)
        script = 'test $FDSM_RANK = 1 || exec "$0" "$1"; sleep 1; exit 7'
        tasks = self.tasks([0] * 3, program=("sh", "-c", script, STEPPER, self.stop_file))
        self.assertEqual([task.finish()[0] for task in tasks], [7] * 3)
        self.assertEqual(from_outside(self.dir, "poke"), "written")

    def test_a_program_that_uses_the_block_before_it_restores_resumes_after_a_power_cut(self) -> None:
        self.shared = True
        program = STEPPER, self.stop_file, "early"
        self.enterContext(cluster(self.dir, 5))
        tasks = self.tasks([0] * 5, program=program)
        tasks[0].await_line("passed 10")
        for pid in [node_pid(self.dir, node) for node in range(5)]:
            os.kill(pid, signal.SIGKILL)
        self.assertNotIn(0, [task.finish()[0] for task in tasks])
        run(FDSM, "cluster", "up", "--dir", self.dir)
        output = self.finish(*self.tasks([0] * 5, "--continue", program=program))
        self.assertGreaterEqual(steps("begins", output)[0], 10)

    def test_a_rank_that_is_lost_ends_the_others(self) -> None:
        self.shared = True
        self.enterContext(cluster(self.dir, 5))
        for with_its_node in False, True:
            tasks = self.tasks([0] * 3, "--fresh", program=(STEPPER, self.stop_file, "no-restore"))
            tasks[0].await_line("passed")
            os.kill(node_pid(self.dir, 1) if with_its_node else tasks[1].process.pid, signal.SIGKILL)
            eventually(lambda: all(task.process.poll() for task in tasks), "all ranks had failed")

    def test_a_rank_that_exits_before_the_others_meet_fails_them_all(self) -> None:
        self.shared = True
        self.enterContext(cluster(self.dir, 5))
        script = 'test $FDSM_RANK = 1 || exec "$0" "$1" no-restore'
        tasks = self.tasks([0] * 3, program=("sh", "-c", script, STEPPER, self.stop_file))
        eventually(lambda: all(task.process.poll() for task in tasks), "all ranks had failed")
        self.assertIn("rank 1 exited", "".join(task.finish()[1] for task in tasks))

    def test_ranks_that_are_told_to_stop_all_get_their_time(self) -> None:
        self.shared = True
        self.enterContext(cluster(self.dir, 5))
        script = 'trap "sleep $((3 * FDSM_RANK)); echo tidied; exit" TERM; echo ready'
        script += "; while :; do sleep 0.1; done"
        tasks = self.tasks([0] * 2, program=("sh", "-c", script))
        for task in tasks:
            task.await_line("ready")
        for task in reversed(tasks):
            task.process.terminate()
        for status, output in (task.finish() for task in tasks):
            self.assertEqual(status, 143, output)
            self.assertIn("tidied", output)

    def test_a_suspended_join_is_named_and_given_up_on(self) -> None:
        self.shared = True
        self.enterContext(cluster(self.dir, 5))
        tasks = self.tasks([0] * 2, "--give-up-after", "8s")
        tasks[0].await_line("passed")
        tasks[1].process.send_signal(signal.SIGSTOP)
        self.stop_file.touch()
        status, output = tasks[0].finish()
        tasks[1].process.send_signal(signal.SIGCONT)
        self.assertEqual([status, tasks[1].finish()[0]], [1, 1], output)
        self.assertIn("`fdsm join` of rank 1", output)

    def test_mistakes_are_named(self) -> None:
        self.shared = True
        self.assert_fails(1, "start it with mpirun", FDSM, "join", "--dir", self.dir, "--", "true")
        run(*self.command(1), "true")
        self.assertIn("fdsm cluster up", self.tasks([0])[0].finish()[1])


class Mpi(JobTest):
    def test_a_rank_that_exits_early_lets_mpirun_see_it_and_still_fails_the_job(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        script = 'test $FDSM_RANK = 1 || { sleep 2; exec "$0" "$1" no-restore; }'
        command = FDSM, "join", "--dir", self.dir, "--", "sh", "-c", script, STEPPER, self.stop_file
        mpirun = os.environ["MPIEXEC"], "--allow-run-as-root", "--oversubscribe", "-n", "2"
        status, output = attempt(*mpirun, *command)
        self.assertNotEqual(status, 0, output)
        self.assertIn("rank 1 exited", output)
        eventually(lambda: len(self.survivors()) == 5, "only the nodes were left")

    def test_the_example_is_killed_resumes_and_writes_the_right_field(self) -> None:
        mpirun = os.environ["MPIEXEC"], "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"
        mpirun += "--mca", "btl", "self,vader", "--mca", "mpi_yield_when_idle", "1", "-n", "3"
        example = BUILD / "bin" / "example-mpi-heat", 2005, self.folder / "heat"
        command = *mpirun, FDSM, "join", "--dir", self.dir, "--continue", "--", *example
        self.enterContext(cluster(self.dir, 5))
        with Background(*command) as job:
            job.await_line("passed 20")
            victim = next(pid for pid in self.survivors() if environment_of(pid).get("FDSM_RANK") == "1")
            os.kill(victim, signal.SIGKILL)
            self.assertNotEqual(job.finish()[0], 0)
        eventually(lambda: len(self.survivors()) == 5, "only the nodes were left")
        self.assertGreaterEqual(steps("resuming from the checkpoint of step", run(*command))[0], 20)

        heat = (numpy.arange(3)[:, None] + numpy.arange(4096) % 100).ravel().astype(float)
        for _ in range(2005):
            heat = (numpy.roll(heat, 1) + 2 * heat + numpy.roll(heat, -1)) / 4
        numpy.testing.assert_array_equal(numpy.fromfile(self.folder / "heat"), heat)
        self.assertIn("job has finished", attempt(*command)[1])


if __name__ == "__main__":
    unittest.main()
