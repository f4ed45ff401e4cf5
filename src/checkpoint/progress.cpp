#include "checkpoint/progress.h"

namespace fdsm {

void Progress::note_restore(std::uint64_t step, bool from_memory) {
  note_synced();
  state_ = {.restored_step = step, .last = from_memory ? Last::unknown : Last::synced};
}

void Progress::note_put_back(const std::function<std::vector<PageId>()>& written) {
  if (state_.last != Last::synced) return;
  context_.changed_block = false;
  for (const PageId page : written()) context_.restamped.insert(page);
}

void Progress::note_late_stamps() {
  if (!state_.has_checkpointed) state_.last = Last::unknown;
}

bool Progress::judge(std::uint64_t step, bool differs_on_any_node) {
  state_.has_advanced =
      state_.has_advanced || differs_on_any_node || step != state_.restored_step.value_or(step);
  return state_.has_advanced;
}

void Progress::note_synced() {
  context_.changed_block = false;
  context_.restamped = {};
  state_.has_checkpointed = true;
  state_.last = Last::synced;
  state_.digest = 0;
}

void Progress::note_in_memory(std::uint64_t digest) {
  state_.has_checkpointed = true;
  state_.last = Last::in_memory;
  state_.digest = digest;
}

}  // namespace fdsm
