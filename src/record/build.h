// What decides a job's bits beside its command and its inputs. Only ranks can tell, since a wrapper may
// choose their libraries.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

namespace fdsm::job {

struct Library {
  std::uint32_t name = 0;  ///< Both are digests.
  std::uint32_t code = 0;
  bool operator==(const Library&) const = default;
};

/// Further ones are not compared. So many fit in the record of 400 nodes, whatever else it has.
inline constexpr std::size_t most_libraries = 192;

struct Build {
  std::uint8_t processor = 0;  ///< The features by which libm chooses its code. Zero until a rank has said.
  std::vector<Library> libraries{};
  /// Only in a rank's own: modules that are newer than its process, as from a compiler that it runs. They
  /// conflict with nothing, and later attempts must find the last.
  std::vector<Library> made{};
  bool operator==(const Build&) const = default;

  /// Ranks need not load the same libraries, so one of an unknown name is no conflict.
  [[nodiscard]] bool conflicts_with(const Library& other) const {
    const auto known = std::ranges::find(libraries, other.name, &Library::name);
    return known != libraries.end() && known->code != other.code;
  }
  [[nodiscard]] bool conflicts_with(const Build& other) const {
    return (processor != 0 && processor != other.processor) ||
           std::ranges::any_of(other.libraries, [&](const Library& one) { return conflicts_with(one); });
  }
  /// Returns whether anything was new.
  bool take_in(const Build& other) {
    const std::vector<Library> before = libraries;
    for (const Library& one : other.libraries) {
      if (libraries.size() < most_libraries && std::ranges::count(libraries, one.name, &Library::name) == 0)
        libraries.push_back(one);
    }
    for (const Library& one : other.made) {
      const auto known = std::ranges::find(libraries, one.name, &Library::name);
      if (known != libraries.end()) {
        *known = one;
      } else if (libraries.size() < most_libraries / 2) {  // A job may make new names without end.
        libraries.push_back(one);
      }
    }
    return std::exchange(processor, other.processor) == 0 || libraries != before;
  }
};

}  // namespace fdsm::job
