// Which handles belong to one process of the machine. The core knows each handle as a process of its own, but
// stores, locks and fencing are promised to them together.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <map>

#include "core/types.h"

namespace fdsm {

class Kinship {
 public:
  using Handles = boost::container::small_vector<ProcessId, 4>;

  void relate(ProcessId handle, std::uint64_t name) {
    if (names_.emplace(handle, name).second) handles_[name].push_back(handle);
  }

  void forget(ProcessId handle) {
    const auto named = names_.extract(handle);
    if (named.empty()) return;
    Handles& handles = handles_.at(named.mapped());
    handles.erase(std::ranges::find(handles, handle));
    if (handles.empty()) handles_.erase(named.mapped());
  }

  /// The handles of fdsm's own commands are not.
  [[nodiscard]] bool is_programs(ProcessId handle) const { return names_.contains(handle); }

  /// Itself among them.
  [[nodiscard]] Handles of(ProcessId handle) const {
    const auto named = names_.find(handle);
    return named == names_.end() ? Handles{handle} : handles_.at(named->second);
  }

 private:
  std::map<ProcessId, std::uint64_t> names_;
  std::map<std::uint64_t, Handles> handles_;
};

}  // namespace fdsm
