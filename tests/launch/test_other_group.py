"""A user who has changed his group, as by `newgrp`, still commands the nodes that he has started."""

import os
import unittest

from jobs import SMALL, JobTest
from user import FDSM, attempt, run


def in_group(group):
    """Without root's right to look into every process."""
    return "setpriv", "--regid", group, "--clear-groups", "--bounding-set", "-all", "--inh-caps", "-all"


@unittest.skipUnless(os.geteuid() == 0, "only root can choose its group")
class OtherGroup(JobTest):
    def test_running_nodes_are_not_forgotten_and_down_stops_them(self):
        run(*in_group(4242), FDSM, "cluster", "up", "-n", 6, *SMALL, "--dir", self.dir)
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        cluster = *in_group(4243), FDSM, "cluster"
        self.assert_fails(1, "is running", *cluster, "forget", 5, "--yes", "--dir", self.dir)
        run(*cluster, "down", "--dir", self.dir)
        self.assertEqual(list(self.dir.glob("node-*/socket")), [])


if __name__ == "__main__":
    unittest.main()
