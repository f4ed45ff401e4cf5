#include "keeping/group_commit.h"

namespace fdsm {

void GroupCommit::note(NodeId sender, const msg::Save& save) {
  if (save.background) {
    due_ = std::min(due_, context_.now + context_.lease_over(200));
    return;
  }
  if (save.beat == 0) return hurry();
  Regular& regular = regulars_[sender];
  if (regular.beat != save.beat) regular = {save.beat, save.beat - regular.beat};
  const bool more_to_come = std::ranges::any_of(
      regulars_, [&](const auto& other) { return other.second.beat + other.second.period == save.beat; });
  if (!more_to_come) return hurry();

  due_ = std::min(due_, context_.now + std::min(usual_sync_ * 3 / 2, context_.lease_over(200)));
}

bool GroupCommit::begin() {
  if (context_.now < due_) {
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
