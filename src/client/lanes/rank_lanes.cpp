#include "client/lanes/rank_lanes.h"

#include "client/lanes/socket_lanes.h"
#include "wire/codec.h"

namespace fdsm {
namespace {

constexpr std::uint32_t by_socket = 1U << 31;
constexpr Lanes::Lane nowhere{UINT32_MAX};
constexpr std::size_t machine_word = 1;

}  // namespace

bool RankLanes::start() {
  if (std::exchange(started_, true)) return rings_ || sockets_;
  address_.name = random_name();
  if (link_.neighbourhood().machine != 0) rings_ = RingLanes::create();
  if (rings_) {
    address_.way = rings_->address().way;
    address_.way[machine_word] = link_.neighbourhood().machine;
  }
  sockets_ = make_socket_lanes(link_.neighbourhood().host, address_, rings_ ? &rings_->bell() : nullptr);
  if (sockets_) address_ = sockets_->address();
  return rings_ || sockets_;
}

Lanes::Lane RankLanes::open(const LaneAddress& other) {
  if (rings_ && other.way[machine_word] == address_.way[machine_word]) {
    uses_rings_ = true;
    return rings_->open(other);
  }
  if (!sockets_) return nowhere;
  uses_sockets_ = true;
  return Lane{raw(sockets_->open(other)) | by_socket};
}

void RankLanes::send(Lane lane, const LaneRecord& record, const Payload& payload) {
  if (raw(lane) < by_socket) return rings_->send(lane, record, payload);
  if (lane != nowhere) sockets_->send(Lane{raw(lane) - by_socket}, record, payload);
}

void RankLanes::send(const LaneAddress& to, const LaneNote& note) {
  encoded_.clear(SIZE_MAX);
  wire::encode(note, encoded_);
  send(open(to), {LaneRecord::Kind::meeting}, {encoded_.bytes()});
}

void RankLanes::forget(std::span<const std::byte> bytes) {
  if (uses_rings_) rings_->forget(bytes);
}

void RankLanes::hold(Lane lane) {
  if (raw(lane) >= by_socket && lane != nowhere) sockets_->hold(Lane{raw(lane) - by_socket});
}

void RankLanes::hold_none() {
  if (uses_sockets_) sockets_->hold_none();
}

void RankLanes::flush() {
  if (uses_rings_) rings_->flush();
  if (uses_sockets_ && !holds_packets_) sockets_->flush();
}

void RankLanes::release_packets() {
  holds_packets_ = false;
  flush();
}

void RankLanes::fetch(std::vector<Arrival>& arrivals) {
  const std::size_t first = arrivals.size();
  if (uses_sockets_) sockets_->receive(arrivals);
  for (Arrival& arrival : std::span{arrivals}.subspan(first))
    arrival.lane = Lane{raw(arrival.lane) | by_socket};
  if (uses_rings_) rings_->receive(arrivals);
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
  if (sockets_) uses_rings_ ? rings_->sleep_in(*sockets_, most) : sockets_->sleep(most);
}

}  // namespace fdsm
