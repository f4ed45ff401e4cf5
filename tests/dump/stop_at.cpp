// Preloaded, it stops a command with SIGSTOP at a chosen point:
//   STOP_AT_START when it reads the start of a file for the so-manyth time
//   STOP_AT_READ  when it reads the tenth MiB of a file for the so-manyth time
//   STOP_AT_WRITE when it writes a page or more to a file for the so-manyth time
//   STOP_AT_WAIT  when it sleeps or polls for an answer of its node for the so-manyth time
#include <dlfcn.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdarg>
#include <cstdlib>

namespace {

std::atomic<long> waits;

void count(std::atomic<long>& times, const char* variable) {
  const char* chosen = std::getenv(variable);
  if (chosen != nullptr && ++times == std::strtol(chosen, nullptr, 10)) std::raise(SIGSTOP);
}

}  // namespace

extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  static std::atomic<long> reads;
  static std::atomic<long> starts;
  if (offset == 0) count(starts, "STOP_AT_START");
  if (offset >> 20 == 9) count(reads, "STOP_AT_READ");
  return reinterpret_cast<decltype(&pread)>(::dlsym(RTLD_NEXT, "pread"))(fd, buf, nbytes, offset);
}

extern "C" ssize_t pwrite(int fd, const void* buf, size_t n, off_t offset) {
  static std::atomic<long> writes;
  if (n >= 4096) count(writes, "STOP_AT_WRITE");
  return reinterpret_cast<decltype(&pwrite)>(::dlsym(RTLD_NEXT, "pwrite"))(fd, buf, n, offset);
}

// On an idle machine a command polls. Outlasting its patience makes that one wait, and not hundreds.
extern "C" int sched_yield() noexcept {
  count(waits, "STOP_AT_WAIT");
  return ::usleep(1000);
}

extern "C" long syscall(long sysno, ...) {
  std::array<long, 6> words{};
  std::va_list rest;
  va_start(rest, sysno);
  for (long& word : words) word = va_arg(rest, long);
  va_end(rest);
  if (sysno == SYS_futex && static_cast<int>(words[1]) == FUTEX_WAIT) count(waits, "STOP_AT_WAIT");
  const auto next = reinterpret_cast<decltype(&syscall)>(::dlsym(RTLD_NEXT, "syscall"));
  return next(sysno, words[0], words[1], words[2], words[3], words[4], words[5]);
}
