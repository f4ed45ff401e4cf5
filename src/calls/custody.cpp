#include "calls/custody.h"

#include <algorithm>

namespace fdsm {

std::optional<std::string> Custody::before_checkpoint(std::uint32_t rank, std::uint64_t process) {
  checkpointers_.insert(process);
  const auto takes_checkpoints = [&](const auto& keeper) { return checkpointers_.contains(keeper.first); };
  for (const auto& [kept, processes] : keepers_) {
    if (kept.first != rank || std::ranges::any_of(processes, takes_checkpoints)) continue;
    return "no checkpoint was taken: " + kept.second + " was given to fdsm by a process of rank " +
           std::to_string(rank) + " that takes no checkpoints; make that call in the one that does";
  }
  return std::nullopt;
}

}  // namespace fdsm
