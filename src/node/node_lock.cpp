#include "node/node_lock.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <cstdlib>

#include "system/files.h"

namespace fdsm {
namespace {

constexpr const char* kept_lock_variable = "FDSM_KEPT_LOCK";

bool still_named(int file, const std::filesystem::path& path) {
  struct stat opened{};
  struct stat named{};
  return ::fstat(file, &opened) == 0 && ::stat(path.c_str(), &named) == 0 && opened.st_ino == named.st_ino;
}

/// Closing a second descriptor of the file would free a lock that an exec has kept.
Fd open_pid_file(const std::filesystem::path& path) {
  const char* const text = std::getenv(kept_lock_variable);
  const int kept = text == nullptr ? -1 : static_cast<int>(std::strtol(text, nullptr, 10));
  if (still_named(kept, path) && ::fcntl(kept, F_SETFD, FD_CLOEXEC) == 0) return Fd{kept};
  return Fd{::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
}

}  // namespace

Result<NodeLock> NodeLock::take(const ClusterFolder& folder, NodeId node) {
  FDSM_TRY(check_own_folder(folder.root));
  FDSM_TRY(make_private_folder(folder.node(node)));
  const std::filesystem::path path = folder.pid(node);
  while (true) {
    Fd file = open_pid_file(path);
    if (!file) return fail_errno("cannot open " + path.string());
    struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
    if (::fcntl(file.get(), F_SETLK, &lock) != 0) {
      if (errno != EAGAIN && errno != EACCES) return fail_to_lock(path);
      const int pid = running_pid(folder, node);
      return fail(Error{
          fmt::format("the folder {} is in use: node {} is already running {}", folder.node(node).string(),
                      raw(node), pid != 0 ? fmt::format("as process {}", pid) : "on another host"),
          EBUSY});
    }
    // The last holder may have removed the file between the open and the lock.
    if (!still_named(file.get(), path)) continue;
    const bool crashed = ::lseek(file.get(), 0, SEEK_END) > 0;
    const std::string text = fmt::format("{}\n", ::getpid());
    const auto size = static_cast<ssize_t>(text.size());
    if (::pwrite(file.get(), text.data(), text.size(), 0) != size || ::ftruncate(file.get(), size) != 0) {
      return fail_errno("cannot write " + path.string());
    }
    return NodeLock{folder, path, std::move(file), crashed};
  }
}

NodeLock::NodeLock(const ClusterFolder& folder, std::filesystem::path path, Fd file, bool follows_a_crash)
    : path_(std::move(path)),
      file_(std::move(file)),
      root_(::open(folder.root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)),
      follows_a_crash_(follows_a_crash) {
  // systemd-tmpfiles deletes old files under /var/tmp, as the key is in a long run. It spares a locked
  // folder.
  ::flock(root_.get(), LOCK_SH | LOCK_NB);
}

void NodeLock::keep_through_exec() {
  ::fcntl(file_.get(), F_SETFD, 0);
  ::setenv(kept_lock_variable, std::to_string(file_.release()).c_str(), 1);
}

NodeLock::~NodeLock() {
  if (file_ && still_named(file_.get(), path_)) ::unlink(path_.c_str());
}

}  // namespace fdsm
