// A rank's use of its machine's Porter. The first rank that wants one starts it, and another does if that
// goes.
#pragma once

#include "client/lanes/porter.h"
#include "client/lanes/ring_lanes.h"
#include "wire/buffer.h"

namespace fdsm {

class Trunks {
 public:
  /// No wire with a shorter round trip than `shortest` needs one.
  Trunks(RingLanes& rings, std::uint64_t own_name, const Porter::Post& post, Duration shortest)
      : rings_(rings), rank_{own_name, rings.address().way}, post_(post), shortest_(shortest) {}

  /// If so, it looks for a porter from now on.
  [[nodiscard]] bool wanted_for(Duration round_trip) { return round_trip >= shortest_ && (wanted_ = true); }
  /// Call it often. Returns how many bytes may be posted now.
  [[nodiscard]] std::size_t tend();
  /// It has a ring to a porter.
  [[nodiscard]] bool joined() const { return lane_.has_value(); }
  /// Its name is zero while there is none, or no other rank uses it.
  [[nodiscard]] const LaneAddress& porter() const { return porter_; }
  /// False if it must be asked again.
  [[nodiscard]] bool open(const LaneAddress& other);
  [[nodiscard]] bool leads_to(std::uint64_t other) const { return std::ranges::count(up_, other) != 0; }

  void post(std::uint64_t other, std::uint64_t beat, wire::Bytes pouch);
  void through(std::uint64_t beat);
  /// Lets go what those have sent.
  void flush() { rings_.flush(); }

  /// For all that comes on the rings. False unless it is from a porter. Then `pouch` is set if it is one.
  [[nodiscard]] bool hear(const Lanes::Arrival& arrival, wire::Bytes& pouch);

 private:
  void look_for_porter();
  [[nodiscard]] bool tell(const Slip& slip, wire::Bytes bytes = {});

  RingLanes& rings_;
  LaneAddress rank_;
  Porter::Post post_;
  Duration shortest_;
  bool wanted_ = false;
  Time next_look_{};
  std::uint64_t calls_ = 0;
  std::unique_ptr<Porter> own_;
  std::unique_ptr<OwnSocket> line_;
  std::optional<Lanes::Lane> lane_;
  std::vector<Lanes::Lane> lanes_;  ///< To that porter and earlier ones.
  LaneAddress porter_;
  std::vector<std::uint64_t> up_;
  std::uint64_t through_ = 0;
};

}  // namespace fdsm
