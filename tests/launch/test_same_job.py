"""However a job goes on, it gives the bits of a run with no break, or ends with the cause and its checkpoint.

Each seed draws a change and a way to go on. FDSM_SEEDS=FIRST-LAST runs others.
"""

import itertools
import os
import random
import shutil
import signal
import unittest
from pathlib import Path

from jobs import AS_UNIT, eventually, rank_pid, steps
from test_builds import BuildTest
from user import FDSM, Background, run

# The attempt that has begun the job stays at step 5, and takes checkpoints there.
MODEL = r"""
#include <fdsm.h>
#include <omp.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
long add(void);
int main(void) {
  fdsm_t* dsm;
  static long sum, given = 1;
  uint64_t step;
  if (fdsm_attach(NULL, &dsm)) return 2;
  if (fdsm_rank(dsm) == atoi(getenv("READER"))) {
    FILE* input = fopen("input", "r");
    if (fscanf(input, "%ld", &given) != 1 || fclose(input)) return 2;
  }
  if (fdsm_protect(dsm, "sum", &sum, sizeof sum) || fdsm_restore(dsm, &step)) return 2;
  const int stays = step == 0;
  while (step < 10) {
    sum += BUILD * add() * given * omp_get_max_threads();
    if (fdsm_checkpoint(dsm, ++step)) return 2;
    if (stays && step == 5) {
      dprintf(1, "stays %d %d\n", fdsm_rank(dsm), getpid());
      while (!usleep(50000)) if (fdsm_checkpoint(dsm, step)) return 2;
    }
  }
  dprintf(1, "sum %ld\n", sum);
}
"""
# Puts each rank on its own host, with the cores that the file "cores" names.
LAUNCHER = """
fdsm=$1 pids=
shift 3
for rank in 0 1 2 3 4; do
  PMI_RANK=$rank PMI_SIZE=5 taskset -c "$(cat cores)" "$fdsm" join --dir "host-$rank" "$@" &
  pids="$pids $!"
done
for pid in $pids; do wait "$pid" || status=$?; done
exit "${status:-0}"
"""
HOSTS = range(5)
CHANGES = "none", "library", "link", "input", "cores"
WAYS = "restart", "loss", "move", "requeue", "boot", "relaunch", "continue", "archive"
CAUSES = {"library": "libadd.so", "link": "model-2", "input": "input has changed"}


class SameJob(BuildTest):
    def setUp(self):
        super().setUp()
        self.cores = sorted(os.sched_getaffinity(0))
        if len(self.cores) < 2:
            self.skipTest("it needs two processors")
        Path("model.c").write_text(MODEL)
        for build in 1, 2:
            run("cc", "-fopenmp", f"-DBUILD={build}", "model.c", *self.flags, "-o", f"model-{build}")
        Path("launcher").write_text(LAUNCHER)
        self.list_hosts(len(HOSTS))

    def arrange(self, change, cores):
        self.build("new/libadd.so", 100 if change == "library" else 1)
        os.rename("new/libadd.so", "lib/libadd.so")
        run("ln", "-sfn", "model-2" if change == "link" else "model-1", "model")
        Path("input").write_text("7" if change == "input" else "1")
        Path("cores").write_text(",".join(map(str, self.cores[:cores])))

    def start(self, way, reader, *options, requeues=0):
        variables = ["env", "-u", "OMP_NUM_THREADS", f"READER={reader}"]
        program = "--", "sh", "-c", "exec ./model"
        if way == "relaunch":
            join = FDSM, "join", "--dir", self.dir_of(0), "--launcher", "sh launcher"
            return [self.enterContext(Background(*variables, *join, *options, *program))]
        if way in ("requeue", "archive"):
            variables += ["SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={requeues}"]
        before = *AS_UNIT * (way == "boot"), *variables, "taskset", "-c", Path("cores").read_text()
        options += ("--archive", "copies") * (way == "archive")
        jobs = ((FDSM, "run", "-n", 5, *self.where(host), *options, *program) for host in HOSTS)
        return [self.enterContext(Background(*before, *job)) for job in jobs]

    def go_on(self, way, jobs, victim, again):
        """Returns the launchers that run the job from then on."""
        if way == "restart":
            os.kill(rank_pid(self.dir_of(victim), victim), signal.SIGKILL)
        elif way == "relaunch":
            os.kill(steps(f"stays {victim}", jobs[0].output)[0], signal.SIGKILL)
        elif way == "loss":
            jobs.pop(victim).process.kill()
        elif way == "move":
            run(FDSM, "cluster", "drain", "--no-wait", victim, "--dir", self.dir_of(victim))
        else:
            jobs[victim].process.send_signal(signal.SIGUSR1)
            self.assertEqual({job.finish()[0] for job in jobs}, {75})
            for host in HOSTS if way == "archive" else ():
                shutil.rmtree(self.dir_of(host))
            return again()
        return jobs

    def check(self, change, way, draw):
        reader, victim = draw.choice(HOSTS), draw.choice(HOSTS)
        victim = draw.choice([victim, reader])
        first_cores = draw.choice([1, 2])
        # The user has asked for the first start, and for no other.
        options = "--stop-on", "USR1", *["--resume"] * (way != "continue" and draw.choice([0, 1]))
        self.arrange("none", first_cores)
        if way in ("relaunch", "boot"):
            self.bring_up(len(HOSTS))
        jobs = self.start(way, reader, *options)
        for job in jobs * (5 // len(jobs)):
            job.await_line("stays")
        self.arrange(change, 3 - first_cores if change == "cores" else first_cores)

        def again():
            return self.start(way, reader, *options, *["--continue"] * (way == "continue"), requeues=1)

        statuses, output = self.results(self.go_on(way, jobs, victim, again))
        if (change, way) == ("input", "continue"):
            return self.assertIn("input has changed since the job read it, and counts as it is now", output)
        if change in CAUSES:
            self.assertEqual((statuses, steps("sum", output)), ({1}, []), output)
            self.assertIn(CAUSES[change], output)
            self.arrange("none", first_cores)
            statuses, output = self.results(self.start(way, reader, "--continue", requeues=2))
        self.assertEqual((statuses, steps("sum", output)), ({0}, [10 * first_cores] * 5), output)

    def results(self, jobs):
        ends = [job.finish() for job in jobs]
        return {status for status, _ in ends}, "".join(output for _, output in ends)

    def check_nothing_is_left(self):
        eventually(lambda: not self.survivors(), "the processes of the lost host had ended")


def add_test(seed):
    change, way = list(itertools.product(CHANGES, WAYS))[seed % (len(CHANGES) * len(WAYS))]
    setattr(SameJob, f"test_{seed}_{change}_{way}", lambda self: self.check(change, way, random.Random(seed)))


FIRST, LAST = map(int, os.environ.get("FDSM_SEEDS", "0-39").split("-"))
for one in range(FIRST, LAST + 1):
    add_test(one)

if __name__ == "__main__":
    unittest.main()
