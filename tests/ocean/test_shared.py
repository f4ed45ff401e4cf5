"""The ocean on nodes that its ranks share, through the loss of a rank, of their node, and of their host."""

import os
import signal
from unittest import mock

from programs import FDSM, OCEAN, OceanTest, serial_digest
from user import Argument, Background, own_subnet


class SharedTest(OceanTest):
    def survives(self, name: str, hosts: int, each: int, model: tuple[str, ...], *options: str) -> None:
        folder, ranks, prefix = self.folder / name, hosts * each, own_subnet()
        (self.folder / "hosts").write_text(f"{prefix}[1-{hosts}] slots={each}\n")
        with mock.patch.dict(os.environ, FDSM_NODES="shared", XDG_CONFIG_HOME=str(self.folder)):
            jobs = []
            for host in range(1, hosts + 1):
                place: list[Argument] = ["--hosts", self.folder / "hosts", "--host", f"{prefix}{host}"]
                jobs.append(self.enterContext(Background(
                    FDSM, "run", "-n", ranks, "--dir", folder, "--no-node-restart", *place * (hosts > 1),
                    "--", OCEAN, *model, *options, "--checkpoint-every=2", "--verbose")))

        def kill(file: str) -> None:
            os.kill(int((folder / file).read_text()), signal.SIGKILL)

        last = hosts - 1
        losses = [lambda: kill(f"rank-{ranks - 1}.pid"), lambda: kill(f"node-{last * each}/pid")]
        for lose in losses + [lambda: jobs.pop(last // 2).process.kill()] * (hosts > 1):
            for _ in range(3):
                jobs[0].await_line("step=")
            lose()
            jobs[0].await_line("resuming from the checkpoint")
        results = [job.finish() for job in jobs]
        self.assertEqual([status for status, _ in results], [0] * len(jobs), results[0][1])
        self.assertIn(f"digest={serial_digest(*model)}", results[0][1])


class Few(SharedTest):
    MODEL = "--grid", "96x48x6", "--fields", "7", "--steps", "60"

    def test_barriers_on_one_host(self) -> None:
        self.survives("job", 1, 6, self.MODEL, "--sync=barrier")

    def test_neighbours_on_one_host(self) -> None:
        self.survives("job", 1, 6, self.MODEL, "--sync=neighbours")

    def test_the_global_layout_on_one_host(self) -> None:
        self.survives("job", 1, 6, self.MODEL, "--layout=global")

    def test_barriers_on_five_hosts(self) -> None:
        self.survives("job", 5, 2, self.MODEL, "--sync=barrier")

    def test_neighbours_on_five_hosts(self) -> None:
        self.survives("job", 5, 2, self.MODEL, "--sync=neighbours")


class Many(SharedTest):
    MODEL = "--grid", "288x216x6", "--fields", "7", "--steps", "20"

    def test_128_ranks_on_one_host(self) -> None:
        self.survives("job", 1, 128, self.MODEL)

    def test_8_hosts_of_32_ranks(self) -> None:
        self.survives("job", 8, 32, self.MODEL)
