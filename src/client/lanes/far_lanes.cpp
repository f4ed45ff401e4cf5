#include "client/lanes/far_lanes.h"

#include "system/clock.h"

namespace fdsm {
namespace {

using Form = Pouch::Item::Form;

/// More than this fills packets of its own, so it is neither copied nor kept waiting.
constexpr std::size_t most_shared = Change::most_pages * page_size + page_size;
/// A pouch that has not come by then, though a later one has, was lost.
constexpr Duration longest_overtaking = std::chrono::seconds{1};

}  // namespace

Duration FarLanes::round_trip() const {
  Duration longest{};
  for (const Peer& peer : peers_) longest = std::max(longest, sockets_->condition(lane_of(peer)).round_trip);
  return longest;
}

FarLanes::Lane FarLanes::open(const LaneAddress& other) {
  const Lane lane = sockets_->open(other);
  if (raw(lane) == peers_.size()) peers_.push_back({other.name});
  return lane;
}

void FarLanes::add(Peer& peer, const Pouch::Item& item) {
  peer.items.push_back(item);
  peer.bytes.append(item.change.words);
}

void FarLanes::send(Lane lane, const LaneRecord& record, const Lanes::Payload& payload) {
  Peer& peer = peers_.at(raw(lane));
  const Pouch::Item item =
      Change::suits(payload)
          ? Pouch::Item{Form::change, record, sent_.change_for(lane, record.serial, payload)}
          : Pouch::Item{Form::plain, record, {.words = payload.bytes}};
  if (record.kind == LaneRecord::Kind::meeting) {
    peer.urgent = true;
    peer.held = note_follows_ = false;
  }
  if (peer.bytes.size() + item.change.words.size() <= most_shared) return add(peer, item);
  send_alone(peer, &item);
  peer.streaming = true;
}

void FarLanes::hold(Lane lane) { peers_.at(raw(lane)).held = note_follows_ = true; }

void FarLanes::hold_none() {
  for (Peer& peer : peers_) peer.held = false;
  note_follows_ = false;
}

void FarLanes::begin_pouch(Way way) {
  pouch_.from = way == Way::trunk ? name_ : 0;
  pouch_.to.clear();
  pouch_.items.clear();
}

// The pouch points into the peer's bytes, which stay until its next add().
void FarLanes::address(Peer& peer, Way way) {
  wire::Bytes rest = peer.bytes.bytes();
  for (Pouch::Item& item : peer.items) {
    item.to = pouch_.to.size();
    item.change.words =
        std::exchange(rest, rest.subspan(item.change.words.size())).first(item.change.words.size());
    pouch_.items.push_back(item);
  }
  pouch_.to.push_back(
      {way == Way::trunk ? peer.name : 0, ++peer.pouches_sent, std::exchange(peer.last_way, way) != way});
  peer.items.clear();
  peer.bytes.clear(SIZE_MAX);
}

void FarLanes::send_alone(Peer& peer, const Pouch::Item* last) {
  begin_pouch(Way::own);
  address(peer, Way::own);
  if (last != nullptr) pouch_.items.push_back(*last);
  const wire::Bytes follows = pouch_.encode(encoded_);
  sockets_->send(lane_of(peer), encoded_.bytes(), follows);
}

void FarLanes::flush(std::uint64_t beat) {
  if (trunks_ != nullptr) introduce_porters(), send_by_trunks(beat);
  for (const bool urgent : {true, false}) {
    for (Peer& peer : peers_) {
      if (peer.urgent != urgent || (!peer.streaming && (peer.held || peer.items.empty()))) continue;
      if (!peer.items.empty()) send_alone(peer);
      sockets_->flush(lane_of(peer));
      peer.streaming = false;
    }
  }
  for (Peer& peer : peers_) peer.urgent = false;
}

void FarLanes::introduce_porters() {
  for (Peer& peer : peers_) {
    const Sockets::Condition condition = sockets_->condition(lane_of(peer));
    if (!condition.answered || !trunks_->wanted_for(condition.round_trip)) continue;
    const LaneAddress& own = trunks_->porter();
    if (own.name == 0) continue;
    if (const std::array told{own.name, condition.connection}; std::exchange(peer.told, told) != told)
      add(peer, {.form = Form::porter, .change = {.words = std::as_bytes(std::span{&own, 1})}});
    const std::array both{own.name, peer.porter.name};
    if (peer.porter.name != 0 && peer.joined != both && trunks_->open(peer.porter)) peer.joined = both;
  }
}

// The porter holds a pouch until this rank is through, so a lane that is held need not be.
void FarLanes::send_by_trunks(std::uint64_t beat) {
  std::size_t room = trunks_->tend();
  const auto goes = [&](const Peer& peer) {
    const std::size_t size = peer.bytes.size() + peer.items.size() * sizeof(Pouch::Item);
    return size != 0 && size <= room && !peer.streaming && trunks_->leads_to(peer.porter.name) &&
           (room -= size, true);
  };
  for (auto first = peers_.begin(); first != peers_.end(); ++first) {
    if (!goes(*first)) continue;
    begin_pouch(Way::trunk);
    for (Peer& peer : std::span{first, peers_.end()}) {
      if (&peer == &*first || (peer.porter.name == first->porter.name && goes(peer)))
        address(peer, Way::trunk);
    }
    encoded_.append(pouch_.encode(encoded_));
    trunks_->post(first->porter.name, beat, encoded_.bytes());
  }
  if (!note_follows_) trunks_->through(beat);
  trunks_->flush();
}

void FarLanes::receive(std::vector<Lanes::Arrival>& arrivals) {
  handed_out_.clear();
  received_.release();
  messages_.clear();
  sockets_->receive(messages_);
  for (const auto& [lane, bytes] : messages_) {
    if (pouch_.decode(bytes)) take(peers_.at(raw(lane)), Way::own, bytes, arrivals);
  }
  for (Peer& peer : peers_) take_early(peer, arrivals);
}

void FarLanes::take_from_trunk(wire::Bytes bytes, std::vector<Lanes::Arrival>& arrivals) {
  if (!pouch_.decode(bytes)) return;
  const auto peer = std::ranges::find(peers_, pouch_.from, &Peer::name);
  if (peer == peers_.end()) return;
  take(*peer, Way::trunk, bytes, arrivals);
  take_early(*peer, arrivals);
}

const Pouch::Addressee* FarLanes::own_place() const {
  const auto found = std::ranges::find(pouch_.to, pouch_.from != 0 ? name_ : 0, &Pouch::Addressee::name);
  return found != pouch_.to.end() ? &*found : nullptr;
}

// Each way keeps its order, so only a pouch that turns can have overtaken another.
void FarLanes::take(Peer& peer, Way way, wire::Bytes bytes, std::vector<Lanes::Arrival>& arrivals) {
  const Pouch::Addressee* const place = own_place();
  if (place == nullptr) return;
  std::deque<Early>& early = peer.early.at(raw(way));
  if (early.empty() && (!place->turns || place->number <= peer.pouches_taken + 1))
    return unpack(peer, arrivals);
  early.push_back({*place, {bytes.begin(), bytes.end()}, boot_time()});
}

void FarLanes::take_early(Peer& peer, std::vector<Lanes::Arrival>& arrivals) {
  const auto next_number = [](const std::deque<Early>& way) {
    return way.empty() ? UINT64_MAX : way.front().place.number;
  };
  while (!peer.early[0].empty() || !peer.early[1].empty()) {
    std::deque<Early>& way = *std::ranges::min_element(peer.early, {}, next_number);
    Early& next = way.front();
    if (next.place.turns && next.place.number > peer.pouches_taken + 1 &&
        boot_time() - next.since < longest_overtaking)
      return;
    if (pouch_.decode(handed_out_.emplace_back(std::move(next.bytes)))) unpack(peer, arrivals);
    way.pop_front();
  }
}

void FarLanes::unpack(Peer& peer, std::vector<Lanes::Arrival>& arrivals) {
  const Pouch::Addressee& place = *own_place();
  if (place.number <= peer.pouches_taken) return;
  peer.pouches_taken = place.number;
  const Lane lane = lane_of(peer);
  for (const auto& [form, record, change, to] : pouch_.items) {
    if (&pouch_.to[to] != &place) continue;
    if (form == Form::plain) {
      arrivals.push_back({lane, record, change.words});
    } else if (form == Form::change) {
      // With no bytes, the reader gives the pages back and asks again. That comes after this item.
      arrivals.push_back({lane, record, received_.apply(lane, record.serial, change)});
      if (arrivals.back().bytes.empty()) add(peer, {.form = Form::lost_base});
    } else if (form == Form::lost_base) {
      sent_.doubt(lane);
    } else if (change.words.size() == sizeof peer.porter) {
      std::memcpy(&peer.porter, change.words.data(), sizeof peer.porter);
    }
  }
}

}  // namespace fdsm
