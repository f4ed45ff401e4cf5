"""A run that is interrupted goes on from its checkpoint, to the serial digest."""

import contextlib
import os
import signal
import subprocess

from programs import FDSM, OCEAN, SMALL, TIME_LIMIT, OceanTest, Result, figures, run

STEPS = 20
LONG = (*SMALL, "--steps", str(STEPS))
INTERRUPTED_AFTER = 3


class Resume(OceanTest):
    def start_and_run_a_while(self, sync: str, *saving: str) -> subprocess.Popen[str]:
        self.cluster = self.folder / "cluster"
        self.command = (FDSM, "run", "-n", "5", "--dir", str(self.cluster), "--continue", "--max-lost", "1ms",
                        "--", OCEAN, *LONG, "--verbose", "--sync", sync, *saving)
        job = self.enterContext(subprocess.Popen(self.command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(job.terminate)
        assert job.stdout
        self.assertTrue(any(line.startswith(f"step={INTERRUPTED_AFTER} ") for line in job.stdout))
        return job

    def pids(self, *patterns: str) -> list[int]:
        return [int(file.read_text()) for pattern in patterns for file in self.cluster.glob(pattern)]

    def kill(self, pids: list[int]) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def assert_resumed(self, result: Result) -> None:
        self.assert_serial_digest(result, LONG)
        self.assertIn(int(figures(result)["resumed_from"]), range(INTERRUPTED_AFTER, STEPS))

    def test_the_whole_cluster_is_killed_and_the_job_continues(self) -> None:
        job = self.start_and_run_a_while("barrier")
        pids = self.pids("node-*/pid", "rank-*.pid")
        self.assertEqual(len(pids), 10)
        self.kill([job.pid, *pids])
        job.communicate(timeout=TIME_LIMIT)  # The pipe closes when the last of them is gone.
        self.assert_resumed(run(*self.command))

    def test_a_host_is_killed_while_ranks_wait_for_their_neighbours(self) -> None:
        job = self.start_and_run_a_while("neighbours")
        self.kill(self.pids("node-2/pid", "rank-2.pid"))
        output, _ = job.communicate(timeout=TIME_LIMIT)
        self.assert_resumed(subprocess.CompletedProcess(self.command, job.returncode, output, ""))

    def test_a_host_is_killed_while_fdsm_chooses_the_checkpoints(self) -> None:
        job = self.start_and_run_a_while("neighbours", "--checkpoint-every", "auto")
        self.kill(self.pids("node-2/pid", "rank-2.pid"))
        output, _ = job.communicate(timeout=TIME_LIMIT)
        self.assert_serial_digest(subprocess.CompletedProcess(self.command, job.returncode, output, ""), LONG)

    def test_a_checkpoint_of_another_grid_is_refused(self) -> None:
        job = self.start_and_run_a_while("barrier")
        job.terminate()
        job.communicate(timeout=TIME_LIMIT)
        other = run(FDSM, "run", "-n", "5", "--dir", str(self.cluster), "--resume",
                    "--", OCEAN, "--grid", "64x32x4")
        self.assert_refused(other, "something other than a run with this grid")
