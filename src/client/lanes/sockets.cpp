// The lower name dials, and numbers its connections. Each number has its own keys and is taken once, so no
// nonce is used twice.
#include "client/lanes/sockets.h"

#include <bit>
#include <deque>
#include <list>

#include "client/lanes/own_socket.h"
#include "system/clock.h"
#include "wire/sealed_frame.h"

namespace fdsm {
namespace {

/// The program needs descriptors too.
constexpr std::size_t most_connections = 192;
constexpr std::size_t most_callers = 64;
/// So much is sent at once, so that the other end works on it while the rest is encrypted.
constexpr std::size_t full_frame = 64 << 10;
constexpr std::size_t least_read = 16 << 10;
constexpr Duration stall = std::chrono::milliseconds{10};
/// It doubles with each connection that brings nothing.
constexpr Duration first_redial = std::chrono::milliseconds{10};
constexpr Duration rarest_redial = std::chrono::seconds{30};
/// A lane on which more than this waits has failed.
constexpr std::size_t most_queued = std::size_t{256} << 20;

/// As it lies in a LaneAddress.
struct SocketWay {
  wire::Cipher::Secret secret{};
  Endpoint end;

  static constexpr std::size_t first_word = 2;
  static SocketWay of(const LaneAddress& address) {
    SocketWay way;
    std::memcpy(static_cast<void*>(&way), &address.way[first_word], sizeof way);
    return way;
  }
};
static_assert(sizeof(SocketWay) <= sizeof(LaneAddress::way) - 8 * SocketWay::first_word);

struct LaneHello {
  std::uint64_t name;
  std::uint64_t number;
  std::array<std::byte, wire::Cipher::tag_size> empty_frame;
};

std::unique_ptr<OwnSocket> own_stream(Fd socket) {
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  widen_window(socket.get());
  return std::make_unique<OwnSocket>(std::move(socket));
}

/// The C library's tcp_info ends before this field. Zero if there is no sample yet.
Duration least_round_trip(int socket) {
  constexpr std::size_t tcpi_min_rtt = 37;
  std::array<std::uint32_t, tcpi_min_rtt + 1> info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, info.data(), &size) != 0 || info.back() == UINT32_MAX)
    return {};
  return std::chrono::microseconds{info.back()};
}

bool is_just_busy() { return errno == EAGAIN || errno == EINTR; }

std::unique_ptr<wire::Cipher> cipher_for(const LaneAddress& from, const LaneAddress& to,
                                         std::uint64_t number) {
  wire::Cipher::Secret senders = SocketWay::of(from).secret;
  for (std::size_t at = 0; at < sizeof number; ++at)
    senders.at(at) ^= static_cast<std::byte>(number >> 8 * at);
  return std::make_unique<wire::Cipher>(senders, SocketWay::of(to).secret);
}

class SocketLane {
 public:
  SocketLane(const LaneAddress& own, const LaneAddress& other, bool possible)
      : own_(own), other_(other), possible_(possible), failed_(!possible) {
    if (possible && own.name < other.name) dial();
  }

  [[nodiscard]] std::uint64_t name() const { return other_.name; }
  [[nodiscard]] bool awaits_call() const { return possible_ && own_.name > other_.name && !socket_; }
  [[nodiscard]] bool sending() const { return sent_ < out_.size(); }
  [[nodiscard]] Sockets::Condition condition() const {
    return {socket_ ? number_ : 0, socket_ && messages_ != 0, round_trip_};
  }
  /// Nobody should wait for one that a firewall holds up, or whose other end has stopped.
  [[nodiscard]] bool draining() const { return sending() && boot_time() - moved_at_ < stall; }
  [[nodiscard]] pollfd wanted() const {
    return {.fd = socket_ ? socket_->fd() : -1,
            .events = static_cast<short>(POLLIN | (sending() ? POLLOUT : 0))};
  }

  void redial() {
    if (redial_at_ == never || boot_time() < redial_at_) return;
    ours_ = cipher_for(own_, other_, number_);
    theirs_ = cipher_for(other_, own_, number_);
    redial_pause_ = std::min(2 * redial_pause_, rarest_redial);
    dial();
  }

