#include "transport/transport.h"

#include <fmt/format.h>

#include "system/limits.h"
#include "wire/frame.h"
#include "wire/packing.h"

namespace fdsm::net {
namespace {

using namespace std::chrono_literals;
using State = Stream::State;

/// A handshake costs about 0.3 ms, so a turn starts only a few, and heartbeats go on during a storm of them.
constexpr int handshakes_a_turn = 8;
constexpr std::size_t most_strangers = 2048;
/// The other descriptors stay for peers, programs and the log.
constexpr std::size_t descriptors_a_stranger = 4;
constexpr Duration first_backoff = 2ms;
constexpr Duration longest_backoff = 150ms;
/// In a large cluster, so that all nodes together dial a dead one about a thousand times a second.
constexpr Duration backoff_a_host = 1ms;
/// A node that is cut off from hundreds of peers spreads its fresh dials.
constexpr Duration redial_pause = 5ms;
constexpr Duration lookup_pause = 2ms;
constexpr Duration busy_sweep_pause = 50ms;
constexpr Duration calm_sweep_pause = 500ms;
/// Generous, because the other end is alive: its kernel acknowledges, or the stream would have broken.
constexpr Duration handshake_patience = 10s;
constexpr Duration idle_patience = 120s;
constexpr Duration spare_patience = 2s;
/// Longer than the kernel delays an acknowledgement.
constexpr Duration look_pause = 60ms;
constexpr std::size_t sized_questions_a_look = 8;
constexpr Duration warning_pause = 10s;
constexpr std::size_t most_warnings = 32;
constexpr std::size_t kept_frame = 1 << 19;

}  // namespace

Transport::Transport(Poller& poller, TlsContext tls, const ClusterConfig& config, NodeId self,
                     TransportHooks hooks)
    : config_(config),
      self_(self),
      hooks_(std::move(hooks)),
      most_strangers_(
          std::min<std::size_t>(most_strangers, raise_descriptor_limit() / descriptors_a_stranger)),
      context_(poller, *this, std::move(tls), config, self) {
  const Layout layout{config.size / page_size, config.founders};
  bounds_ = {.pages = layout.pages(), .shards = layout.shards()};
  set_hosts(config.hosts);
}

Transport::~Transport() {
  if (listener_) context_.poller.forget(listener_.get());
  if (shortcut_listener_) context_.poller.forget(shortcut_listener_.get());
  if (context_.bell) context_.poller.forget(context_.bell->event());
  if (deputy_) context_.poller.forget(deputy_->answers_fd());
}

Result<std::unique_ptr<Transport>> Transport::start(Poller& poller, const ClusterConfig& config,
                                                    const ClusterKey& key, NodeId self,
                                                    const std::string& listen, TransportHooks hooks) {
  auto tls = TlsContext::create(key);
  FDSM_TRY(tls);
  FDSM_TRY(tls->check_settings());
  std::unique_ptr<Transport> transport{
      new Transport{poller, std::move(*tls), config, self, std::move(hooks)}};
  FDSM_TRY(transport->listen(listen, key));
  return transport;
}

Result<> Transport::listen(const std::string& choice, const ClusterKey& key) {
  const HostConfig& own = config_.hosts[raw(self_)];
  auto address = local_address(choice.empty() ? own.address : choice, own.port);
  FDSM_TRY(address);
  // Debian gives a machine's own name the address 127.0.1.1, which other machines cannot reach.
  if (choice.empty() && !all_here_ && address->is_loopback() && !Address::numeric(own.address, 0)) {
    address = *Address::numeric("0.0.0.0", own.port);
  } else {
    source_ = *address;
  }
  // First, or a neighbour that dialled in between would stay on TCP. That is also the way if this fails.
  if (config_.tuning.shared_memory) std::ignore = open_shortcuts();
  auto socket = listen_on(*address, own.port);
  FDSM_TRY(socket);
  listener_ = std::move(*socket);
  if (const Result<> started = start_deputy(*address, key); !started) {
    hooks_.log(Severity::warning,
               started.error().message + "; peers may give this node up when it is overloaded");
  }
  return context_.poller.watch(listener_.get(), EPOLLIN,
                               [this](std::uint32_t) { accept(listener_.get(), Stream::Way::tcp); });
}

Result<> Transport::open_shortcuts() {
  auto socket = listen_for_shortcuts(config_.hosts[raw(self_)]);
  FDSM_TRY(socket);
  auto bell = Bell::create();
  FDSM_TRY(bell);
  FDSM_TRY(context_.poller.watch(bell->event(), EPOLLIN | EPOLLET, [](std::uint32_t) {}));
  context_.bell = std::move(*bell);
  FDSM_TRY(context_.poller.watch(socket->get(), EPOLLIN, [this](std::uint32_t) {
    accept(shortcut_listener_.get(), Stream::Way::shortcut);
  }));
  shortcut_listener_ = std::move(*socket);
  return {};
}

void Transport::watch_listeners(std::uint32_t events) {
  context_.poller.change(listener_.get(), events);
  if (shortcut_listener_) context_.poller.change(shortcut_listener_.get(), events);
}

Result<> Transport::start_deputy(const Address& address, const ClusterKey& key) {
  auto deputy = Deputy::start(address, config_, key, self_);
  FDSM_TRY(deputy);
  deputy_ = std::move(*deputy);
  return context_.poller.watch(deputy_->answers_fd(), EPOLLIN, [this](std::uint32_t) {
    for (const auto& [answer, size] : deputy_->take_answers())
      size == 0 ? hooks_.deputy_answered(answer) : take_sized_answer(answer, size);
  });
}

void Transport::ask_deputy(NodeId node, Time now) {
  if (!deputy_ || raw(node) >= remotes_.size()) return;
  const auto address = remotes_[raw(node)].route.address(now);
  if (address && *address) deputy_->ask(**address, node, now);
}

void Transport::set_hosts(const std::vector<HostConfig>& hosts) {
  config_.hosts = hosts;
  context_.hosts = config_.core_hosts();
  const auto neighbours = std::ranges::count(hosts, hosts[raw(self_)].address, &HostConfig::address);
  context_.ring_bytes = ring_size(neighbours);
  all_here_ = neighbours == std::ssize(hosts);
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (i == remotes_.size()) remotes_.push_back({.route = Route{hosts[i]}});
    if (!remotes_[i].route.leads_to(hosts[i])) remotes_[i].route = Route{hosts[i]};
  }
}

