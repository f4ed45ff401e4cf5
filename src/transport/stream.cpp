#include "transport/stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "core/context.h"
#include "transport/tcp.h"
#include "wire/batch.h"
#include "wire/frame.h"

namespace fdsm::net {
namespace {

using namespace std::chrono_literals;

/// One read of at most this much a turn, so that no peer keeps the others waiting.
constexpr std::size_t read_size = 256 << 10;
/// What all busy streams together may bring in a turn, which must stay short, and the least for each.
constexpr std::size_t turn_read_size = 2 << 20;
constexpr std::size_t least_read_size = 64 << 10;
/// Shared buffers that have grown beyond this are freed.
constexpr std::size_t kept_buffer = 1 << 19;

bool would_block() { return errno == EAGAIN || errno == EINTR; }

Result<std::size_t> write_socket(int socket, wire::Bytes bytes, int flags = 0) {
  const ssize_t count = ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL | flags);
  if (count < 0) return would_block() ? Result<std::size_t>{0} : fail_errno("the connection broke");
  return static_cast<std::size_t>(count);
}

// The kernel joins nothing to the end of a record. Unlike TCP_MAXSEG, this can change on an open connection.
Result<std::size_t> write_in_packets(int socket, wire::Bytes bytes, std::size_t packet) {
  std::size_t done = 0;
  while (done < bytes.size()) {
    const wire::Bytes piece = bytes.subspan(done, std::min(packet, bytes.size() - done));
    const auto count = write_socket(socket, piece, MSG_EOR);
    FDSM_TRY(count);
    done += *count;
    if (*count < piece.size()) break;
  }
  return done;
}

}  // namespace

StreamContext::StreamContext(Poller& poller, StreamListener& listener, TlsContext tls,
                             const ClusterConfig& config, NodeId self)
    : poller(poller),
      listener(listener),
      tls(std::move(tls)),
      silence(config.lease),
      greeting{.from = self,
               .fingerprint = static_cast<std::uint32_t>(wire::batch_fingerprint()),
               .cluster = config.id,
               .move = config.move,
               .pages = static_cast<std::uint32_t>(config.size / page_size),
               .lease = config.lease,
               .founders = static_cast<std::uint16_t>(config.founders),
               .grouped = config.grouped,
               .durability = raw(config.durability)} {}

Stream::Stream(StreamContext& context, Fd socket, std::optional<NodeId> dialled)
    : context_(context),
      socket_(std::move(socket)),
      dialled_(dialled.has_value()),
      peer_(dialled.value_or(wire::observer)),
      state_(dialled ? State::connecting : State::greeting) {}

Result<std::unique_ptr<Stream>> Stream::start(StreamContext& context, Fd socket,
                                              std::optional<NodeId> dialled, Way way) {
  const int fd = socket.get();
  std::unique_ptr<Stream> stream{new Stream{context, std::move(socket), dialled}};
  if (way == Way::shortcut && context.bell) {
    auto shortcut = Shortcut::create(context.ring_bytes, *context.bell, *stream);
    FDSM_TRY(shortcut);
    stream->shortcut_ = std::move(*shortcut);
    stream->state_ = State::greeting;
    if (!dialled) FDSM_TRY(stream->shortcut_->offer(fd));
  } else {
    const int on = 1;
    ::setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    widen_window(fd);
    stream->limit_silence();
  }
  const std::uint32_t awaited = stream->state_ == State::connecting ? EPOLLOUT : EPOLLIN;
  FDSM_TRY(context.poller.watch(fd, awaited, [self = stream.get()](std::uint32_t events) {
    if (auto done = self->on_events(events); !done) self->abort(done.error());
  }));
  return stream;
}

void Stream::allow(Duration grace) {
  if (grace <= grace_ && (grace > Duration{} || grace_ == Duration{})) return;
  grace_ = 2 * grace;
  limit_silence();
}

// TCP's retries back off for minutes. Giving up and dialling again notices a healed network at once.
void Stream::limit_silence() {
  const auto limit = static_cast<unsigned>(std::max<Duration>(context_.silence + grace_, 500ms) / 1ms);
  if (socket_ && !shortcut_) ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &limit, sizeof limit);
}

bool Stream::stuck() {
  // So little fits in any packet, and a node has hundreds of streams that carry no more than heartbeats.
  constexpr std::size_t harmless = 500;
  if (shortcut_ || written_ - acknowledged_ <= harmless) return awaits_acknowledgement_ = false;
  const std::size_t waiting = unacknowledged_bytes(socket_.get());
  const bool moved = std::exchange(acknowledged_, written_ - waiting) != written_ - waiting;
  return std::exchange(awaits_acknowledgement_, waiting > 0) && !moved;
}

