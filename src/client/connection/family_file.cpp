#include "client/connection/family_file.h"

#include "system/files.h"

namespace fdsm::family {
namespace {

namespace fs = std::filesystem;

struct flock byte_of(pid_t process) {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = process, .l_len = 1};
}

bool is_marked(int file, pid_t process) {
  auto byte = byte_of(process);
  return ::fcntl(file, F_OFD_GETLK, &byte) == 0 && byte.l_type != F_UNLCK && byte.l_pid == process;
}

/// `process` is a folder in /proc.
std::vector<fs::path> files_of(const fs::path& process) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator next{process / "fd", error}, end; !error && next != end;
       next.increment(error)) {
    if (std::error_code closed; fs::read_symlink(*next, closed).native().find(file_name) != std::string::npos)
      files.push_back(*next);
  }
  return files;
}

/// Zero if it has none.
pid_t parent_of(const fs::path& process) {
  constexpr std::string_view label = "\nPPid:";
  const std::string status = read_file(process / "status").value_or("");
  const std::size_t place = status.find(label);
  return place == std::string::npos ? 0 : std::stoi(status.substr(place + label.size()));
}

}  // namespace

void mark_as_member(int file) {
  const auto byte = byte_of(::getpid());
  ::fcntl(file, F_SETLK, &byte);
}

int kept_by_exec() {
  for (const fs::path& path : files_of("/proc/self")) {
    // The others are those that a node has just offered, and have their owners.
    const int file = std::stoi(path.filename());
    if (::fcntl(file, F_GETFD) == 0 && is_marked(file, ::getpid())) return file;
  }
  return -1;
}

Fd parents_file(pid_t eldest) {
  for (pid_t forebear = ::getppid(); forebear != 0;) {
    const fs::path process = "/proc/" + std::to_string(forebear);
    for (const fs::path& path : files_of(process)) {
      if (Fd file{::open(path.c_str(), O_RDWR | O_CLOEXEC)}; is_marked(file.get(), forebear)) return file;
    }
    if (forebear == eldest) break;
    forebear = parent_of(process);
  }
  return {};
}

}  // namespace fdsm::family
