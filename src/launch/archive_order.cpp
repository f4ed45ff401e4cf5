#include "launch/archive_order.h"

#include "launch/story.h"
#include "record/ancestry.h"

namespace fdsm::launch {
namespace {

using archive::Copy;

Result<Copy> find_origin(const ArchiveOptions& options) {
  auto copies = archive::copies_in(options.source);
  FDSM_TRY(copies);
  std::string trouble = fmt::format("the archive {} has no copy of step {}; `fdsm archive` lists them",
                                    options.source, options.from.value_or(0));
  for (Copy& copy : *copies) {
    if (copy.step != options.from) continue;
    const Result<> whole = copy.inspect();
    if (whole) return copy;
    trouble = copy.describe(whole.error());
  }
  return fail(trouble);
}

}  // namespace

ArchiveFindings look_into(const ArchiveOptions& options, const job::JobRecord& folder,
                          const std::function<void()>& progress) {
  ArchiveFindings found;
  if (options.from) found.origin = find_origin(options);
  if (options.folder.empty()) return found;
  found.in_reach = options.place().check_in_reach();
  const auto copies = archive::copies_in(options.folder);
  if (!copies) found.doubt = copies.error().message;
  for (Copy copy : copies.value_or(std::vector<Copy>{})) {
    Result<> whole = copy.inspect();
    const job::JobRecord& its = copy.manifest.record;
    if (whole && folder.has_checkpoint && folder.filling == 0 && folder.lineage == its.lineage &&
        !job::descends_from(folder, its))
      whole = copy.verify([&](std::uint64_t) { progress(); });
    if (whole) {
      found.newest = std::move(copy);
      return found;
    }
    // To go on from an earlier one would fork the job from a copy that may be sound.
    if (!archive::is_damage(whole.error())) {
      found.doubt = copy.describe(whole.error());
      return found;
    }
    found.damage.push_back(copy.describe(whole.error()));
  }
  if (!found.damage.empty())
    found.doubt = fmt::format("no copy in the archive {} can be loaded", options.folder);
  return found;
}

}  // namespace fdsm::launch