void Stream::send(wire::Bytes frames) {
  const auto done = shortcut_ ? pass_on(frames)
                              : tls_->encrypt(frames, context_.to_send).and_then([&] { return transmit(); });
  if (!done) abort(done.error());
}

void Stream::abort(const Error& cause) {
  context_.to_send.clear(kept_buffer);
  if (state_ == State::closed) return;
  context_.listener.on_broken(*this, cause);
  close();
}

void Stream::close() {
  if (state_ == State::closed) return;
  if (state_ != State::open) tls_.reset();
  state_ = State::closed;
  context_.poller.forget(socket_.get());
  socket_.reset();
  context_.traffic.backlog_bytes -= std::exchange(backlog_bytes_, 0);
  backlog_.clear();
}

Result<> Stream::on_events(std::uint32_t events) {
  if (state_ == State::connecting) return on_connected();
  if (shortcut_ && !shortcut_->joined()) return join_shortcut();
  if (on_rings()) {
    // Nothing more comes on the socket but its end.
    FDSM_TRY(use_rings());
    return fail(Error{"it closed the connection", ECONNRESET});
  }
  if ((events & EPOLLOUT) != 0) FDSM_TRY(drain_backlog());
  if ((events & ~EPOLLOUT) != 0) return on_readable();
  return {};
}

// The dialler's files go second. In the queue of a paused node they would pile up with every dial.
Result<> Stream::join_shortcut() {
  FDSM_TRY(shortcut_->join(socket_.get()));
  if (!dialled_ || !shortcut_->joined()) return {};
  FDSM_TRY(shortcut_->offer(socket_.get()));
  return greet();
}

void Stream::on_bell() {
  if (const auto done = use_rings(); !done) abort(done.error());
}

Result<> Stream::use_rings() {
  if (on_rings()) FDSM_TRY(drain_backlog());
  // What was there at the bell lies in at most two stretches, and whatever comes later rings again.
  for (int stretch = 0; stretch < 2 && on_rings(); ++stretch) {
    const auto input = shortcut_->peek();
    FDSM_TRY(input);
    if (input->empty()) break;
    context_.traffic.bytes_received += input->size();
    active_ = true;
    FDSM_TRY(deliver_frames(*input));
    shortcut_->release(input->size());
  }
  return {};
}

Result<> Stream::on_connected() {
  int cause = 0;
  socklen_t size = sizeof cause;
  ::getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &cause, &size);
  if (cause != 0) return fail_errno("cannot connect", cause);
  state_ = State::greeting;
  context_.poller.change(socket_.get(), EPOLLIN);
  return greet();
}

Result<> Stream::greet() {
  const wire::Greeting greeting = own_greeting();
  context_.to_send.append(wire::bytes_of(greeting));
  tls_.emplace(context_.tls, greeting, true);
  return read_records({});
}

Result<> Stream::on_readable() {
  const std::size_t rivals = std::max(context_.busy_before, context_.busy + 1);
  const std::size_t share = std::clamp(turn_read_size / rivals, least_read_size, read_size);
  std::byte* room = context_.received.room(read_size);
  const ssize_t count = ::recv(socket_.get(), room, share, 0);
  if (count == static_cast<ssize_t>(share)) ++context_.busy;
  if (count == 0) return fail(Error{"it closed the connection", ECONNRESET});
  if (count < 0) return would_block() ? Result<>{} : fail_errno("the connection broke");
  wire::Bytes input{room, static_cast<std::size_t>(count)};
  context_.traffic.bytes_received += input.size();
  active_ = true;
  if (state_ == State::greeting) FDSM_TRY(read_greeting(input));
  if (state_ == State::greeting) return {};
  return tls_ ? read_records(input) : read_hello(input);
}

Result<> Stream::read_greeting(wire::Bytes& input) {
  wire::Greeting theirs;
  const auto bytes = partial_.next(input, [](wire::Bytes) -> Result<std::size_t> { return sizeof theirs; });
  if (!*bytes) return {};
  std::memcpy(&theirs, (*bytes)->data(), sizeof theirs);

  if (!dialled_) peer_ = theirs.from;
  const wire::Greeting ours = own_greeting();
  // A mismatched fdsm is greeted too, so that it can name the cause in its own log.
  if (!dialled_ && theirs.magic == ours.magic) context_.to_send.append(wire::bytes_of(ours));
  if (auto matching = wire::check_greeting(own_greeting(theirs.listed), theirs); !matching) {
    std::ignore = transmit();
    return matching;
  }
  their_greeting_ = theirs;
  state_ = State::securing;
  return {};
}

