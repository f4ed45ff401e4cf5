#include "client/output/file_bytes.h"

#include <unistd.h>

#include <cerrno>

namespace fdsm {

std::filesystem::path beside(const std::filesystem::path& path, const char* ending) {
  return path.parent_path() / ("." + path.filename().string() + ending);
}

std::filesystem::path path_behind(int descriptor) {
  std::error_code closed;
  return std::filesystem::read_symlink("/proc/thread-self/fd/" + std::to_string(descriptor), closed);
}

struct stat status_behind(int descriptor) {
  struct stat status{};
  ::fstat(descriptor, &status);
  return status;
}

std::uint64_t length_of(int descriptor) {
  return static_cast<std::uint64_t>(status_behind(descriptor).st_size);
}

std::optional<std::string> read_at(int descriptor, std::uint64_t at, std::uint64_t bytes) {
  std::string text(bytes, '\0');
  for (std::size_t done = 0; done < text.size();) {
    const ssize_t count = ::pread(descriptor, &text[done], text.size() - done, static_cast<off_t>(at + done));
    if (count < 0 && errno != EINTR) return std::nullopt;
    if (count == 0) text.resize(done);
    if (count > 0) done += static_cast<std::size_t>(count);
  }
  return text;
}

bool write_at(int descriptor, std::uint64_t at, std::string_view text) {
  for (std::size_t done = 0; done < text.size();) {
    const ssize_t count =
        ::pwrite(descriptor, &text[done], text.size() - done, static_cast<off_t>(at + done));
    if (count < 0 && errno != EINTR) return false;
    if (count > 0) done += static_cast<std::size_t>(count);
  }
  return true;
}

}  // namespace fdsm
