// Between two machines, one node of each can carry the batches of all. They then share packets, and TCP's
// acknowledgements ride with data. Each node does that for its share of the other machines.
#pragma once

#include <map>
#include <optional>

#include "core/context.h"

namespace fdsm {

class Gateways {
 public:
  explicit Gateways(const Context& context) : context_(context) { follow_hosts(); }

  void follow_hosts() {
    std::map<std::uint32_t, std::size_t> numbers;
    machines_.clear();
    machine_of_.clear();
    for (const Host& host : context_.hosts) {
      const std::size_t number = numbers.try_emplace(host.machine, numbers.size()).first->second;
      machines_.resize(numbers.size());
      if (!host.lost && !host.retired) machines_[number].push_back(static_cast<NodeId>(machine_of_.size()));
      machine_of_.push_back(number);
    }
  }

  /// The node of `near`'s machine that deals with `far`'s. That is `near` itself if it has too few
  /// neighbours, or there are too few machines to share the work among them.
  [[nodiscard]] NodeId at(NodeId near, NodeId far) const {
    if (std::max(raw(near), raw(far)) >= machine_of_.size()) return near;
    const std::size_t one = machine_of_[raw(near)];
    const std::size_t other = machine_of_[raw(far)];
    const std::vector<NodeId>& nodes = machines_[one];
    if (one == other || nodes.size() < context_.settings.least_behind_gateways ||
        nodes.size() >= machines_.size())
      return near;
    return nodes[(one + other) % nodes.size()];
  }

  /// Nothing if that would be the peer itself.
  [[nodiscard]] std::optional<NodeId> first_hop(NodeId peer) const {
    const NodeId self = context_.self.node;
    const NodeId hop = at(self, peer) != self ? at(self, peer) : at(peer, self);
    const Tuning& tuning = context_.settings.tuning;
    return hop != peer && tuning.gateways && tuning.shared_memory ? std::optional{hop} : std::nullopt;
  }

 private:
  const Context& context_;
  std::vector<std::vector<NodeId>> machines_;
  std::vector<std::size_t> machine_of_;  ///< By node.
};

}  // namespace fdsm