// A session takes tens of kilobytes, so none is kept for a stranger until it has shown the key.
Result<> Stream::read_hello(wire::Bytes input) {
  const auto hello = partial_.next(input, TlsSession::hello_size);
  FDSM_TRY(hello);
  if (!*hello) return transmit();
  tls_.emplace(context_.tls, their_greeting_, false);
  FDSM_TRY(read_records(**hello));
  FDSM_TRY(tls_->check_key_shown());
  return read_records(input);
}

Result<> Stream::read_records(wire::Bytes input) {
  context_.plain.clear(kept_buffer);
  const Result<> decrypted = tls_->receive(input, context_.plain, context_.to_send);
  const Result<> replied = transmit();
  FDSM_TRY(decrypted);
  FDSM_TRY(replied);
  if (state_ == State::securing && tls_->established()) {
    if (shortcut_ && !backlog_.empty()) return fail(Error{"the handshake did not fit its socket", ENOBUFS});
    state_ = State::open;
    context_.listener.on_open(*this);
    if (shortcut_) return use_rings();  // Its first frames may have overtaken the handshake's end.
  }
  return deliver_frames(context_.plain.bytes());
}

Result<> Stream::deliver_frames(wire::Bytes plain) {
  while (state_ == State::open) {
    const auto frame = partial_.next(plain, wire::frame_size);
    FDSM_TRY(frame);
    if (!*frame) break;
    FDSM_TRY(context_.listener.on_frame(*this, wire::payload_of(**frame)));
  }
  return {};
}

wire::Greeting Stream::own_greeting(std::size_t most_listed) const {
  wire::Greeting greeting = context_.greeting;
  greeting.to = peer_;
  greeting.listed = static_cast<std::uint16_t>(std::min(most_listed, context_.hosts.size()));
  for (const Host& host : std::span{context_.hosts}.first(greeting.listed)) {
    greeting.addresses =
        static_cast<std::uint32_t>(scramble(std::uint64_t{greeting.addresses} << 32 | host.name));
  }
  return greeting;
}

Result<> Stream::transmit() {
  FDSM_TRY(pass_on(context_.to_send.bytes()));
  context_.to_send.clear(kept_buffer);
  return {};
}

Result<> Stream::pass_on(wire::Bytes bytes) {
  if (bytes.empty()) return {};
  if (backlog_.empty()) {
    const auto sent = write(bytes);
    FDSM_TRY(sent);
    bytes = bytes.subspan(*sent);
    if (!bytes.empty()) await_room(true);
  }
  if (!bytes.empty()) {
    // Small frames join the last piece, so that a backlog of them drains in few calls.
    if (backlog_.empty() || backlog_.back().size() + bytes.size() > read_size) backlog_.emplace_back();
    backlog_.back().insert(backlog_.back().end(), bytes.begin(), bytes.end());
    backlog_bytes_ += bytes.size();
    context_.traffic.backlog_bytes += bytes.size();
  }
  return {};
}

Result<> Stream::drain_backlog() {
  while (!backlog_.empty()) {
    const auto sent = write(wire::Bytes{backlog_.front()}.subspan(backlog_sent_));
    FDSM_TRY(sent);
    backlog_sent_ += *sent;
    backlog_bytes_ -= *sent;
    context_.traffic.backlog_bytes -= *sent;
    if (backlog_sent_ < backlog_.front().size()) return {};
    backlog_.pop_front();
    backlog_sent_ = 0;
  }
  await_room(false);
  return {};
}

void Stream::await_room(bool wanted) {
  if (!on_rings()) context_.poller.change(socket_.get(), wanted ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

Result<std::size_t> Stream::write(wire::Bytes bytes) {
  auto count = on_rings()           ? shortcut_->write(bytes)
               : packet_limit_ != 0 ? write_in_packets(socket_.get(), bytes, packet_limit_)
                                    : write_socket(socket_.get(), bytes);
  if (!count || *count == 0) return count;
  written_ += *count;
  context_.traffic.bytes_sent += *count;
  active_ = true;
  return count;
}

}  // namespace fdsm::net
