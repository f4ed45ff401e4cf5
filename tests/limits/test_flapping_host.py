"""A job with idle spares should leave a host whose link is down for 8 s of every 10."""

import time
from itertools import pairwise

from known_issue import known_issue
from rig import LimitsTest, now


class FlappingHost(LimitsTest):
    def flap(self, times):
        for _ in range(times):
            self.unplug(3)
            time.sleep(8)
            self.plug(3)
            time.sleep(2)

    def test_job_leaves_it(self):
        self.make_hosts(10)
        self.build_stepper(pages=8, shared=1, ms=100)
        self.start("-n", 8, "--size", "64M")
        time.sleep(15)  # A job waits longer for a host if it has more to lose.
        self.flap(5)
        since = now()
        self.flap(4)
        self.assertFalse(self.ended(), self.said())
        times = [since, *(at for at, _ in self.events("step", since)), now()]
        still = sum(later - at for at, later in pairwise(times) if later - at > 2)
        with known_issue("flapping-host-holds-job"):
            self.assertLess(still, 20, f"seconds of the last 40 with no step; {self.restarts()} restarts")
