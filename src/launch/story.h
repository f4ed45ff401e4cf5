// What the launcher tells its user.
#pragma once

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdio>

#include "core/types.h"
#include "system/local_time.h"
#include "system/text.h"

namespace fdsm::launch {

/// One line on standard error, with the time of day, so that the lines of several hosts can be merged.
template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  const auto now = std::chrono::system_clock::now();
  const auto milliseconds = now.time_since_epoch() / std::chrono::milliseconds{1} % 1000;
  const std::string line =
      fmt::format("fdsm: {:%T}.{:03} {}\n", local_time(std::chrono::system_clock::to_time_t(now)),
                  milliseconds, printable_lines(fmt::format(format, std::forward<Args>(args)...)));
  std::fputs(line.c_str(), stderr);
}

/// "1 rank", "2 ranks".
[[nodiscard]] inline std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

[[nodiscard]] inline double in_seconds(Duration duration) {
  return std::chrono::duration<double>{duration}.count();
}

/// "a, b, c and 7 more".
[[nodiscard]] inline std::string some_of(const std::vector<std::string>& names) {
  const std::size_t shown = std::min<std::size_t>(names.size(), 6);
  const std::string text = fmt::format("{}", fmt::join(names.data(), names.data() + shown, ", "));
  return shown == names.size() ? text : fmt::format("{} and {} more", text, names.size() - shown);
}

/// The same for nodes, hosts or ranks, each as `name_of` calls it.
[[nodiscard]] std::string some_of(const std::vector<NodeId>& ids, const auto& name_of) {
  std::vector<std::string> names;
  for (const NodeId id : ids) names.push_back(name_of(id));
  return some_of(names);
}

/// Under `join`, where each rank stands for a host.
[[nodiscard]] inline std::string name_of_rank(NodeId rank) { return fmt::format("rank {}", raw(rank)); }

/// "0-3, 7".
[[nodiscard]] inline std::string ranges_of(std::vector<unsigned> numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < numbers.size(); first = ++last) {
    while (last + 1 < numbers.size() && numbers[last + 1] == numbers[last] + 1) ++last;
    ranges.push_back(first == last ? fmt::to_string(numbers[first])
                                   : fmt::format("{}-{}", numbers[first], numbers[last]));
  }
  return ranges.empty() ? "none" : fmt::to_string(fmt::join(ranges, ", "));
}

}  // namespace fdsm::launch
