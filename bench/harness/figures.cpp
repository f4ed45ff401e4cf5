#include "harness/figures.h"

#include <algorithm>
#include <sstream>
#include <vector>

#include "harness/failure.h"

namespace fdsm::bench {

Figures& Figures::add_waits(const Histogram& waits, double batch) {
  const double per_us = 1000 * batch;
  return add("p50_us", ratio(waits.quantile(0.5), per_us))
      .add("p99_us", ratio(waits.quantile(0.99), per_us))
      .add("p999_us", ratio(waits.quantile(0.999), per_us))
      .add("max_us", ratio(waits.longest, per_us));
}

void Figures::print() const {
  fmt::print("{}\n", line_);
  if (std::fflush(stdout) != 0) give_up("the output cannot be written");
}

std::string Figures::text(double value) {
  return value >= 1000 ? fmt::format("{:.0f}", value) : fmt::format("{:.4g}", value);
}

std::map<std::string, std::string, std::less<>> parse_figures(const std::string& line) {
  std::map<std::string, std::string, std::less<>> pairs;
  std::istringstream words{line};
  for (std::string word; words >> word;) {
    const auto sign = word.find('=');
    if (sign != std::string::npos) pairs[word.substr(0, sign)] = word.substr(sign + 1);
  }
  return pairs;
}

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

double jain_index(std::span<const std::uint64_t> shares) {
  double sum = 0;
  double squares = 0;
  for (const std::uint64_t share : shares) {
    const auto value = static_cast<double>(share);
    sum += value;
    squares += value * value;
  }
  return ratio(sum * sum, squares * static_cast<double>(shares.size()));
}

double busiest_to_median(std::span<const std::uint64_t> loads) {
  if (loads.empty()) return 0;
  std::vector<std::uint64_t> sorted(loads.begin(), loads.end());
  std::ranges::sort(sorted);
  return ratio(sorted.back(), sorted[sorted.size() / 2]);
}

}  // namespace fdsm::bench
