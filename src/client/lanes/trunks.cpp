#include "client/lanes/trunks.h"

#include "system/clock.h"

namespace fdsm {
namespace {

constexpr Duration look_pause = std::chrono::milliseconds{20};
/// Each may cost a ring for good. After so many, the rank keeps to its own connections.
constexpr std::uint64_t most_calls = 16;
constexpr std::size_t most_posted_at_once = 64 << 10;

}  // namespace

std::size_t Trunks::tend() {
  if (!wanted_) return 0;
  const Time now = boot_time();
  if (now >= next_look_ || (line_ && !lane_)) {
    next_look_ = now + look_pause;
    look_for_porter();
  }
  return lane_ && rings_.has_room(*lane_, most_posted_at_once) ? most_posted_at_once : 0;
}

void Trunks::look_for_porter() {
  if (!line_ && ++calls_ > most_calls) return;
  if (!line_) line_ = Porter::call(post_.name, rank_);
  if (!line_) {
    own_.reset();
    own_ = Porter::start(post_);
    line_ = Porter::call(post_.name, rank_);
    return;
  }
  LaneAddress rings;
  const ssize_t count = line_->intact() ? ::recv(line_->fd(), &rings, sizeof rings, 0) : 0;
  if (count < 0 && errno == EAGAIN) return;
  if (count == sizeof rings) {
    lane_ = lanes_.emplace_back(rings_.open(rings));
    return;
  }
  line_.reset();
  lane_.reset();
  porter_ = {};
  up_.clear();
  through_ = 0;
}

bool Trunks::tell(const Slip& slip, wire::Bytes bytes) {
  if (!lane_ || !rings_.has_room(*lane_, bytes.size())) return false;
  rings_.send(*lane_, slip.record(), {bytes});
  return true;
}

bool Trunks::open(const LaneAddress& other) {
  return tell({Slip::Kind::porter}, std::as_bytes(std::span{&other, 1}));
}

void Trunks::post(std::uint64_t other, std::uint64_t beat, wire::Bytes pouch) {
  std::ignore = tell({Slip::Kind::pouch, other, beat}, pouch);
}

void Trunks::through(std::uint64_t beat) {
  if (beat != through_ && !up_.empty() && tell({.kind = Slip::Kind::through, .beat = beat})) through_ = beat;
}

bool Trunks::hear(const Lanes::Arrival& arrival, wire::Bytes& pouch) {
  if (std::ranges::count(lanes_, arrival.lane) == 0) return false;
  const Slip slip = Slip::of(arrival.record);
  if (slip.kind == Slip::Kind::pouch) {
    pouch = arrival.bytes;
  } else if (arrival.lane != lane_) {
    return true;
  } else if (slip.kind == Slip::Kind::porter && arrival.bytes.size() == sizeof porter_) {
    std::memcpy(&porter_, arrival.bytes.data(), sizeof porter_);
  } else {
    std::erase(up_, slip.porter);
    if (slip.kind == Slip::Kind::up) up_.push_back(slip.porter);
  }
  return true;
}

}  // namespace fdsm
