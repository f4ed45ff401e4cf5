// Which files near a job are read or written on this machine. The kernel does not say by whom.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "system/fd.h"

namespace fdsm::launch {

class FolderWatch {
 public:
  struct Event {
    std::string path;
    bool written = false;
    bool opened = true;  ///< Otherwise it is used through a descriptor from before the watch.
  };

  /// Watches the working folder, the files and folders that the command's arguments name, and two levels
  /// below, as well as `more_files`, which are open already.
  FolderWatch(const std::vector<std::string>& command, const std::vector<std::string>& more_files);

  /// Since the last call.
  [[nodiscard]] std::vector<Event> take_events();
  /// The same, and then as read the files that were opened and are still mapped, of which nothing tells.
  [[nodiscard]] std::vector<Event> take_last_events();

 private:
  struct Place {
    std::filesystem::path path;
    unsigned depth = 0;
  };

  void add(const Place& place, std::deque<Place>& more);

  Fd notices_;
  std::map<int, std::set<std::filesystem::path>> watched_;  ///< Links give a place several names.
  std::map<std::string, bool> only_opened_;                 ///< False once it has been read or written.
  std::set<std::string> opened_;
  std::size_t entries_seen_ = 0;
};

}  // namespace fdsm::launch