TransportCounters Transport::counters() const {
  TransportCounters result = counters_;
  result.connections =
      std::ranges::count_if(remotes_, [](auto& remote) { return remote.current != nullptr; });
  return result;
}

Neighbourhood Transport::neighbourhood() const {
  const Tuning& tuning = config_.tuning;
  const bool needs_sockets = tuning.rank_sockets && !(all_here_ && tuning.shared_memory);
  return {
      .machine = tuning.shared_memory ? std::hash<std::string>{}(config_.hosts[raw(self_)].address) | 1 : 0,
      .host = needs_sockets ? own_address() : HostAddress{},
      .shortest_trunk = tuning.shortest_trunk};
}

HostAddress Transport::own_address() const {
  if (const HostAddress own = source_ ? host_address(*source_->get()) : HostAddress{}; own != HostAddress{})
    return own;
  for (std::size_t node = 0; node < remotes_.size(); ++node) {
    const Stream* stream = remotes_[node].current;
    if (stream != nullptr && (all_here_ || config_.hosts[node].address != config_.hosts[raw(self_)].address))
      return stream->own_address();
  }
  return {};
}

// Sending and receiving.

bool Transport::has_room(const Remote& remote) const {
  const std::size_t queued = remote.current != nullptr ? remote.current->backlog() : remote.waiting.size();
  // A peer with nothing queued always has room, so slow peers cannot starve a healthy one.
  return queued == 0 ||
         (queued < peer_queue_limit && context_.traffic.backlog_bytes + waiting_bytes_ < total_queue_limit);
}

void Transport::send(NodeId to, Batch batch) { send_frames(to, {&batch, 1}); }

void Transport::send_together(NodeId to, std::vector<Batch> batches) { send_frames(to, batches); }

