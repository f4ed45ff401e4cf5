// Preloaded, it makes every file system answer as another kind would:
//   ODD_TYPE      statfs gives that number
//   ODD_HOLDER    F_GETLK gives that pid, as Lustre does for a holder on another host
//   ODD_NO_LOCKS  fcntl locks fail, as on Lustre without `flock`
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/statfs.h>

#include <cerrno>
#include <cstdarg>
#include <cstdlib>

extern "C" int statfs(const char* file, struct statfs* buf) {
  const int result = reinterpret_cast<decltype(&statfs)>(::dlsym(RTLD_NEXT, "statfs"))(file, buf);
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
  const int result = reinterpret_cast<decltype(&fcntl)>(::dlsym(RTLD_NEXT, "fcntl"))(fd, cmd, argument);
  if (const char* holder = std::getenv("ODD_HOLDER"); holder != nullptr && cmd == F_GETLK)
    static_cast<struct flock*>(argument)->l_pid = static_cast<int>(std::strtol(holder, nullptr, 10));
  return result;
}
