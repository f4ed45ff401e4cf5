#include "keeping/group_commit.h"

namespace fdsm {

void GroupCommit::note(NodeId sender, const msg::Save& save) {
  const Duration longest_hold = context_.lease_over(200);
  if (save.background) {
    due_ = std::min(due_, context_.now + longest_hold);
    return;
  }
  if (save.beat == 0) return hurry();
  Regular& regular = regulars_[sender];
  if (regular.beat != save.beat) regular = {save.beat, save.beat - regular.beat};
  const bool more_to_come = std::ranges::any_of(
      regulars_, [&](const auto& other) { return other.second.beat + other.second.period == save.beat; });
  const Duration patience = std::min(usual_sync_ * 3 / 2, longest_hold);
  if (more_to_come && save.beat != gathering_) {
    gathering_ = save.beat;
    gathering_since_ = context_.now;
  } else if (!more_to_come && std::exchange(gathering_, 0) == save.beat) {
    spread_ += (std::min(context_.now - gathering_since_, 2 * patience) - spread_) / 8;
  }
  // Where the last usually comes too late, the first would wait for nothing.
  if (!more_to_come || spread_ > patience) return hurry();
  due_ = std::min(due_, gathering_since_ + patience);
}

bool GroupCommit::begin() {
  // Saves leave with their rank's arrival. Any that is missing after the barrier was of an unchanged page.
  const bool all_in = gathering_ != 0 && gathering_ == context_.met;
  if (all_in) gathering_ = 0;
  if (!all_in && context_.now < due_) {
    context_.wake_at(due_);
    return false;
  }
  due_ = never;
  began_ = std::min(began_, context_.now);
  return true;
}

void GroupCommit::finished() {
  if (began_ != never) usual_sync_ += (context_.now - std::exchange(began_, never) - usual_sync_) / 8;
}

}  // namespace fdsm
