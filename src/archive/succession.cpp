#include "archive/succession.h"

#include <fmt/format.h>

#include "record/ancestry.h"

namespace fdsm::archive {

Result<std::optional<Copy>> find_predecessor(const Path& archive, const job::JobRecord& record,
                                             const std::function<void(std::uint64_t)>& progress) {
  auto copies = copies_in(archive);
  FDSM_TRY(copies);
  for (Copy& copy : *copies) {
    Result<> whole = copy.open();
    const job::JobRecord& its = copy.manifest.record;
    if (whole && job::descends_from(record, its)) return std::move(copy);
    // The job may have gone on from an earlier one for that reason.
    if (whole && its.lineage == record.lineage) whole = copy.verify(progress);
    if (!whole && is_damage(whole.error())) continue;
    if (!whole) return fail(copy.describe(whole.error()));
    return fail(Error{fmt::format("{} holds the copies of another job, up to step {} of `{}`",
                                  archive.string(), copy.step, its.command.get()),
                      EBUSY});
  }
  return std::nullopt;
}

Result<> note_outsiders_changes(const Claim& claim, Copy copy, const job::JobRecord& record) {
  job::JobRecord& its = copy.manifest.record;
  if (!job::descends_from(record, its) || !its.starts_from_checkpoint()) return {};
  const auto later = std::ranges::find(record.legs, its.legs.back().run_id, &job::Leg::run_id) + 1;
  if (std::none_of(later, record.legs.end(),
                   [](const job::Leg& leg) { return job::is_outsiders(leg.run_id); }))
    return {};
  its.block = {};
  its.contents = job::Contents::given_up;
  return claim.rewrite_manifest(copy);
}

}  // namespace fdsm::archive
