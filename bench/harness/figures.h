#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "harness/histogram.h"

namespace fdsm::bench {

/// One line of key=value figures.
class Figures {
 public:
  template <class Value>
  Figures& add(std::string_view key, const Value& value) {
    line_ += fmt::format("{}{}={}", line_.empty() ? "" : " ", key, text(value));
    return *this;
  }

  /// Adds p50, p99, p99.9 and the maximum, of samples that each timed `batch` operations.
  Figures& add_waits(const Histogram& waits, double batch = 1);

  void print() const;

 private:
  static std::string text(double value);
  static std::string text(const auto& value) { return fmt::format("{}", value); }

  std::string line_;
};

/// The pairs in such a line. Words without "=" are skipped.
std::map<std::string, std::string, std::less<>> parse_figures(const std::string& line);

/// Zero when `whole` is.
double ratio(double part, double whole);
inline double ratio(auto part, auto whole) {
  return ratio(static_cast<double>(part), static_cast<double>(whole));
}

/// 1 when all shares are equal, and 1/n when one has everything.
double jain_index(std::span<const std::uint64_t> shares);
double busiest_to_median(std::span<const std::uint64_t> loads);

}  // namespace fdsm::bench
