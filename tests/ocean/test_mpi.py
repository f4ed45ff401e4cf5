"""The MPI twin."""

import os

from programs import BIN, SHORT, OceanTest, run

MPIRUN = (os.environ["MPIEXEC"], "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
          "--mca", "btl", "self,vader", "--mca", "mpi_yield_when_idle", "1")
TWIN = str(BIN / "fdsm-ocean-mpi")


class Mpi(OceanTest):
    def test_gives_the_serial_digest(self) -> None:
        self.assert_serial_digest(run(*MPIRUN, "-n", "5", TWIN, *SHORT))

    def test_gives_the_serial_digest_with_protection(self) -> None:
        self.assert_serial_digest(run(*MPIRUN, "-n", "3", TWIN, *SHORT, "--protect", str(self.folder)))
        self.assertEqual(len(list(self.folder.iterdir())), 9)
