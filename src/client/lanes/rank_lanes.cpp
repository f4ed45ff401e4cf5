#include "client/lanes/rank_lanes.h"

#include "client/connection/process.h"
#include "core/context.h"
#include "wire/codec.h"

namespace fdsm {
namespace {

constexpr std::uint32_t by_socket = 1U << 31;
constexpr Lanes::Lane nowhere{UINT32_MAX};
constexpr std::size_t machine_word = 1;

}  // namespace

bool RankLanes::start() {
  if (std::exchange(started_, true)) return rings_ || far_;
  address_.name = random_name();
  if (neighbourhood_.machine != 0) rings_ = RingLanes::create();
  if (rings_) {
    address_.way = rings_->address().way;
    address_.way[machine_word] = neighbourhood_.machine;
  }
  if (std::unique_ptr<Sockets> sockets = Sockets::listen(neighbourhood_.host, address_)) {
    address_ = sockets->address();
    std::uint64_t name = ::geteuid();
    for (const std::uint64_t part : {neighbourhood_.machine, cluster_.id, cluster_.first_host})
      name = scramble(name ^ part);
    if (rings_)
      trunks_ = std::make_unique<Trunks>(*rings_, address_.name,
                                         Porter::Post{name, neighbourhood_.host, roster_.distance},
                                         neighbourhood_.shortest_trunk);
    far_ = std::make_unique<FarLanes>(std::move(sockets), trunks_.get());
  }
  return rings_ || far_;
}

Lanes::Lane RankLanes::open(const LaneAddress& other) {
  if (rings_ && other.way[machine_word] == address_.way[machine_word]) {
    uses_rings_ = true;
    return rings_->open(other);
  }
  if (!far_) return nowhere;
  uses_sockets_ = true;
  return Lane{raw(far_->open(other)) | by_socket};
}

void RankLanes::send(Lane lane, const LaneRecord& record, const Payload& payload) {
  if (raw(lane) < by_socket) return rings_->send(lane, record, payload);
  if (lane != nowhere) far_->send(Lane{raw(lane) - by_socket}, record, payload);
}

void RankLanes::send(const LaneAddress& to, const LaneNote& note) {
  encoded_.clear(SIZE_MAX);
  wire::encode(note, encoded_);
  send(open(to), {LaneRecord::Kind::meeting}, {encoded_.bytes()});
}

void RankLanes::forget(std::span<const std::byte> bytes) {
  if (uses_rings_) rings_->forget(bytes);
  if (uses_sockets_) far_->forget(bytes);
}

// Where a round trip is long, the network's own work needs the cores. If the wire itself makes it so, polling
// finds only what is there already.
Duration RankLanes::longest_poll(Duration nearby) const {
  using namespace std::chrono_literals;
  constexpr Duration far = 1ms;
  if (distance() <= far) return nearby;
  return round_trip() > far ? 10us : 200us;
}

void RankLanes::hold(Lane lane) {
  if (raw(lane) >= by_socket && lane != nowhere) far_->hold(Lane{raw(lane) - by_socket});
}

void RankLanes::hold_none() {
  if (uses_sockets_) far_->hold_none(), flush();
}

void RankLanes::flush() {
  if (uses_rings_) rings_->flush();
  if (!uses_sockets_ || holds_packets_) return;
  far_->flush(roster_.beat.load(std::memory_order_relaxed));
}

void RankLanes::release_packets() {
  holds_packets_ = false;
  flush();
}

void RankLanes::fetch(std::vector<Arrival>& arrivals) {
  const std::size_t first = arrivals.size();
  from_rings_.clear();
  if (uses_sockets_) far_->receive(arrivals);
  if (uses_rings()) rings_->receive(from_rings_);
  std::erase_if(from_rings_, [&](const Arrival& arrival) {
    wire::Bytes pouch;
    if (!trunks_ || !trunks_->hear(arrival, pouch)) return false;
    if (!pouch.empty()) far_->take_from_trunk(pouch, arrivals);
    return true;
  });
  for (Arrival& arrival : std::span{arrivals}.subspan(first))
    arrival.lane = Lane{raw(arrival.lane) | by_socket};
  arrivals.insert(arrivals.end(), from_rings_.begin(), from_rings_.end());
  std::erase_if(arrivals, [&](const Arrival& arrival) {
    if (arrival.record.kind != LaneRecord::Kind::meeting) return false;
    if (wire::Decoder{arrival.bytes}.decode(notes_.emplace_back()) != nullptr) notes_.pop_back();
    return true;
  });
  if (on_notes && !notes_.empty()) on_notes();
}

void RankLanes::receive(std::vector<Arrival>& arrivals) {
  handed_out_ = std::exchange(kept_, {});
  for (const Kept& one : handed_out_) arrivals.push_back({one.lane, one.record, one.bytes});
  fetch(arrivals);
}

void RankLanes::receive_notes() {
  fetched_.clear();
  fetch(fetched_);
  for (const Arrival& one : fetched_)
    kept_.push_back({one.lane, one.record, {one.bytes.begin(), one.bytes.end()}});
}

void RankLanes::sleep(Duration most) {
  if (rings_ && !uses_sockets_) return rings_->sleep(most);
  if (!far_) return;
  if (!uses_rings()) return far_->sockets().sleep(most, {});
  pollfd bell{.fd = rings_->bell().fd(), .events = POLLIN};
  rings_->sleep_in([&] { far_->sockets().sleep(most, {&bell, 1}); });
  if (bell.revents != 0) rings_->bell().hear();
}

}  // namespace fdsm
