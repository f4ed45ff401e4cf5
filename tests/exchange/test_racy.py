"""Every load is linearizable in real time, while ranks break their habits and are paused or killed."""

import os
import random
import re
import secrets
import signal
import time

from user import BUILD, FDSM, Background, UserTest, own_subnet

RACY = BUILD / "bin" / "test-racy"
SEED = int(os.environ.get("FDSM_SEED", "1"))
STRETCHES = int(os.environ.get("FDSM_STRETCHES", "4"))


class Racy(UserTest):
    def race(self, meets_by, hosts, nodes):
        """`hosts` has the launchers' options."""
        command = FDSM, "run", "-n", 4, "--size", "16M", "--durability", "memory"
        program = "--", RACY, meets_by, SEED, self.folder
        env = os.environ | {"FDSM_NODES": nodes}
        launchers = [self.enterContext(Background(*command, *host, *program, env=env)) for host in hosts]
        first, drawn = launchers[0], random.Random(SEED)

        def some_rank():
            ranks = dict(re.findall(r"rank (\d+) is process (\d+)", first.output))
            return int(ranks[drawn.choice(sorted(ranks))])

        def pause_ranks():
            for _ in range(STRETCHES):
                first.await_line("is over")
                pid = some_rank()
                time.sleep(drawn.uniform(0, 0.02))
                os.kill(pid, signal.SIGSTOP)
                time.sleep(drawn.uniform(0, 0.05))
                os.kill(pid, signal.SIGCONT)

        pause_ranks()
        os.kill(some_rank(), signal.SIGKILL)
        first.await_line("rank 0 is process")
        pause_ranks()
        (self.folder / "stop").touch()
        for status, output in [launcher.finish() for launcher in launchers]:
            self.assertNotIn("WRONG", output)
            self.assertEqual(status, 0, output)
        self.assertGreater(max(map(int, re.findall(r"with (\d+) pages imported", first.output))), 500)

    def test_barriers_over_rings(self):
        self.race("barriers", [("--dir", self.folder / "job")], "separate")

    def test_waits_between_shared_nodes_over_trunks(self):
        prefix = own_subnet()
        addresses = [f"{prefix}{number}" for number in (1, 2)]
        (self.folder / "hosts").write_text("\n".join(addresses))
        (self.folder / "key").touch(0o600)
        (self.folder / "key").write_text(secrets.token_hex(32))
        common = "--hosts", self.folder / "hosts", "--key", self.folder / "key"
        common += "--tune", "shortest_trunk=1us"
        hosts = [(*common, "--host", one, "--dir", self.folder / one) for one in addresses]
        self.race("waits", hosts, "shared")
