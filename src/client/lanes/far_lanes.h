// A rank's lanes to ranks that share no memory with it. Records go in pouches: on the two ranks' own
// connection, or where the wire is long, on the trunk between their machines.
#pragma once

#include <deque>

#include "client/lanes/pouch.h"
#include "client/lanes/sockets.h"
#include "client/lanes/trunks.h"

namespace fdsm {

/// The calls that it shares with Lanes mean the same.
class FarLanes {
 public:
  using Lane = Lanes::Lane;

  /// `trunks` may be null.
  FarLanes(std::unique_ptr<Sockets> sockets, Trunks* trunks)
      : sockets_(std::move(sockets)), trunks_(trunks) {}

  [[nodiscard]] Sockets& sockets() const { return *sockets_; }
  /// The longest that it has measured. Zero if there is none.
  [[nodiscard]] Duration round_trip() const;

  [[nodiscard]] Lane open(const LaneAddress& other);
  void send(Lane lane, const LaneRecord& record, const Lanes::Payload& payload);
  void forget(wire::Bytes bytes) { sent_.forget(bytes); }
  void hold(Lane lane);
  /// A flush() must follow.
  void hold_none();
  /// `beat` names the rank's last.
  void flush(std::uint64_t beat);
  void receive(std::vector<Lanes::Arrival>& arrivals);
  /// After that, for each pouch that the porter has brought.
  void take_from_trunk(wire::Bytes bytes, std::vector<Lanes::Arrival>& arrivals);

 private:
  enum class Way : std::uint8_t { own, trunk };
  struct Early {
    Pouch::Addressee place;
    std::vector<std::byte> bytes;
    Time since{};
  };
  struct Peer {
    std::uint64_t name = 0;
    /// What is still to go. The items' bytes lie one after another, and they hold only their sizes.
    std::vector<Pouch::Item> items{};
    wire::Buffer bytes{};
    bool held = false;
    bool urgent = false;     ///< It has a note, which has further hops to make.
    bool streaming = false;  ///< Much has gone on its own connection since the last flush.
    std::uint64_t pouches_sent = 0;
    Way last_way = Way::own;

    std::uint64_t pouches_taken = 0;
    std::array<std::deque<Early>, 2> early{};  ///< By their ways.

    LaneAddress porter{};
    std::array<std::uint64_t, 2> told{};    ///< Of this machine's porter, and on which connection.
    std::array<std::uint64_t, 2> joined{};  ///< The two porters that this rank has last introduced.
  };

  [[nodiscard]] Lane lane_of(const Peer& peer) const { return static_cast<Lane>(&peer - peers_.data()); }
  static void add(Peer& peer, const Pouch::Item& item);
  void begin_pouch(Way way);
  void address(Peer& peer, Way way);
  void send_alone(Peer& peer, const Pouch::Item* last = nullptr);
  void introduce_porters();
  void send_by_trunks(std::uint64_t beat);

  void take(Peer& peer, Way way, wire::Bytes bytes, std::vector<Lanes::Arrival>& arrivals);
  void take_early(Peer& peer, std::vector<Lanes::Arrival>& arrivals);
  [[nodiscard]] const Pouch::Addressee* own_place() const;
  void unpack(Peer& peer, std::vector<Lanes::Arrival>& arrivals);

  std::unique_ptr<Sockets> sockets_;
  Trunks* trunks_;
  std::uint64_t name_ = sockets_->address().name;
  std::vector<Peer> peers_;  ///< By lane.
  SentStrips sent_;
  ReceivedStrips received_;
  bool note_follows_ = false;  ///< Its first of this meeting, which the porter should wait for.
  Pouch pouch_;
  wire::Buffer encoded_;
  std::vector<Sockets::Message> messages_;
  std::vector<std::vector<std::byte>> handed_out_;
};

}  // namespace fdsm
