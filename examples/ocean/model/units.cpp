#include "units.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <utility>

namespace ocean {
namespace {

struct Unit {
  Quantity quantity;
  std::string_view spellings;  // Plain, each between spaces.
  double scale = 1, offset = 0;
};

// UDUNITS would not do: it reads the "DEG C" of Ferret's files as degrees times coulombs.
constexpr std::array units{
    Unit{Quantity::height, " m meter meters metre metres "},
    Unit{Quantity::height, " cm centimeter centimeters centimetre centimetres ", 0.01},
    Unit{Quantity::height, " km kilometer kilometers kilometre kilometres ", 1000},
    Unit{Quantity::height, " ft foot feet ", 0.3048},
    Unit{Quantity::temperature, " c °c degc degreec degreesc celsius degreecelsius degreescelsius "},
    Unit{Quantity::temperature, " k °k degk degreek degreesk kelvin kelvins degreekelvin degreeskelvin ", 1,
         -273.15},
    Unit{Quantity::temperature, " f °f degf degreef degreesf fahrenheit degreefahrenheit degreesfahrenheit ",
         5.0 / 9, -160.0 / 9},
    Unit{Quantity::salinity, " ppt psu pss pss-78 pss78 1 1e-3 0001 g/kg gkg-1 gram/kilogram "},
    Unit{Quantity::salinity, " kg/kg kgkg-1 ", 1000},
    Unit{Quantity::speed, " m/s ms-1 m/sec meter/second meters/second metre/second metres/second "},
    Unit{Quantity::speed, " meterspersecond metrespersecond metersecond-1 "},
    Unit{Quantity::speed, " cm/s cms-1 cm/sec centimeter/s ", 0.01},
    Unit{Quantity::speed, " km/h kmh-1 km/hr ", 1 / 3.6},
    Unit{Quantity::speed, " knot knots kt kts kn ", 1852 / 3600.0},
};

struct Measure {
  const char* unit;  // The model's.
  double lowest, highest;
};

constexpr std::array measures{Measure{"m", -12'000, 9500}, Measure{"m", -12'000, 12'000},
                              Measure{"degC", -95, 65}, Measure{"psu", -1, 70}, Measure{"m/s", -120, 120}};

const Measure& measure(Quantity quantity) { return measures.at(static_cast<std::size_t>(quantity)); }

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
  const std::string named = file.text(variable_, "units"), plain = plain_spelling(named);
  if (!plain.empty()) {
    const Quantity like = quantity == Quantity::depth ? Quantity::height : quantity;
    const auto* unit = std::ranges::find_if(units, [&](const Unit& known) {
      return known.quantity == like && known.spellings.find(" " + plain + " ") != std::string_view::npos;
    });
    if (unit == units.end()) {
      file.refuse(fmt::format("{} is in '{}', which this program cannot convert to {}", variable_, named,
                              measure(quantity).unit));
    }
    scale_ = unit->scale;
    offset_ = unit->offset;
  }
  if (quantity == Quantity::height && plain_spelling(file.text(variable_, "positive")) == "down")
    scale_ = -scale_;
}

double Conversion::operator()(double value) const {
  const double converted = value * scale_ + offset_;
  const auto& [unit, lowest, highest] = measure(quantity_);
  if (converted < lowest || converted > highest) {
    file_.refuse(fmt::format(
        "{} has the value {:.6g} {}, outside {} to {}. Check its units, scale_factor and _FillValue",
        variable_, converted, unit, lowest, highest));
  }
  return converted;
}

}  // namespace ocean
