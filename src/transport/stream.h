// One authenticated connection that carries frames. It never blocks.
#pragma once

#include <list>

#include "system/poller.h"
#include "transport/shortcut.h"
#include "transport/tcp.h"
#include "transport/tls.h"
#include "wire/splitter.h"

namespace fdsm::net {

class Stream;

/// These may close any stream, but must not destroy one.
class StreamListener {
 public:
  virtual ~StreamListener() = default;
  virtual void on_open(Stream& stream) = 0;
  /// An error closes the stream.
  [[nodiscard]] virtual Result<> on_frame(Stream& stream, wire::Bytes payload) = 0;
  /// The cause has an errno if the network failed, and none if the other end is at fault.
  virtual void on_broken(Stream& stream, const Error& cause) = 0;
};

struct Traffic {
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t backlog_bytes = 0;  ///< Waiting for room in sockets now.
};

/// What the streams of one thread share. Because the buffers are here, an idle stream has none.
struct StreamContext {
  /// Greets as `self` of that cluster.
  StreamContext(Poller& poller, StreamListener& listener, TlsContext tls, const ClusterConfig& config,
                NodeId self);

  Poller& poller;
  StreamListener& listener;
  TlsContext tls;
  Duration silence;  ///< How long sent data may go unacknowledged.
  wire::Greeting greeting;
  std::vector<Host> hosts;  ///< Empty for an observer.
  Traffic traffic;
  std::optional<Bell> bell;  ///< For shortcuts.
  std::size_t ring_bytes = 0;
  /// Streams that had more than their share to read, in the last poll and in this one so far.
  std::size_t busy_before = 0;
  std::size_t busy = 0;
  wire::Buffer received;
  wire::Buffer plain;
  wire::Buffer to_send;
};

class Stream final : private Bell::Listener {
 public:
  enum class State : std::uint8_t { connecting, greeting, securing, open, closed };
  enum class Way : std::uint8_t { tcp, shortcut };

  /// For a socket that is connecting to `dialled`, or else one that was accepted.
  [[nodiscard]] static Result<std::unique_ptr<Stream>> start(StreamContext& context, Fd socket,
                                                             std::optional<NodeId> dialled,
                                                             Way way = Way::tcp);
  ~Stream() override { close(); }
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool dialled() const { return dialled_; }
  [[nodiscard]] Way way() const { return shortcut_ ? Way::shortcut : Way::tcp; }
  /// Of an accepted stream, this is only a claim until it is open.
  [[nodiscard]] NodeId peer() const { return peer_; }
  [[nodiscard]] std::string remote_host() const {
    return shortcut_ ? "this machine" : net::remote_host(socket_.get());
  }
  [[nodiscard]] HostAddress own_address() const { return own_end(socket_.get()).host; }
  [[nodiscard]] std::size_t backlog() const { return backlog_bytes_; }
  /// Whether any bytes have passed since the last time of asking.
  [[nodiscard]] bool take_activity() { return std::exchange(active_, false); }

  /// Sends whole frames on an open stream, in at most one system call. What does not fit joins the backlog.
  void send(wire::Bytes frames);
  /// Closes it, and tells the listener.
  void abort(const Error& cause);
  void close();
  /// Applies the context's `silence`.
  void limit_silence();
  /// Data that was unacknowledged at the last time of asking still is, and none has been since.
  [[nodiscard]] bool stuck();
  /// The most data that TCP would put in a packet.
  [[nodiscard]] std::size_t segment_size() const { return net::segment_size(socket_.get()); }
  /// Zero for no limit.
  void limit_packets(std::size_t bytes) { packet_limit_ = bytes; }
  /// The peer is overloaded, and asks for so much more.
  void allow(Duration grace);

 private:
  Stream(StreamContext& context, Fd socket, std::optional<NodeId> dialled);

  [[nodiscard]] Result<> on_events(std::uint32_t events);
  void on_bell() override;
  [[nodiscard]] Result<> use_rings();
  [[nodiscard]] bool on_rings() const { return shortcut_ && state_ == State::open; }
  [[nodiscard]] Result<> on_connected();
  [[nodiscard]] Result<> join_shortcut();
  [[nodiscard]] Result<> greet();
  [[nodiscard]] Result<> on_readable();
  [[nodiscard]] Result<> read_greeting(wire::Bytes& input);
  [[nodiscard]] Result<> read_hello(wire::Bytes input);
  [[nodiscard]] Result<> read_records(wire::Bytes input);
  [[nodiscard]] Result<> deliver_frames(wire::Bytes plain);
  [[nodiscard]] wire::Greeting own_greeting(std::size_t most_listed = SIZE_MAX) const;
  [[nodiscard]] Result<> transmit();
  [[nodiscard]] Result<> pass_on(wire::Bytes bytes);
  [[nodiscard]] Result<> drain_backlog();
  void await_room(bool wanted);
  [[nodiscard]] Result<std::size_t> write(wire::Bytes bytes);

  StreamContext& context_;
  Fd socket_;
  bool dialled_;
  NodeId peer_;
  State state_;
  bool active_ = false;
  Duration grace_{};
  std::size_t packet_limit_ = 0;
  std::uint64_t written_ = 0;  ///< These two count bytes of a socket, the second as of the last look.
  std::uint64_t acknowledged_ = 0;
  bool awaits_acknowledgement_ = false;
  std::unique_ptr<Shortcut> shortcut_;  ///< Outlasts close(), which may come while its bytes are being read.
  wire::Greeting their_greeting_;
  std::optional<TlsSession> tls_;
  wire::Splitter partial_;  ///< For the greeting, the hello, and then frames.
  std::list<std::vector<std::byte>> backlog_;
  std::size_t backlog_sent_ = 0;  ///< Of its first piece.
  std::size_t backlog_bytes_ = 0;
};

}  // namespace fdsm::net
