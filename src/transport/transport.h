// The Network port: batches over TCP or a shortcut, on connections that are made when first needed.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "channel/handshake.h"
#include "core/ports.h"
#include "transport/deputy.h"
#include "transport/packet_limit.h"
#include "transport/route.h"
#include "transport/stream.h"
#include "wire/batch.h"

namespace fdsm::net {

struct TransportHooks {
  /// These five are called only from the poller, collect() and tend(), never from send().
  std::function<void(Batch)> receive;
  std::function<void(NodeId)> connection_lost;
  std::function<void(DeputyAnswer)> deputy_answered;
  std::function<void(NodeId)> connection_refused = [](NodeId) {};
  /// Whether a probe or a fresh dial may go to that node now.
  std::function<bool(NodeId)> take_probe = [](NodeId) { return true; };
  /// Appends the reply to an observer's question.
  std::function<Result<>(wire::Bytes question, wire::Buffer& reply)> observe;
  std::function<void(Severity, std::string)> log;
};

struct TransportCounters {
  std::uint64_t connections = 0;  ///< Now.
  std::uint64_t handshakes = 0;
  std::uint64_t refusals = 0;
  std::uint64_t batches_dropped = 0;
  std::uint64_t far_sends = 0;
};

/// One thread drives it: poll, collect(), then tend(), then send() at will.
class Transport final : public Network, private StreamListener {
 public:
  /// Batches for a peer are dropped while this much waits for it, or for all peers together.
  static constexpr std::size_t peer_queue_limit = std::size_t{64} << 20;
  static constexpr std::size_t total_queue_limit = std::size_t{512} << 20;

  /// Listens on `listen`, which is an address, a name or an interface, or else on the node's own address.
  [[nodiscard]] static Result<std::unique_ptr<Transport>> start(Poller& poller, const ClusterConfig& config,
                                                                const ClusterKey& key, NodeId self,
                                                                const std::string& listen,
                                                                TransportHooks hooks);
  ~Transport() override;

  void send(NodeId to, Batch batch) override;
  void send_together(NodeId to, std::vector<Batch> batches) override;
  void ask_deputy(NodeId node, Time now) override;
  /// Added to the timeouts of connections.
  void set_grace(Duration grace) { grace_ = grace; }
  void set_hosts(const std::vector<HostConfig>& hosts);

  /// Takes what has come by shortcuts, which the poller does not see. True if anything had.
  bool collect() { return context_.bell && context_.bell->collect(); }
  /// If this returns true, shortcuts end the poller's next wait. Call woke() after it.
  [[nodiscard]] bool may_sleep() { return !context_.bell || context_.bell->may_sleep(); }
  void woke() {
    if (context_.bell) context_.bell->woke();
  }

  /// Dials, ends what has waited too long, and reports lost connections. True if it reported any.
  bool tend(Time now);
  /// The latest time at which to tend again.
  [[nodiscard]] Time next_timeout() const;

  [[nodiscard]] Neighbourhood neighbourhood() const;
  [[nodiscard]] const Traffic& traffic() const { return context_.traffic; }
  [[nodiscard]] TransportCounters counters() const;

 private:
  struct Entry {
    std::unique_ptr<Stream> stream;
    Time since{};  ///< Its start; once it is open, its last use as of the latest sweep.
  };

  struct Remote {
    Route route;
    Stream* current = nullptr;  ///< Open, and used for sending.
    Stream* spare = nullptr;    ///< Open, but only read: both ends dialled at once.
    Stream* dialling = nullptr;
    Time opened_at{};
    wire::Buffer waiting;  ///< Frames, while there is no open stream.
    bool dial_planned = false;
    bool dropped = false;  ///< Batches were dropped, and the core has yet to hear of it.
    bool was_open = false;
    bool shortcut_failed = false;  ///< The next dial goes by TCP.
    Duration grace{};              ///< What it last asked for.
    PacketLimit packet_limit;
    Duration backoff{};
    Time next_dial{};
    std::string trouble;  ///< The last failure in the log.
  };

  Transport(Poller& poller, TlsContext tls, const ClusterConfig& config, NodeId self, TransportHooks hooks);

  void on_open(Stream& stream) override;
  Result<> on_frame(Stream& stream, wire::Bytes payload) override;
  void on_broken(Stream& stream, const Error& cause) override;

  [[nodiscard]] Result<> listen(const std::string& choice, const ClusterKey& key);
  [[nodiscard]] Result<> start_deputy(const Address& address, const ClusterKey& key);
  /// By which peers reach this node. All zeros if that is not known yet.
  [[nodiscard]] HostAddress own_address() const;
  [[nodiscard]] Result<> open_shortcuts();
  void accept(int listener, Stream::Way way);
  void watch_listeners(std::uint32_t events);
  void send_frames(NodeId to, std::span<const Batch> batches);
  [[nodiscard]] Result<Stream*> adopt(Fd socket, std::optional<NodeId> dialled, Stream::Way way);
  [[nodiscard]] bool take_shortcut(NodeId node, Remote& remote);
  void plan_dial(NodeId node, Time when);
  void dial(NodeId node, Time now);
  void dial_by_tcp(NodeId node, Time now);
  void dial_failed(NodeId node, const Error& cause);
  void choose_current(Remote& remote, Stream& fresh);
  void sweep(Time now);
  void follow_grace();
  void look_for_lost_packets(Time now);
  void ask_in_sizes(NodeId node, Time now, bool only_smallest = false);
  void guess_packet_limit(NodeId node);
  void take_sized_answer(const DeputyAnswer& answer, std::size_t size);
  [[nodiscard]] std::optional<Error> overdue(Entry& entry, Time now);
  [[nodiscard]] Remote* remote_of(const Stream& stream);
  [[nodiscard]] bool has_room(const Remote& remote) const;
  void clear_waiting(Remote& remote);
  void report_trouble(NodeId node, Severity severity, const std::string& text);
  void warn_rarely(const std::string& text);

  ClusterConfig config_;
  NodeId self_;
  TransportHooks hooks_;
  std::size_t most_strangers_;
  wire::Bounds bounds_;
  StreamContext context_;
  Fd listener_;
  Fd shortcut_listener_;
  std::unique_ptr<Deputy> deputy_;
  std::optional<Address> source_;
  std::deque<Remote> remotes_;
  std::vector<Entry> streams_;
  std::set<std::pair<Time, NodeId>> planned_dials_;
  std::vector<NodeId> lost_;
  std::vector<NodeId> refusing_;  ///< Some of those.
  wire::Buffer frame_;
  wire::Buffer unpacked_;
  std::size_t waiting_bytes_ = 0;
  std::size_t strangers_ = 0;  ///< Accepted streams that are not open yet.
  std::ptrdiff_t dials_ = 0;   ///< Unanswered, as of the latest sweep.
  bool listener_paused_ = false;
  Duration grace_{};
  Time refused_until_{};
  Time next_sweep_{};
  bool all_here_ = false;  ///< Every host has this one's address.
  Time next_look_{};
  std::size_t last_asked_ = 0;  ///< The node that was last asked in sizes.
  std::map<std::string, Time> warned_;
  TransportCounters counters_;
};

}  // namespace fdsm::net
