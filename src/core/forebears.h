// The processes that one descends from by fork. Their syncs answer for its stores.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace fdsm {

/// All zeros is none.
struct Forebears {
  std::array<std::uint64_t, 31> names{};
  std::uint64_t count = 0;

  void add(std::uint64_t name) { names[count++ % names.size()] = name; }
  [[nodiscard]] bool all_known() const { return count <= names.size(); }
  /// Once there are too many to remember, anyone may be among them.
  [[nodiscard]] bool include(std::uint64_t name) const {
    return !all_known() || std::ranges::count(names, name) != 0;
  }
};

}  // namespace fdsm