void Transport::send_frames(NodeId to, std::span<const Batch> batches) {
  if (raw(to) >= remotes_.size()) {
    return warn_rarely(fmt::format("peers speak of node {}, which this host's cluster.toml lacks", raw(to)));
  }
  Remote& remote = remotes_[raw(to)];
  if (!has_room(remote)) {
    ++counters_.batches_dropped;
    if (!std::exchange(remote.dropped, true)) next_sweep_ = {};
    return;
  }
  frame_.clear(kept_frame);
  const bool far = config_.hosts[raw(to)].address != config_.hosts[raw(self_)].address;
  counters_.far_sends += far ? 1 : 0;
  const bool packs = config_.tuning.compress && far;
  for (const Batch& batch : batches) {
    wire::append_frame(frame_, [&](wire::Buffer& out) {
      if (!packs || wire::is_packed_already(batch)) return wire::encode_batch(batch, out);
      unpacked_.clear(kept_frame);
      wire::encode_batch(batch, unpacked_);
      wire::pack(unpacked_.bytes(), out);
    });
  }
  if (frame_.size() > wire::largest_frame) {
    ++counters_.batches_dropped;
    warn_rarely(fmt::format("a batch for {} is too large to send", config_.name(to)));
  } else if (remote.current != nullptr) {
    remote.current->send(frame_.bytes());
  } else {
    remote.waiting.append(frame_.bytes());
    waiting_bytes_ += frame_.size();
    if (remote.dialling == nullptr) plan_dial(to, remote.next_dial);
  }
}

Result<> Transport::on_frame(Stream& stream, wire::Bytes payload) {
  if (stream.peer() == wire::observer) {
    if (stream.backlog() != 0) return fail("it asks faster than it reads");
    Result<> answered;
    frame_.clear(kept_frame);
    wire::append_frame(frame_, [&](wire::Buffer& out) { answered = hooks_.observe(payload, out); });
    if (answered) stream.send(frame_.bytes());
    return answered;
  }
  unpacked_.clear(kept_frame);
  auto batch = wire::unpack(payload, unpacked_).and_then([&](wire::Bytes plain) {
    return wire::decode_batch(plain, bounds_);
  });
  FDSM_TRY(batch);
  if (batch->from.node != stream.peer() && batch->way == Way::direct) {
    return fail(fmt::format("it sent a batch in the name of node {}", raw(batch->from.node)));
  }
  if (raw(batch->from.node) < remotes_.size()) {
    Remote& sender = remotes_[raw(batch->from.node)];
    sender.grace = std::clamp<Duration>(batch->grace, {}, config_.lease * 4);
    if (sender.current != nullptr) sender.current->allow(sender.grace);
  }
  hooks_.receive(std::move(*batch));
  return {};
}

void Transport::clear_waiting(Remote& remote) {
  waiting_bytes_ -= remote.waiting.size();
  remote.waiting.clear();
}

// Making connections.

Result<Stream*> Transport::adopt(Fd socket, std::optional<NodeId> dialled, Stream::Way way) {
  auto stream = Stream::start(context_, std::move(socket), dialled, way);
  FDSM_TRY(stream);
  const Time now = boot_time();
  next_sweep_ = std::min(next_sweep_, now + busy_sweep_pause);
  streams_.push_back({std::move(*stream), now});
  return streams_.back().stream.get();
}

