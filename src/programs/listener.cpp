#include "programs/listener.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include "system/clock.h"
#include "system/unix_socket.h"

namespace fdsm {
namespace {

// Without descriptors to spare, the socket would be readable for ever.
constexpr Duration accept_pause = std::chrono::milliseconds{100};

Fd any_descriptor() { return Fd{::eventfd(0, EFD_CLOEXEC)}; }

}  // namespace

ProgramListener::~ProgramListener() {
  if (socket_) ::unlink(path_.c_str());
}

Result<> ProgramListener::open(const std::string& path) {
  const auto address = UnixAddress::of(path);
  FDSM_TRY(address);
  Fd socket{::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  ::unlink(path.c_str());
  // The file takes its mode from the socket, so it is never open to others.
  if (!socket || ::fchmod(socket.get(), 0600) != 0 ||
      ::bind(socket.get(), address->get(), address->size()) != 0 || ::listen(socket.get(), SOMAXCONN) != 0) {
    return fail_errno("cannot listen for programs at " + path);
  }
  path_ = path;
  socket_ = std::move(socket);
  spare_ = any_descriptor();
  return poller_.watch(socket_.get(), EPOLLIN, [this](std::uint32_t) { accept(); });
}

void ProgramListener::tend() {
  if (accept_again_ == never || boot_time() < accept_again_) return;
  accept_again_ = never;
  poller_.change(socket_.get(), EPOLLIN);
}

void ProgramListener::accept() {
  const auto next = [&] {
    return Fd{::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK)};
  };
  if (!spare_) spare_ = any_descriptor();
  Fd socket = next();
  // An attach has no timeout, and the programs that have the descriptors may stay for ever.
  if (!socket && (errno == EMFILE || errno == ENFILE) && spare_) {
    spare_.reset();
    spare_ = next();
    // This hangs up and keeps the number, which might never be free again.
    if (!spare_ || ::dup3(socket_.get(), spare_.get(), O_CLOEXEC) < 0) spare_ = any_descriptor();
    return warn_("turned a program away: this node has too many open files; raise its `ulimit -n`");
  }
  if (!socket) {
    if (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED) return;
    warn_(fail_errno("cannot accept a program").value().message);
    poller_.change(socket_.get(), 0);
    accept_again_ = boot_time() + accept_pause;
    return;
  }
  const Result<> admitted = admit_if_trusted(std::move(socket));
  if (!admitted && admitted.error().code != EPIPE)
    warn_("turned a program away: " + admitted.error().message);
}

Result<> ProgramListener::admit_if_trusted(Fd socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0)
    return fail_errno("it has no name");
  if (peer.uid != ::geteuid() && peer.uid != 0) return fail("it belongs to user " + std::to_string(peer.uid));
  return admit_(std::move(socket), peer.pid);
}

}  // namespace fdsm
