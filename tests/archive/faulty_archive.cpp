// Preloaded, it spoils the calls that concern the folder $FAULTY_ARCHIVE, while a file of that name exists
// with one of these endings:
//   .full  writes fail with ENOSPC
//   .hung  no call returns
//   .slow  writes take a while
//   .unread  no read of a part's first pages returns
//   .deadly  a loader that reads pages is killed
//   .rot  one bit of a part's index changes once it is written
//   .words  a process waits before it prints the first line of that file, and makes one that ends in .waits
// The call that $KILL_AT counts kills its process, and a loader's launcher too.
#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>

namespace {

std::string file(const char* ending) {
  const char* archive = std::getenv("FAULTY_ARCHIVE");
  return archive != nullptr ? std::string{archive} + ending : "";
}

bool is(const char* ending) { return ::access(file(ending).c_str(), F_OK) == 0; }

bool reach(const std::string& path) {
  static std::atomic<long> calls;
  const char* archive = std::getenv("FAULTY_ARCHIVE");
  if (archive == nullptr || !path.starts_with(archive)) return false;
  if (const char* last = std::getenv("KILL_AT");
      last != nullptr && ++calls == std::strtol(last, nullptr, 10)) {
    if (std::getenv("FDSM_RANK") != nullptr) ::kill(::getppid(), SIGKILL);
    std::raise(SIGKILL);
  }
  while (is(".hung")) ::usleep(10'000);
  return true;
}

bool reach(int fd) {
  std::array<char, PATH_MAX> path{};
  return ::readlink(("/proc/self/fd/" + std::to_string(fd)).c_str(), path.data(), path.size() - 1) > 0 &&
         reach(path.data());
}

void await_leave_to_print(std::string_view text) {
  std::string words;
  if (!std::getline(std::ifstream{file(".words")}, words) || text.find(words) == std::string::npos) return;
  std::ofstream{file(".waits")} << ::getpid() << '\n';
  while (is(".words")) ::usleep(10'000);
}

template <class Function>
Function* next(Function* /*own*/, const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t pwrite(int fd, const void* from, size_t bytes, off_t at) {
  const bool ours = reach(fd);
  if (ours && is(".full")) return errno = ENOSPC, -1;
  if (ours && is(".slow")) ::usleep(20'000);
  if (ours && bytes % 48 == 0 && bytes % 4096 != 0 && at != 0 && is(".rot")) {
    std::string index{static_cast<const char*>(from), bytes};
    index[8] ^= 1;
    return next(pwrite, "pwrite")(fd, index.data(), bytes, at);
  }
  return next(pwrite, "pwrite")(fd, from, bytes, at);
}

ssize_t pread(int fd, void* to, size_t bytes, off_t at) {
  const bool ours = reach(fd);
  while (ours && at == 0 && bytes >= 4096 && is(".unread")) ::usleep(10'000);
  if (ours && is(".deadly") && std::getenv("FDSM_RANK") != nullptr && bytes > 4096) std::raise(SIGKILL);
  return next(pread, "pread")(fd, to, bytes, at);
}

size_t fwrite(const void* from, size_t size, size_t count, FILE* to) {
  await_leave_to_print({static_cast<const char*>(from), size * count});
  return next(fwrite, "fwrite")(from, size, count, to);
}

int fputs(const char* text, FILE* to) { return await_leave_to_print(text), next(fputs, "fputs")(text, to); }
int fsync(int fd) { return reach(fd), next(fsync, "fsync")(fd); }
int rename(const char* from, const char* to) noexcept {
  return reach(from), next(rename, "rename")(from, to);
}
int mkdir(const char* path, mode_t mode) noexcept { return reach(path), next(mkdir, "mkdir")(path, mode); }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
