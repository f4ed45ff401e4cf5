"""Hosts as network namespaces on a private bridge, whose links can be cut or narrowed. Needs root."""

import contextlib
import ctypes
import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from c_program import c_program
from user import FDSM, run

NEW_MOUNTS, NEW_NETWORK = 0x20000, 0x40000000
now = time.monotonic

TRACING = r"""
#include <time.h>
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
static void note(const char* what, uint64_t number) {
  FILE* trace = fopen("trace", "a");
  fprintf(trace, "%f %s %lu\n", now(), what, number);
  fclose(trace);
}
static uint64_t noise(uint64_t step, uint64_t at) {
  uint64_t x = step * 0x9e3779b97f4a7c15u ^ at * 0xbf58476d1ce4e5b9u;
  return step ? (x ^ x >> 29) * 0x94d049bb133111ebu : 0;
}
"""

# At each step, a rank checks its PAGES and SHARED of the next rank's, rewrites its own and sleeps for MS.
# It does so only once if ONCE is set. With PACED, fdsm chooses the checkpoints; otherwise there are none.
STEPPER = r"""
int main(void) {
  fdsm_t* dsm;
  uint64_t *word, step;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&word) && !fdsm_restore(dsm, &step));
  uint64_t rank = fdsm_rank(dsm), part = 512 * PAGES, all = part * fdsm_ranks(dsm), first = part * rank;
  if (rank == 0) note("restored", getpid());
  for (;;) {
    int works = !ONCE || step == 0;
    if (works && step)
      for (uint64_t at = first; at < first + part + 512 * SHARED; at++)
        if (word[at % all] != noise(step, at % all)) return note("wrong", step), 1;
    CHECK(!fdsm_barrier(dsm));
    step++;
    if (works)
      for (uint64_t at = first; at < first + part; at++) word[at] = noise(step, at);
    usleep(1000 * MS);
    CHECK(!fdsm_barrier(dsm));
    if (PACED) CHECK(!fdsm_step(dsm, step));
    if (rank == 0) note("step", step);
  }
}
"""


def address(host):
    return f"10.9.0.{host + 1}"


def on(host):
    return "nsenter", f"--net=/run/netns/h{host}"


def ip(*lines, host=None):
    place = () if host is None else on(host)
    subprocess.run([*place, "ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def within(seconds, holds):
    end = now() + seconds
    while not holds():
        if now() > end:
            return False
        time.sleep(0.1)
    return True


@unittest.skipUnless(os.geteuid() == 0, "needs root")
class LimitsTest(unittest.TestCase):
    def make_hosts(self, count):
        """Moves this process into new namespaces, from which only these hosts can be reached."""
        if ctypes.CDLL(None, use_errno=True).unshare(NEW_MOUNTS | NEW_NETWORK):
            raise OSError(ctypes.get_errno(), "unshare")
        run("mount", "--make-rprivate", "/")
        run("mount", "-t", "tmpfs", "run", "/run")
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(contextlib.chdir(self.folder))
        self.hosts, self.launchers = range(count), {}
        self.addCleanup(self.kill, self.hosts)
        self.addCleanup(lambda: self.assertEqual(self.events("wrong"), []))
        ip("link add name switch up type bridge")
        for host in self.hosts:
            ip(f"netns add h{host}",
               f"link add port{host} type veth peer eth0 address 02:00:00:00:00:{host:02x} netns h{host}",
               f"link set port{host} master switch up")
            # All namespaces share one small table of learnt neighbours.
            ip("link set lo up", f"address add {address(host)}/24 dev eth0", "link set eth0 up",
               *(f"neighbour add {address(other)} lladdr 02:00:00:00:00:{other:02x} dev eth0"
                 for other in self.hosts if other != host), host=host)
        Path("hosts").write_text("".join(f"{address(host)}\n" for host in self.hosts))
        Path("key").touch(0o600)
        Path("key").write_text(os.urandom(32).hex())
        Path("trace").touch()

    def build(self, source, *options):
        self.program = c_program(self.folder, TRACING + source, "-O2", *options)

    def build_stepper(self, pages, ms, shared=0, once=False, paced=False):
        self.build(STEPPER, f"-DPAGES={pages}", f"-DMS={ms}", f"-DSHARED={shared}", f"-DONCE={once:d}",
                   f"-DPACED={paced:d}")

    def launch(self, *options, wrapper=lambda host: ()):
        for host in self.hosts:
            words = (*on(host), *wrapper(host), FDSM, "run", "--hosts", "hosts", "--key", "key",
                     "--port", 26000, "--dir", self.folder / f"h{host}", *options, "--", self.program)
            with open(f"said-{host}", "a") as said:
                self.launchers[host] = subprocess.Popen(
                    [str(word) for word in words], stdin=subprocess.DEVNULL, stdout=said, stderr=said,
                    env={**os.environ, "HOME": str(self.folder)})

    def start(self, *options):
        self.launch(*options)
        self.expect(150, lambda: len(self.events("step")) > 2)
        self.assertEqual(self.restarts(), 0, self.said())

    def expect(self, seconds, holds):
        self.assertTrue(within(seconds, holds), self.said())

    def said(self):
        return Path("said-0").read_text()

    def restarts(self):
        return len(self.events("restored")) - 1

    def ended(self):
        return all(launcher.poll() is not None for launcher in self.launchers.values())

    def events(self, kind, since=0):
        """The time and number of each such note of the program."""
        rows = [line.split() for line in Path("trace").read_text().split("\n")[:-1]]
        return [(float(at), int(number)) for at, what, number in rows if what == kind and float(at) > since]

    def pids(self, host):
        return [int(pid) for pid in run("ip", "netns", "pids", f"h{host}").split()]

    def kill(self, hosts):
        for host in hosts:
            while pids := self.pids(host):
                for pid in pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
            if host in self.launchers:
                self.launchers.pop(host).wait()

    def unplug(self, host):
        ip(f"link set port{host} nomaster")

    def plug(self, host):
        ip(f"link set port{host} master switch")

    def lose(self, host):
        self.unplug(host)
        self.kill([host])

    def limit_link(self, host, mbit):
        queue = f"root tbf rate {mbit}mbit burst 128kb latency 20ms".split()
        run("tc", "qdisc", "replace", "dev", f"port{host}", *queue)
        run(*on(host), "tc", "qdisc", "replace", "dev", "eth0", *queue)
