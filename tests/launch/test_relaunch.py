"""`fdsm join --launcher` goes by the job's record, whatever status the launcher gives."""

import os
import re
import signal
import unittest
from pathlib import Path

from jobs import STEPPER, JobTest, environment_of, eventually, node_pid, steps
from user import FDSM, Background, cluster

# One rank. It waits while `hold` exists, and ends with $STATUS.
LAUNCHER = """
echo launched
while [ -e hold ]; do sleep 0.05; done
SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=1 SLURM_STEP_ID=$$ "$@" &
echo "join $!"
wait $! && exit
exit ${STATUS:-$?}
"""


class Relaunch(JobTest):
    def setUp(self):
        super().setUp()
        (self.folder / "launcher").write_text(LAUNCHER)
        self.enterContext(cluster(self.dir, 5))

    def start(self, status="", *options, around=(), wrapper=()):
        launcher = "--launcher", f"STATUS={status} sh launcher"
        program = *wrapper, STEPPER, self.stop_file
        command = FDSM, "join", "--dir", self.dir, *options, *launcher, "--", *program
        job = self.enterContext(Background(*around, "prlimit", "--core=0", *command, cwd=self.folder))
        job.await_line("passed")
        return job

    def signal_rank(self, number):
        os.kill(next(pid for pid in self.survivors() if "FDSM_RANK_PID" in environment_of(pid)), number)

    def test_a_launch_that_is_killed_whole_and_gives_zero_is_started_again(self):
        self.kill_whole_and_finish(self.start(0))

    def test_so_is_one_that_gives_the_bare_number_of_the_signal_as_mpich_does(self):
        self.kill_whole_and_finish(self.start(9))

    def kill_whole_and_finish(self, job):
        while not steps("join", job.output):
            job.await_line(" ")
        os.kill(steps("join", job.output)[0], signal.SIGKILL)
        self.await_restart(job)
        self.finish(job)

    def test_a_launcher_that_starts_nothing_is_no_success(self):
        self.assert_fails(1, "has not begun", FDSM, "join", "--dir", self.dir, "--launcher", "true", "true")

    def test_a_kill_is_a_loss_although_the_launcher_gives_an_error_of_its_own(self):
        job = self.start(1)
        self.signal_rank(signal.SIGKILL)
        self.await_restart(job)
        self.finish(job)

    def test_a_rank_that_fails_because_its_daemon_is_gone_is_lost(self):
        # The launcher outlives its daemon, for as long as the rank's output is open.
        (self.folder / "daemon").write_text(LAUNCHER)
        (self.folder / "launcher").write_text('sh daemon "$@" | cat; [ -e stop ] || exit 205')
        job = self.start()
        while not steps("join", job.output):
            job.await_line(" ")
        status = Path(f"/proc/{steps('join', job.output)[0]}/status")
        daemon = re.search(r"PPid:\s(\d+)\n", status.read_text())
        os.kill(int(daemon[1]), signal.SIGKILL)
        eventually(lambda: daemon[0] not in status.read_text(), "the daemon had gone")
        self.signal_rank(signal.SIGABRT)
        self.await_restart(job)
        self.finish(job)

    def test_so_is_a_later_launch_whose_daemon_goes_before_any_rank_has_joined(self):
        (self.folder / "launcher").write_text("rm struck 2>/dev/null && exit 205" + LAUNCHER)
        job = self.start()
        (self.folder / "struck").touch()
        self.signal_rank(signal.SIGKILL)
        self.await_restart(job)
        self.finish(job)

    def kill_a_rank_that_has_read(self, redirection):
        reader = "sh", "-c", 'echo "read $(head -c 9 <&9 | wc -c)"; exec "$@"', "sh"
        (self.folder / "launcher").write_text("exec 9<&0" + LAUNCHER)
        job = self.start(around=("bash", "-c", f'exec "$@" {redirection}', "bash"), wrapper=reader)
        self.signal_rank(signal.SIGKILL)
        return job

    def test_each_launch_gets_a_short_pipe_from_its_start(self):
        job = self.kill_a_rank_that_has_read("<<<four")
        self.await_restart(job)
        self.assertEqual(steps("read", self.finish(job)), [5, 5])

    def test_none_gets_only_the_rest_of_a_long_one(self):
        job = self.kill_a_rank_that_has_read("< <(yes)")
        job.await_line("started again")
        self.stop_file.touch()
        status, output = job.finish()
        self.assertEqual((status, "cannot be given twice" in output), (137, True), output)

    def test_a_crash_is_not_repeated(self):
        job = self.start()
        self.signal_rank(signal.SIGABRT)
        job.await_line("the job has ended")
        self.stop_file.touch()
        status, output = job.finish()
        self.assertEqual((status, output.count("launched")), (128 + signal.SIGABRT, 1), output)

    def test_a_signal_between_two_launches_stops_the_job(self):
        job = self.start("", "--stop-on", "USR1")
        (self.folder / "hold").touch()
        self.signal_rank(signal.SIGKILL)
        job.await_line("launched")
        job.process.send_signal(signal.SIGUSR1)
        (self.folder / "hold").unlink()
        eventually(job.process.poll, "it had stopped")
        self.assertEqual(job.finish()[0], 75, job.output)

    def test_each_dead_node_of_its_host_is_started_again(self):
        job = self.start()
        for node in 4, 3:
            dead = node_pid(self.dir, node)
            os.kill(dead, signal.SIGKILL)
            pid_file = self.dir / f"node-{node}" / "pid"
            eventually(lambda: pid_file.read_text().strip() not in ("", str(dead)), "the node ran again")
        self.finish(job)


if __name__ == "__main__":
    unittest.main()
