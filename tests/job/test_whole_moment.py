"""Whatever is killed or paused, a restore gives one whole step of a drawn job. SEEDS=1..20 draws more."""

import contextlib
import os
import random
import signal
import subprocess
import time
import unittest

from user import BUILD, FDSM, UserTest

BLOWS = 5


def signal_nodes(nodes, number):
    for node in nodes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(node, number)


class WholeMoment(UserTest):
    def strike(self, draw, cluster):
        pids = [path.read_text().split() for path in sorted(cluster.glob("node-*/pid"))]
        struck = [pids[draw.choice([0, 0, 1])], *draw.sample(pids, draw.choice([0, 1]))]
        chosen = [int(words[0]) for words in struck if words]
        if draw.random() < 0.25:
            signal_nodes(chosen, signal.SIGSTOP)
            time.sleep(draw.uniform(0.5, 2.5))
            signal_nodes(chosen, signal.SIGCONT)
        else:
            signal_nodes(chosen, signal.SIGKILL)

    def run_seed(self, seed):
        """How many restores were from memory."""
        draw, cluster, log = random.Random(seed), self.folder / str(seed), self.folder / f"{seed}.log"
        options = ["-n", draw.randint(2, 7), "--size", "32M", "--dir", cluster, "--max-restarts", 50]
        options += ["--memory-checkpoints", draw.choice(["every-step", "every-step", "paced"])]
        options += draw.choice([[], [], ["--max-lost", "1s"], ["--memory", "4M"], ["--nodes", 5]])
        options += draw.choice([[], [], ["--tune", "shared_memory=false"]])
        environment = os.environ | {"FDSM_NODES": draw.choice(["separate", "separate", "shared"])}
        stop = self.folder / f"{seed}.stop"
        command = [FDSM, "run", *options, "--", BUILD / "bin" / "test-whole-moment", seed, stop]
        with log.open("w") as output:
            job = subprocess.Popen(map(str, command), stdout=output, stderr=output, env=environment)
        self.addCleanup(job.wait)
        self.addCleanup(job.terminate)
        while "restored" not in log.read_text() and job.poll() is None:
            time.sleep(0.05)
        for _ in range(BLOWS):
            time.sleep(draw.uniform(0.1, 2))
            if job.poll() is None:
                self.strike(draw, cluster)
        stop.touch()
        status = job.wait(300)
        text = log.read_text()
        story = f"seed {seed}: FDSM_NODES={environment['FDSM_NODES']} {' '.join(map(str, command))}\n{text}"
        self.assertNotIn("WRONG", text, story)
        self.assertEqual(status, 0, story)
        return text.count("which was in memory")

    def test_every_restore_gives_the_model_of_its_step(self):
        first, last = map(int, os.environ.get("SEEDS", "1..4").split(".."))
        from_memory = [self.run_seed(seed) for seed in range(first, last + 1)]
        print("restores from memory:", from_memory)
        self.assertGreater(sum(from_memory), 0)


if __name__ == "__main__":
    unittest.main()
