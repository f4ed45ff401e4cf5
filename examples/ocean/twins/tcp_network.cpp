#include "tcp_network.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>
#include <system_error>
#include <thread>

namespace ocean {
namespace {

constexpr std::chrono::milliseconds retry_pause{20};

[[noreturn]] void fail(const std::string& what, int error = errno) {
  throw std::system_error(error, std::generic_category(), what);
}

// The timeout bounds the calls that block: connecting, accepting and the greeting. Accepted sockets inherit
// it.
fdsm::Fd open_socket(int timeout_seconds) {
  fdsm::Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (socket.get() < 0) fail("cannot open a socket");
  const int on = 1;
  const timeval timeout{timeout_seconds, 0};
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
  return socket;
}

const std::string& host_of(const TcpOptions& options, int rank) {
  return options.hosts[rank * options.hosts.size() / options.ranks];
}

}  // namespace

TcpNetwork::TcpNetwork(const TcpOptions& options)
    : options_(options), listener_(open_socket(options.connect_seconds)), sockets_(options.ranks) {
  if (options.rank >= options.ranks) throw std::runtime_error("--rank must be less than --ranks");
  if (options.base_port + options.ranks > 65536)
    throw std::runtime_error("--port is too high for so many ranks");
  const sockaddr_in own = address(rank());
  if (bind(listener_.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0 ||
      listen(listener_.get(), SOMAXCONN) != 0) {
    fail("cannot listen as " + describe(rank()));
  }
}

std::string TcpNetwork::describe(int rank) const {
  return fmt::format("rank {} ({}:{})", rank, host_of(options_, rank), options_.base_port + rank);
}

sockaddr_in TcpNetwork::address(int rank) const {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const std::string port = std::to_string(options_.base_port + rank);
  if (const int error = getaddrinfo(host_of(options_, rank).c_str(), port.c_str(), &hints, &found)) {
    throw std::runtime_error(fmt::format("cannot find {}: {}", describe(rank), gai_strerror(error)));
  }
  sockaddr_in result{};
  std::memcpy(&result, found->ai_addr, sizeof result);
  freeaddrinfo(found);
  return result;
}

void TcpNetwork::connect_to(int peer) {
  const sockaddr_in to = address(peer);
  const Clock::time_point deadline = Clock::now() + std::chrono::seconds(options_.connect_seconds);
  while (sockets_[peer].get() < 0) {
    fdsm::Fd socket = open_socket(options_.connect_seconds);
    const std::uint32_t greeting = htonl(rank());
    if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0 &&
        send(socket.get(), &greeting, sizeof greeting, MSG_NOSIGNAL) == sizeof greeting) {
      sockets_[peer] = std::move(socket);
    } else if (Clock::now() > deadline) {
      fail("cannot reach " + describe(peer));
    } else {
      std::this_thread::sleep_for(retry_pause);
    }
  }
}

void TcpNetwork::accept_from(int peer) {
  while (sockets_[peer].get() < 0) {
    fdsm::Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (socket.get() < 0) fail("no call from " + describe(peer), errno == EAGAIN ? ETIMEDOUT : errno);
    std::uint32_t greeting = 0;
    if (recv(socket.get(), &greeting, sizeof greeting, MSG_WAITALL) != sizeof greeting) continue;
    const std::size_t caller = ntohl(greeting);
    if (caller < sockets_.size() && sockets_[caller].get() < 0) sockets_[caller] = std::move(socket);
  }
}

void TcpNetwork::move_bytes(Flow& flow) {
  auto& [peer, bytes] = flow.rest;
  const int socket = sockets_[peer].get();
  const ssize_t moved = flow.sending ? send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL)
                                     : recv(socket, bytes.data(), bytes.size(), MSG_DONTWAIT);
  if (moved > 0) {
    bytes = bytes.subspan(moved);
  } else if (moved == 0 || (errno != EAGAIN && errno != EINTR)) {
    fail("lost " + describe(peer), moved == 0 ? ECONNRESET : errno);
  }
}

void TcpNetwork::transfer(std::span<const Message> sends, std::span<const Message> receives) {
  const auto finished = [](const Flow& flow) { return flow.rest.bytes.empty(); };
  for (const Message& message : sends) flows_.push_back({message, true});
  for (const Message& message : receives) flows_.push_back({message, false});
  std::erase_if(flows_, finished);
  // The higher rank calls. Calling needs nothing from the peer but its listener, so with calls first nobody
  // waits in a circle.
  for (const Flow& flow : flows_) {
    if (flow.rest.peer < rank() && sockets_[flow.rest.peer].get() < 0) connect_to(flow.rest.peer);
  }
  for (const Flow& flow : flows_) accept_from(flow.rest.peer);

  const Clock::time_point sleep_at = Clock::now() + std::chrono::microseconds(options_.spin_microseconds);
  std::vector<pollfd> ready(flows_.size(), {.revents = POLLIN});
  while (!flows_.empty()) {
    for (std::size_t n = 0; n < flows_.size(); n++) {
      if (ready[n].revents != 0) move_bytes(flows_[n]);
    }
    std::erase_if(flows_, finished);
    if (flows_.empty()) break;
    ready.clear();
    for (const Flow& flow : flows_) {
      ready.push_back({sockets_[flow.rest.peer].get(), static_cast<short>(flow.sending ? POLLOUT : POLLIN)});
    }
    if (poll(ready.data(), ready.size(), Clock::now() < sleep_at ? 0 : -1) == 0) std::this_thread::yield();
  }
}

}  // namespace ocean
