#include "launch/folder_watch.h"

#include <sys/inotify.h>

#include <algorithm>
#include <cstring>
#include <sstream>

#include "config/config.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

// The ranks wait while the folders are listed, and a user has only so many watches.
constexpr unsigned most_depth = 2;
constexpr std::size_t most_entries = 2000;
constexpr std::size_t most_places = 256;

constexpr std::uint32_t writes = IN_MODIFY | IN_CREATE | IN_MOVED_TO;
// A file that is only mapped gives no IN_ACCESS, and is closed only when it is unmapped.
constexpr std::uint32_t reads = IN_ACCESS | IN_CLOSE_NOWRITE;

/// Upgrading fdsm changes no job.
bool is_ours(const std::string& name) { return name == "fdsm" || name.starts_with("libfdsm"); }

/// Those of the files that a process of this machine has mapped, as far as we may see. A shared writable
/// mapping may be an output's, whose stores need not change the file's time, so it does not count.
std::vector<std::string> mapped_among(const std::vector<std::string>& files) {
  std::multimap<std::string, std::string> unseen;
  std::error_code error;
  for (const std::string& file : files) {
    if (const auto size = fs::file_size(file, error); !error && size != 0)
      unseen.emplace(fs::canonical(file, error), file);
  }
  std::vector<std::string> mapped;
  for (fs::directory_iterator process{"/proc", error};
       !error && !unseen.empty() && process != fs::directory_iterator{}; process.increment(error)) {
    std::istringstream maps{read_file(process->path() / "maps").value_or("")};
    for (std::string line; std::getline(maps, line);) {
      const std::size_t path = line.find('/');
      if (path == std::string::npos) continue;
      const std::string access = line.substr(line.find(' ') + 1, 4);  // Such as "rw-s".
      if (access.starts_with("rw") && access.ends_with('s')) continue;
      while (const auto file = unseen.extract(line.substr(path))) mapped.push_back(file.mapped());
    }
  }
  return mapped;
}

}  // namespace

FolderWatch::FolderWatch(const std::vector<std::string>& command, const std::vector<std::string>& more_files)
    : notices_(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK)) {
  std::deque<Place> places{{"."}};
  for (const std::string& file : more_files) {
    places.push_back({file});
    only_opened_[file] = true;
  }
  std::error_code ignored;
  for (const std::string& word : std::span{command}.subspan(1)) {
    const std::string name = fs::exists(word, ignored) ? word : word.substr(word.find('=') + 1);
    if (fs::exists(name, ignored)) places.push_back({name});
  }
  for (std::size_t count = 0; notices_ && !places.empty() && count < most_places; ++count, places.pop_front())
    add(places.front(), places);
}

void FolderWatch::add(const Place& place, std::deque<Place>& more) {
  std::error_code error;
  if (place.path != "." && ClusterFolder{place.path}.holds_cluster()) return;
  const int watch = ::inotify_add_watch(notices_.get(), place.path.c_str(), reads | writes | IN_OPEN);
  if (watch < 0 || !watched_[watch].insert(place.path).second) return;
  for (fs::directory_iterator entry{place.path, error}; !error && entry != fs::directory_iterator{};
       entry.increment(error)) {
    if (++entries_seen_ > most_entries) return;
    const std::string name = entry->path().filename();
    if (name.starts_with('.') || name == "__pycache__" || is_ours(name)) continue;
    // What is read through a link is reported in its target's folder.
    std::error_code ignored;
    if (entry->is_directory(ignored) ? place.depth < most_depth : entry->is_symlink(ignored))
      more.push_back({entry->path(), place.depth + 1});
  }
}

std::vector<FolderWatch::Event> FolderWatch::take_events() {
  std::vector<Event> events;
  std::array<char, 1 << 16> buffer{};
  // A program that writes all the time must not keep us here.
  for (int round = 0; round < 16; ++round) {
    const ssize_t count = ::read(notices_.get(), buffer.data(), buffer.size());
    if (count <= 0) break;
    inotify_event notice{};
    for (std::size_t at = 0; std::cmp_less(at, count); at += sizeof notice + notice.len) {
      std::memcpy(&notice, &buffer[at], sizeof notice);
      const auto place = watched_.find(notice.wd);
      if (place == watched_.end() || (notice.mask & IN_ISDIR) != 0 ||
          (notice.mask & (reads | writes | IN_OPEN)) == 0)
        continue;
      for (const fs::path& known_as : place->second) {
        const fs::path path = notice.len == 0 ? known_as : known_as / &buffer[at + sizeof notice];
        std::string name = path;
        if (name.starts_with("./")) name.erase(0, 2);
        if (is_ours(path.filename())) continue;
        bool& only_opened = only_opened_.try_emplace(name, true).first->second;
        if ((notice.mask & IN_OPEN) != 0) {
          opened_.insert(name);
          continue;
        }
        only_opened = false;
        events.push_back({name, (notice.mask & writes) != 0, opened_.contains(name)});
      }
    }
  }
  return events;
}

std::vector<FolderWatch::Event> FolderWatch::take_last_events() {
  std::vector<Event> events = take_events();
  std::vector<std::string> opened;
  for (const auto& [path, only_opened] : only_opened_) {
    if (only_opened) opened.push_back(path);
  }
  if (opened.empty()) return events;
  for (const std::string& path : mapped_among(opened))
    events.push_back({path, false, opened_.contains(path)});
  // Others may have been unmapped while we looked.
  for (Event& event : take_events()) {
    if (event.written || std::ranges::binary_search(opened, event.path)) events.push_back(std::move(event));
  }
  return events;
}

}  // namespace fdsm::launch
