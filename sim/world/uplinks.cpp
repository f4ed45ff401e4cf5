#include "world/uplinks.h"

namespace fdsm::sim {
namespace {

constexpr int handshake_packets = 6;
constexpr std::size_t handshake_bytes = 200;
constexpr Duration acknowledgement_delay = 40ms;

}  // namespace

void Uplinks::stream(NodeId from, NodeId to, std::size_t bytes, World::Action arrive) {
  const auto [low, high] = std::minmax({raw(from), raw(to)});
  Connection& connection = connections_[std::uint32_t{low} << 16 | high];
  if (!connection.open) {
    connection.waiting.emplace_back([=, this] { stream(from, to, bytes, arrive); });
    if (connection.waiting.size() == 1) shake_hands(from, to, connection, handshake_packets);
    return;
  }
  connection.owes_acknowledgement[from > to ? 1 : 0] = false;
  bool& owes = connection.owes_acknowledgement[to > from ? 1 : 0];
  packet(from, to, bytes, [this, from, to, &owes, arrive = std::move(arrive)] {
    arrive();
    if (std::exchange(owes, true)) return;
    world_.after(acknowledgement_delay, [this, from, to, &owes] {
      if (std::exchange(owes, false)) packet(to, from, 0, [] {});
    });
  });
}

void Uplinks::shake_hands(NodeId from, NodeId to, Connection& connection, int packets_left) {
  if (packets_left > 0) {
    return packet(from, to, handshake_bytes,
                  [=, this, &connection] { shake_hands(to, from, connection, packets_left - 1); });
  }
  connection.open = true;
  ++totals_.connections;
  for (const World::Action& action : std::exchange(connection.waiting, {})) action();
}

void Uplinks::packet(NodeId from, NodeId to, std::size_t bytes, World::Action arrive) {
  const std::uint32_t source = hosts_[raw(from)].machine;
  const std::uint32_t target = hosts_[raw(to)].machine;
  if (source == target) return world_.after(latency_ / 20, std::move(arrive));
  ++totals_.packets;
  totals_.bytes += bytes;
  world_.after(join(source, &Queues::out, bytes) + latency_,
               [this, target, bytes, arrive = std::move(arrive)]() mutable {
                 world_.after(join(target, &Queues::in, bytes), std::move(arrive));
               });
}

Duration Uplinks::join(std::uint32_t machine, Time Queues::* way, std::size_t bytes) {
  if (way == &Queues::in) ++queues_[machine].offered;
  const Duration second = queues_[machine].slowness * 1s;
  Time& queue = queues_[machine].*way;
  queue = std::max(queue, world_.now()) + second / capacity_.packets_a_second +
          second * bytes / capacity_.bytes_a_second;
  totals_.longest_queue = std::max(totals_.longest_queue, queue - world_.now());
  return queue - world_.now();
}

}  // namespace fdsm::sim
