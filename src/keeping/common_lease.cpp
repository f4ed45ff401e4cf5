#include "keeping/common_lease.h"

#include "core/planted.h"

namespace fdsm {
namespace {

bool same_session(const Promise& one, const Promise& other) {
  return (one.incarnation == other.incarnation && one.session == other.session) ||
         planted("common-lease-outlasts-session");
}

}  // namespace

bool CommonLease::join(const Seats& seats, bool listed, Time expiry) {
  const auto sound = [&](const Seat& seat) {
    const Promise promise = links_.promise(seat.node);
    const auto known = keepers_.find(seat.node);
    return promise.until > context_.now + context_.lease_over(2) &&
           (known == keepers_.end() || same_session(known->second.promise, promise));
  };
  if (expiry < expiry_ || !std::ranges::all_of(seats, sound)) return false;
  if (keepers_.empty()) expiry_ = expiry;
  for (const Seat& seat : seats) {
    Promise promise = links_.promise(seat.node);
    promise.until = std::min(promise.until, expiry);
    Keeper& keeper = keepers_.try_emplace(seat.node, Keeper{promise}).first->second;
    ++keeper.tenancies;
    keeper.listed += listed ? 1 : 0;
  }
  return true;
}

void CommonLease::leave(const Seats& seats, bool listed) {
  for (const Seat& seat : seats) {
    Keeper& keeper = keepers_.at(seat.node);
    keeper.listed -= listed ? 1 : 0;
    if (--keeper.tenancies == 0) keepers_.erase(seat.node);
  }
}

NodeBits CommonLease::failing_keepers() {
  const Time now = context_.now;
  NodeBits failing;
  if (expiry_ > now + context_.lease_over(2) && now - looked_at_ < context_.lease_over(3)) return failing;
  looked_at_ = now;
  for (auto& [node, keeper] : keepers_) {
    links_.keep_leased(node);
    const Promise promise = links_.promise(node);
    const bool same = same_session(keeper.promise, promise);
    if (same && links_.obtain_witness(node))
      keeper.promise.until = keeper.listed > 0 ? subscriptions_.rely_on(node) : promise.until;
    if (!same ||
        (keeper.promise.until <= now + context_.lease_over(2) && !planted("common-lease-keeps-the-silent")))
      failing.add(node);
  }
  return failing;
}

void CommonLease::extend() {
  if (looked_at_ != context_.now || keepers_.empty()) return;
  Time least = never;
  for (const auto& [node, keeper] : keepers_) least = std::min(least, keeper.promise.until);
  expiry_ = std::max(expiry_, least);
}

}  // namespace fdsm
