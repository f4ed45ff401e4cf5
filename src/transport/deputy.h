// A thread that answers for a node which is too starved to answer for itself, and the socket through which a
// node asks others' deputies. They use datagrams on the node's port, so that nothing can queue ahead of them.
#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "config/config.h"
#include "core/ports.h"
#include "transport/tcp.h"

namespace fdsm::net {

/// Proves that a datagram comes from this cluster.
class Signet;

class Deputy {
 public:
  /// Speaks for the calling thread, which must outlive it.
  [[nodiscard]] static Result<std::unique_ptr<Deputy>> start(const Address& address,
                                                             const ClusterConfig& config,
                                                             const ClusterKey& key, NodeId self);
  ~Deputy();

  /// The node's thread calls it once a loop. Until it first has, no question is answered.
  void note_turn(Time now) { last_turn_.store(now, std::memory_order_relaxed); }

  struct Reply {
    DeputyAnswer answer;
    std::size_t size = 0;  ///< As it was asked.
  };

  /// With a `size`, the question is as large as a TCP packet with that much data.
  void ask(const Address& address, NodeId node, Time now, std::size_t size = 0);
  /// Readable when answers have come.
  [[nodiscard]] int answers_fd() const { return asking_.get(); }
  [[nodiscard]] std::vector<Reply> take_answers();

 private:
  Deputy(Fd answering, Fd asking, const ClusterConfig& config, const ClusterKey& key, NodeId self);

  void serve();
  /// The node is late, and for want of a processor or of a program's address space. One that is blocked
  /// otherwise has failed.
  [[nodiscard]] bool node_is_held_up(Time now);
  /// The program that holds the node up has gained or shed memory within a lease.
  [[nodiscard]] bool program_makes_headway(Time now);

  Fd answering_;
  Fd asking_;
  Fd node_status_;
  const std::atomic<int>& at_programs_mercy_;
  NodeId self_;
  Duration lease_;
  std::unique_ptr<Signet> answering_signet_;
  std::unique_ptr<Signet> asking_signet_;
  std::atomic<Time> last_turn_ = never;
  Time looked_at_{};
  bool runnable_ = false;
  struct Holdup {
    int statm = -1;
    Time turn{};  ///< The node's last.
    Time looked_at{};
    Time headway_until{};
    std::optional<std::uint64_t> resident;
  } holdup_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace fdsm::net
