"""A host is frozen with its clock, as a virtual machine can be, and wakes after it has been given up."""

import os
import re
import select
import signal
import struct
import sys
import time
from pathlib import Path

import fdsm
from user import FDSM, Background, UserTest, attempt, run, socket_of

# Takes from node 1's clock, and its programs', the nanoseconds that are put in the file while they run.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static const volatile long* missed;
__attribute__((constructor)) static void find_host(int count, char** words) {
  const char* const socket = getenv("FDSM_SOCKET");
  int here = socket && strstr(socket, "/node-1/");
  for (int at = 1; at < count; ++at) here |= !strcmp(words[at - 1], "--node") && !strcmp(words[at], "1");
  if (!here) return;
  const int file = open(getenv("MISSED"), O_RDONLY);
  missed = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0);
  close(file);
  if (*missed != 0 && getenv("PAUSE_AT_RESTART")) raise(SIGSTOP);
  if (*missed != 0) missed = 0;
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int status = real(clock, time);
  if (clock != CLOCK_BOOTTIME || !missed) return status;
  const long now = time->tv_sec * 1000000000 + time->tv_nsec - *missed;
  *time = (struct timespec){now / 1000000000, now % 1000000000};
  return status;
}
"""

# It stops itself, and afterwards adds what it loads to a page that it has kept.
PROGRAM = """
import fdsm, os, signal
block = fdsm.attach()
words = block.map().view("uint64")
words[1 << 17] = words[0]
block.sync()
print("ready", flush=True)
os.kill(os.getpid(), signal.SIGSTOP)
print("loaded", words[0], flush=True)
words[1 << 17] += words[0]
block.sync()
print("acknowledged", flush=True)
"""

RANK = """
import fdsm, os, signal
block = fdsm.attach()
cell = block.array("cell", 1, "int64")
block.restore()
if block.rank == 0:
    cell[0] = 1
block.barrier()
assert cell[0] == 1
block.barrier()
if block.rank == 1 and os.environ["FDSM_ATTEMPT"] == "1":
    print("ready", os.getpid(), flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)
block.checkpoint(1)
os.write(1, f"attempt {os.environ['FDSM_ATTEMPT']} finished\\n".encode())
block.close()
"""


class StoppedClock(UserTest):
    def setUp(self):
        super().setUp()
        (self.folder / "shim.c").write_text(SHIM)
        run("cc", "-shared", "-fPIC", "shim.c", "-o", "shim.so", cwd=self.folder)
        self.missed = self.enterContext(open(self.folder / "missed", "wb+", buffering=0))
        self.missed.write(bytes(8))
        self.dir = self.folder / "cluster"
        self.env = {**os.environ, "LD_PRELOAD": str(self.folder / "shim.so"), "MISSED": self.missed.name}

    def freeze(self, program, meanwhile):
        """The program has stopped itself, or is about to."""
        node = int((self.dir / "node-1" / "pid").read_text())
        os.kill(node, signal.SIGSTOP)
        for pid in (program, node):
            while "\nState:\tT" not in Path(f"/proc/{pid}/status").read_text():
                time.sleep(0.001)
        stopped = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        meanwhile()
        missed = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - stopped
        os.pwrite(self.missed.fileno(), struct.pack("q", missed), 0)
        os.kill(program, signal.SIGCONT)
        return node

    def test_nothing_that_its_program_computes_from_an_old_value_is_saved_and_its_node_comes_back(self):
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        run(FDSM, "cluster", "up", "--dir", self.dir, "-n", 5, "--size", "16M", env=self.env)
        block = self.enterContext(fdsm.attach(socket_of(self.dir, 0)))
        block.write(0, struct.pack("Q", 1))
        env = {**self.env, "FDSM_SOCKET": str(socket_of(self.dir, 1))}
        with Background(sys.executable, "-c", PROGRAM, env=env) as program:
            program.await_line("ready")
            node = self.freeze(program.process.pid, lambda: block.write(0, struct.pack("Q", 5)))
            try:
                program.await_line("loaded 1")
            finally:
                os.kill(node, signal.SIGCONT)
            status, output = program.finish()
        self.assertEqual(status, -signal.SIGKILL, output)
        self.assertNotIn("acknowledged", output)
        self.assertEqual(block.read(8 << 17, 8), struct.pack("Q", 1))
        run(FDSM, "status", "--dir", self.dir, "--wait", 60)
        self.assertIn("clock has missed", (self.dir / "node-1" / "log").read_text())
        with fdsm.attach(socket_of(self.dir, 1)) as again:
            self.assertEqual(again.read(0, 8), struct.pack("Q", 5))

    def test_down_stops_a_node_that_is_starting_again(self):
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        env = {**self.env, "PAUSE_AT_RESTART": "1"}
        run(FDSM, "cluster", "up", "--dir", self.dir, "-n", 5, "--size", "16M", env=env)
        block = self.enterContext(fdsm.attach(socket_of(self.dir, 0)))
        env = {**self.env, "FDSM_SOCKET": str(socket_of(self.dir, 1))}
        with Background(sys.executable, "-c", PROGRAM, env=env) as program:
            program.await_line("ready")
            node = self.freeze(program.process.pid, lambda: block.write(0, struct.pack("Q", 5)))
            os.kill(node, signal.SIGCONT)
            program.finish()
        block.close()
        process = os.pidfd_open(node)
        self.addCleanup(os.close, process)
        while "\nState:\tT" not in Path(f"/proc/{node}/status").read_text():
            time.sleep(0.001)
        run(FDSM, "cluster", "down", "--dir", self.dir)
        if not select.select([process], [], [], 0)[0]:
            os.kill(node, signal.SIGKILL)
            self.fail("the node outlasted `down`")

    def test_its_ranks_attempt_ends_and_a_later_one_finishes(self):
        command = [FDSM, "run", "-n", 2, "--size", "16M", "--dir", self.dir, "--"]
        with Background(*command, sys.executable, "-c", RANK, env=self.env, cwd=self.folder) as job:
            job.await_line("ready")
            # Its own launcher would be frozen too, and must not hear of it first.
            job.process.send_signal(signal.SIGSTOP)
            node = self.freeze(int(job.output.split()[-1]), lambda: time.sleep(3))
            os.kill(node, signal.SIGCONT)
            job.process.send_signal(signal.SIGCONT)
            status, output = job.finish()
        self.assertEqual(status, 0, output)
        self.assertIn("clock has missed", (self.dir / "node-1" / "log").read_text())
        self.assertNotIn("attempt 1 finished", output)
        self.assertEqual(len(re.findall(r"attempt \d+ finished", output)), 2, output)
