"""A restart should not wait for the saves of stores that its restore will undo."""

import time

from known_issue import known_issue
from rig import LimitsTest, now, within


class DoomedSaves(LimitsTest):
    def test_host_is_lost_while_another_has_much_unsaved(self):
        self.make_hosts(7)
        self.build_stepper(pages=50000, ms=200, once=True)
        self.start("-n", 2, "--size", "1G")
        self.limit_link(0, 50)
        [(restored, first_rank)] = self.events("restored")
        time.sleep(max(1, restored + 12 - now()))
        self.assertIn(first_rank, self.pids(0))
        self.lose(1)
        self.expect(90, lambda: first_rank not in self.pids(0))
        within(15, self.restarts)
        self.assertFalse(self.ended(), self.said())
        with known_issue("restart-waits-for-doomed-saves"):
            self.assertEqual(self.restarts(), 1, "no restore within 15 s of the attempt's end")