  void dial() {
    LaneHello hello{own_.name, number_++, {}};
    const SocketAddress from{Endpoint{SocketWay::of(own_).end.host}};
    const SocketAddress to{SocketWay::of(other_).end};
    Fd socket = tcp_socket(to.any.sa_family);
    const int on = 1;
    ::setsockopt(socket.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
    if (from.any.sa_family == to.any.sa_family && ::bind(socket.get(), &from.any, sizeof from) != 0)
      return fail();
    if ((::connect(socket.get(), &to.any, sizeof to) != 0 && errno != EINPROGRESS) ||
        !ours_->seal(hello.empty_frame.data()))
      return fail();
    use(own_stream(std::move(socket)));
    out_.append(&hello, sizeof hello);
  }

  void take_call(const LaneHello& hello, std::unique_ptr<OwnSocket> socket) {
    if (!awaits_call() || hello.number < number_) return;
    theirs_ = cipher_for(other_, own_, hello.number);
    if (!theirs_->open(hello.empty_frame, nullptr)) return;
    // What has been sent so far is sealed for the first.
    if (hello.number != 0) {
      fail();
      ours_ = cipher_for(own_, other_, hello.number);
    } else if (failed_) {
      return;
    }
    number_ = hello.number + 1;
    use(std::move(socket));
  }

  void add(wire::Bytes head, wire::Bytes body) {
    if (failed_) return;
    const std::size_t start = out_.size();
    if (start + head.size() + body.size() > most_queued || !wire::add_to_frame(out_, start, *ours_, head) ||
        (!body.empty() && !wire::add_to_frame(out_, start, *ours_, body)) ||
        !wire::seal_frame(out_, start, *ours_))
      return fail();
    if (out_.size() - sent_ >= full_frame) write();
  }

  void write() {
    if (!socket_ || !sending()) return;
    if (!socket_->intact()) return fail();
    const ssize_t count = ::send(socket_->fd(), out_.data() + sent_, out_.size() - sent_, MSG_NOSIGNAL);
    if (count < 0) return is_just_busy() ? void() : fail();
    sent_ += static_cast<std::size_t>(count);
    if (sent_ < out_.size()) return void(moved_at_ = boot_time());
    out_.clear(SIZE_MAX);
    sent_ = 0;
  }

  void read(Lanes::Lane self, std::vector<Sockets::Message>& messages) {
    if (!socket_ || !socket_->intact()) return fail();
    in_.drop_front(std::exchange(opened_, 0));
    for (std::size_t room = least_read;; room *= 4) {
      room = std::max(room, in_.spare());
      const ssize_t count = ::recv(socket_->fd(), in_.room(room), room, 0);
      if (count == 0 || (count < 0 && !is_just_busy())) fail();
      if (count > 0) in_.extend(static_cast<std::size_t>(count));
      if (std::cmp_less(count, room) || in_.size() > most_queued) break;
    }
    while (true) {
      const wire::Bytes rest = in_.bytes().subspan(opened_);
      const std::size_t size = wire::frame_size(rest).value_or(SIZE_MAX);
      if (size > most_queued + full_frame) return fail();
      if (size > rest.size()) return;
      const auto plain =
          wire::open_frame(rest.first(size), *theirs_, in_.data() + opened_ + sizeof(wire::FrameLength));
      if (!plain) return fail();
      messages.push_back({self, *plain});
      if (std::has_single_bit(++messages_) && socket_) round_trip_ = least_round_trip(socket_->fd());
      opened_ += size;
      redial_pause_ = first_redial;
    }
  }

  void fail() {
    failed_ = true;
    if (own_.name < other_.name) redial_at_ = boot_time() + redial_pause_;
    socket_.reset();
    out_.clear();
    sent_ = 0;
  }

 private:
  void use(std::unique_ptr<OwnSocket> socket) {
    socket_ = std::move(socket);
    failed_ = false;
    redial_at_ = never;
    opened_ = in_.size();
    messages_ = 0;
  }

  LaneAddress own_;
  LaneAddress other_;
  bool possible_;
  bool failed_;               ///< Messages are dropped until there is a new connection.
  std::uint64_t number_ = 0;  ///< The lowest that the next may have.
  Time redial_at_ = never;
  Duration redial_pause_ = first_redial;
  std::unique_ptr<wire::Cipher> ours_ = cipher_for(own_, other_, 0);
  std::unique_ptr<wire::Cipher> theirs_ = cipher_for(other_, own_, 0);
  std::unique_ptr<OwnSocket> socket_;
  wire::Buffer out_;
  std::size_t sent_ = 0;
  Time moved_at_{};
  wire::Buffer in_;
  std::size_t opened_ = 0;      ///< The last messages point into so much of it.
  std::uint64_t messages_ = 0;  ///< That have come on this connection.
  Duration round_trip_{};
};

class SealedSockets final : public Sockets {
 public:
  SealedSockets(Fd listener, const LaneAddress& address)
      : listener_(std::move(listener)), address_(address) {}

  [[nodiscard]] LaneAddress address() const override { return address_; }

  Lane open(const LaneAddress& other) override {
    const auto index = static_cast<std::uint32_t>(find(other.name) - lanes_.begin());
    if (index < lanes_.size()) return Lane{index};
    lanes_.emplace_back(
        address_, other,
        SocketWay::of(other).end.port != 0 && other.name != address_.name && index < most_connections);
    return Lane{index};
  }

