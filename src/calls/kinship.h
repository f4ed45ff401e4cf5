// Which handles belong to one process of the machine. The core knows each handle as a process of its own, but
// stores, locks and fencing are promised to them together. Also which processes descend from which.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <map>
#include <set>
#include <variant>

#include "core/forebears.h"
#include "core/types.h"

namespace fdsm {

class Kinship {
 public:
  using Handles = boost::container::small_vector<ProcessId, 4>;
  /// A process's name, or a handle. A name means the same while its process has no handle.
  using Identity = std::variant<std::uint64_t, ProcessId>;
  using Identities = boost::container::small_vector<Identity, 4>;

  /// An exec changes the name, and leaves the `pid`, which is zero if it is not known.
  void relate(ProcessId handle, std::uint64_t name, const Forebears& forebears, int pid) {
    if (!names_.emplace(handle, name).second) return;
    if (pid != 0) {
      pids_.emplace(handle, pid);
      images_[pid].insert(name);
    }
    handles_[name].push_back(handle);
    if (forebears.count != 0) forebears_.emplace(handle, forebears);
  }

  void forget(ProcessId handle) {
    forebears_.erase(handle);
    pids_.erase(handle);
    exited_.erase(handle);
    const auto named = names_.extract(handle);
    if (named.empty()) return;
    Handles& handles = handles_.at(named.mapped());
    handles.erase(std::ranges::find(handles, handle));
    if (handles.empty()) handles_.erase(named.mapped());
  }

  /// It may be another process's from now on. Gives the names that it had.
  std::set<std::uint64_t> forget_pid(int pid, bool exited) {
    for (const auto& [handle, its_pid] : pids_) {
      if (exited && its_pid == pid) exited_.insert(handle);
    }
    if (exited) std::erase_if(pids_, [pid](const auto& entry) { return entry.second == pid; });
    auto names = images_.extract(pid);
    return names.empty() ? std::set<std::uint64_t>{} : std::move(names.mapped());
  }

  /// The handles of fdsm's own commands are not.
  [[nodiscard]] bool is_programs(ProcessId handle) const { return names_.contains(handle); }

  /// Itself among them.
  [[nodiscard]] Handles of(ProcessId handle) const {
    const auto named = names_.find(handle);
    return named == names_.end() ? Handles{handle} : handles_.at(named->second);
  }

  /// The handle, and its process's names before and after any exec.
  [[nodiscard]] Identities identities(ProcessId handle) const {
    Identities all{Identity{handle}};
    const auto pid = pids_.find(handle);
    if (const auto images = pid == pids_.end() ? images_.end() : images_.find(pid->second);
        images != images_.end())
      all.insert(all.end(), images->second.begin(), images->second.end());
    if (const auto named = names_.find(handle); named != names_.end() && !includes(all, named->second))
      all.emplace_back(named->second);
    return all;
  }
  [[nodiscard]] static bool includes(const Identities& all, const Identity& one) {
    return std::ranges::find(all, one) != all.end();
  }

  /// Its own process and all that it descends from, whether or not they are attached.
  [[nodiscard]] Identities answerable_for(ProcessId handle) const {
    const auto named = names_.find(handle);
    Identities all{named == names_.end() ? Identity{handle} : Identity{named->second}};
    const auto forebears = forebears_.find(handle);
    if (forebears == forebears_.end()) return all;
    for (const std::uint64_t name : forebears->second.names) {
      if (name != 0) all.emplace_back(name);
    }
    if (forebears->second.all_known()) return all;
    for (const auto& [name, handles] : handles_) {
      if (!includes(all, name)) all.emplace_back(name);
    }
    return all;
  }

  /// Who that is will not call again once this handle is gone.
  [[nodiscard]] bool ends_with(const Identity& who, ProcessId handle) const {
    return std::holds_alternative<ProcessId>(who) ||
           (exited_.contains(handle) && includes(identities(handle), who));
  }

  [[nodiscard]] bool descends(ProcessId handle, ProcessId from) const {
    const auto forebears = forebears_.find(handle);
    return handle != from && forebears != forebears_.end() &&
           std::ranges::any_of(identities(from), [&](const Identity& who) {
             const auto* name = std::get_if<std::uint64_t>(&who);
             return name != nullptr && forebears->second.include(*name);
           });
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
  std::map<int, std::set<std::uint64_t>> images_;  ///< By pid. They outlast the handles.
  std::set<ProcessId> exited_;
};

}  // namespace fdsm
