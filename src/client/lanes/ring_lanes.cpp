#include "client/lanes/ring_lanes.h"

#include <cstring>

#include "channel/channel.h"

namespace fdsm {
namespace {

enum Sleeping : std::uint8_t { awake, on_futex, on_bell };

}  // namespace

struct alignas(cache_line) RingLanes::Entry {
  LaneRecord record;
  std::uint32_t offset = 0;  ///< Of its bytes, in the segment.
  std::uint32_t bytes = 0;
  std::uint32_t length = 1;  ///< In entries, with what is to be passed over.
};

struct RingLanes::Ring {
  static constexpr std::uint64_t size = 4096;
  alignas(2 * cache_line) std::atomic<std::uint64_t> written;
  alignas(2 * cache_line) std::atomic<std::uint64_t> read;
  std::array<Entry, size> entries;
};

/// Only what is used takes memory.
struct RingLanes::Outbox {
  static constexpr std::size_t most_peers = 256;
  std::atomic<std::uint32_t> asleep;
  alignas(2 * cache_line) std::atomic<std::uint32_t> rings_used;
  std::array<std::uint64_t, most_peers> readers;
  std::array<Ring, most_peers> rings;
  alignas(page_size) std::array<std::byte, std::size_t{128} << 20> pages;
};

std::unique_ptr<RingLanes> RingLanes::create() {
  Segment own = Segment::create(sizeof(Outbox));
  return std::unique_ptr<RingLanes>{own ? new RingLanes{std::move(own)} : nullptr};
}

RingLanes::Outbox& RingLanes::outbox(const Segment& segment) {
  return *reinterpret_cast<Outbox*>(segment.data());
}

Lanes::Lane RingLanes::open(const LaneAddress& other) {
  const std::uint64_t name = other.way[0];
  const auto known = std::ranges::find(peers_, name, &Peer::name);
  const auto lane = static_cast<Lane>(known - peers_.begin());
  if (known != peers_.end()) return lane;
  Peer& peer = peers_.emplace_back(Peer{name});
  Outbox& own = outbox(own_);
  if (own.rings_used < Outbox::most_peers) peer.segment = Segment::attach(name, sizeof(Outbox));
  if (!peer.segment) return lane;
  own.readers[own.rings_used] = name;
  peer.out = &own.rings[own.rings_used++];
  return lane;
}

std::uint64_t RingLanes::stage(const Payload& payload) {
  const std::size_t size = payload.bytes.size();
  Buffer& buffer = buffers_[{payload.bytes.data(), size}];
  if (buffer.offset == 0) {
    std::uint64_t free = offsetof(Outbox, pages);
    for (auto next = taken_.begin(); next != taken_.end() && next->first < free + size; ++next)
      free = next->first + next->second;
    if (free + size > sizeof(Outbox)) return 0;
    taken_[buffer.offset = free] = size;
  }
  if (std::exchange(buffer.edition, payload.edition) != payload.edition)
    std::memcpy(own_.data() + buffer.offset, payload.bytes.data(), size);
  return buffer.offset;
}

void RingLanes::forget(std::span<const std::byte> bytes) {
  if (const auto buffer = buffers_.extract({bytes.data(), bytes.size()}))
    taken_.erase(buffer.mapped().offset);
}

void RingLanes::send(Lane lane, const LaneRecord& record, const Payload& payload) {
  Peer& peer = peers_[raw(lane)];
  if (peer.out == nullptr) return;
  Ring& ring = *peer.out;
  Entry entry{record, 0, static_cast<std::uint32_t>(payload.bytes.size())};
  const std::uint64_t at = peer.written % Ring::size;
  const std::uint64_t inline_entries =
      payload.edition == 0 ? (entry.bytes + sizeof entry - 1) / sizeof entry : 0;
  const bool wraps = at + 1 + inline_entries > Ring::size;
  entry.length = static_cast<std::uint32_t>((wraps ? Ring::size - at : 1) + inline_entries);
  if (peer.written + entry.length > peer.room_until) peer.room_until = ring.read + Ring::size;
  if (peer.written + entry.length > peer.room_until) return void(peer.out = nullptr);
  if (inline_entries != 0) {
    auto* const place = reinterpret_cast<std::byte*>(&ring.entries[wraps ? 0 : at + 1]);
    std::memcpy(place, payload.bytes.data(), entry.bytes);
    entry.offset = static_cast<std::uint32_t>(place - own_.data());
  } else if (entry.bytes != 0) {
    entry.offset = static_cast<std::uint32_t>(stage(payload));
    // Its reader then finds the wrong length, and gives the pages back.
    if (entry.offset == 0) entry.bytes = 0;
  }
  ring.entries[at] = entry;
  peer.written += entry.length;
  peer.unflushed = true;
  if (entry.bytes > page_size) ring.written.store(peer.written, std::memory_order_release);
}

// A sleeper says so and then looks at its rings.
void RingLanes::flush() {
  if (std::ranges::none_of(peers_, &Peer::unflushed)) return;
  for (const Peer& peer : peers_) {
    if (peer.unflushed && peer.out != nullptr)
      peer.out->written.store(peer.written, std::memory_order_release);
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (Peer& peer : peers_) {
    if (!std::exchange(peer.unflushed, false)) continue;
    std::atomic<std::uint32_t>& asleep = outbox(peer.segment).asleep;
    if (asleep == awake) continue;
    const std::uint32_t how = asleep.exchange(awake);
    if (how == on_futex) futex_wake(asleep);
    if (how == on_bell) bell_.ring(peer.name);
  }
}

RingLanes::Ring* RingLanes::inbound(Peer& peer) const {
  if (peer.in != nullptr || !peer.segment) return peer.in;
  Outbox& theirs = outbox(peer.segment);
  for (; peer.rings_seen < theirs.rings_used; ++peer.rings_seen) {
    if (theirs.readers.at(peer.rings_seen) == own_.name()) peer.in = &theirs.rings[peer.rings_seen];
  }
  return peer.in;
}

void RingLanes::receive(std::vector<Arrival>& arrivals) {
  // Their cache misses then overlap.
  for (Peer& peer : peers_) {
    if (const Ring* const ring = inbound(peer)) __builtin_prefetch(&ring->written);
  }
  for (Peer& peer : peers_) {
    if (peer.in == nullptr) continue;
    const std::uint64_t written = peer.in->written.load(std::memory_order_acquire);
    if (written == peer.read) continue;
    peer.in->read.store(peer.read, std::memory_order_release);
    while (peer.read < written) {
      const Entry& entry = peer.in->entries[peer.read % Ring::size];
      arrivals.push_back({static_cast<Lane>(&peer - peers_.data()),
                          entry.record,
                          {peer.segment.data() + entry.offset, entry.bytes}});
      peer.read += entry.length;
    }
  }
}

bool RingLanes::lie_down(std::uint32_t how) {
  outbox(own_).asleep = how;
  const auto has_news = [&](Peer& peer) { return inbound(peer) != nullptr && peer.in->written != peer.read; };
  return std::ranges::none_of(peers_, has_news);
}

void RingLanes::sleep(Duration most) {
  if (lie_down(on_futex)) futex_wait(outbox(own_).asleep, on_futex, most);
  outbox(own_).asleep = awake;
}

void RingLanes::sleep_in(Lanes& other, Duration most) {
  if (lie_down(on_bell)) other.sleep(most);
  outbox(own_).asleep = awake;
}

}  // namespace fdsm
