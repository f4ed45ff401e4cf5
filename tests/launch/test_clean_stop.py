"""A clean stop ends a job at its next step or checkpoint, saved and unfinished, with status 75."""

import contextlib
import os
import signal
import sys
import time
import unittest

from jobs import SMALL, HostsTest, eventually, node_pid, rank_pid, steps
from user import FDSM, Background, attempt, cluster, run

# It waits at step 5 until the file "go" is there, and then runs until "end" is.
MODEL = """
import fdsm, numpy, os, sys, time
block = fdsm.attach()
step = block.restore()
cells = block.array("cells", (block.ranks, 512))[block.rank]
assert cells[0] == step
block.rank or print("begins", step, flush=True)
while not block.allreduce(numpy.array([os.path.exists("end")], "i8"))[0]:
    cells[0] = step = step + 1
    block.rank or print("made", step, flush=step == 5)
    while step == 5 and not os.path.exists("go"):
        time.sleep(0.01)
    time.sleep(0.005)
    exec(sys.argv[1])
"""


class CleanStop(HostsTest):
    def setUp(self):
        super().setUp()
        self.enterContext(contextlib.chdir(self.folder))

    def start(self, *options, call="block.step(step)", wrapper=(), env=None):
        command = *self.command(3, *options), *wrapper, sys.executable, "-c", MODEL, call
        return self.enterContext(Background(*command, env=env and {**os.environ, **env}))

    def go(self):
        (self.folder / "go").touch()

    def assert_stops(self, job):
        status, output = job.finish()
        self.assertEqual(status, 75, output)
        self.assertEqual(steps("stopped", output), steps("made", output)[-1:], output)
        self.assertIn("0 restarts", output)
        return steps("stopped", output)[0]

    def assert_continues(self, step, **same):
        (self.folder / "end").touch()
        status, output = self.start("--continue", **same).finish()
        self.assertEqual((status, steps("begins", output)), (0, [step]), output)

    def test_a_requeue_goes_on_only_after_a_stop_by_the_jobs_own_script(self):
        for job_of_script, status in ("8", 75), ("7", 0):
            self.dir = self.folder / job_of_script
            (self.folder / "end").unlink(missing_ok=True)
            job = self.start(env={"SLURM_JOB_ID": "7"})
            job.await_line("made 5")
            run("env", "ENVIRONMENT=BATCH", f"SLURM_JOB_ID={job_of_script}", FDSM, "stop", "--dir", self.dir)
            self.go()
            step = self.assert_stops(job)
            (self.folder / "end").touch()
            requeued = {"SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": "1"}
            end, output = self.start("--continue", env=requeued).finish()
            self.assertEqual((end, steps("begins", output)), (status, [] if status else [step]), output)

    def test_a_command_whose_node_dies_before_the_job_has_heard_fails(self):
        run(FDSM, "cluster", "up", "-n", 5, *SMALL, "--lease", "20s", "--dir", self.dir)
        self.enterContext(cluster(self.dir))
        job = self.start("--no-node-restart")
        job.await_line("made 5")
        nodes = [node_pid(self.dir, node) for node in range(5)]
        for pid in nodes[1:]:
            os.kill(pid, signal.SIGSTOP)
        with Background(FDSM, "stop", "--dir", self.dir) as command:
            time.sleep(1)  # It reads the record from its node's copy, and then waits for the keepers.
            for pid in *nodes, job.process.pid:
                os.kill(pid, signal.SIGKILL)
            self.assertEqual(command.finish()[0], 1, command.output)
        eventually(lambda: not self.survivors(), "the job had gone")

    def test_the_command_stops_it_at_the_very_next_step_or_checkpoint(self):
        for call in "step", "checkpoint", "checkpoint_start":
            with self.subTest(call):
                job = self.start("--fresh", call=f"block.{call}(step)")
                job.await_line("made 5")
                run(FDSM, "stop", "--dir", self.dir)
                self.go()
                self.assertEqual(self.assert_stops(job), 5)
                self.assert_continues(5, call=f"block.{call}(step)")
                self.assert_fails(1, "no job is running", FDSM, "stop", "--dir", self.dir)
                os.remove("go")
                os.remove("end")

    def test_its_signal_may_reach_every_process_and_a_wrapper_does_not_go_on(self):
        wrapper = "sh", "-c", '"$@"; touch after', "sh"
        job = self.start("--stop-on", "USR1", wrapper=wrapper)
        job.await_line("made 5")
        for pid in self.survivors():
            os.kill(pid, signal.SIGUSR1)
        job.await_line("SIGUSR1 has come")
        self.go()
        step = self.assert_stops(job)
        self.assertFalse(os.path.exists("after"))
        self.assert_continues(step, wrapper=wrapper)

    def test_a_rank_that_the_signal_kills_leaves_the_last_checkpoint(self):
        same = {"wrapper": ("env", "--default-signal=USR2"), "call": "block.checkpoint(step)"}
        job = self.start("--stop-on", "SIGUSR2", **same)
        job.await_line("made 5")
        job.process.send_signal(signal.SIGUSR2)
        job.await_line("SIGUSR2 has come")
        os.kill(rank_pid(self.dir, 1), signal.SIGUSR2)
        self.assertEqual(job.finish()[0], 75, job.output)
        self.assert_continues(4, **same)

    def test_so_does_a_node_that_is_lost_during_the_stop(self):
        job = self.start(call="block.checkpoint(step)")
        job.await_line("made 5")
        run(FDSM, "stop", "--dir", self.dir)
        os.kill(node_pid(self.dir, 0), signal.SIGKILL)
        self.assertEqual(job.finish()[0], 75, job.output)
        self.assert_continues(4, call="block.checkpoint(step)")

    def test_a_program_that_reaches_no_step_runs_to_its_end(self):
        job = self.start(call="")
        job.await_line("made 5")
        run(FDSM, "stop", "--dir", self.dir)
        (self.folder / "end").touch()
        self.go()
        self.assertEqual(job.finish()[0], 0, job.output)

    def test_the_time_limit_comes_from_squeue_or_else_the_environment(self):
        self.go()
        squeue = self.folder / "squeue"
        slurm = {"SLURM_JOB_ID": "7", "PATH": f"{self.folder}:{os.environ['PATH']}"}
        for script, end in ("echo 6 0:01; echo 7 1-01:00:02", 10**6), ("exit 1", 25 * 3600 + 2):
            squeue.write_text(f"#!/bin/sh\n{script}\n")
            squeue.chmod(0o700)
            began = time.time()
            env = {**slurm, "SLURM_JOB_END_TIME": str(int(began + end))}
            self.assert_stops(self.start("--fresh", "--stop-before", "25h", env=env))
            self.assertGreater(time.time(), began + 1)
        self.assert_fails(1, "no Slurm job", *self.command(1, "--stop-before", "5m"), "true")
        self.assertIn("give USR1 or USR2", attempt(*self.command(1, "--stop-on", "KILL"), "true")[1])

    def test_a_signal_to_one_host_or_a_note_in_their_folder_stops_all(self):
        self.go()
        self.list_hosts(5)
        self.shared = True
        note = self.dir / "stop.request"
        for by_note in False, True:
            options = "--stop-on", "USR1", "--continue", "--", sys.executable, "-c", MODEL, "block.step(step)"
            hosts = [
                self.enterContext(Background(FDSM, "run", "-n", 4, *self.where(host), *options))
                for host in range(5)
            ]
            hosts[0].await_line("begins")
            note.write_text("1") if by_note else hosts[4].process.send_signal(signal.SIGUSR1)
            self.assert_stops(hosts[0])
            self.assertEqual([host.finish()[0] for host in hosts], [75] * 5)
            eventually(lambda: not note.exists(), "the note was taken")

    def test_every_rank_that_has_joined_exits_with_75(self):
        with cluster(self.dir, 5):
            command = FDSM, "join", "--dir", self.dir, "--stop-on", "USR1", "--", sys.executable, "-c", MODEL
            places = [{**os.environ, "SLURM_PROCID": rank, "SLURM_STEP_NUM_TASKS": "2"} for rank in "01"]
            ranks = [self.enterContext(Background(*command, "block.step(step)", env=env)) for env in places]
            ranks[0].await_line("made 5")
            ranks[1].process.send_signal(signal.SIGUSR1)
            self.go()
            self.assertEqual([rank.finish()[0] for rank in ranks], [75, 75], ranks[0].output)
            self.assertEqual(steps("stopped", ranks[0].output), steps("made", ranks[0].output)[-1:])

    def test_so_does_one_that_is_lost_meanwhile_but_not_one_that_fails(self):
        strike = "step == 5 and block.rank == 1 and {}; block.step(step)"
        with cluster(self.dir, 5):
            for end, status in ("os.kill(os.getpid(), 9)", 75), ("sys.exit(4)", 4):
                (self.folder / "go").unlink(missing_ok=True)
                program = sys.executable, "-c", MODEL, strike.format(end)
                command = FDSM, "join", "--dir", self.dir, "--fresh", "--", *program
                places = [{**os.environ, "SLURM_PROCID": rank, "SLURM_STEP_NUM_TASKS": "2"} for rank in "01"]
                ranks = [self.enterContext(Background(*command, env=env)) for env in places]
                ranks[0].await_line("made 5")
                run(FDSM, "stop", "--dir", self.dir)
                self.go()
                self.assertEqual([rank.finish()[0] for rank in ranks], [status] * 2, ranks[0].output)


if __name__ == "__main__":
    unittest.main()
