"""The TCP twin, and through it the tiling and the twins' protection."""

import contextlib
import random
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

from programs import BIN, SHORT, OceanTest, Result, figures, run

TWIN = str(BIN / "fdsm-ocean-tcp")


class Tcp(OceanTest):
    def reserve_ports(self, count: int) -> int:
        """Binds a run of ports without listening, which leaves them free for the twin alone."""
        while True:
            base = random.randrange(10_000, 30_000)
            with contextlib.ExitStack() as held, contextlib.suppress(OSError):
                for port in range(base, base + count):
                    holder = held.enter_context(socket.socket())
                    holder.bind(("127.0.0.1", port))
                    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                self.enterContext(held.pop_all())
                return base

    def run_twin(self, ranks: int, *options: str) -> Result:
        """Returns rank 0's result."""
        common = (TWIN, f"--ranks={ranks}", f"--port={self.reserve_ports(ranks)}", "--spin=0", *options)
        with ThreadPoolExecutor(ranks) as pool:
            results = list(pool.map(lambda rank: run(*common, "--rank", str(rank)), range(ranks)))
        self.assertEqual({result.returncode for result in results}, {results[0].returncode})
        return results[0]

    def test_any_number_of_ranks_gives_the_serial_digest(self) -> None:
        for ranks in (1, 2, 5, 16, 61):
            with self.subTest(ranks=ranks):
                self.assert_serial_digest(self.run_twin(ranks, *SHORT))

    def test_tiles_narrower_than_their_halos(self) -> None:
        tiny = ("--grid", "12x8x3", "--steps", "3")
        self.assert_serial_digest(self.run_twin(17, *tiny), tiny)

    def test_the_map_is_the_same_on_any_number_of_ranks(self) -> None:
        for ranks in (1, 7):
            figures(self.run_twin(ranks, *SHORT, "--map", str(self.folder / f"{ranks}.png")))
        self.assertEqual((self.folder / "1.png").read_bytes(), (self.folder / "7.png").read_bytes())

    def test_protection_leaves_three_equal_copies_of_the_last_step(self) -> None:
        self.assert_serial_digest(self.run_twin(5, *SHORT, "--protect", str(self.folder)))
        last_header = struct.pack("=5i4xQ", 96, 48, 6, 7, 5, 3)
        for rank in range(5):
            copies = [file.read_bytes() for file in self.folder.glob(f"rank-{rank}-at-*")]
            self.assertEqual(len(copies), 3)
            self.assertEqual(len(set(copies)), 1)
            self.assertTrue(last_header in copies[0])

    def test_protection_needs_three_ranks(self) -> None:
        self.assert_refused(self.run_twin(2, *SHORT, "--protect", str(self.folder)), "at least three ranks")

    def test_a_peer_that_never_starts_is_named(self) -> None:
        lonely = (TWIN, *SHORT, "--ranks=2", f"--port={self.reserve_ports(2)}", "--connect-timeout=1")
        self.assert_refused(run(*lonely, "--rank", "0"), "no call from rank 1")
        self.assert_refused(run(*lonely, "--rank", "1"), "cannot reach rank 0")
