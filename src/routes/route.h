// What this node knows about the ways to one peer. Batches are numbered, and each answer names the newest
// that has arrived by each way, so a way is judged by its own echoes alone.
#pragma once

#include <optional>

#include "core/messages.h"

namespace fdsm {

struct Path {
  Way way = Way::direct;
  NodeId hop{};  ///< The node that a batch goes to first.
  bool operator==(const Path&) const = default;
};

/// The record of one way.
struct Trail {
  std::uint64_t sent = 0;  ///< These are numbers of batches. Only those count that ask for an answer.
  std::uint64_t echoed = 0;
  std::uint64_t asked = 0;  ///< The first that has no echo, or zero.
  Time sent_at{};
  Time echoed_at{};
  Time asked_at = never;
  bool racing = false;  ///< It was tried beside other ways, and any that is echoed first goes before it.

  void note_sent(std::uint64_t number, Time now) {
    sent = number;
    sent_at = now;
    if (asked != 0) return;
    asked = number;
    asked_at = now;
  }

  /// False if that is no news.
  bool take_echo(std::uint64_t number, Time now) {
    if (number <= echoed) return false;
    echoed = number;
    // This may be the first news of a batch from before the way broke.
    if (number < asked) return true;
    echoed_at = now;
    clear();
    if (sent > number) note_sent(sent, sent_at);
    return true;
  }

  void clear() {
    asked = 0;
    asked_at = never;
    racing = false;
  }
};

struct Route {
  explicit Route(NodeId peer) : peer(peer) {}
  [[nodiscard]] Trail& operator[](Way way) { return trails[raw(way)]; }
  [[nodiscard]] const Trail& operator[](Way way) const { return trails[raw(way)]; }

  NodeId peer;
  std::array<Trail, way_count> trails;
  std::optional<NodeId> relay;  ///< The last that has carried a batch there.
  std::uint64_t next_number = 1;
  std::uint64_t doubted = 0;  ///< A way needs an echo of this batch or a later one to be trusted alone.

  Echoes arrivals;               ///< Of the peer's batches.
  std::optional<Path> way_back;  ///< By which a batch came that wants an answer at once.
  Time heard_at{};
  bool keeps_rounds = false;
  bool stands_aside = false;
  Time relayed_at{};  ///< When one last came through a relay.

  Duration grace{};
  Duration round_trip{};   ///< As the peer reports its own network.
  Time connected_until{};  ///< Until then the direct way needs no dial.
  Time busy_until{};       ///< Each batch of messages moves it on.
  Time carried_at{};       ///< When a batch last went through another node.
  Time gateway_until{};    ///< Until then it is watched as a gateway.
  bool is_hop = false;     ///< Other routes have lately depended on the direct way to this peer.

  /// The search for a way, while none works.
  struct Search {
    bool due = false;
    Time found_at{};  ///< When there was last no need for it.
    Time stepped_at{};
    Time dialled_at{};
    std::size_t turn = 0;   ///< Its place in the order of relays.
    std::size_t tried = 0;  ///< Relays, since it began.
    std::optional<NodeId> guess;
  } search;
};

}  // namespace fdsm
