#include "paging/thread_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <string>

namespace fdsm {

ThreadFiles::ThreadFiles()
    : most_(static_cast<std::size_t>(std::clamp(::sysconf(_SC_OPEN_MAX) / 16, 2L, 1024L))) {}

std::string_view ThreadFiles::read(int pid, int thread, std::string_view name, std::span<char> buffer) {
  const std::tuple key{pid, thread, name};
  // Nothing tells of a thread's end, so most of them may be of no use.
  if (open_.size() >= most_ && !open_.contains(key)) open_.clear();
  Fd& file = open_[key];
  if (!file) {
    const std::string path =
        "/proc/" + std::to_string(pid) + "/task/" + std::to_string(thread) + "/" + std::string{name};
    file.reset(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
  const ssize_t length = ::pread(file.get(), buffer.data(), buffer.size(), 0);
  if (length > 0) return {buffer.data(), static_cast<std::size_t>(length)};
  open_.erase(key);
  return {};
}

void ThreadFiles::forget(int pid) {
  std::erase_if(open_, [&](const auto& entry) { return std::get<0>(entry.first) == pid; });
}

}  // namespace fdsm
