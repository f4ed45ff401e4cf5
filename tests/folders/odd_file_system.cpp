// Preloaded, it makes every file system answer as another kind would:
//   ODD_TYPE      statfs gives that number
//   ODD_FOLDER    but only for paths that begin so
//   ODD_HOLDER    F_GETLK gives that pid, as Lustre does for a holder on another host
//   ODD_NO_LOCKS  fcntl locks fail, as on Lustre without `flock`
//   ODD_LOCK_HOST locks of whole files reach only processes with the same number, as with `localflock`
//   ODD_ALIGNMENT direct writes must be aligned to so many bytes
//   ODD_STALL     fdatasync waits while a file of that name exists
//   ODD_FROZEN    and so do rename and unlink, in ODD_FOLDER
//   ODD_SLOW      fdatasync takes a fifth of a second
//   ODD_SECTORS   block N of a FILE cannot be read while FILE.bad/N exists, which a write of all of it
//                 removes, unless it is a folder
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <string_view>

namespace {

bool is_odd(std::string_view path) {
  const char* folder = std::getenv("ODD_FOLDER");
  return folder == nullptr || path.starts_with(folder);
}

void wait_while_there(const char* variable) {
  const char* file = std::getenv(variable);
  while (file != nullptr && ::access(file, F_OK) == 0) ::usleep(10'000);
}

/// Empty unless the file can have bad sectors.
std::string marks_of(int fd) {
  if (std::getenv("ODD_SECTORS") == nullptr) return {};
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)).string() + ".bad/";
}

constexpr size_t sector = 4096;

}  // namespace

extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  const std::string marks = marks_of(fd);
  for (size_t block = offset / sector; !marks.empty() && block * sector < offset + nbytes; ++block) {
    if (::access((marks + std::to_string(block)).c_str(), F_OK) != 0) continue;
    errno = ENODATA;
    return -1;
  }
  return reinterpret_cast<decltype(&pread)>(::dlsym(RTLD_NEXT, "pread"))(fd, buf, nbytes, offset);
}

extern "C" int statfs(const char* file, struct statfs* buf) {
  const int result = reinterpret_cast<decltype(&statfs)>(::dlsym(RTLD_NEXT, "statfs"))(file, buf);
  if (!is_odd(file)) return result;
  if (const char* type = std::getenv("ODD_TYPE")) buf->f_type = std::strtol(type, nullptr, 10);
  return result;
}

extern "C" int fcntl(int fd, int cmd, ...) {
  std::va_list rest;
  va_start(rest, cmd);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  const bool locking = cmd == F_GETLK || cmd == F_SETLK || cmd == F_SETLKW || cmd == F_OFD_GETLK ||
                       cmd == F_OFD_SETLK || cmd == F_OFD_SETLKW;
  if (locking && std::getenv("ODD_NO_LOCKS") != nullptr) {
    errno = ENOSYS;
    return -1;
  }
  if (const char* host = std::getenv("ODD_LOCK_HOST"); host != nullptr && locking) {
    if (auto* lock = static_cast<struct flock*>(argument); lock->l_len == 0) {
      lock->l_start = 1000 + std::strtol(host, nullptr, 10);  // Past the bytes that have a meaning.
      lock->l_len = 1;
    }
  }
  const int result = reinterpret_cast<decltype(&fcntl)>(::dlsym(RTLD_NEXT, "fcntl"))(fd, cmd, argument);
  if (const char* holder = std::getenv("ODD_HOLDER"); holder != nullptr && cmd == F_GETLK)
    static_cast<struct flock*>(argument)->l_pid = static_cast<int>(std::strtol(holder, nullptr, 10));
  return result;
}

extern "C" int flock(int fd, int operation) {
  if (std::getenv("ODD_LOCK_HOST") != nullptr) return 0;
  return reinterpret_cast<int (*)(int, int)>(::dlsym(RTLD_NEXT, "flock"))(fd, operation);
}

extern "C" ssize_t pwrite(int fd, const void* buf, size_t n, off_t offset) {
  const char* alignment = std::getenv("ODD_ALIGNMENT");
  if (alignment != nullptr && (::fcntl(fd, F_GETFL) & O_DIRECT) != 0 &&
      (static_cast<size_t>(offset) | n) % std::strtoul(alignment, nullptr, 10) != 0) {
    errno = EINVAL;
    return -1;
  }
  const std::string marks = marks_of(fd);
  for (size_t block = (offset + sector - 1) / sector; !marks.empty() && block < (offset + n) / sector;
       ++block)
    ::unlink((marks + std::to_string(block)).c_str());
  return reinterpret_cast<decltype(&pwrite)>(::dlsym(RTLD_NEXT, "pwrite"))(fd, buf, n, offset);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int rename(const char* from, const char* to) noexcept {
  if (is_odd(from)) wait_while_there("ODD_FROZEN");
  return ::renameat(AT_FDCWD, from, AT_FDCWD, to);
}

extern "C" int unlink(const char* name) noexcept {
  if (is_odd(name)) wait_while_there("ODD_FROZEN");
  return ::unlinkat(AT_FDCWD, name, 0);
}

extern "C" int fdatasync(int fildes) {
  wait_while_there("ODD_STALL");
  if (std::getenv("ODD_SLOW") != nullptr) ::usleep(200'000);
  return reinterpret_cast<decltype(&fdatasync)>(::dlsym(RTLD_NEXT, "fdatasync"))(fildes);
}
