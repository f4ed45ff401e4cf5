#include "wire/greeting.h"

#include <fmt/format.h>

namespace fdsm::wire {

Result<> check_greeting(const Greeting& ours, const Greeting& theirs) {
  if (theirs.magic != ours.magic) return fail("it does not speak fdsm's protocol");
  if (theirs.version != ours.version || theirs.fingerprint != ours.fingerprint) {
    return fail(fmt::format(
        "it speaks protocol version {} ({:08x}), not {} ({:08x}); install the same fdsm on every host",
        theirs.version, theirs.fingerprint, ours.version, ours.fingerprint));
  }
  const auto asks = [](const Greeting& side) { return side.from == observer && side.cluster == any_cluster; };
  if (theirs.cluster != ours.cluster && !asks(ours) && !asks(theirs)) {
    return fail(fmt::format("it belongs to cluster {:016x}, not {:016x}", theirs.cluster, ours.cluster));
  }
  if (theirs.move != ours.move && !asks(ours) && !asks(theirs)) {
    return fail(
        "it belongs to a copy of this cluster, and one of the two has moved to other hosts since; if it does "
        "not, give every host the cluster.toml of the last move");
  }
  const auto differs = [](std::string_view what) {
    return fail(fmt::format("its cluster.toml has a different {}; give every host the same file", what));
  };
  if (theirs.pages != ours.pages) return differs("size");
  if (theirs.lease != ours.lease) return differs("lease");
  if (theirs.founders != ours.founders) return differs("number of founders");
  if (theirs.grouped != ours.grouped) return differs("value of `grouped`");
  if (theirs.durability != ours.durability) return differs("durability");
  if (theirs.to != ours.from || theirs.from != ours.to) return differs("host list");
  if (theirs.listed == ours.listed && theirs.addresses != ours.addresses)
    return fail(
        "its cluster.toml has another address for some node; give every host the same file, unless it is of "
        "a copy of this cluster");
  return {};
}

}  // namespace fdsm::wire
