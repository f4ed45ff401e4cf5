#include "keeping/absentees.h"

#include "core/planted.h"

namespace fdsm {

void Absentees::add(Peer peer, std::uint32_t attempt) {
  Absentee& absentee = absentees_[peer];
  absentee.attempt = std::max(absentee.attempt, attempt);
}

void Absentees::on(Peer from, const msg::Left& left) {
  const auto entry = absentees_.find(from);
  if (entry != absentees_.end() && left.generation >= leave_.generation) entry->second.left = true;
}

bool Absentees::settle() {
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  bool settled = true;
  for (auto& [peer, absentee] : absentees_) {
    if (absentee.left || absentee.attempt <= context_.era.ended) continue;
    absentee.first_asked = std::min(absentee.first_asked, now);
    const Duration limit = (links_.silent(peer) ? timing.reply : timing.silence) + links_.grace(peer.node);
    // Its job's patience counts from when it fell silent, so what the keepers have waited is not waited
    // again.
    const Duration patience = links_.patience(peer.node);
    const bool waited_for = patience > links_.grace(peer.node) &&
                            std::max(links_.away_for(peer.node), now - absentee.first_asked) < patience;
    if (planted("absentee-not-asked") || (now - absentee.first_asked > limit && !waited_for)) {
      context_.learn({.ended = absentee.attempt});
      continue;
    }
    settled = false;
    if (now - absentee.asked < timing.tick) continue;
    absentee.asked = now;
    links_.keep_in_touch(peer.node);
    if (reminders_.admit(context_, links_, peer.node, timing.tick)) links_.post(peer.node, leave_);
  }
  return settled;
}

}  // namespace fdsm
