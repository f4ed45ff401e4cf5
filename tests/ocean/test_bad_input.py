"""Bad files and options get an error that names the cause."""

from pathlib import Path

from programs import OCEAN, SHORT, OceanTest, Result, run

DATA = Path("/usr/share/ferret-vis/data")
RELIEF = "etopo20.cdf"
WATER = "levitus_climatology.cdf"
AIR = "coads_climatology.cdf"
WINDS = "monthly_navy_winds.cdf"


def original(name: str) -> bytes:
    return (DATA / name).read_bytes()


class BadData(OceanTest):
    def run_with(self, name: str, content: bytes | None) -> Result:
        """Runs on the real files, but for one that is replaced or left out."""
        for other in (RELIEF, WATER, AIR, WINDS):
            (self.folder / other).unlink(missing_ok=True)
            if other != name:
                (self.folder / other).symlink_to(DATA / other)
            elif content is not None:
                (self.folder / other).write_bytes(content)
        return run(OCEAN, "--serial", *SHORT, "--data", str(self.folder))

    def test_a_true_copy_is_accepted(self) -> None:
        self.assert_serial_digest(self.run_with(RELIEF, original(RELIEF)))

    def test_each_file_missing(self) -> None:
        for name in (RELIEF, WATER, AIR, WINDS):
            self.assert_refused(self.run_with(name, None), name, "no such file", "ferret-datasets")

    def test_not_netcdf(self) -> None:
        self.assert_refused(self.run_with(WINDS, b"fair winds\n" * 1000), WINDS, "not a readable NetCDF file")

    def test_cut_short(self) -> None:
        self.assert_refused(self.run_with(WATER, original(WATER)[:-100_000]), WATER, "cut short")

    def test_cut_short_by_less_than_its_header(self) -> None:
        for file, cut in ((RELIEF, 200), (RELIEF, 1), (WINDS, 4)):
            self.assert_refused(self.run_with(file, original(file)[:-cut]), file, "cut short")

    def test_the_wrong_file(self) -> None:
        self.assert_refused(self.run_with(RELIEF, original(AIR)), RELIEF, "has no variable ROSE")

    def test_too_few_dimensions(self) -> None:
        flat = original(RELIEF).replace(b"ROSE", b"AIRT", 1)
        self.assert_refused(self.run_with(AIR, flat), AIR, "AIRT has 2 dimensions, and should have 3")

    def test_months_in_place_of_depths(self) -> None:
        shallow = original(AIR).replace(b"AIRT", b"TEMP", 1)
        self.assert_refused(self.run_with(WATER, shallow), WATER, "TEMP has the axis TIME")

    def test_no_values(self) -> None:
        size = 1081 * 540 * 4
        blank = original(RELIEF)[:-size] + b"\xff" * size
        self.assert_refused(self.run_with(RELIEF, blank), RELIEF, "ROSE has no values")

    def test_no_sea(self) -> None:
        size = 1081 * 540 * 4
        dry = original(RELIEF)[:-size] + b"\x42" * size
        self.assert_refused(self.run_with(RELIEF, dry), RELIEF, "no sea")


class BadOptions(OceanTest):
    def test_grids(self) -> None:
        for grid in ("96x48", "96x48x6x", "96,48,6", "4x48x6", "96x48x1", "96x48x201", "-96x48x6"):
            self.assert_refused(run(OCEAN, "--serial", f"--grid={grid}"), f"'{grid}' is not NXxNYxNZ")

    def test_numbers_out_of_range(self) -> None:
        for option, value in (("--steps", "-1"), ("--fields", "5"), ("--tiles", "0"), ("--sync", "never")):
            self.assert_refused(run(OCEAN, "--serial", f"{option}={value}"), option)

    def test_more_ranks_than_columns(self) -> None:
        self.assert_refused(run(OCEAN, "--grid", "8x8x2", "--print-size", "65"), "too small for 65 ranks")

    def test_an_unwritable_map_is_refused_before_the_first_step(self) -> None:
        result = run(OCEAN, "--serial", *SHORT, "--map", str(self.folder / "absent" / "map.png"))
        self.assert_refused(result, "cannot write the map")
        self.assertNotIn("step", result.stderr)

    def test_a_result_that_cannot_be_written_is_a_failure(self) -> None:
        for options in (("--serial", *SHORT), ("--print-size", "4")):
            result = run("sh", "-c", 'exec "$@" >/dev/full', "sh", OCEAN, *options)
            self.assert_refused(result, "output cannot be written")

    def test_outside_a_cluster(self) -> None:
        self.assert_refused(run("env", "-u", "FDSM_SOCKET", OCEAN, *SHORT), "fdsm run", "--serial")
