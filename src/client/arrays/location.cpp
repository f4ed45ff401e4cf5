#include "client/arrays/location.h"

#include <thread>

#include "arrays/connected.h"
#include "client/arrays/array_locks.h"

namespace fdsm {

using arrays::Checked;
using arrays::Premises;
using arrays::Stamp;

Checked<bool> waited_for_opening(NodeLink& link, const Premises& premises, const Stamp& stamp) {
  if (stamp.opening != arrays::name_of(premises.array())) return false;
  ARRAYS_TRY(ArrayLocks{link}.keep_out_openings());
  // Its process may have died. The caller has changed nothing of its own yet.
  const auto ended = stamp.end_opening({link});
  if (!ended && ended.error().code == FDSM_UNKNOWN)
    return arrays::refuse("the wait for the array's rearrangement has ended early", FDSM_UNAVAILABLE);
  return ended.map([] { return true; });
}

// A restore goes shard by shard, so meanwhile the heading may be of one cut and the cells of another. It
// cannot begin before every rank has called it.
Checked<bool> waited_for_restore(const Premises& premises, const Stamp& stamp) {
  if (!premises.tiled() || !stamp.restoring) return false;
  if (stamp.job == Stamp::Job::none) {
    return arrays::refuse("a restore is under way or was cut short, so the tiles of " +
                              arrays::label_of(premises.array().name) +
                              " cannot be found until one has ended",
                          FDSM_UNAVAILABLE);
  }
  std::this_thread::sleep_for(std::chrono::milliseconds{10});
  return true;
}

Checked<Location> locate(NodeLink& link, std::string_view name, bool in_job) {
  const arrays::Reach reach{link};
  for (;;) {
    const auto stamp = Stamp::read(reach);
    ARRAYS_TRY(stamp);
    const auto premises = arrays::directory_behind(link).list().and_then(
        [&](const std::vector<arrays::Array>& all) { return Premises::find(name, all); });
    ARRAYS_TRY(premises);
    auto waited = waited_for_opening(link, *premises, *stamp);
    if (waited == false && !in_job) waited = waited_for_restore(*premises, *stamp);
    ARRAYS_TRY(waited);
    if (*waited) continue;

    Location location{*premises, premises->read_heading(reach), *stamp};
    if (!premises->tiled()) return location;
    if (!location.heading && location.heading.error().code != FDSM_INVALID) ARRAYS_TRY(location.heading);
    // An opening that has just made the array has told no node.
    const auto after = Stamp::read(reach);
    ARRAYS_TRY(after);
    if (after->arrangement == stamp->arrangement) return location;
  }
}

}  // namespace fdsm
