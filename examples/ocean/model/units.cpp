#include "units.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <map>
#include <optional>
#include <sstream>
#include <tuple>
#include <utility>

namespace ocean {
namespace {

enum class Dimension : std::uint8_t { length, temperature, salinity, speed, longitude, latitude };

struct Unit {
  Dimension dimension;
  std::string_view spellings;  // Plain, each between spaces.
  double scale = 1, offset = 0;
};

constexpr std::string_view degrees = " ° deg degree degrees decimaldegrees ";

// UDUNITS would not do: it reads the "DEG C" of Ferret's files as degrees times coulombs.
constexpr std::array units{
    Unit{Dimension::length, " m meter meters metre metres "},
    Unit{Dimension::length, " cm centimeter centimeters centimetre centimetres ", 0.01},
    Unit{Dimension::length, " km kilometer kilometers kilometre kilometres ", 1000},
    Unit{Dimension::length, " ft foot feet ", 0.3048},
    Unit{Dimension::temperature, " c °c degc degreec degreesc celsius degreecelsius degreescelsius "},
    Unit{Dimension::temperature, " k °k degk degreek degreesk kelvin kelvins degreekelvin degreeskelvin ", 1,
         -273.15},
    Unit{Dimension::temperature, " f °f degf degreef degreesf fahrenheit degreefahrenheit degreesfahrenheit ",
         5.0 / 9, -160.0 / 9},
    Unit{Dimension::salinity, " ppt psu pss pss-78 pss78 1 1e-3 0001 g/kg gkg-1 gram/kilogram "},
    Unit{Dimension::salinity, " kg/kg kgkg-1 ", 1000},
    Unit{Dimension::speed, " m/s ms-1 m/sec meter/second meters/second metre/second metres/second "},
    Unit{Dimension::speed, " meterspersecond metrespersecond metersecond-1 "},
    Unit{Dimension::speed, " cm/s cms-1 cm/sec centimeter/s ", 0.01},
    Unit{Dimension::speed, " km/h kmh-1 km/hr ", 1 / 3.6},
    Unit{Dimension::speed, " knot knots kt kts kn ", 1852 / 3600.0},
    Unit{Dimension::longitude, degrees},
    Unit{Dimension::longitude, " °e dege degreee degreese degeast degreeeast degreeseast user_x_unit "},
    Unit{Dimension::latitude, degrees},
    Unit{Dimension::latitude, " °n degn degreen degreesn degnorth degreenorth degreesnorth user_y_unit "},
};

// CF's standard names, their aliases, and what data centres write in their place, each between spaces.
constexpr std::string_view heights =
    " altitude bedrock_altitude ground_level_altitude surface_altitude height height_above_mean_sea_level "
    "height_above_reference_ellipsoid height_above_geopotential_datum elevation topography ";
constexpr std::string_view depths =
    " depth depth_below_geoid sea_floor_depth sea_floor_depth_below_geoid sea_floor_depth_below_sea_level "
    "sea_floor_depth_below_mean_sea_level sea_floor_depth_below_sea_surface "
    "sea_floor_depth_below_reference_ellipsoid sea_floor_depth_below_geopotential_datum ";

struct Measure {
  Dimension dimension;
  const char* unit;  // The model's.
  double lowest, highest;
  std::string_view names;           // The first is for messages.
  std::string_view opposite_names;  // Of the same, counted the other way.
  // The Earth's root mean square, if values in another unit could stay between the lowest and the highest.
  double least_size = 0, greatest_size = HUGE_VAL;
};

// In the order of Quantity.
constexpr std::array measures{
    Measure{Dimension::length, "m", -12'000, 9500, heights, depths, 2000, 6000},
    Measure{Dimension::length, "m", -12'000, 12'000, depths, heights},
    Measure{Dimension::temperature, "degC", -95, 65,
            " air_temperature surface_temperature 2-meter_air_temperature 10-meter_air_temperature ", ""},
    Measure{Dimension::temperature, "degC", -6, 65,
            " sea_water_temperature sea_water_potential_temperature sea_water_conservative_temperature "
            "temperature ",
            ""},
    Measure{Dimension::salinity, "psu", -1, 70,
            " sea_water_salinity sea_water_practical_salinity sea_water_absolute_salinity "
            "sea_water_reference_salinity sea_water_preformed_salinity sea_water_knudsen_salinity "
            "sea_water_cox_salinity salinity ",
            ""},
    Measure{Dimension::speed, "m/s", -120, 120, " eastward_wind x_wind 10-meter_eastward_wind ", "", 0, 7},
    Measure{Dimension::speed, "m/s", -120, 120, " northward_wind y_wind 10-meter_northward_wind ", "", 0,
            4.5},
    Measure{Dimension::longitude, "degrees_east", -HUGE_VAL, HUGE_VAL, " longitude lon ", ""},
    Measure{Dimension::latitude, "degrees_north", -HUGE_VAL, HUGE_VAL, " latitude lat ", ""},
};

const Measure& measure(Quantity quantity) { return measures.at(static_cast<std::size_t>(quantity)); }

bool lists(std::string_view list, const std::string& plain) {
  std::istringstream words{std::string{list}};
  for (std::string word; words >> word;) {
    if (plain_spelling(word) == plain) return true;
  }
  return false;
}

// Zero, or all nines, like -99.9.
bool looks_like_a_mark(double stored) {
  const std::string digits = fmt::format("{:.5g}", std::abs(stored));
  return std::abs(stored) < 1e-4 || digits.find_first_not_of("9.") == std::string::npos;
}

// Some thousands of the known values, from all over, and how often each came.
std::map<float, int> sample_of(std::span<const float> values) {
  constexpr std::size_t most = 16'384, prime = 1'000'000'007;
  std::map<float, int> counts;
  for (std::size_t n = 0; n < std::min(most, values.size()); n++) {
    if (const float value = values[n * prime % values.size()]; !std::isnan(value)) counts[value]++;
  }
  return counts;
}

// The two lowest of the different values, and the two highest, in rising order.
std::array<float, 4> ends_of(std::span<const float> values) {
  std::array ends{HUGE_VALF, HUGE_VALF, -HUGE_VALF, -HUGE_VALF};
  for (const float value : values) {
    if (value < ends[1] && value != ends[0]) std::tie(ends[0], ends[1]) = std::minmax({value, ends[0]});
    if (value > ends[2] && value != ends[3]) std::tie(ends[2], ends[3]) = std::minmax({value, ends[3]});
  }
  return ends;
}

}  // namespace

std::string plain_spelling(std::string_view text) {
  std::string plain;
  for (const unsigned char letter : text) {
    if (std::string_view(" _*^.").find(static_cast<char>(letter)) == std::string_view::npos)
      plain += static_cast<char>(std::tolower(letter));
  }
  return plain;
}

Conversion::Conversion(const NetcdfFile& file, std::string variable, Quantity quantity)
    : file_(file), variable_(std::move(variable)), quantity_(quantity) {
  read_unit();
  read_meaning();
}

void Conversion::read_unit() {
  const std::string named = file_.text(variable_, "units"), plain = plain_spelling(named);
  if (plain.empty()) return;
  const auto* unit = std::ranges::find_if(units, [&](const Unit& known) {
    return known.dimension == measure(quantity_).dimension && lists(known.spellings, plain);
  });
  if (unit == units.end()) {
    file_.refuse(fmt::format("{} is in '{}', which this program cannot convert to {}", variable_, named,
                             measure(quantity_).unit));
  }
  has_unit_ = true;
  scale_ = unit->scale;
  offset_ = unit->offset;
}

void Conversion::read_meaning() {
  const Measure& wanted = measure(quantity_);
  const std::string named = file_.text(variable_, "standard_name"), name = plain_spelling(named);
  std::optional<bool> opposite;
  // Files that were made from GRIB, as ERA5's are, write "unknown" for none.
  if (!name.empty() && name != "unknown") {
    opposite = lists(wanted.opposite_names, name);
    if (!*opposite && !lists(wanted.names, name)) {
      file_.refuse(fmt::format("{} has the standard name '{}', and should have one like '{}', or none",
                               variable_, named, wanted.names.substr(1, wanted.names.find(' ', 1) - 1)));
    }
  }
  // The spread of a quantity has that quantity's standard name.
  const std::string methods = file_.text(variable_, "cell_methods");
  if (lists(methods, "variance") || lists(methods, "standarddeviation"))
    file_.refuse(fmt::format("{} is a spread, by its cell_methods '{}'", variable_, methods));
  // The sea's levels lie below its surface whatever they say, and ECCO's are a "depth" that is positive "up".
  if (quantity_ != Quantity::height) return;
  const std::string given = file_.text(variable_, "positive"), positive = plain_spelling(given);
  if (!positive.empty()) {
    if (positive != "up" && positive != "down")
      file_.refuse(fmt::format("{} has positive = '{}', which should be 'up' or 'down'", variable_, given));
    const bool reversed = positive == "down";
    if (opposite.value_or(reversed) != reversed) {
      file_.refuse(fmt::format("{} has the standard name '{}', which contradicts positive = '{}'", variable_,
                               named, given));
    }
    opposite = reversed;
  }
  if (opposite.value_or(false)) scale_ = -scale_;
}

// A mark lies far from all measured values, or looks like one and is far more common than any.
std::optional<float> Conversion::undeclared_mark(std::span<const float> values) const {
  const std::map<float, int> sample = sample_of(values);
  // A field that was made up has a few common values, far apart.
  const bool measured = sample.size() > 20;
  const auto [lowest, low, high, highest] = ends_of(values);
  for (const auto& [end, next] : {std::pair{lowest, low}, std::pair{highest, high}}) {
    const double apart = std::abs(end - next) / (high - low);
    const bool nines = looks_like_a_mark(stored(end)) && std::abs(stored(end)) > 90;
    if (measured && apart > (nines ? 0.02 : 0.5)) return end;
  }
  int commonest = 0;
  std::optional<std::pair<float, int>> mark;
  for (const auto& [value, count] : sample) {
    // Much land lies at sea level, and a wind that was made up may be calm.
    const bool zero_is_usual = quantity_ == Quantity::height || !measured;
    if (count < 10 || !looks_like_a_mark(stored(value)) || (value == 0 && zero_is_usual))
      commonest = std::max(commonest, count);
    else if (!mark || count > mark->second)
      mark = {value, count};
  }
  return mark && mark->second > 3 * commonest ? std::optional{mark->first} : std::nullopt;
}

void Conversion::check_whole(std::span<const float> values) const {
  if (const auto mark = undeclared_mark(values)) {
    file_.refuse(
        fmt::format("{0} has the value {1:.5g}, unlike its others. If that marks gaps, give it "
                    "missing_value = {1:.5g}",
                    variable_, stored(*mark)));
  }
  double sum = 0, squares = 0;
  for (const double value : values) {
    if (std::isnan(value)) continue;
    sum += value;
    squares += value * value;
  }
  const auto gaps = std::ranges::count_if(values, [](float value) { return std::isnan(value); });
  const auto known = std::ssize(values) - gaps;
  const double mean = sum / static_cast<double>(known);
  const double size = std::sqrt(squares / static_cast<double>(known));
  const Measure& wanted = measure(quantity_);
  if (!has_unit_ && size != 0 && (size < wanted.least_size || size > wanted.greatest_size)) {
    file_.refuse(
        fmt::format("{} has no units, and its values of about {:.2g} do not look like {}. Give it a "
                    "units attribute",
                    variable_, size, wanted.unit));
  }
  // The unit "1" may stand for parts per thousand, or for a fraction.
  if (quantity_ == Quantity::salinity && mean < 1)
    file_.refuse(fmt::format("{} has a mean of {:.3g} psu. If it is a fraction, give it the units kg/kg",
                             variable_, mean));
  if (quantity_ != Quantity::height) return;
  // Gaps are filled from their neighbours, which would flood the continents.
  if (gaps > std::ranges::count_if(values, [](float value) { return value >= 0; }))
    file_.refuse(variable_ + " has more gaps than land, so the gaps may be the land. Give that a height");
  // Files label a height as a depth too, and the reverse.
  if (mean > 0 && plain_spelling(file_.text(variable_, "positive")) != "up") {
    file_.refuse(variable_ +
                 " has little or no sea, so it may be upside down. Give a depth positive = 'down', "
                 "and a height positive = 'up'");
  }
}

double Conversion::operator()(double value) const {
  const double converted = value * scale_ + offset_;
  const Measure& wanted = measure(quantity_);
  if (converted < wanted.lowest || converted > wanted.highest) {
    file_.refuse(fmt::format(
        "{} has the value {:.6g} {}, outside {} to {}. Check its units, scale_factor and _FillValue",
        variable_, converted, wanted.unit, wanted.lowest, wanted.highest));
  }
  return converted;
}

}  // namespace ocean
