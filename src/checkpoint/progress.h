// Whether an attempt has got anywhere since its restore, by one test for both kinds of checkpoint: the step
// or the bytes must differ. Bytes are compared with the restore's or the last checkpoint's, and count as the
// same where that cannot be done. So no job that only repeats itself passes for one that gets on.
#pragma once

#include <functional>

#include "core/context.h"

namespace fdsm {

class Progress {
 public:
  explicit Progress(Context& context) : context_(context) {}

  void begin() { state_ = {}; }
  void note_restore(std::uint64_t step, bool from_memory);
  /// The ranks have put their private state back, which stamps those pages of their tables anew.
  /// Only a synced checkpoint's restore asks which are `written`.
  void note_put_back(const std::function<std::vector<PageId>()>& written);
  /// A rank has added to its private state since, and nothing shows which pages that has stamped.
  void note_late_stamps();

  /// These two tell of this node's part of a checkpoint. A digest is zero if the portion has no pages.
  [[nodiscard]] bool differs_when_synced() const {
    return state_.last == Last::synced && context_.changed_block;
  }
  [[nodiscard]] bool differs_in_memory(std::uint64_t digest) const {
    return state_.last != Last::unknown && digest != state_.digest;
  }
  /// Whether the checkpoint of that step is new. It is if an earlier one of the attempt was.
  [[nodiscard]] bool judge(std::uint64_t step, bool differs_on_any_node);
  /// The next is compared with this one.
  void note_synced();
  void note_in_memory(std::uint64_t digest);

 private:
  enum class Last : std::uint8_t { synced, in_memory, unknown };
  struct State {
    std::optional<std::uint64_t> restored_step;
    bool has_advanced = false;
    bool has_checkpointed = false;
    Last last = Last::synced;
    std::uint64_t digest = 0;
  };

  Context& context_;
  State state_;
};

}  // namespace fdsm
