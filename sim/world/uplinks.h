// Machines that can carry only so many packets and bytes a second, which their nodes share. Nothing is lost
// here: what is too much waits. A pair's first packet waits for a handshake, and one that gets no quick reply
// costs an acknowledgement, as with TCP and TLS.
#pragma once

#include <unordered_map>

#include "core/settings.h"
#include "world/world.h"

namespace fdsm::sim {

/// Of one machine, in each direction. The defaults are those of a small virtual machine.
struct Capacity {
  std::uint64_t packets_a_second = 30'000;
  std::uint64_t bytes_a_second = 200'000'000;
};

class Uplinks {
 public:
  struct Totals {
    std::uint64_t packets = 0;  ///< These two count only what leaves a machine.
    std::uint64_t bytes = 0;
    std::uint64_t connections = 0;
    Duration longest_queue{};
  };

  Uplinks(World& world, const std::vector<Host>& hosts, Capacity capacity, Duration latency)
      : world_(world), hosts_(hosts), capacity_(capacity), latency_(latency) {}

  /// In order, on the pair's connection.
  void stream(NodeId from, NodeId to, std::size_t bytes, World::Action arrive);
  /// Alone, with no connection.
  void packet(NodeId from, NodeId to, std::size_t bytes, World::Action arrive);
  /// That node's machine takes so many times as long over each packet.
  void slow_down(NodeId node, int times) { queues_[hosts_[raw(node)].machine].slowness = times; }
  /// The packets that have joined the queue into that node's machine.
  [[nodiscard]] std::uint64_t offered_to(NodeId node) { return queues_[hosts_[raw(node)].machine].offered; }
  /// Since the last call.
  [[nodiscard]] Totals take_totals() { return std::exchange(totals_, {}); }

 private:
  struct Connection {
    bool open = false;
    std::array<bool, 2> owes_acknowledgement{};  ///< The lower node, and the higher.
    std::vector<World::Action> waiting;
  };
  struct Queues {
    Time out{};  ///< When each is next empty.
    Time in{};
    int slowness = 1;
    std::uint64_t offered = 0;
  };

  void shake_hands(NodeId from, NodeId to, Connection& connection, int packets_left);
  /// Returns how long it takes to get through.
  Duration join(std::uint32_t machine, Time Queues::* way, std::size_t bytes);

  World& world_;
  const std::vector<Host>& hosts_;
  Capacity capacity_;
  Duration latency_;
  std::unordered_map<std::uint32_t, Connection> connections_;
  std::unordered_map<std::uint32_t, Queues> queues_;
  Totals totals_;
};

}  // namespace fdsm::sim
