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

Checked<void> check_not_loading(const Stamp& stamp) {
  return stamp.block == Block::loading ? check_open(stamp) : Checked<void>{};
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

template <typename Use>
std::invoke_result_t<Use, arrays::Directory&> between_loads(Connection& connection, bool in_job,
                                                            const Use& use) {
  if (in_job) {
    arrays::Directory directory = arrays::directory_behind(connection);
    return use(directory);
  }
  for (;;) {
    const auto before = Stamp::read({connection});
    ARRAYS_TRY(before);
    ARRAYS_TRY(check_not_loading(*before));
    arrays::Directory directory = directory_as_of(*before, connection);
    auto found = use(directory);
    if (!found && found.error().code != FDSM_INVALID && found.error().code != FDSM_NOT_FOUND) return found;
    const auto now = Stamp::read({connection});
    ARRAYS_TRY(now);
    ARRAYS_TRY(check_not_loading(*now));
    if (now->arrangement == before->arrangement) return found;
  }
}

}  // namespace

Checked<std::vector<arrays::Array>> list_between_loads(Connection& connection, bool in_job) {
  return between_loads(connection, in_job, [](arrays::Directory& directory) { return directory.list(); });
}

Checked<arrays::Premises> create_between_loads(Connection& connection, bool in_job, const Creation& create) {
  return between_loads(connection, in_job, create);
}

}  // namespace fdsm
