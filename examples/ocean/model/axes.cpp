#include "axes.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <map>
#include <numeric>
#include <sstream>

#include "units.h"

namespace ocean {
namespace {

constexpr std::size_t max_axis_length = 20'000;
constexpr std::size_t months = 12;

enum class Kind : std::uint8_t { unknown, longitude, latitude, depth, time };

Kind kind_of(const NetcdfFile& file, const std::string& name) {
  static const std::map<std::string, Kind> signs{{"degreeseast", Kind::longitude},
                                                 {"degreeeast", Kind::longitude},
                                                 {"degreese", Kind::longitude},
                                                 {"degreee", Kind::longitude},
                                                 {"longitude", Kind::longitude},
                                                 {"lon", Kind::longitude},
                                                 {"x", Kind::longitude},
                                                 {"degreesnorth", Kind::latitude},
                                                 {"degreenorth", Kind::latitude},
                                                 {"degreesn", Kind::latitude},
                                                 {"degreen", Kind::latitude},
                                                 {"latitude", Kind::latitude},
                                                 {"lat", Kind::latitude},
                                                 {"y", Kind::latitude},
                                                 {"depth", Kind::depth},
                                                 {"z", Kind::depth},
                                                 {"up", Kind::depth},
                                                 {"down", Kind::depth},
                                                 {"time", Kind::time},
                                                 {"month", Kind::time},
                                                 {"t", Kind::time}};
  if (file.has(name)) {
    for (const char* attribute : {"units", "standard_name", "axis", "positive"}) {
      const std::string sign = plain_spelling(file.text(name, attribute));
      if (signs.contains(sign)) return signs.at(sign);
      if (sign.find("since") != std::string::npos) return Kind::time;
    }
  }
  const auto sign = signs.find(plain_spelling(name));
  return sign != signs.end() ? sign->second : Kind::unknown;
}

std::vector<double> read_points(const NetcdfFile& file, const NetcdfFile::Dimension& dimension,
                                Quantity quantity) {
  const auto& [name, length] = dimension;
  if (length < 2 || length > max_axis_length) {
    file.refuse(fmt::format("axis {} has {} points, and should have 2 to {}", name, length, max_axis_length));
  }
  const auto own = file.dimensions(name);
  if (own.size() != 1 || own[0].name != name)
    file.refuse(fmt::format("axis {} is not a list of points", name));
  std::vector<double> points = file.read(name);
  const Conversion convert(file, name, quantity);
  std::ranges::transform(points, points.begin(), convert);
  if (quantity != Quantity::depth) return points;
  const auto [least, most] = std::ranges::minmax(points);
  if (least < 0 && most > 0) file.refuse(fmt::format("axis {} has points above the sea", name));
  if (most - least <= static_cast<double>(length) && file.text(name, "units").empty())
    file.refuse(fmt::format(
        "axis {} has no units, and is too shallow for metres. Give it the levels' depths, with units", name));
  for (double& point : points) point = std::abs(point);
  return points;
}

Axis rising(const NetcdfFile& file, const std::string& name, std::size_t dimension,
            std::vector<double> points) {
  Axis axis{dimension, std::move(points), {}};
  axis.indices.resize(axis.points.size());
  std::iota(axis.indices.begin(), axis.indices.end(), 0);
  if (axis.points.front() > axis.points.back()) {
    std::ranges::reverse(axis.points);
    std::ranges::reverse(axis.indices);
  }
  if (std::ranges::adjacent_find(axis.points, [](double a, double b) { return !(a < b); }) !=
      axis.points.end())
    file.refuse(fmt::format("axis {} neither rises nor falls", name));
  return axis;
}

// Longitudes may start again part way along, as in 180 to 359 and then 0 to 179.
std::vector<double> unwrapped(std::vector<double> longitudes) {
  for (std::size_t n = 1; n < longitudes.size(); n++)
    longitudes[n] -= 360 * std::round((longitudes[n] - longitudes[n - 1]) / 360);
  return longitudes;
}

// Months since January of the year 0.
int month_after(std::chrono::year_month_day origin, double days, const std::string& calendar) {
  using namespace std::chrono;
  const auto count = [](year_month_day date) {
    return int{date.year()} * 12 + static_cast<int>(unsigned{date.month()}) - 1;
  };
  const auto later = [](year_month_day date, double span) {
    return year_month_day{sys_days{date} + std::chrono::days{static_cast<int>(std::floor(span))}};
  };
  if (calendar == "360day")
    return count(origin) + static_cast<int>(std::floor((unsigned{origin.day()} - 1 + days) / 30));
  const bool leap = calendar == "allleap" || calendar == "366day";
  if (leap || calendar == "noleap" || calendar == "365day") {
    const year like{leap ? 2000 : 2001};
    const double length = leap ? 366 : 365;
    days += static_cast<double>(
        (sys_days{like / origin.month() / origin.day()} - sys_days{like / 1 / 1}).count());
    const double years = std::floor(days / length);
    return (int{origin.year()} + static_cast<int>(years) - int{like}) * 12 +
           count(later(like / 1 / 1, days - years * length));
  }
  // The standard calendar is the Julian one until 1582, and reanalyses count from its year 1.
  const int century = int{origin.year()} / 100;
  const year_month_day date = later(origin, days);
  const bool reformed =
      origin.year() <= year{1582} && date.year() > year{1582} && calendar != "prolepticgregorian";
  const int shift = century - century / 4 - 2;
  return count(reformed ? later(origin, days + shift) : date);
}

// The month of each time, or nothing if the axis does not say.
std::vector<int> months_of(const NetcdfFile& file, const std::string& name) {
  static const std::map<std::string, double> days_in{
      {"second", 1 / 86400.0}, {"minute", 1 / 1440.0}, {"hour", 1 / 24.0}, {"day", 1}, {"month", 0}};
  if (!file.has(name)) return {};
  const std::string units = file.text(name, "units"), bounds = file.text(name, "bounds");
  std::istringstream words(units);
  std::string unit, since;
  if (!(words >> unit >> since) || plain_spelling(since) != "since") return {};
  unit = plain_spelling(unit);
  if (unit.ends_with('s')) unit.pop_back();
  int year = 0;
  unsigned month = 0, day = 0, hour = 0;
  char mark = 0;
  words >> year >> mark >> month >> mark >> day;
  const std::chrono::year_month_day origin{std::chrono::year{year}, std::chrono::month{month},
                                           std::chrono::day{day}};
  if (!words || !origin.ok() || !days_in.contains(unit))
    file.refuse(fmt::format("axis {} is in '{}', and should be like 'days since 1980-01-01'", name, units));
  words.ignore() >> hour;

  std::vector<double> times = file.read(name);
  // Some models date a month's mean at its end, which is the next month's first instant.
  const std::vector<double> ends = file.has(bounds) ? file.read(bounds) : std::vector<double>{};
  if (times.size() < months) file.refuse(fmt::format("axis {} is not a list of points", name));
  const std::string calendar = plain_spelling(file.text(name, "calendar"));
  std::vector<int> found;
  for (std::size_t n = 0; n < months; n++) {
    const double time =
        ends.size() == 2 * times.size() ? std::midpoint(ends[2 * n], ends[2 * n + 1]) : times[n];
    const double elapsed = unit == "month" ? time : time * days_in.at(unit) + hour / 24.0 + 1e-6;
    if (!(std::abs(elapsed) < 5e6)) file.refuse(fmt::format("axis {} has a time that is no date", name));
    found.push_back(unit == "month" ? year * 12 + static_cast<int>(month - 1 + std::floor(elapsed))
                                    : month_after(origin, elapsed, calendar));
  }
  return found;
}

Axis month_axis(const NetcdfFile& file, const NetcdfFile::Dimension& time, std::size_t dimension) {
  if (time.length < months)
    file.refuse(
        fmt::format("axis {} has {} times, and should have {} months", time.name, time.length, months));
  Axis axis{dimension, std::vector<double>(months), std::vector<std::size_t>(months)};
  std::iota(axis.points.begin(), axis.points.end(), 0);
  std::iota(axis.indices.begin(), axis.indices.end(), 0);
  const std::vector<int> dated = months_of(file, time.name);
  for (std::size_t n = 0; n < dated.size(); n++) {
    const int step = dated[1] - dated[0];
    if (std::abs(step) != 1 || dated[n] != dated[0] + static_cast<int>(n) * step)
      file.refuse(fmt::format("the times of axis {} are not a month apart", time.name));
    axis.indices[(dated[n] % 12 + 12) % 12] = n;
  }
  return axis;
}

}  // namespace

Axes::Axes(const NetcdfFile& file, const std::string& variable, Layers wanted) {
  const std::string mapping = file.text(variable, "grid_mapping");
  const std::string projection = file.has(mapping) ? file.text(mapping, "grid_mapping_name") : "";
  if (!projection.empty() && projection != "latitude_longitude")
    file.refuse(
        fmt::format("{} is on the grid '{}', and should be on 'latitude_longitude'", variable, projection));
  const auto dimensions = file.dimensions(variable);
  std::vector<Kind> needed{Kind::latitude, Kind::longitude};
  if (wanted != Layers::none)
    needed.insert(needed.begin(), wanted == Layers::months ? Kind::time : Kind::depth);

  std::map<Kind, std::size_t> found;
  std::vector<std::size_t> unknown;
  const auto count = std::ranges::count_if(dimensions, [](const auto& one) { return one.length != 1; });
  if (count != std::ssize(needed))
    file.refuse(fmt::format("{} has {} dimensions, and should have {}", variable, count, needed.size()));
  for (std::size_t n = 0; n < dimensions.size(); n++) {
    if (dimensions[n].length == 1) continue;
    const Kind kind = kind_of(file, dimensions[n].name);
    if (kind == Kind::unknown) {
      unknown.push_back(n);
    } else if (std::ranges::count(needed, kind) == 0 || !found.emplace(kind, n).second) {
      constexpr std::array layers{"", "months, ", "depth, "};
      file.refuse(fmt::format("{} has the axis {}, and should have only {}latitude and longitude", variable,
                              dimensions[n].name, layers.at(static_cast<std::size_t>(wanted))));
    }
  }
  // Axes that do not say what they are come in the customary order.
  auto next = unknown.begin();
  for (const Kind kind : needed) {
    if (!found.contains(kind)) found[kind] = *next++;
  }

  const std::size_t x = found[Kind::longitude], y = found[Kind::latitude], z = found[needed.front()];
  longitude =
      rising(file, dimensions[x].name, x, unwrapped(read_points(file, dimensions[x], Quantity::longitude)));
  latitude = rising(file, dimensions[y].name, y, read_points(file, dimensions[y], Quantity::latitude));
  if (latitude.points.front() < -90.01 || latitude.points.back() > 90.01)
    file.refuse(fmt::format("axis {} should be latitude, but goes beyond the poles", dimensions[y].name));
  if (wanted == Layers::months) layer = month_axis(file, dimensions[z], z);
  if (wanted == Layers::depths)
    layer = rising(file, dimensions[z].name, z, read_points(file, dimensions[z], Quantity::depth));
}

}  // namespace ocean
