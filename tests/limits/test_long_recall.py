"""Keepers should wait for a node whose saves flow, even if those take over 100 leases."""

from pathlib import Path

from known_issue import known_issue
from rig import LimitsTest, now


class LongRecall(LimitsTest):
    def test_host_with_no_rank_is_lost(self):
        self.make_hosts(6)
        self.build_stepper(pages=60000, ms=500)
        for host in self.hosts:
            self.limit_link(host, 60)
        self.start("-n", 1, "--size", "2G", "--lease", "400ms")
        self.lose(4)
        since = now()
        self.expect(220, lambda: "restart 1" in self.said() or len(self.events("step", since)) > 20)
        logs = "".join(log.read_text() for log in Path().glob("h*/node-*/log"))
        evictions = [line for line in logs.splitlines() if "ended the leases of node 0" in line]
        with known_issue("long-recall-ends-attempt"):
            self.assertFalse("restart 1" in self.said(), f"after {now() - since:.0f} s: {evictions[:2]}")
