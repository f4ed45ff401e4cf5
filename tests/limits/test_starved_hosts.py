"""What a starved node must send should not grow with the cluster. Among ten hosts, it makes a step in 3 s."""

import contextlib
import sys
import time
from pathlib import Path

from known_issue import known_issue
from rig import LimitsTest, now, on
from user import run

COUNT = "import fdsm, sys; print(fdsm.attach(sys.argv[1]).counter('heartbeats_sent'))"
GROUPS = Path("/sys/fs/cgroup")


class StarvedHosts(LimitsTest):
    def heartbeats(self, host):
        return int(run(*on(host), sys.executable, "-c", COUNT, self.folder / f"h{host}/node-{host}/socket"))

    def move(self, host, group):
        for pid in self.pids(host):
            with contextlib.suppress(ProcessLookupError):
                (group / "cgroup.procs").write_text(str(pid))

    @contextlib.contextmanager
    def starved(self, host):
        """Gives the host a hundredth of a core."""
        version_1 = (GROUPS / "cpu").is_dir()
        parent = GROUPS / "cpu" if version_1 else GROUPS
        (group := parent / f"fdsm-test-{self.folder.name}-{host}").mkdir()
        try:
            (group / ("cpu.cfs_quota_us" if version_1 else "cpu.max")).write_text("1000")
            self.move(host, group)
            yield
        finally:
            self.move(host, parent)
            group.rmdir()

    def test_two_of_64(self):
        self.make_hosts(64)
        self.build_stepper(pages=16, shared=2, ms=100, paced=True)
        self.start("-n", 64, "--size", "1G")
        time.sleep(4)
        before, since = {host: self.heartbeats(host) for host in (29, 31)}, now()
        self.assertGreaterEqual(len(self.events("step", since - 4)), 2, "the job is slow without a fault")
        with self.starved(29), self.starved(31):
            time.sleep(33)
            steps = len(self.events("step", since + 3))
        rate = max(self.heartbeats(host) - old for host, old in before.items()) / (now() - since)
        fed = now()
        self.expect(60, lambda: self.events("step", fed))
        with known_issue("starved-host-drowns-in-heartbeats"):
            self.assertTrue(steps >= 5 or rate <= 35, f"{steps} steps, and {rate:.0f} heartbeats a second")
