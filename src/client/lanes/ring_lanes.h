// Lanes between the processes of one machine. Each has shared memory with a ring of records for
// each of its peers, and with the pages that it has sent, which all their readers copy from one place.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "client/lanes/lane_bell.h"
#include "client/lanes/segment.h"
#include "direct/lanes.h"

namespace fdsm {

class RingLanes final : public Lanes {
 public:
  /// Null on failure.
  [[nodiscard]] static std::unique_ptr<RingLanes> create();

  /// Of its `way`, only the first word is used.
  [[nodiscard]] LaneAddress address() const override { return {own_.head.name(), {own_.head.name()}}; }
  [[nodiscard]] Lane open(const LaneAddress& other) override;
  /// False for a process on another machine, or in another IPC namespace.
  [[nodiscard]] bool reaches(const LaneAddress& other) {
    return static_cast<bool>(peers_[raw(open(other))].arena.head);
  }
  /// A payload of edition zero is copied into the ring, and breaks the lane if there is no room.
  void send(Lane lane, const LaneRecord& record, const Payload& payload) override;
  /// For payloads of edition zero that have so many bytes in all.
  [[nodiscard]] bool has_room(Lane lane, std::size_t bytes);
  void forget(std::span<const std::byte> bytes) override;
  void flush() override;
  void receive(std::vector<Arrival>& arrivals) override;
  void sleep(Duration most) override;
  /// The same, by a call that the bell ends.
  void sleep_in(const std::function<void()>& sleep);
  [[nodiscard]] const LaneBell& bell() const { return bell_; }

 private:
  struct Entry;
  struct Ring;
  struct Outbox;
  /// One process's memory. Its parts are made as they are needed, since mlockall fills all that is mapped.
  struct Arena {
    /// Part n has the offsets from `least << n` to twice that.
    static constexpr std::uint64_t least = std::uint64_t{1} << 20;
    static constexpr std::size_t most_parts = 8;

    Segment head;
    std::array<Segment, most_parts> parts{};

    [[nodiscard]] Outbox& outbox() const { return *reinterpret_cast<Outbox*>(head.data()); }
    /// Null if that part cannot be had.
    [[nodiscard]] std::byte* at(std::uint64_t offset, bool creates = false);
  };
  struct Peer {
    std::uint64_t name = 0;
    Arena arena{};
    Ring* out = nullptr;  ///< Null once the lane is broken.
    Ring* in = nullptr;
    std::uint64_t written = 0;
    std::uint64_t room_until = 0;
    std::uint64_t read = 0;
    std::uint64_t released = 0;  ///< As its ring says.
    std::uint32_t rings_seen = 0;
    bool unflushed = false;
  };
  struct Buffer {
    std::uint64_t offset = 0;
    std::uint64_t edition = 0;
  };

  explicit RingLanes(Segment own) : own_{std::move(own)} {}
  /// These two return an offset, or zero if there is no room.
  [[nodiscard]] std::uint64_t allot(std::size_t size);
  [[nodiscard]] std::uint64_t stage(const Payload& payload);
  /// Tells the peers how to wake it. False if something has come already.
  [[nodiscard]] bool lie_down(std::uint32_t how);
  [[nodiscard]] Ring* inbound(Peer& peer) const;

  Arena own_;
  LaneBell bell_{own_.head.name()};
  std::vector<Peer> peers_;
  std::map<std::pair<const std::byte*, std::size_t>, Buffer> buffers_;
  std::map<std::uint64_t, std::size_t> taken_;  ///< Their sizes, by offset.
};

}  // namespace fdsm
