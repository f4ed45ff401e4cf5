// All of a rank's lanes: rings to ranks of its machine, and sockets to the rest. Strips and the notes of
// meetings share them, and so share packets.
#pragma once

#include "channel/handshake.h"
#include "client/lanes/far_lanes.h"
#include "client/lanes/ring_lanes.h"
#include "collective/lane_meetings.h"
#include "core/roster.h"

namespace fdsm {

class RankLanes final : public Lanes {
 public:
  /// The ranks of one `cluster` and machine share their trunks.
  RankLanes(const Neighbourhood& neighbourhood, ClusterName cluster, const Roster& roster)
      : neighbourhood_(neighbourhood), cluster_(cluster), roster_(roster) {}

  /// For one thread at a time. False if another has them.
  [[nodiscard]] bool take() { return !taken_.exchange(true); }
  void give_back() { taken_.store(false, std::memory_order_release); }

  /// Makes them, the first time. False if there can be none.
  [[nodiscard]] bool start();
  /// Until then, flush() lets nothing go by a socket.
  void hold_packets() { holds_packets_ = true; }
  void release_packets();
  /// How long to wait for another rank, if that is `nearby` on one machine. Delays add up from rank to rank,
  /// and giving up costs round trips too. See journal/runs/hundred-nodes.md.
  [[nodiscard]] Duration patience(Duration nearby) const { return nearby + 64 * distance(); }
  /// Likewise: how long to poll before it sleeps.
  [[nodiscard]] Duration longest_poll(Duration nearby) const;
  /// And how long to sleep. What comes on a lane wakes it, and a timer that fires first only costs the
  /// machine.
  [[nodiscard]] Duration nap(Duration nearby) const { return nearby + 4 * distance(); }
  /// The node's round trip to other machines.
  [[nodiscard]] Duration distance() const { return roster_.distance; }
  /// The wire's own, which no load on the machines lengthens. Zero until it is known.
  [[nodiscard]] Duration round_trip() const { return far_ ? far_->round_trip() : Duration{}; }

  void send(const LaneAddress& to, const LaneNote& note);
  /// As receive(), which gets the other records later.
  void receive_notes();
  /// Those that either has found. The caller clears it.
  [[nodiscard]] std::vector<LaneNote>& notes() { return notes_; }
  /// If set, it is called as soon as there are any. It may send.
  std::function<void()> on_notes;

  [[nodiscard]] LaneAddress address() const override { return address_; }
  [[nodiscard]] Lane open(const LaneAddress& other) override;
  void send(Lane lane, const LaneRecord& record, const Payload& payload) override;
  void forget(std::span<const std::byte> bytes) override;
  void hold(Lane lane) override;
  void hold_none() override;
  void flush() override;
  void receive(std::vector<Arrival>& arrivals) override;
  [[nodiscard]] bool sending() const override { return uses_sockets_ && far_->sockets().sending(); }
  void sleep(Duration most) override;

 private:
  struct Kept {
    Lane lane{};
    LaneRecord record;
    std::vector<std::byte> bytes;
  };

  [[nodiscard]] bool uses_rings() const { return uses_rings_ || (trunks_ && trunks_->joined()); }
  void fetch(std::vector<Arrival>& arrivals);

  Neighbourhood neighbourhood_;
  ClusterName cluster_;
  const Roster& roster_;
  std::atomic<bool> taken_{false};
  bool started_ = false;
  LaneAddress address_;
  std::unique_ptr<RingLanes> rings_;
  std::unique_ptr<Trunks> trunks_;
  std::unique_ptr<FarLanes> far_;
  bool uses_rings_ = false;
  bool uses_sockets_ = false;
  bool holds_packets_ = false;
  wire::Buffer encoded_;
  std::vector<LaneNote> notes_;
  std::vector<Arrival> fetched_;
  std::vector<Arrival> from_rings_;
  std::vector<Kept> kept_;
  std::vector<Kept> handed_out_;
};

}  // namespace fdsm
