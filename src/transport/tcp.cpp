#include "transport/tcp.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace fdsm::net {
namespace {

bool is_ip(const sockaddr* address) {
  return address != nullptr && (address->sa_family == AF_INET || address->sa_family == AF_INET6);
}

void put_ipv4_first(std::vector<Address>& addresses) {
  std::ranges::stable_partition(addresses,
                                [](const Address& address) { return address.family() == AF_INET; });
}

void switch_on(int socket, int level, int option) {
  const int on = 1;
  ::setsockopt(socket, level, option, &on, sizeof on);
}

}  // namespace

Address::Address(const sockaddr* address, std::uint16_t port) {
  storage_.ss_family = address->sa_family;
  std::memcpy(&storage_, address, size());
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  const std::uint16_t network_port = htons(port);
  std::memcpy(reinterpret_cast<char*>(&storage_) + offsetof(sockaddr_in, sin_port), &network_port,
              sizeof port);
}

std::optional<Address> Address::numeric(const std::string& text, std::uint16_t port) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(text.c_str(), nullptr, &hints, &found) != 0) return {};
  const Address address{found->ai_addr, port};
  ::freeaddrinfo(found);
  return address;
}

socklen_t Address::size() const { return family() == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6); }

bool Address::is_loopback() const {
  const std::string text = host();
  return text.starts_with("127.") || text == "::1";
}

std::string Address::host() const {
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(get(), size(), text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

struct Lookup::Request {
  std::string name;
  std::uint16_t port = 0;
  addrinfo hints{.ai_socktype = SOCK_STREAM};
  gaicb control{};
  int refused = 0;
};

Lookup::Lookup(const std::string& name, std::uint16_t port) : request_(new Request{name, port}) {
  gaicb* control = &request_->control;
  control->ar_name = request_->name.c_str();
  control->ar_request = &request_->hints;
  request_->refused = ::getaddrinfo_a(GAI_NOWAIT, &control, 1, nullptr);
}

Lookup::~Lookup() {
  // The C library's thread still writes to an unfinished request, and waiting for it could take a minute.
  if (!done()) {
    [[maybe_unused]] const Request* abandoned = request_.release();
  } else if (request_->control.ar_result != nullptr) {
    ::freeaddrinfo(request_->control.ar_result);
  }
}

bool Lookup::done() const {
  return request_->refused != 0 || ::gai_error(&request_->control) != EAI_INPROGRESS;
}

Result<std::vector<Address>> Lookup::get() const {
  const gaicb* control = &request_->control;
  while (!done()) ::gai_suspend(&control, 1, nullptr);
  const int status = request_->refused != 0 ? request_->refused : ::gai_error(&request_->control);
  if (status != 0)
    return fail(fmt::format("cannot find the address of {}: {}", request_->name, ::gai_strerror(status)));
  std::vector<Address> addresses;
  for (const addrinfo* entry = control->ar_result; entry != nullptr; entry = entry->ai_next) {
    if (is_ip(entry->ai_addr)) addresses.emplace_back(entry->ai_addr, request_->port);
  }
  if (addresses.empty()) return fail(request_->name + " has no IP address");
  put_ipv4_first(addresses);
  return addresses;
}

Result<Address> local_address(const std::string& text, std::uint16_t port) {
  if (auto address = Address::numeric(text, port)) return *address;
  std::vector<Address> addresses;
  if (ifaddrs* interfaces = nullptr; ::getifaddrs(&interfaces) == 0) {
    for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
      if (entry->ifa_name == text && is_ip(entry->ifa_addr)) addresses.emplace_back(entry->ifa_addr, port);
    }
    ::freeifaddrs(interfaces);
  }
  put_ipv4_first(addresses);
  if (!addresses.empty()) return addresses.front();
  return Lookup{text, port}.get().map([](const std::vector<Address>& found) { return found.front(); });
}

Result<Fd> listen_on(const Address& address, std::uint16_t port) {
  const Address place{address.get(), port};
  Fd socket = tcp_socket(place.family());
  if (socket) {
    switch_on(socket.get(), SOL_SOCKET, SO_REUSEADDR);
    if (::bind(socket.get(), place.get(), place.size()) == 0 && ::listen(socket.get(), SOMAXCONN) == 0)
      return socket;
  }
  const int cause = errno;
  const std::string what = fmt::format("cannot listen on {}:{}", place.host(), port);
  if (cause == EADDRINUSE) return fail(Error{what + ": the port is taken by another process", cause});
  if (cause == EADDRNOTAVAIL) return fail(Error{what + ": that is not an address of this machine", cause});
  return fail_errno(what, cause);
}

Result<Fd> bind_datagrams(const Address& address, std::uint16_t port) {
  const Address place{address.get(), port};
  Fd socket{::socket(place.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  if (!socket || ::bind(socket.get(), place.get(), place.size()) != 0)
    return fail_errno(fmt::format("cannot use UDP on {}:{}", place.host(), port));
  // The kernel's default holds about 250 datagrams, and every peer may send one at once.
  const int room = 1 << 20;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
  return socket;
}

Result<Fd> dial(const Address& target, const std::optional<Address>& source) {
  Fd socket = tcp_socket(target.family());
  if (!socket) return fail_errno("cannot make a socket");
  if (source && source->family() == target.family()) {
    // Leaving the port to connect() lets connections to different peers share one.
    switch_on(socket.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
    const Address from{source->get(), 0};
    if (::bind(socket.get(), from.get(), from.size()) != 0)
      return fail_errno("cannot send from " + from.host());
  }
  if (::connect(socket.get(), target.get(), target.size()) != 0 && errno != EINPROGRESS) {
    return fail_errno("cannot connect");
  }
  return socket;
}

std::size_t unacknowledged_bytes(int socket) {
  int bytes = 0;
  ::ioctl(socket, SIOCOUTQ, &bytes);
  return static_cast<std::size_t>(bytes);
}

std::size_t segment_size(int socket) {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  ::getsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &bytes, &size);
  return static_cast<std::size_t>(bytes);
}

std::string remote_host(int socket) {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  if (::getpeername(socket, address, &size) != 0 || !is_ip(address)) return "an unknown address";
  return Address{address, 0}.host();
}

}  // namespace fdsm::net
