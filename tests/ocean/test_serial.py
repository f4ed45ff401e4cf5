"""The model by itself."""

import os
import struct

from programs import OCEAN, SHORT, SMALL, OceanTest, figures, run, serial_digest


class Serial(OceanTest):
    def test_two_runs_give_the_same_bits(self) -> None:
        self.assert_serial_digest(run(OCEAN, "--serial", *SHORT))

    def test_threads_change_no_bit(self) -> None:
        large = ("--grid", "400x200x2", "--steps", "1")
        one_core = ("taskset", "-c", str(min(os.sched_getaffinity(0))))
        self.assert_serial_digest(run(*one_core, OCEAN, "--serial", *large), large)

    def test_the_digest_covers_every_step_and_the_last_tracer(self) -> None:
        digests = {serial_digest(*SMALL, "--steps", str(steps)) for steps in range(4)}
        digests.add(serial_digest("--grid", "96x48x6", "--fields", "8", "--steps", "0"))
        self.assertEqual(len(digests), 5)

    def test_two_thousand_steps_keep_an_earthly_climate(self) -> None:
        end = figures(run(OCEAN, "--serial", "--grid", "48x24x8", "--steps", "2000"))
        self.assertTrue(14 < float(end["sea_celsius"]) < 20, end)
        self.assertTrue(10_000 < float(end["ice_km3"]) < 100_000, end)

    def test_the_map_is_a_picture_that_follows_the_run(self) -> None:
        pictures = []
        for steps in ("0", "20"):
            file = self.folder / f"after {steps} $(steps).png"
            figures(run(OCEAN, "--serial", *SMALL, "--steps", steps, "--map", str(file)))
            pictures.append(file.read_bytes())
            self.assertEqual(struct.unpack(">x3s12xII", pictures[-1][:24]), (b"PNG", 1440, 720))
        self.assertNotEqual(*pictures)

    def test_verbose_times_every_step(self) -> None:
        lines = run(OCEAN, "--serial", "--verbose", *SHORT).stdout.splitlines()
        self.assertEqual([line.split()[0] for line in lines[:-1]], ["step=1", "step=2", "step=3", "total"])
        self.assertRegex(lines[0], r"time=\S+ ocean=\S+ ice=\S+ waiting=\S+ checkpoint=\S+$")

    def test_the_default_run_fits_1g_and_the_reference_run_fills_64g(self) -> None:
        def mebibytes(*options: str) -> int:
            return int(run(OCEAN, "--print-size", "400", *options).stdout.strip().removesuffix("M"))

        self.assertLessEqual(mebibytes(), 1024)
        self.assertTrue(60 * 1024 < mebibytes("--reference") <= 64 * 1024)
