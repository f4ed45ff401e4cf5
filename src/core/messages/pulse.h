// What goes up and down the tree of all nodes, in place of their heartbeats. It may be lost, repeated or
// overtaken. See link/pulse_tree.h.
#pragma once

#include <algorithm>

#include "core/types.h"

namespace fdsm {

/// The sender has ranks of an attempt that holds the block, or zero, and losing them would cost so much.
struct Stake {
  std::uint32_t attempt = 0;
  Duration cost{};
};

/// A bit for each node.
struct NodeBits {
  static constexpr std::size_t width = 64;

  std::vector<std::uint64_t> words;

  [[nodiscard]] bool has(NodeId node) const {
    return raw(node) / width < words.size() && (words[raw(node) / width] >> raw(node) % width & 1) != 0;
  }
  void add(NodeId node) {
    words.resize(std::max(words.size(), raw(node) / width + 1));
    words[raw(node) / width] |= std::uint64_t{1} << raw(node) % width;
  }
  void add(const NodeBits& others) {
    words.resize(std::max(words.size(), others.words.size()));
    for (std::size_t index = 0; index < others.words.size(); ++index) words[index] |= others.words[index];
  }
  void remove(NodeId node) {
    if (has(node)) words[raw(node) / width] &= ~(std::uint64_t{1} << raw(node) % width);
  }
  void remove(const NodeBits& others) {
    for (std::size_t index = 0; index < std::min(words.size(), others.words.size()); ++index)
      words[index] &= ~others.words[index];
  }
};

struct PulseId {
  Peer root;
  std::uint64_t number = 0;  ///< Zero for none.
  bool operator==(const PulseId&) const = default;
};

struct Pulse {
  PulseId id;     ///< None until it comes down.
  PulseId after;  ///< The one before it, whose renewals all who are present have made.
  /// Going up, when the sender entered it. Coming down, when the receiver did, if that was counted.
  Time entry{};
  Duration age{};  ///< Of the oldest entry. Leases are that much shorter.
  Stake stake;     ///< The lowest of the newest attempt.
  NodeBits present;
  NodeBits struck;  ///< Going up. They count as absent, whatever they say.
};

}  // namespace fdsm
