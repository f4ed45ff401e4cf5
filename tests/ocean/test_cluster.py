"""fdsm-ocean under `fdsm run`, with no failures."""

from programs import FDSM, OCEAN, SHORT, OceanTest, Result, figures, run


class Cluster(OceanTest):
    def run_job(self, name: str, ranks: int, size: str, *options: str) -> Result:
        return run(FDSM, "run", "-n", str(ranks), "--size", size, "--dir", str(self.folder / name),
                   "--", OCEAN, *options)

    def test_any_number_of_ranks_gives_the_serial_digest_in_both_modes(self) -> None:
        for ranks, sync in ((1, "barrier"), (5, "barrier"), (5, "neighbours"),
                            (16, "barrier"), (16, "neighbours")):
            with self.subTest(ranks=ranks, sync=sync):
                result = self.run_job(f"{ranks}-{sync}", ranks, "1G", *SHORT, "--sync", sync)
                self.assert_serial_digest(result)

    def test_overlapped_checkpoints_with_and_without_lending_give_the_serial_digest(self) -> None:
        self.assert_serial_digest(self.run_job("overlapped", 5, "1G", *SHORT, "--overlap"))
        unlent = run(FDSM, "run", "-n", "5", "--no-lending", "--", OCEAN, *SHORT, "--overlap")
        self.assert_serial_digest(unlent)

    def test_global_arrays_give_the_serial_digest_and_map(self) -> None:
        serial, shared = self.folder / "serial.png", self.folder / "shared.png"
        figures(run(OCEAN, "--serial", *SHORT, f"--map={serial}"))
        for ranks in (1, 3, 7):
            with self.subTest(ranks=ranks):
                options = (*SHORT, "--layout=global", f"--map={shared}")
                size = run(OCEAN, *options, "--print-size", str(ranks)).stdout.strip()
                self.assert_serial_digest(self.run_job(f"job-{ranks}", ranks, size, *options))
                self.assertEqual(shared.read_bytes(), serial.read_bytes())

    def test_the_printed_size_is_enough_and_the_map_is_the_serial_one(self) -> None:
        size = run(OCEAN, *SHORT, "--print-size", "3").stdout.strip()
        shared, serial = self.folder / "shared.png", self.folder / "serial.png"
        result = self.run_job("job", 3, size, *SHORT, "--checkpoint-every=2", f"--map={shared}")
        self.assert_serial_digest(result)
        figures(run(OCEAN, "--serial", *SHORT, f"--map={serial}"))
        self.assertEqual(shared.read_bytes(), serial.read_bytes())

    def test_a_block_that_is_too_small_is_refused_with_the_size_to_use(self) -> None:
        size = run(OCEAN, "--print-size", "2").stdout.strip()
        self.assert_refused(self.run_job("job", 2, "16M"), "too small", f"--size {size}")