  void send(Lane lane, wire::Bytes head, wire::Bytes body) override { lanes_.at(raw(lane)).add(head, body); }
  void flush(Lane lane) override { lanes_.at(raw(lane)).write(); }

  void receive(std::vector<Message>& messages) override {
    std::ranges::for_each(lanes_, &SocketLane::redial);
    list_wanted();
    if (::poll(wanted_.data(), wanted_.size(), 0) <= 0 && callers_.empty()) return;
    for (std::uint32_t index = 0; index < lanes_.size(); ++index) {
      if ((wanted_[index].revents & POLLOUT) != 0) lanes_[index].write();
      if ((wanted_[index].revents & ~POLLOUT) != 0) lanes_[index].read(Lane{index}, messages);
    }
    if (wanted_.size() > lanes_.size()) take_calls();
  }

  [[nodiscard]] bool sending() const override { return std::ranges::any_of(lanes_, &SocketLane::draining); }
  [[nodiscard]] Condition condition(Lane lane) const override { return lanes_[raw(lane)].condition(); }

  void sleep(Duration most, std::span<pollfd> also) override {
    list_wanted();
    wanted_.insert(wanted_.end(), also.begin(), also.end());
    const timespec limit = to_timespec(std::max(most, Duration{}));
    ::ppoll(wanted_.data(), wanted_.size(), &limit, nullptr);
    std::ranges::copy(std::span{wanted_}.last(also.size()), also.begin());
  }

 private:
  struct Caller {
    std::unique_ptr<OwnSocket> socket;
    LaneHello hello{};
    std::size_t heard = 0;
  };

  std::deque<SocketLane>::iterator find(std::uint64_t name) {
    return std::ranges::find(lanes_, name, &SocketLane::name);
  }

  // Unlike epoll, this leaves nothing on the sockets that each sender would have to wake.
  void list_wanted() {
    wanted_.clear();
    for (const SocketLane& lane : lanes_) wanted_.push_back(lane.wanted());
    if (std::ranges::any_of(lanes_, &SocketLane::awaits_call)) {
      wanted_.push_back({.fd = listener_.fd(), .events = POLLIN});
      for (const Caller& caller : callers_) {
        if (caller.heard < sizeof caller.hello)
          wanted_.push_back({.fd = caller.socket->fd(), .events = POLLIN});
      }
    }
  }

  void take_calls() {
    for (std::size_t more = wanted_[lanes_.size()].revents != 0 ? most_callers : 0;
         more > 0 && listener_.intact(); --more) {
      Fd socket{::accept4(listener_.fd(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
      if (!socket) break;
      callers_.push_back({own_stream(std::move(socket))});
      if (callers_.size() > most_callers) callers_.pop_front();
    }
    callers_.remove_if([&](Caller& caller) { return hear(caller); });
  }

  /// True once the caller is done with. One whose lane is not open at this end yet has to wait.
  bool hear(Caller& caller) {
    if (const auto rest = std::as_writable_bytes(std::span{&caller.hello, 1}).subspan(caller.heard);
        !rest.empty()) {
      const ssize_t count =
          caller.socket->intact() ? ::recv(caller.socket->fd(), rest.data(), rest.size(), 0) : 0;
      if (count <= 0) return count == 0 || !is_just_busy();
      caller.heard += static_cast<std::size_t>(count);
    }
    const auto lane = find(caller.hello.name);
    if (caller.heard < sizeof caller.hello || lane == lanes_.end()) return false;
    lane->take_call(caller.hello, std::move(caller.socket));
    return true;
  }

  OwnSocket listener_;
  LaneAddress address_;
  std::deque<SocketLane> lanes_;
  std::list<Caller> callers_;
  std::vector<pollfd> wanted_;
};

}  // namespace

std::unique_ptr<Sockets> Sockets::listen(const HostAddress& host, LaneAddress base) {
  if (host == HostAddress{} || !wire::Cipher::available()) return nullptr;
  const SocketAddress place{Endpoint{host}};
  Fd listener = tcp_socket(place.any.sa_family);
  SocketWay way;
  if (!listener || ::bind(listener.get(), &place.any, sizeof place) != 0 ||
      ::listen(listener.get(), most_connections) != 0 ||
      ::getentropy(way.secret.data(), way.secret.size()) != 0)
    return nullptr;
  way.end = own_end(listener.get());
  std::memcpy(&base.way[SocketWay::first_word], &way, sizeof way);
  return std::make_unique<SealedSockets>(std::move(listener), base);
}

}  // namespace fdsm
