// The note of where a job last ran. Folders of one path on the hosts' own disks stand for one folder, so a
// run on other hosts replaces what the earlier ones still hold. The note outlasts the job, as those do.
#pragma once

#include "cluster/site.h"

namespace fdsm::launch {

struct LastRun {
  std::uint64_t cluster = 0;
  std::string hosts;
  bool operator==(const LastRun&) const = default;

  /// `notes` is the notes_folder(), and `job` is as in SiteOptions. With `surroundings` in its place, the
  /// note is of whichever command ran last.
  [[nodiscard]] static std::filesystem::path note(const std::filesystem::path& notes, std::uint64_t job,
                                                  const std::string& folder);
  [[nodiscard]] static std::optional<LastRun> read(const std::filesystem::path& note);
  [[nodiscard]] std::string text() const;
};

}  // namespace fdsm::launch
