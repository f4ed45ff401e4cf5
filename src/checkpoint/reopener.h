// Does what a store, write or lock of this node waits for in the job record: it notes the job's first change,
// or ends a watch, or a checkpoint or restore that its own node may have left. See
// LocalWork::waits_for_record().
#pragma once

#include "checkpoint/procedure.h"

namespace fdsm {

class Reopener {
 public:
  explicit Reopener(CheckpointParts& parts)
      : parts_(parts), agent_(parts.context, parts.users, parts.record) {}

  void advance();

 private:
  Task end_watch();
  Task open_block();

  CheckpointParts& parts_;
  Context& context_ = parts_.context;
  Agent agent_;
  BlockState block_;  ///< As last heard, and since when.
  Time block_since_{};
};

}  // namespace fdsm
