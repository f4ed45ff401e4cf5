#include "client/creation.h"

#include "arrays/connected.h"
#include "arrays/stamp.h"

namespace fdsm {
namespace {

using arrays::Checked;
using arrays::Stamp;

Checked<void> check_open(const Stamp& stamp) {
  if (stamp.replacing()) return arrays::refuse(std::string{why_not(BlockUse::write, stamp.block)});
  return {};
}

/// A load that begins later raises the arrangement, and the node then refuses the claim.
arrays::Directory directory_as_of(const Stamp& stamp, Connection& connection) {
  arrays::ControlPages pages = arrays::pages_behind(connection, {}, stamp.arrangement);
  pages.modify = [&stamp, &connection, modify = std::move(pages.modify)](
                     std::uint64_t index, Operation claim) -> Checked<std::uint64_t> {
    ARRAYS_TRY(check_open(stamp));
    // A stamp's two pages are read side by side, so it can have a load's arrangement and miss the load.
    ARRAYS_TRY(Stamp::read({connection}).and_then(check_open));
    return modify(index, std::move(claim));
  };
  return arrays::Directory{std::move(pages)};
}

}  // namespace

Checked<arrays::Premises> create_between_loads(Connection& connection, bool in_job, const Creation& create) {
  if (in_job) {
    arrays::Directory directory = arrays::directory_behind(connection);
    return create(directory);
  }
  for (;;) {
    const auto before = Stamp::read({connection});
    ARRAYS_TRY(before);
    arrays::Directory directory = directory_as_of(*before, connection);
    auto made = create(directory);
    if (made || made.error().code != FDSM_INVALID) return made;
    const auto now = Stamp::read({connection});
    ARRAYS_TRY(now);
    if (now->arrangement == before->arrangement) return made;
  }
}

}  // namespace fdsm
