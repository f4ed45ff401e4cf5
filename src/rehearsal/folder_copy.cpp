#include "rehearsal/folder_copy.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <functional>
#include <vector>

#include "config/config.h"
#include "config/units.h"
#include "job/rehearsal.h"

namespace fdsm::rehearsal {
namespace {

namespace fs = std::filesystem;

/// Folders come before what they hold.
std::vector<fs::directory_entry> entries_of(const fs::path& folder, const fs::path& spared) {
  std::vector<fs::directory_entry> entries;
  for (fs::recursive_directory_iterator entry{folder}; entry != end(entry); ++entry) {
    if (entry->path() == spared || belongs_to_fdsm(*entry)) {
      entry.disable_recursion_pending();
    } else {
      entries.push_back(*entry);
    }
  }
  return entries;
}

/// A link that leads back into the folder must lead into its copy.
fs::path target_in_copy(const fs::path& link, const fs::path& folder) {
  fs::path target = fs::read_symlink(link);
  std::error_code loops;
  const fs::path end = fs::weakly_canonical(link.parent_path() / target, loops);
  const bool stays = target.is_relative() && *target.begin() != "..";
  return !stays && job::lies_within(end, folder) ? end.lexically_relative(link.parent_path()) : target;
}

void copy_entries(const std::vector<fs::directory_entry>& entries, const fs::path& folder, const fs::path& to,
                  const std::function<fs::path(const fs::path&)>& target_of) {
  fs::create_directories(to);
  for (const fs::directory_entry& entry : entries) {
    const fs::path copy = to / entry.path().lexically_relative(folder);
    if (entry.is_symlink()) {
      fs::create_symlink(target_of(entry), copy);
    } else if (entry.is_directory()) {
      fs::create_directory(copy);
    } else if (entry.is_regular_file()) {
      fs::copy_file(entry, copy);
      fs::last_write_time(copy, entry.last_write_time());
    } else if (entry.is_fifo()) {
      ::mkfifo(copy.c_str(), 0600);
    }
  }
}

void link_surroundings(const fs::path& folder, const fs::path& root) {
  for (fs::path inner = folder; inner.has_relative_path(); inner = inner.parent_path()) {
    std::error_code ignored;  // A folder above may be unreadable, and the way to the copy exists.
    for (fs::directory_iterator entry{inner.parent_path(), ignored}; entry != end(entry);
         entry.increment(ignored))
      fs::create_symlink(*entry, root / entry->path().relative_path(), ignored);
  }
}

tl::unexpected<Error> fail_to_copy(const fs::filesystem_error& error, const fs::path& folder) {
  return fail_errno("cannot copy " + (error.path1().empty() ? folder : error.path1()).string(),
                    error.code().value());
}

}  // namespace

bool belongs_to_fdsm(const fs::path& path) {
  const std::string name = path.filename();
  return name.find(name.starts_with('.') ? ".fdsm" : ".fdsm-") != std::string::npos ||
         (fs::is_directory(fs::symlink_status(path)) && ClusterFolder{path}.holds_cluster());
}

Result<> copy_working_folder(const fs::path& folder, const fs::path& root, const fs::path& spared,
                             std::uint64_t most_bytes) try {
  if (belongs_to_fdsm(folder)) return fail("the working folder is a cluster's; rehearse in another");
  const std::vector<fs::directory_entry> entries = entries_of(folder, spared);
  std::uint64_t bytes = 0;
  for (const fs::directory_entry& entry : entries)
    bytes += !entry.is_symlink() && entry.is_regular_file() ? entry.file_size() : 0;
  if (bytes > most_bytes) {
    return fail(
        fmt::format("each run needs a copy of {}, which holds more than {}. Rehearse in a folder that has "
                    "links to large inputs, or raise --copy-limit",
                    folder.string(), format_size(most_bytes)));
  }
  copy_entries(entries, folder, root / folder.relative_path(),
               [&](const fs::path& link) { return target_in_copy(link, folder); });
  link_surroundings(folder, root);
  return {};
} catch (const fs::filesystem_error& error) {
  return fail_to_copy(error, folder);
}

Result<> copy_again(const fs::path& root, const fs::path& to) try {
  // No link is followed, since one to the surroundings may lead to a mount that does not answer.
  copy_entries({fs::recursive_directory_iterator{root}, {}}, root, to,
               [](const fs::path& link) { return fs::read_symlink(link); });
  return {};
} catch (const fs::filesystem_error& error) {
  return fail_to_copy(error, root);
}

}  // namespace fdsm::rehearsal
