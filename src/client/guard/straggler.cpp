#include "client/guard/straggler.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "system/clock.h"

namespace fdsm::straggler {
namespace {

using namespace std::chrono_literals;

constexpr Duration patience = 100ms;

/// A copy of a link's socket, with a byte in it. That stays there until the node has finished its change or
/// died, whatever becomes of the link.
struct Probe {
  explicit Probe(Fd copy) : socket(std::move(copy)) {}

  Fd socket;
  FileMark mark{socket.get()};
  KeptFromChildren only_here{socket.get()};
  unsigned depth = fork_depth();
};

constinit std::atomic<Probe*> left{nullptr};

bool leave_probe(const NodeLink& link) {
  Fd copy{::fcntl(link.socket(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1)};
  const std::array token{std::byte{}};
  if (!copy || ::send(copy.get(), token.data(), token.size(), MSG_DONTWAIT | MSG_NOSIGNAL) < 0) return false;
  left = new Probe{std::move(copy)};
  return true;
}

}  // namespace

void shut_out(const NodeLink& link) {
  const Time until = boot_time() + patience;
  link.channel().unmaps.reach.revoke([&] {
    pollfd node_ended{.fd = link.socket(), .events = POLLIN};
    return ::poll(&node_ended, 1, 1) <= 0 && (boot_time() < until || !leave_probe(link));
  });
}

Result<> outwait(const std::function<bool()>& in_time) {
  const Probe* const probe = left;
  // A child of fork has memory of its own.
  if (probe == nullptr || probe->depth != fork_depth()) return {};
  for (int unread = 0;; std::this_thread::sleep_for(1ms)) {
    if (!probe->mark.intact() || ::ioctl(probe->socket.get(), SIOCOUTQ, &unread) != 0)
      return fail("this process has closed a descriptor that the library kept from its last mapping");
    if (unread == 0) break;
    if (!in_time()) return fail("its last mapping's node is stalled");
  }
  delete left.exchange(nullptr);
  return {};
}

}  // namespace fdsm::straggler
