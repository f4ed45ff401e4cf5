// Which handles belong to one process of the machine. The core knows each handle as a process of its own, but
// stores, locks and fencing are promised to them together. Also which processes descend from which.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <map>

#include "core/forebears.h"
#include "core/types.h"

namespace fdsm {

class Kinship {
 public:
  using Handles = boost::container::small_vector<ProcessId, 4>;

  /// An exec changes the name, and leaves the `pid`, which is zero if it is not known.
  void relate(ProcessId handle, std::uint64_t name, const Forebears& forebears, int pid) {
    if (!names_.emplace(handle, name).second) return;
    if (pid != 0) pids_.emplace(handle, pid);
    handles_[name].push_back(handle);
    if (forebears.count != 0) forebears_.emplace(handle, forebears);
  }

  void forget(ProcessId handle) {
    forebears_.erase(handle);
    pids_.erase(handle);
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

  [[nodiscard]] bool descends(ProcessId handle, ProcessId from) const {
    const auto forebears = forebears_.find(handle);
    const auto named = names_.find(from);
    return handle != from && forebears != forebears_.end() && named != names_.end() &&
           forebears->second.include(named->second);
  }

  /// The other is of a descendant, or of the same process, even before an exec.
  [[nodiscard]] bool answers_for(ProcessId handle, ProcessId other) const {
    const auto own = pids_.find(handle);
    const auto others = pids_.find(other);
    return descends(other, handle) ||
           (own != pids_.end() && others != pids_.end() && own->second == others->second);
  }

 private:
  std::map<ProcessId, std::uint64_t> names_;
  std::map<std::uint64_t, Handles> handles_;
  std::map<ProcessId, Forebears> forebears_;
  std::map<ProcessId, int> pids_;
};

}  // namespace fdsm
