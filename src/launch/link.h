// The launcher's ways into the cluster, which outlast any one node.
#pragma once

#include "launch/processes/supervisor.h"

namespace fdsm::launch {

/// After this a call is given up, so that its maker can see to other things, and made again.
[[nodiscard]] inline Timeout call_timeout_for(const ClusterConfig& config) {
  return std::chrono::ceil<Timeout>(std::max<Duration>(config.lease, std::chrono::seconds{1}));
}

/// Never zero, which would wait for ever.
[[nodiscard]] inline Timeout time_until(Time deadline) {
  return std::max(std::chrono::ceil<Timeout>(deadline - boot_time()), Timeout{1});
}

/// A connection through whichever of this host's nodes is up. One thread uses it; any may interrupt it.
class Link {
 public:
  /// The first is the likeliest to have a rank, and the last to have none.
  enum class Through : std::uint8_t { first_node, last_node };

  explicit Link(Supervisor& supervisor, Through through = Through::last_node)
      : supervisor_(supervisor), through_(through) {}

  /// Null if no node is up, or with the cause in last_error() if it will not have us. Valid until the next
  /// get() or drop().
  [[nodiscard]] Connection* get();
  /// Its calls wait for a silent host as the job's own do, unless this is set. It holds from the next get().
  void set_urgent(bool urgent) { urgent_ = urgent; }
  /// Detaches, which frees its locks.
  void drop();
  /// Ends the call in progress, unless it goes through one of the `spared` nodes.
  void interrupt(const job::NodeSet& spared = {});

 private:
  [[nodiscard]] Connection* connect();

  Supervisor& supervisor_;
  Through through_;
  bool urgent_ = false;
  bool node_urges_ = true;
  std::mutex mutex_;
  std::unique_ptr<Connection> connection_;
};

/// A thread that waits for something in the cluster. Whenever `round` returns, its connection is dropped and
/// it is called again with a new one. It must return once a call fails.
class Errand {
 public:
  using Round = std::function<job::Tried<>(Connection&)>;

  Errand(Supervisor& supervisor, Round round, Link::Through through = Link::Through::last_node);
  ~Errand();
  Errand(const Errand&) = delete;
  Errand& operator=(const Errand&) = delete;

  /// Moves it off a node that is paused.
  void keep_to(const job::NodeSet& up) { link_.interrupt(up); }

 private:
  Link link_;
  std::promise<void> dismissal_;
  std::future<void> work_;
};

}  // namespace fdsm::launch
