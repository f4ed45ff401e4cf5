"""The run that docs/slurm.md tells of, with its commands, on a small grid."""

import re
import shutil
import unittest

from rig import RigTest, until
from user import BUILD, SOURCE, run

MANUAL = (SOURCE / "docs/slurm.md").read_text().replace("\\\n", "")
RUN, BRANCH = re.findall(r"^sbatch .* fdsm-ocean .*", MANUAL, re.MULTILINE)
OCEAN = "fdsm-ocean --grid 48x24x3 --fields 6 --steps 240 --verbose"


def scaled_down(line):
    """With a time limit of 5 minutes, it stops after 20 s."""
    line = line.replace("survive.sbatch", "survive.sbatch --size 16M --stop-before 280s")
    return re.sub(r"fdsm-ocean --steps \d+", f"env LD_PRELOAD=libtest-long-steps.so {OCEAN}", line)


class Story(RigTest):
    def test_the_ocean_is_submitted_once_and_ends_with_the_serial_digest(self):
        # With no accounting, Slurm refuses to update a running job once it has taken a host from it.
        rig = self.start_rig(7, down_after=600)
        shutil.copy(BUILD / "lib/libtest-long-steps.so", self.folder / "lib")
        job = self.submit(scaled_down(RUN))
        job.await_words("step=2 ")

        rig.cut_power("n3")
        job.await_words("host n3 was lost")
        job.await_progress("step=")
        rig.cut_power("n4")
        job.await_words("host n4 was lost")
        rig.boot("n4")
        job.await_words("a node has come back")
        job.await_progress("step=")

        rig.lab(f"scontrol update job={job.name} TimeLimit=5")
        rig.set_down_after(12)
        job.await_words("the job is saved, and goes back into Slurm's queue")
        job.await_words("resuming from the checkpoint")
        rig.root("scontrol", "update", "PartitionName=all", "State=DOWN")
        job.await_words("the job is saved, and goes back into Slurm's queue")
        until(lambda: job.field("T") == "PENDING", "the job had left its hosts")

        for host in range(7):
            rig.wipe(f"n{host + 1}")
        rig.root("scontrol", "update", f"job={job.name}", "TimeLimit=60")
        (rig.home / "hurry").touch()
        rig.root("scontrol", "update", "PartitionName=all", "State=UP")
        program, *arguments = OCEAN.split()
        serial = run(BUILD / "bin" / program, *arguments, "--serial", "--log", self.folder / "serial.log")
        (digest,) = re.findall(r"digest=\w+", serial)
        lines = (self.folder / "serial.log").read_text().splitlines()
        self.assertEqual(len(lines), 240)
        self.assertEqual(job.end(), "COMPLETED")
        first, second, last = (int(line.split()[0]) for line in rig.lab("fdsm archive ~/ocean").splitlines())
        self.assertTrue(2 < first < second < last == 240)
        self.assertRegex(job.log, f"{digest} .* resumed_from={second} ")
        self.assertEqual((rig.home / "ocean.log").read_text().splitlines(), lines)

        def contents():
            return {file: file.read_bytes() for file in (rig.home / "ocean").rglob("*") if file.is_file()}

        before = contents()
        member = self.submit(re.sub(r"--from \d+", f"--from {first}", scaled_down(BRANCH)))
        self.assertEqual(member.end(), "COMPLETED")
        self.assertRegex(member.log, f"{digest} .* resumed_from={first} ")
        self.assertEqual((rig.home / "member.log").read_text().splitlines(), lines[first:])
        self.assertEqual((rig.home / "ocean.log").read_text().splitlines(), lines)
        self.assertEqual(rig.lab("fdsm archive ~/member").split()[0], "240")
        self.assertTrue(contents() == before)


if __name__ == "__main__":
    unittest.main()
