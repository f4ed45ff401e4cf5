"""NetCDF files in the forms that data centres publish give the result of the plain ones."""

from dataclasses import dataclass, field, replace

import netCDF4
import numpy as np
from programs import OCEAN, SHORT, OceanTest, figures, run
from test_bad_input import AIR, DATA, RELIEF, WATER, WINDS


@dataclass
class Variable:
    axes: list
    values: np.ndarray
    attributes: dict = field(default_factory=dict)


def load(name):
    """The file's variables, with NaN in the gaps."""
    with netCDF4.Dataset(DATA / name) as file:
        return {
            key: Variable(
                list(variable.dimensions),
                variable[: 12 if variable.dimensions[0] == "TIME" else None].filled(np.nan),
                {"units": getattr(variable, "units", "")},
            )
            for key, variable in file.variables.items()
        }


def reorder(variables, axis, order):
    for variable in variables.values():
        if axis in variable.axes:
            variable.values = np.take(variable.values, order, variable.axes.index(axis))


def reverse(variables, axis):
    reorder(variables, axis, np.arange(len(variables[axis].values))[::-1])


class Published(OceanTest):
    def run_with(self, name, variables, **of_the_file):
        for other in (RELIEF, WATER, AIR, WINDS):
            (self.folder / other).unlink(missing_ok=True)
            if other != name:
                (self.folder / other).symlink_to(DATA / other)
        with netCDF4.Dataset(self.folder / name, "w") as file:
            file.setncatts(of_the_file)
            for key, variable in variables.items():
                for axis, length in zip(variable.axes, variable.values.shape):
                    if axis not in file.dimensions:
                        file.createDimension(axis, length)
                attributes = dict(variable.attributes)
                fill = attributes.pop("_FillValue", None)
                stored = file.createVariable(key, variable.values.dtype, variable.axes, fill_value=fill)
                stored.set_auto_maskandscale(False)
                stored[:] = variable.values
                for attribute, value in attributes.items():
                    put = stored.setncattr_string if isinstance(value, str) else stored.setncattr
                    put(attribute, value)
        return run(OCEAN, "--serial", *SHORT, "--data", str(self.folder))

    def assert_alike(self, result):
        """For forms that round the values."""
        found, plain = figures(result), figures(run(OCEAN, "--serial", *SHORT))
        for name in ("sea_celsius", "ice_km3"):
            self.assertAlmostEqual(float(found[name]) / float(plain[name]), 1, delta=0.002)

    def test_packed(self):
        air = load(AIR)
        plain = air["AIRT"]
        forms = (
            (np.int16, -32767, {}),
            (np.int16, 32766, {"missing_value": np.int16([32765, 32766])}),
            (np.int16, 30000, {"valid_range": np.int16([-9000, 9000])}),
            (np.int16, 30000, {"valid_range": np.float32([200, 330])}),
            (np.int32, -99999, {"_FillValue": np.int32(-99999)}),
        )
        for kind, gap, marks in forms:
            with self.subTest(marks):
                packed = np.nan_to_num(np.round(plain.values * 100), nan=gap).astype(kind)
                attributes = {"units": "K", "scale_factor": 0.01, "add_offset": 273.15, **marks}
                air["AIRT"] = Variable(plain.axes, packed, attributes)
                self.assert_alike(self.run_with(AIR, air))

    def test_unsigned(self):
        air = load(AIR)
        packed = np.nan_to_num(np.round((air["AIRT"].values + 50) * 500), nan=65535).astype(np.uint16)
        attributes = {"_Unsigned": "true", "_FillValue": -1, "scale_factor": 0.002, "add_offset": -50}
        air["AIRT"] = Variable(air["AIRT"].axes, packed.view(np.int16), attributes)
        self.assert_alike(self.run_with(AIR, air))

    def test_units(self):
        for name, key, attributes, convert in (
            (AIR, "AIRT", {"units": "degrees_F"}, lambda celsius: celsius * 1.8 + 32),
            (WINDS, "UWND", {"units": "knots"}, lambda speed: speed * 3600 / 1852),
            (WINDS, "VWND", {"units": "m s**-1"}, lambda speed: speed),
            (WATER, "SALT", {"units": "kg/kg"}, lambda salt: salt / 1000),
            (WATER, "ZAXLEVITR", {"units": "cm", "positive": "up"}, lambda depth: depth * -100),
            (RELIEF, "ROSE", {"units": "m", "positive": "down"}, lambda height: -height),
            (RELIEF, "ROSE", {"standard_name": "sea_floor_depth_below_geoid"}, lambda height: -height),
            (RELIEF, "ROSE", {"standard_name": "depth", "positive": "DOWN"}, lambda height: -height),
            (RELIEF, "ROSE", {"standard_name": "height_above_mean_sea_level"}, lambda height: height),
            (WATER, "ZAXLEVITR", {"standard_name": "altitude"}, lambda depth: -depth),
            (WATER, "ZAXLEVITR", {}, lambda depth: -depth),
            (WINDS, "UWND", {"standard_name": "eastward_wind"}, lambda speed: speed),
        ):
            with self.subTest(key):
                variables = load(name)
                converted = convert(variables[key].values.astype(np.float64))
                variables[key] = replace(variables[key], values=converted, attributes=attributes)
                self.assert_serial_digest(self.run_with(name, variables))

    def test_a_meaning_that_is_another_or_in_doubt_is_refused(self):
        for name, key, attributes, factor, cause in (
            (RELIEF, "ROSE", {}, -1, "upside down"),
            (RELIEF, "ROSE", {"standard_name": "sea_floor_depth"}, 1, "upside down"),
            (RELIEF, "ROSE", {"standard_name": "altitude"}, -1, "upside down"),
            (RELIEF, "ROSE", {"positive": "down"}, 1, "upside down"),
            (WATER, "TEMP", {"cell_methods": "area: mean time: standard_deviation"}, 1, "a spread"),
            (RELIEF, "ROSE", {"standard_name": "sea_floor_depth", "positive": "up"}, 1, "contradicts"),
            (RELIEF, "ROSE", {"standard_name": "surface_altitude", "positive": "down"}, -1, "contradicts"),
            (RELIEF, "ROSE", {"positive": "downwards"}, -1, "'up' or 'down'"),
            (RELIEF, "ROSE", {"standard_name": "land_ice_thickness"}, 1, "standard name"),
            (RELIEF, "ROSE", {"standard_name": "altitude standard_error"}, 1, "standard name"),
            (WATER, "ZAXLEVITR", {"standard_name": "model_level_number"}, 1, "standard name"),
            (RELIEF, "ROSE", {}, 0.001, "no units"),
            (RELIEF, "ROSE", {}, 1 / 1.8288, "no units"),
            (WINDS, "UWND", {}, 3600 / 1852, "no units"),
            (WINDS, "VWND", {}, 3.6, "no units"),
            (WATER, "SALT", {"units": "1"}, 0.001, "kg/kg"),
            (AIR, "AIRT", {"standard_name": "air_temperature_anomaly"}, 1, "standard name"),
            (WINDS, "UWND", {"standard_name": "northward_wind"}, 1, "'eastward_wind'"),
            (WINDS, "FNOCX", {"units": "degrees_west"}, -1, "degrees_west"),
            (WINDS, "FNOCY", {"standard_name": "grid_latitude", "units": "degrees"}, 1, "standard name"),
        ):
            with self.subTest(key=key, attributes=attributes):
                variables = load(name)
                variables[key] = Variable(variables[key].axes, variables[key].values * factor, attributes)
                self.assert_refused(self.run_with(name, variables), name, cause)

    def test_a_sea_floor_whose_land_is_missing_is_refused(self):
        relief = load(RELIEF)
        heights = relief["ROSE"].values
        for shore in 0, 5:
            depths = np.where(heights < shore, -heights, np.nan)
            relief["ROSE"] = Variable(relief["ROSE"].axes, depths, {"standard_name": "sea_floor_depth"})
            self.assert_refused(self.run_with(RELIEF, relief), RELIEF, "more gaps than land")

    def test_levels_that_are_no_depths_are_refused(self):
        water = load(WATER)
        levels = water["ZAXLEVITR"]
        for points, cause in (
            (levels.values - 15, "above the sea"),
            (np.arange(1.0, 21), "no units"),
            (levels.values / -5000, "no units"),
        ):
            water["ZAXLEVITR"] = Variable(levels.axes, points)
            self.assert_refused(self.run_with(WATER, water), WATER, cause)

    def test_gaps_that_are_not_declared_are_refused(self):
        for name, key, mark, cause in (
            (WATER, "SALT", 0, "missing_value"),
            (WATER, "TEMP", 0, "missing_value"),
            (WATER, "TEMP", -9.99, "_FillValue"),
            (AIR, "AIRT", 0, "missing_value"),
            (RELIEF, "ROSE", -9999, "missing_value"),
        ):
            with self.subTest(key=key, mark=mark):
                variables = load(name)
                values = variables[key].values
                values[values > 0 if name == RELIEF else np.isnan(values)] = mark
                self.assert_refused(self.run_with(name, variables), name, cause)

    def test_so_are_marks_among_values_that_the_earth_has(self):
        for name, key, mark, share in (
            (WINDS, "UWND", -99, 0.3),
            (WINDS, "UWND", -88, 0.0001),
            (WINDS, "VWND", 99.9, 0.0001),
            (WINDS, "VWND", -9.99, 0.01),
            (WINDS, "UWND", 0, 0.3),
            (AIR, "AIRT", -9, 0.05),
            (RELIEF, "ROSE", -999, 0.05),
            (RELIEF, "ROSE", -9999, 0.0001),
        ):
            with self.subTest(key=key, mark=mark):
                variables = load(name)
                values = variables[key].values
                values[np.random.default_rng(1).random(values.shape) < share] = mark
                self.assert_refused(self.run_with(name, variables), name, f"missing_value = {mark}")

    def test_a_mark_inside_the_range_is_a_gap_wherever_the_file_names_it(self):
        air = load(AIR)
        plain = air["AIRT"]
        marked = np.nan_to_num(plain.values, nan=-7.123)
        for of_the_variable, of_the_file in (
            ({"_FillValue": np.float32(-7.123)}, {}),
            ({"FillValue": -7.123}, {}),
            ({"CodeMissingValue": "-7.123"}, {}),
            ({}, {"missing_value": -7.123}),
        ):
            with self.subTest(of_the_variable=of_the_variable, of_the_file=of_the_file):
                air["AIRT"] = Variable(plain.axes, marked, plain.attributes | of_the_variable)
                self.assert_serial_digest(self.run_with(AIR, air, **of_the_file))

    def test_only_a_plain_grid_is_read(self):
        air = load(AIR)
        air["AIRT"].attributes["grid_mapping"] = "crs"
        air["crs"] = Variable([], np.array(0), {"grid_mapping_name": "latitude_longitude"})
        self.assert_serial_digest(self.run_with(AIR, air))
        air["crs"].attributes["grid_mapping_name"] = "rotated_latitude_longitude"
        self.assert_refused(self.run_with(AIR, air), AIR, "rotated_latitude_longitude")

    def test_the_attributes_of_data_centres(self):
        def named(name, units, **others):
            return {"standard_name": name, "units": units, **others}

        grib = named("unknown", "m s**-1")
        for source, name, changes, flipped in (
            ("GEBCO 2014", RELIEF, {"ROSE": named("height_above_reference_ellipsoid", "m")}, None),
            ("ETOPO 2022", RELIEF, {"ROSE": named("height", "meters", positive="up")}, None),
            ("GMT", RELIEF, {"ROSE": named("elevation", "m"), "ETOPO20Y": {"units": "degrees"}}, None),
            (
                "World Ocean Atlas",
                WATER,
                {
                    "TEMP": named("sea_water_temperature", "degrees_celsius"),
                    "SALT": named("sea_water_salinity", "1e-3"),
                    "ZAXLEVITR": named("depth", "meters", positive="down"),
                },
                None,
            ),
            ("ECCO", WATER, {"ZAXLEVITR": named("depth", "m", positive="up")}, "ZAXLEVITR"),
            ("MITgcm", WATER, {"ZAXLEVITR": {"units": "m", "positive": "down"}}, "ZAXLEVITR"),
            ("GMT 4", RELIEF, {"ETOPO20Y": {"units": "user_y_unit"}}, None),
            ("ERA5", WINDS, {"UWND": grib, "VWND": grib}, None),
            ("MERRA-2", AIR, {"AIRT": named("2-meter_air_temperature", "degC")}, None),
        ):
            with self.subTest(source):
                variables = load(name)
                for key, attributes in changes.items():
                    variables[key].attributes = attributes
                if flipped:
                    variables[flipped].values = -variables[flipped].values
                self.assert_serial_digest(self.run_with(name, variables))

    def test_axes_in_any_order_and_direction(self):
        water = load(WATER)
        for axis in water["TEMP"].axes:
            reverse(water, axis)
        water["TEMP"] = Variable(water["TEMP"].axes[::-1], water["TEMP"].values.T)
        water["SALT"] = Variable(["time", *water["SALT"].axes], water["SALT"].values[np.newaxis])
        self.assert_serial_digest(self.run_with(WATER, water))

    def test_longitudes_that_start_anywhere(self):
        winds = load(WINDS)
        winds["FNOCX"].values = (winds["FNOCX"].values + 180) % 360 - 180
        self.assert_serial_digest(self.run_with(WINDS, winds))
        reorder(winds, "FNOCX", np.argsort(winds["FNOCX"].values))
        self.assert_serial_digest(self.run_with(WINDS, winds))

    def test_a_year_from_july_in_any_calendar(self):
        air = load(AIR)
        reorder(air, "TIME", (np.arange(12) + 6) % 12)
        for calendar, units in (
            ("standard", "hours since 1-1-1 00:00:0.0"),
            ("proleptic_gregorian", "seconds since 1970-01-01T12:00:00"),
            ("noleap", "days since 1850-03-01"),
            ("360_day", "days since 1850-01-01"),
        ):
            with self.subTest(calendar):
                date = type(netCDF4.num2date(0, units, calendar))
                firsts = [date(2003 + month // 12, month % 12 + 1, 1) for month in range(6, 18)]
                times = np.float64(netCDF4.date2num(firsts, units, calendar))
                air["TIME"] = Variable(["TIME"], times, {"units": units, "calendar": calendar})
                self.assert_serial_digest(self.run_with(AIR, air))

    def test_what_cannot_be_read_is_named(self):
        plain = load(AIR)
        air = plain["AIRT"]
        for change, cause in (
            ({"AIRT": replace(air, attributes={"units": "W m-2"})}, "AIRT is in 'W m-2'"),
            ({"AIRT": Variable(air.axes, air.values + 273.15)}, "Check its units"),
            ({"AIRT": replace(air, values=np.nan_to_num(air.values, nan=-999))}, "the value -999"),
            ({"TIME": Variable(["TIME"], np.arange(12.0), {"units": "days since 2001-1-1"})}, "month apart"),
        ):
            with self.subTest(cause):
                self.assert_refused(self.run_with(AIR, plain | change), AIR, cause)
