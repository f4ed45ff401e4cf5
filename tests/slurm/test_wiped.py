"""A job with an archive, whose next allocation has the same hosts, but few of their disks."""

import unittest

from test_survival import ON_DISKS, StepperTest


class WipedMajority(StepperTest):
    def test_it_goes_on_from_its_archive(self):
        rig = self.start_rig(5)
        options = f"{ON_DISKS} --archive copies --continue"
        first = self.start("-N5", options)
        rig.lab(f"fdsm stop {ON_DISKS}", "n1")
        first.end()
        for host in "n1", "n2", "n4":
            rig.wipe(host)
        self.finish(first, self.start("-N5", options))


if __name__ == "__main__":
    unittest.main()
