// Which processes of this node's ranks protect a variable or keep a file. A checkpoint takes only those of
// the process that calls it, so a restore would undo the others' steps that were saved.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/calls.h"

namespace fdsm {

/// For one attempt. A process goes by its own name, which outlasts its handles.
class Custody {
 public:
  void note(std::uint32_t rank, ProcessId handle, const call::Keeps& keeps) {
    keepers_[{rank, keeps.what}][keeps.process] = handle;
  }
  /// It undoes what programs did that have gone since.
  template <class HasGone>
  void note_restore(HasGone has_gone) {
    for (auto& [kept, processes] : keepers_)
      std::erase_if(processes, [&](const auto& process) { return has_gone(process.second); });
    std::erase_if(keepers_, [](const auto& kept) { return kept.second.empty(); });
  }
  /// Why that process must not take a checkpoint, if so.
  [[nodiscard]] std::optional<std::string> before_checkpoint(std::uint32_t rank, std::uint64_t process);

 private:
  std::map<std::pair<std::uint32_t, std::string>, std::map<std::uint64_t, ProcessId>> keepers_;
  std::set<std::uint64_t> checkpointers_;
};

}  // namespace fdsm
