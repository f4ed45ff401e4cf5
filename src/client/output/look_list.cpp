#include "client/output/look_list.h"

#include <charconv>

#include "client/output/file_bytes.h"
#include "system/environment.h"

namespace fdsm {
namespace {

namespace fs = std::filesystem;

/// It names the work's archive, since a later run may not.
fs::path archive_note(const fs::path& folder, std::uint64_t work) {
  return folder / ("archive-" + std::to_string(work));
}

/// None if this host cannot tell.
std::optional<std::vector<std::uint64_t>> steps_in(const std::string& archive) {
  std::vector<std::uint64_t> steps;
  std::error_code error;
  for (fs::directory_iterator next{archive, error}; !error && next != end(next); next.increment(error)) {
    const std::string name = next->path().filename();
    if (name.starts_with("copy-"))
      std::from_chars(&name[name.rfind('-') + 1], name.data() + name.size(), steps.emplace_back());
  }
  return error && error.value() != ENOENT ? std::nullopt : std::optional{steps};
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
                                                        std::uint64_t cluster, const job::JobRecord& job) {
  std::string archive = read_own_file(archive_note(folder, work)).value_or("");
  if (const std::string_view given = environment_variable("FDSM_ARCHIVE"); !given.empty() && given != archive)
    FDSM_TRY(write_private_file(archive_note(folder, work), archive = given));
  // After the job's record, so that a copy which is no longer pinned is there.
  const auto archived = steps_in(archive);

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
  for (const std::uint64_t step : archived.value_or(std::vector<std::uint64_t>{}))
    steps.insert(last_up_to(&Look::step, step));
  std::erase_if(looks, [&](const Look& look) {
    // The cluster has erased such a work.
    if (look.work != work) return look.cluster == cluster && !is_own_file(archive_note(folder, look.work));
    const bool is_in_cluster =
        look.checkpoint != 0 && (look.checkpoint >= saved || look.checkpoint == pinned);
    return !is_in_cluster && archived && !steps.contains(look.step);
  });
  std::set<FileCopies::ListId> lists{head.last};
  for (const Look& look : looks) lists.insert(look.list);
  return lists;
}

}  // namespace fdsm
