// Whether the ranks of this host can have written a file. The kernel tells an ordinary user neither who did,
// nor which files a process has written. But it counts the pages of files that each process has made dirty.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "core/types.h"

namespace fdsm::launch {

class JobWrites {
 public:
  using FileTime = std::filesystem::file_time_type;
  /// Gives the children of ours that are ranks. Empty if they are not all ours.
  using Ranks = std::function<std::vector<int>()>;

  /// For before the ranks start.
  explicit JobWrites(Ranks ranks);

  /// Writes out the file's dirty pages, so that the next write to it counts. False if its file system may
  /// keep no count.
  [[nodiscard]] static bool prepare(const std::string& path);
  /// Call it often: a write is dated by the look that finds it.
  void look_if_due();
  void look();
  /// False only if neither the ranks nor their descendants have written to any file from then on.
  [[nodiscard]] bool possible_since(FileTime time);

 private:
  Ranks ranks_;
  std::uint64_t bytes_;
  FileTime last_write_ = FileTime::min();
  Time next_look_{};
};

}  // namespace fdsm::launch
