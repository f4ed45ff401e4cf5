// Makes one copy at a time: pins the checkpoint, has the hosts' scribes write it, and publishes it.
#pragma once

#include "archive/aside.h"
#include "archive/board.h"
#include "archive/claim.h"
#include "archive/progress.h"
#include "archive/pruning.h"

namespace fdsm::archive {

struct Terms {
  Duration every{};
  Duration first_after{};
  std::uint32_t keep = 0;
  Writer writer;
  Path mount_note;      ///< See Place.
  Duration patience{};  ///< For a last copy that makes no progress.
  bool quiet = false;
};

class Copier {
 public:
  /// How long a copy of that checkpoint may go without progress. Zero calls it off.
  using Patience = std::function<Duration(std::uint32_t checkpoint)>;

  Copier(const Post& post, const Terms& terms, job::JobRecord record, std::shared_ptr<Claim> claim)
      : post_(post), terms_(terms), known_(std::move(record)), claim_(std::move(claim)) {}

  /// Of the record's checkpoint or a later one, by its launchers, unless the archive has it. The caller holds
  /// the archive's lock, and must detach afterwards. The error's code is ETIMEDOUT if the archive hangs.
  [[nodiscard]] Result<> copy(Connection& connection, const job::JobRecord& record, Task::Kind kind,
                              const Patience& patience);
  /// Only claims the archive. The caller does as for copy().
  [[nodiscard]] Result<> claim(Connection& connection, const Patience& patience);
  [[nodiscard]] bool has_claimed() const { return claim_ != nullptr; }
  /// And then tells the ranks which are left. See Pruner.
  void remove_old_copies(Line& line, const std::function<bool()>& waits);

 private:
  class Try;

  const Post& post_;
  const Terms& terms_;
  job::JobRecord known_;      ///< As it was last read.
  std::uint32_t copied_ = 0;  ///< The last checkpoint that this host has seen into the archive.
  std::shared_ptr<Claim> claim_;
  Pruner pruner_{post_, terms_.keep};
  Time hung_since_ = never;  ///< No call to the archive has returned since.
  job::NodeSet excused_;     ///< Hosts that have failed since the last copy.
};

}  // namespace fdsm::archive
