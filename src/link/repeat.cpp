#include "link/repeat.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// After each pause in which the peer has answered nothing.
constexpr std::size_t repeats_on_trial = 4;

}  // namespace

void Repeat::answered() {
  quiet_since_ = context_->now;
  pause_ = least_;
  allowed_ = 0;
}

void Repeat::bypassed() {
  pause_ = least_;
  allowed_ += 2;
}

bool Repeat::due(Time sent_at, bool passed) {
  const Time now = context_->now;
  if (now - sent_at < least_) return false;
  if (passed || sent_at < reached_ || planted("repeated-by-the-clock")) return true;
  if (allowed_ == 0 || sent_at >= quiet_since_) {
    if (now - std::max(quiet_since_, sent_at) < pause_) return false;
    quiet_since_ = now;
    pause_ = std::max(least_, std::min({2 * pause_, 8 * least_, context_->timing.lease * 2 / 3}));
    allowed_ = std::max(allowed_, repeats_on_trial);
  }
  --allowed_;
  return true;
}

bool Reminders::admit(const Context& context, const Links& links, NodeId peer, Duration period) {
  const bool prompt = links.grace(peer) == Duration{} && !links.silent(links.peer(peer));
  if (prompt || peer == context.self.node || planted("reminded-by-the-clock")) return late_.erase(peer), true;
  Late& late = late_.try_emplace(peer, Late{{context, period}, context.now}).first->second;
  if (links.answered_since(peer, late.sent_at + Duration{1})) late = {{context, period}, context.now};
  if (late.sent_at != context.now && !late.repeat.due(late.sent_at)) return false;
  late.sent_at = context.now;
  return true;
}

}  // namespace fdsm
