// Removes old copies. Only a copy that has just been read, and found whole, counts among those that stay.
#pragma once

#include "archive/board.h"
#include "archive/claim.h"

namespace fdsm::archive {

class Pruner {
 public:
  Pruner(const Post& post, std::size_t keep) : post_(post), keep_(keep) {}
  /// Calls off what it has left running.
  ~Pruner();
  Pruner(const Pruner&) = delete;
  Pruner& operator=(const Pruner&) = delete;

  /// Of the copies that have led to the record's checkpoint, removes all that are older than the newest
  /// `keep` whole ones, and names the damaged. That goes on in the background once `waits` is false. It does
  /// nothing with no claim, or if no pruning is due. True if it has just removed some, and is done.
  [[nodiscard]] bool prune(const std::shared_ptr<Claim>& claim, const job::JobRecord& record,
                           const std::function<bool()>& waits);

 private:
  struct Pass;

  /// True if no pass is left running.
  bool await_pass(const std::function<bool()>& waits);

  const Post& post_;
  const std::size_t keep_;
  std::shared_ptr<Pass> pass_;
  std::future<Result<>> outcome_;
};

/// Call it with each new copy. It may hang with the file system.
void note_pruning_due(const Path& archive);

}  // namespace fdsm::archive
