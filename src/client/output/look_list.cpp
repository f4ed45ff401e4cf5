#include "client/output/look_list.h"

#include "client/output/file_bytes.h"
#include "system/environment.h"

namespace fdsm {
namespace {

namespace fs = std::filesystem;

/// It is there if the work has ever had an archive, since a later run may not name that. It has the last run
/// that has found no list of the archive's steps.
fs::path archive_note(const fs::path& folder, std::uint64_t work) {
  return folder / ("archive-" + std::to_string(work));
}

}  // namespace

Result<LookList> LookList::read(const fs::path& folder) {
  const auto text = read_own_file(folder / "looks");
  if (!text) return text.error().code == ENOENT ? Result<LookList>{} : fail(text.error());
  const auto head = from_stored<Head>(*text);
  if (!head || head->format != Head{}.format) return {};
  LookList list{.head = *head};
  for (auto rest = std::string_view{*text}.substr(sizeof(Head)); const auto look = from_stored<Look>(rest);
       rest.remove_prefix(sizeof(Look)))
    list.looks.push_back(*look);
  return list;
}

Result<> LookList::write(const fs::path& folder) const {
  std::string text{stored(head)};
  for (const Look& look : looks) text.append(stored(look));
  if (read_own_file(folder / "looks") == text) return {};
  return make_private_folder(folder).and_then([&] { return write_private_file(folder / "looks", text); });
}

std::uint64_t LookList::add(const Look& look) {
  if (!looks.empty() && looks.back() == look) return head.serial;
  looks.push_back(look);
  return ++head.serial;
}

void LookList::note_restore(const Look& look) {
  for (Look& other : looks) {
    if (other.work == look.work && (other.cluster != look.cluster || other.checkpoint > look.checkpoint))
      other.checkpoint = 0;
  }
  add(look);
}

Result<std::set<FileCopies::ListId>> LookList::thin_out(const fs::path& folder, std::uint64_t work,
                                                        std::uint64_t cluster, const job::JobRecord& job,
                                                        job::ArchivedSteps archived) {
  const fs::path note = archive_note(folder, work);
  const bool has_archive = is_own_file(note) || !environment_variable("FDSM_ARCHIVE").empty();
  const std::string run = std::to_string(cluster) + " " + std::to_string(job.run);
  if (archived.lineage != work) archived = {};
  if (has_archive && (archived.lineage == 0 ? read_own_file(note) != run : !is_own_file(note))) {
    // The archive may have any of those so far.
    for (Look& look : looks) look.cluster = look.work == work ? 0 : look.cluster;
    FDSM_TRY(write(folder).and_then([&] { return write_private_file(note, run); }));
  }

  // A checkpoint at which no rank has kept the files has those of an earlier one.
  const auto last_up_to = [&](std::uint64_t Look::* field, std::uint64_t most) {
    std::uint64_t last = 0;
    for (const Look& look : looks)
      last = look.work == work && look.*field <= most ? std::max(last, look.*field) : last;
    return last;
  };
  const std::uint64_t saved = last_up_to(&Look::checkpoint, job.checkpoint);
  const std::uint64_t pinned = last_up_to(&Look::checkpoint, job.pinned.checkpoint);
  std::set<std::uint64_t> steps;
  for (const std::uint64_t step : archived.listed()) steps.insert(last_up_to(&Look::step, step));
  std::erase_if(looks, [&](const Look& look) {
    // The cluster has erased such a work.
    if (look.work != work) return look.cluster == cluster && !is_own_file(archive_note(folder, look.work));
    const bool is_in_cluster =
        look.checkpoint != 0 && (look.checkpoint >= saved || look.checkpoint == pinned);
    // Another cluster may have added copies since the list was made.
    const bool is_foreign = look.cluster != cluster && archived.run != job.run;
    const bool may_be_unlisted = archived.may_omit(look.step) ||
                                 (has_archive && (look.cluster == 0 ? archived.lineage == 0 : is_foreign));
    return !is_in_cluster && !may_be_unlisted && !steps.contains(look.step);
  });
  std::set<FileCopies::ListId> lists{head.last};
  for (const Look& look : looks) lists.insert(look.list);
  return lists;
}

}  // namespace fdsm