void Transport::accept(int listener, Stream::Way way) {
  for (int i = 0; i < handshakes_a_turn; ++i) {
    Fd socket{::accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    if (!socket && (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOBUFS)) {
      warn_rarely(fail_errno("cannot accept a connection").value().message +
                  "; `fdsm doctor` checks the limits");
      watch_listeners(0);
      listener_paused_ = true;
    }
    if (!socket) return;
    if (strangers_ >= most_strangers_) {
      const auto oldest = std::ranges::find_if(streams_, [](const Entry& entry) {
        return !entry.stream->dialled() && entry.stream->state() < State::open;
      });
      oldest->stream->abort({"too many handshakes are in progress", EBUSY});
    }
    if (adopt(std::move(socket), {}, way)) ++strangers_;
  }
}

void Transport::plan_dial(NodeId node, Time when) {
  if (!std::exchange(remotes_[raw(node)].dial_planned, true)) planned_dials_.emplace(when, node);
}

void Transport::dial(NodeId node, Time now) {
  Remote& remote = remotes_[raw(node)];
  remote.dial_planned = false;
  if (remote.current != nullptr || remote.dialling != nullptr || remote.waiting.empty()) return;
  if (!take_shortcut(node, remote)) dial_by_tcp(node, now);
}

void Transport::dial_by_tcp(NodeId node, Time now) {
  Remote& remote = remotes_[raw(node)];
  const auto address = remote.route.address(now);
  if (!address) return dial_failed(node, address.error());
  if (!*address) return plan_dial(node, now + lookup_pause);
  const auto stream = net::dial(**address, source_).and_then([&](Fd socket) {
    return adopt(std::move(socket), node, Stream::Way::tcp);
  });
  if (!stream) return dial_failed(node, stream.error());
  remote.dialling = *stream;
}

bool Transport::take_shortcut(NodeId node, Remote& remote) {
  const HostConfig& host = config_.hosts[raw(node)];
  if (!context_.bell || host.address != config_.hosts[raw(self_)].address ||
      std::exchange(remote.shortcut_failed, false))
    return false;
  remote.dialling =
      dial_shortcut(host)
          .and_then([&](Fd socket) { return adopt(std::move(socket), node, Stream::Way::shortcut); })
          .value_or(nullptr);
  return remote.dialling != nullptr;
}

void Transport::dial_failed(NodeId node, const Error& cause) {
  Remote& remote = remotes_[raw(node)];
  const Time now = boot_time();
  remote.shortcut_failed = remote.dialling != nullptr && remote.dialling->way() == Stream::Way::shortcut;
  remote.dialling = nullptr;
  remote.grace /= 2;
  const Duration longest = std::max<Duration>(longest_backoff, backoff_a_host * std::ssize(remotes_));
  remote.backoff = cause.code == 0 ? longest_backoff : std::clamp(2 * remote.backoff, first_backoff, longest);
  // A node that many peers refuse spreads those dials too.
  refused_until_ = std::clamp(refused_until_ + redial_pause, now, now + config_.lease);
  remote.next_dial = cause.code == ETIMEDOUT ? now : std::max(now + remote.backoff, refused_until_);
  remote.route.failed(now);
  if (remote.current != nullptr) return;
  // Nodes never start at quite the same moment, so the first few refusals are no news and lose nothing.
  if (!remote.was_open && remote.backoff < longest_backoff) return plan_dial(node, remote.next_dial);
  clear_waiting(remote);
  if (cause.code == ECONNREFUSED && !remote.shortcut_failed) refusing_.push_back(node);
  lost_.push_back(node);
  report_trouble(node, cause.code == 0 ? Severity::warning : Severity::notice,
                 fmt::format("cannot reach {}: {}", config_.name(node), cause.message));
}

Transport::Remote* Transport::remote_of(const Stream& stream) {
  return raw(stream.peer()) < remotes_.size() && stream.peer() != self_ ? &remotes_[raw(stream.peer())]
                                                                        : nullptr;
}

void Transport::on_open(Stream& stream) {
  ++counters_.handshakes;
  if (!stream.dialled()) --strangers_;
  if (stream.peer() == wire::observer) return;
  Remote* remote = remote_of(stream);
  if (remote == nullptr) {
    return stream.abort({fmt::format("it is node {}, which this host's cluster.toml does not list as a peer",
                                     raw(stream.peer()))});
  }
  if (remote->dialling == &stream) remote->dialling = nullptr;
  if (remote->dialling != nullptr && remote->dialling->state() == State::connecting) {
    std::exchange(remote->dialling, nullptr)->close();
  }
  if (remote->current != nullptr && remote->packet_limit.in_doubt()) guess_packet_limit(stream.peer());
  stream.limit_packets(remote->packet_limit.bytes());
  choose_current(*remote, stream);
  remote->was_open = true;
  remote->backoff = {};
  if (!std::exchange(remote->trouble, {}).empty()) {
    hooks_.log(Severity::notice, fmt::format("connected to {}", config_.name(stream.peer())));
  }
  if (!remote->waiting.empty()) remote->current->send(remote->waiting.bytes());
  clear_waiting(*remote);
}

// If both ends dialled at about the same time, both keep the lower node's stream. In any other case the peer
// dialled because the old stream is dead.
void Transport::choose_current(Remote& remote, Stream& fresh) {
  const Time now = boot_time();
  if (remote.spare != nullptr) std::exchange(remote.spare, nullptr)->close();
  Stream* old = std::exchange(remote.current, &fresh);
  const bool crossed =
      old != nullptr && old->dialled() != fresh.dialled() && now - remote.opened_at < spare_patience + grace_;
  remote.opened_at = now;
  if (crossed) {
    remote.spare = old;
    if (old->dialled() == (self_ < fresh.peer())) std::swap(remote.current, remote.spare);
  } else if (old != nullptr) {
    old->close();
    lost_.push_back(fresh.peer());
  }
}

// Losing them.

void Transport::on_broken(Stream& stream, const Error& cause) {
  const bool open = stream.state() == State::open;
  const NodeId node = stream.peer();
  if (cause.code == 0) ++counters_.refusals;
  if (!open && stream.dialled()) return dial_failed(node, cause);
  if (!open) --strangers_;
  Remote* remote = open ? remote_of(stream) : nullptr;
  if (remote == nullptr) {
    if (cause.code == 0)
      warn_rarely(fmt::format("refused a connection from {}: {}", stream.remote_host(), cause.message));
    return;
  }
  if (cause.code == 0)
    warn_rarely(fmt::format("closed the connection to {}: {}", config_.name(node), cause.message));
  Stream* spare = std::exchange(remote->spare, nullptr);
  if (spare == &stream) return;
  remote->current = spare;
  remote->next_dial = cause.code == 0 ? boot_time() + longest_backoff : Time{};
  lost_.push_back(node);
}

bool Transport::tend(Time now) {
  if (deputy_) deputy_->note_turn(now);
  context_.busy_before = std::exchange(context_.busy, 0);
  if (now >= next_sweep_) sweep(now);
  if (now >= next_look_ && !all_here_) look_for_lost_packets(now);
  for (int i = 0; i < handshakes_a_turn && !planned_dials_.empty() && planned_dials_.begin()->first <= now;
       ++i) {
    dial(planned_dials_.extract(planned_dials_.begin()).value().second, now);
  }
  if (lost_.empty()) return false;
  for (const NodeId node : std::exchange(lost_, {})) hooks_.connection_lost(node);
  for (const NodeId node : std::exchange(refusing_, {})) hooks_.connection_refused(node);
  return true;
}

Time Transport::next_timeout() const {
  if (!lost_.empty()) return {};
  return planned_dials_.empty() ? next_sweep_ : std::min(next_sweep_, planned_dials_.begin()->first);
}

void Transport::sweep(Time now) {
  if (std::exchange(listener_paused_, false)) watch_listeners(EPOLLIN);
  follow_grace();
  dials_ = std::ranges::count(streams_, State::connecting,
                              [](const Entry& entry) { return entry.stream->state(); });
  bool busy = dials_ > 0;
  for (Entry& entry : streams_) {
    if (const auto cause = overdue(entry, now)) entry.stream->abort(*cause);
  }
  std::erase_if(streams_, [](const Entry& entry) { return entry.stream->state() == State::closed; });
  for (std::size_t i = 0; i < remotes_.size(); ++i) {
    Remote& remote = remotes_[i];
    // Told any sooner, the core would only resend into the same full queue.
    if (remote.dropped && has_room(remote)) {
      remote.dropped = false;
      lost_.push_back(static_cast<NodeId>(i));
    }
    busy |= remote.dropped;
  }
  next_sweep_ = now + (busy ? busy_sweep_pause : calm_sweep_pause);
}

// Dialling again would only add handshakes to a full network. Each change is a system call a connection.
void Transport::follow_grace() {
  const Duration wanted = config_.lease + grace_;
  const Duration silence = context_.silence;
  if (wanted <= silence && (3 * wanted > silence && (grace_ > Duration{} || wanted == silence))) return;
  context_.silence = wanted + grace_;
  for (const Entry& entry : streams_) entry.stream->limit_silence();
}

std::optional<Error> Transport::overdue(Entry& entry, Time now) {
  Stream& stream = *entry.stream;
  Duration patience = handshake_patience + grace_;
  if (stream.state() == State::closed) return {};
  // The kernel repeats a lost SYN only after a second. A fresh dial finds a healed network sooner.
  const Remote* remote = remote_of(stream);
  if (stream.state() == State::connecting) {
    const Duration grace = std::max(grace_, remote != nullptr ? remote->grace : Duration{});
    patience = std::max<Duration>(
        {config_.lease / 6 + grace / 2, 100ms, dials_ * redial_pause, backoff_a_host * std::ssize(remotes_)});
  }
  if (stream.state() == State::open) {
    if (stream.take_activity()) entry.since = now;
    patience = remote != nullptr && remote->spare == &stream ? spare_patience + grace_ : idle_patience;
  }
  if (now - entry.since < patience) return {};
  if (stream.state() == State::connecting && now - entry.since < handshake_patience &&
      !hooks_.take_probe(stream.peer()))
    return {};
  return Error{"it does not answer", ETIMEDOUT};
}

// Packets that are too large for the path.

void Transport::look_for_lost_packets(Time now) {
  next_look_ = now + look_pause + grace_;
  std::size_t asked = 0;
  const std::size_t first = last_asked_ + 1;
  for (std::size_t step = 0; step < remotes_.size() && asked < sized_questions_a_look; ++step) {
    const std::size_t index = (first + step) % remotes_.size();
    Remote& remote = remotes_[index];
    if (remote.current == nullptr) continue;
    const bool asks = remote.packet_limit.review(now, remote.current->stuck(), config_.lease, [&] {
      return hooks_.take_probe(static_cast<NodeId>(index));
    });
    remote.current->limit_packets(remote.packet_limit.bytes());
    if (!asks) continue;
    const auto node = static_cast<NodeId>(last_asked_ = index);
    // In a queue, the stream moves before this is answered, and nothing more is asked.
    ask_in_sizes(node, now, remote.packet_limit.bytes() == 0);
    if (remote.packet_limit.in_doubt() && remote.dialling == nullptr) dial_by_tcp(node, now);
    ++asked;
  }
}

void Transport::ask_in_sizes(NodeId node, Time now, bool only_smallest) {
  Remote& remote = remotes_[raw(node)];
  const auto address = remote.route.address(now);
  const std::size_t usual = remote.current->segment_size();
  if (!deputy_ || !address || !*address || usual <= PacketLimit::fallbacks.front()) return;
  if (only_smallest) return deputy_->ask(**address, node, now, PacketLimit::fallbacks.back());
  deputy_->ask(**address, node, now, usual);
  for (const std::size_t size : PacketLimit::fallbacks) deputy_->ask(**address, node, now, size);
}

void Transport::guess_packet_limit(NodeId node) {
  Remote& remote = remotes_[raw(node)];
  remote.packet_limit.guess(boot_time(), config_.lease);
  hooks_.log(
      Severity::notice,
      fmt::format("a new connection to {} has overtaken a stuck one, so it gets small packets for a while; "
                  "if this repeats, check the MTU of both hosts and of the switches between",
                  config_.name(node)));
  if (remote.spare != nullptr) std::exchange(remote.spare, nullptr)->close();
  std::exchange(remote.current, nullptr)->close();
  lost_.push_back(node);
}

void Transport::take_sized_answer(const DeputyAnswer& answer, std::size_t size) {
  const NodeId node = answer.node;
  if (raw(node) >= remotes_.size() || remotes_[raw(node)].current == nullptr) return;
  Remote& remote = remotes_[raw(node)];
  const Time now = boot_time();
  if (now - answer.asked_at > config_.lease / 5)
    return remote.packet_limit.take_late_answer(now, config_.lease);
  switch (remote.packet_limit.take_answer(size, now, config_.lease)) {
    case PacketLimit::Step::none:
      return;
    case PacketLimit::Step::ask:
      return ask_in_sizes(node, now);
    case PacketLimit::Step::impose:
      hooks_.log(Severity::warning,
                 fmt::format("large packets to {} vanish, so it gets slow ones of {} bytes; check the MTU of "
                             "both hosts and of the switches between",
                             config_.name(node), remote.packet_limit.bytes()));
      if (remote.spare != nullptr) std::exchange(remote.spare, nullptr)->close();
      return remote.current->abort({"its packets are too large", EMSGSIZE});
    case PacketLimit::Step::lift:
      hooks_.log(Severity::notice, fmt::format("large packets reach {} again", config_.name(node)));
      return remote.current->limit_packets(0);
  }
}

// The log.

void Transport::report_trouble(NodeId node, Severity severity, const std::string& text) {
  if (std::exchange(remotes_[raw(node)].trouble, text) != text) hooks_.log(severity, text);
}

void Transport::warn_rarely(const std::string& text) {
  const Time now = boot_time();
  std::erase_if(warned_, [&](const auto& entry) { return now - entry.second >= warning_pause; });
  if (warned_.size() < most_warnings && warned_.try_emplace(text, now).second)
    hooks_.log(Severity::warning, text);
}

}  // namespace fdsm::net
