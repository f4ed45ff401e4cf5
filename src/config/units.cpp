#include "config/units.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace fdsm {
namespace {

struct Unit {
  std::string_view name;
  std::uint64_t factor;
};

// Largest first.
constexpr std::array<Unit, 6> size_units{
    {{"P", 1ULL << 50}, {"T", 1ULL << 40}, {"G", 1ULL << 30}, {"M", 1ULL << 20}, {"K", 1ULL << 10}, {"", 1}}};
constexpr std::array<Unit, 7> duration_units{{{"h", 3'600'000'000'000},
                                              {"m", 60'000'000'000},
                                              {"s", 1'000'000'000},
                                              {"", 1'000'000'000},
                                              {"ms", 1'000'000},
                                              {"us", 1'000},
                                              {"ns", 1}}};

std::optional<std::uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (error != std::errc{} || !(number >= 0)) return {};
  std::string_view name{end, text.end()};
  if (name.starts_with(' ')) name.remove_prefix(1);
  for (const Unit& unit : units) {
    const double value = std::round(number * static_cast<double>(unit.factor));
    if (boost::iequals(name, unit.name) && value < 0x1p62) return static_cast<std::uint64_t>(value);
  }
  return {};
}

std::string format_quantity(std::uint64_t value, std::span<const Unit> units) {
  for (const Unit& unit : units) {
    if (value != 0 && value % unit.factor == 0) return fmt::format("{}{}", value / unit.factor, unit.name);
  }
  return "0";
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  std::string_view bare = text;
  bare.remove_suffix(boost::iends_with(text, "ib") ? 2 : boost::iends_with(text, "b") ? 1 : 0);
  if (const auto bytes = parse_quantity(bare, size_units)) return *bytes;
  return fail(fmt::format("\"{}\" is not a size; write it like 4096, 512M or 64G", text));
}

Result<Duration> parse_duration(std::string_view text) {
  if (const auto count = parse_quantity(text, duration_units)) return Duration{*count};
  return fail(fmt::format("\"{}\" is not a duration; write it like 1.5s, 200ms or 2m", text));
}

std::string format_size(std::uint64_t bytes) { return format_quantity(bytes, size_units); }

std::string format_duration(Duration duration) {
  return format_quantity(static_cast<std::uint64_t>(duration.count()), duration_units);
}

std::string approximate_size(double bytes) {
  for (const Unit& unit : size_units) {
    const double amount = bytes / static_cast<double>(unit.factor);
    if (unit.factor > 1 && amount >= 1) return fmt::format("{:.1f} {}iB", amount, unit.name);
  }
  return fmt::format("{:.0f} B", bytes);
}

}  // namespace fdsm
