#include "client/output/file_bytes.h"

#define XXH_INLINE_ALL
#include <unistd.h>
#include <xxhash.h>

#include <cerrno>
#include <cstdio>
#include <tuple>

#include "system/files.h"

namespace fdsm {

std::string_view path_behind(int descriptor, PathRoom& room) {
  std::array<char, 40> link{};
  std::ignore = std::snprintf(link.data(), link.size(), "/proc/thread-self/fd/%d", descriptor);
  const ssize_t count = ::readlink(link.data(), room.data(), room.size());
  return {room.data(), count > 0 ? static_cast<std::size_t>(count) : 0};
}

std::filesystem::path path_behind(int descriptor) {
  PathRoom room;
  return path_behind(descriptor, room);
}

std::uint64_t digest_of_path(std::string_view path) { return XXH3_64bits(path.data(), path.size()); }

std::uint64_t this_boot() {
  static const std::uint64_t boot = digest_of_path(read_file("/proc/sys/kernel/random/boot_id").value_or(""));
  return boot;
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
