#include "transport/shortcut.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "channel/handshake.h"

namespace fdsm::net {
namespace {

/// What a node's incoming rings may take together, unless each is down to its least.
constexpr std::size_t ring_budget = 4 << 20;
constexpr std::size_t least_ring = 32 << 10;
constexpr std::size_t largest_ring = 512 << 10;

/// The files that come with an offer, in order. Its bytes are the number of the rope.
enum OfferedFile : std::uint8_t { ring_file, bell_file, event_file, offered_files };

/// Calls bind() or connect() for a new socket. The name is abstract, so like a port it belongs to a network
/// namespace, and ends with its process.
Result<Fd> place_socket(const HostConfig& host, int (*place)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = fmt::format("fdsm:{}:{}", host.port, host.address)
                                 .copy(&address.sun_path[1], sizeof address.sun_path - 1);
  Fd socket{::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (!socket || place(socket.get(), reinterpret_cast<const sockaddr*>(&address),
                       static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + length)) != 0) {
    return fail_errno("cannot use a Unix socket");
  }
  return socket;
}

// The handshake does not cover the files, and another user could pass it on to a node that has the key.
Result<> check_user(int socket) {
  ucred other{};
  socklen_t size = sizeof other;
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &other, &size) == 0 && other.uid == ::geteuid())
    return {};
  return fail(Error{"it runs as another user", EPERM});
}

std::size_t size_of_file(const Fd& file) {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 ? static_cast<std::size_t>(status.st_size) : 0;
}

}  // namespace

Result<Fd> listen_for_shortcuts(const HostConfig& host) {
  auto socket = place_socket(host, ::bind);
  if (socket && ::listen(socket->get(), SOMAXCONN) != 0) return fail_errno("cannot listen on a Unix socket");
  return socket;
}

Result<Fd> dial_shortcut(const HostConfig& host) {
  auto socket = place_socket(host, ::connect);
  if (socket) FDSM_TRY(check_user(socket->get()));
  return socket;
}

std::size_t ring_size(std::size_t neighbours) {
  return std::clamp(ring_budget / std::max<std::size_t>(neighbours, 1) / page_size * page_size, least_ring,
                    largest_ring);
}

Result<std::unique_ptr<Shortcut>> Shortcut::create(std::size_t ring_bytes, Bell& bell,
                                                   Bell::Listener& listener) {
  auto file = create_memory_file("fdsm-ring", ring_bytes);
  FDSM_TRY(file);
  auto ring = Ring::map(file->get(), ring_bytes);
  FDSM_TRY(ring);
  const auto rope = bell.add(listener);
  FDSM_TRY(rope);
  return std::unique_ptr<Shortcut>{new Shortcut{std::move(*file), std::move(*ring), bell, *rope}};
}

Result<> Shortcut::offer(int socket) {
  FDSM_TRY(check_user(socket));
  const Fd file = std::move(file_);
  return send_with_files(socket, std::as_bytes(std::span{&own_rope_, 1}),
                         std::array{file.get(), bell_.file(), bell_.event()});
}

Result<> Shortcut::join(int socket) {
  std::uint32_t number = 0;
  auto offer = receive_with_files(socket, std::as_writable_bytes(std::span{&number, 1}));
  if (!offer && offer.error().code == EAGAIN) return {};
  FDSM_TRY(offer);
  if (offer->length == 0) return fail(Error{"it closed the connection", ECONNRESET});
  std::vector<Fd>& files = offer->files;
  if (offer->length != sizeof number || files.size() != offered_files ||
      size_of_file(files[bell_file]) != sizeof(Bell::Shared)) {
    return fail("its shared memory did not arrive");
  }
  auto ring = Ring::map(files[ring_file].get(), size_of_file(files[ring_file]));
  FDSM_TRY(ring);
  auto rope = Rope::tie(files[bell_file].get(), std::move(files[event_file]), number);
  FDSM_TRY(rope);
  out_ = std::move(*ring);
  rope_ = std::move(*rope);
  return {};
}

// NOLINTBEGIN(bugprone-unchecked-optional-access)
Result<std::size_t> Shortcut::write(wire::Bytes bytes) {
  static const bool MPF = getenv("MPF");
  if (MPF) rope_->warm(), out_->warm();
  auto count = out_->write(bytes);
  if (count && *count != 0) rope_->pull();
  return count;
}

void Shortcut::release(std::size_t count) {
  if (in_.release(count)) rope_->pull();
}
// NOLINTEND(bugprone-unchecked-optional-access)

}  // namespace fdsm::net
