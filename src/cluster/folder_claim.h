// Keeps two allocations that share a cluster's folder from both running it. Nodes that run show themselves;
// a claim covers the time before, from when a command has read or moved the description.
#pragma once

#include <memory>

#include "config/config.h"
#include "system/files.h"

namespace fdsm::launch {

/// For the hosts that the description has after one move. All their commands share it.
class FolderClaim {
 public:
  /// Null if other hosts are starting the cluster. It has then waited until they should run, or have left,
  /// and the caller must look at the cluster again.
  [[nodiscard]] static Result<std::shared_ptr<FolderClaim>> announce(const ClusterFolder& folder,
                                                                     std::uint32_t move);
  FolderClaim(std::filesystem::path notice, std::string text, Fd lock)
      : notice_(std::move(notice)), text_(std::move(text)), lock_(std::move(lock)) {}
  ~FolderClaim();
  FolderClaim(const FolderClaim&) = delete;
  FolderClaim& operator=(const FolderClaim&) = delete;

  /// Before a move. False if another command holds its claim.
  [[nodiscard]] bool exclude_others() const;
  /// No move begins after this, and none is under way.
  void hold() const;

 private:
  std::filesystem::path notice_;
  std::string text_;
  Fd lock_;
};

}  // namespace fdsm::launch
