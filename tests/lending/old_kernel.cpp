// Preloaded, it refuses what Linux 6.4 added: to map a page of the file write-protected.
#include <dlfcn.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include <cerrno>
#include <cstdarg>

extern "C" int ioctl(int fd, unsigned long request, ...) {
  std::va_list rest;
  va_start(rest, request);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  if (request == UFFDIO_CONTINUE &&
      (static_cast<const uffdio_continue*>(argument)->mode & ~UFFDIO_CONTINUE_MODE_DONTWAKE) != 0) {
    errno = EINVAL;
    return -1;
  }
  return reinterpret_cast<decltype(&ioctl)>(::dlsym(RTLD_NEXT, "ioctl"))(fd, request, argument);
}
