#include "client/lanes/ring_lanes.h"

#include <bit>
#include <cstring>

#include "channel/channel.h"

namespace fdsm {
namespace {

enum Sleeping : std::uint8_t { awake, on_futex, on_bell };

}  // namespace

struct alignas(cache_line) RingLanes::Entry {
  LaneRecord record;
  std::uint32_t offset = 0;  ///< Of its bytes in the arena. A lower one counts entries of the ring.
  std::uint32_t bytes = 0;
  std::uint32_t length = 1;  ///< In entries, with what is to be passed over.
};

struct RingLanes::Ring {
  static constexpr std::uint64_t size = 4096;
  alignas(2 * cache_line) std::atomic<std::uint64_t> written;
  alignas(2 * cache_line) std::atomic<std::uint64_t> read;
  std::array<Entry, size> entries;
};

struct RingLanes::Outbox {
  static constexpr std::size_t most_peers = 256;
  std::atomic<std::uint32_t> asleep;
  alignas(2 * cache_line) std::atomic<std::uint32_t> rings_used;
  std::array<std::uint64_t, most_peers> readers;
  std::array<std::uint64_t, most_peers> rings;  ///< Their offsets.
  std::array<std::uint64_t, Arena::most_parts> parts;
};

std::unique_ptr<RingLanes> RingLanes::create() {
  Segment own = Segment::create(sizeof(Outbox));
  return std::unique_ptr<RingLanes>{own ? new RingLanes{std::move(own)} : nullptr};
}

std::byte* RingLanes::Arena::at(std::uint64_t offset, bool creates) {
  const std::uint64_t size = std::bit_floor(offset);
  const auto number = static_cast<std::size_t>(std::countr_zero(size / least));
  Segment& part = parts.at(number);
  if (!part) {
    part = creates ? Segment::create(size) : Segment::attach(outbox().parts.at(number), size);
    if (!part) return nullptr;
    if (creates) outbox().parts.at(number) = part.name();
  }
  return part.data() + (offset - size);
}

std::uint64_t RingLanes::allot(std::size_t size) {
  size = (size + page_size - 1) / page_size * page_size;
  const auto in_one_part = [&](std::uint64_t from) {
    while (std::bit_floor(from + size - 1) > from) from = std::bit_floor(from + size - 1);
    return from;
  };
  std::uint64_t free = in_one_part(Arena::least);
  for (auto next = taken_.begin(); next != taken_.end() && next->first < free + size; ++next)
    free = in_one_part(next->first + next->second);
  if (free >= Arena::least << Arena::most_parts || own_.at(free, true) == nullptr) return 0;
  taken_[free] = size;
  return free;
}

Lanes::Lane RingLanes::open(const LaneAddress& other) {
  const std::uint64_t name = other.way[0];
  const auto known = std::ranges::find(peers_, name, &Peer::name);
  const auto lane = static_cast<Lane>(known - peers_.begin());
  if (known != peers_.end()) return lane;
  Peer& peer = peers_.emplace_back(Peer{name});
  Outbox& own = own_.outbox();
  if (own.rings_used < Outbox::most_peers) peer.arena.head = Segment::attach(name, sizeof(Outbox));
  const std::uint64_t ring = peer.arena.head ? allot(sizeof(Ring)) : 0;
  if (ring == 0) return lane;
  own.readers[own.rings_used] = name;
  own.rings[own.rings_used] = ring;
  peer.out = reinterpret_cast<Ring*>(own_.at(ring));
  // Pages may have lain there.
  peer.out->written = 0;
  peer.out->read = 0;
  ++own.rings_used;
  return lane;
}

std::uint64_t RingLanes::stage(const Payload& payload) {
  const std::size_t size = payload.bytes.size();
  Buffer& buffer = buffers_[{payload.bytes.data(), size}];
  if (buffer.offset == 0) buffer.offset = allot(size);
  if (buffer.offset == 0) return 0;
  if (std::exchange(buffer.edition, payload.edition) != payload.edition)
    std::memcpy(own_.at(buffer.offset), payload.bytes.data(), size);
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
    entry.offset = wraps ? 0 : static_cast<std::uint32_t>(at + 1);
    std::memcpy(static_cast<void*>(&ring.entries[entry.offset]), payload.bytes.data(), entry.bytes);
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

// A payload that would wrap passes over the ring's end.
bool RingLanes::has_room(Lane lane, std::size_t bytes) {
  Peer& peer = peers_[raw(lane)];
  const std::uint64_t needed = peer.written + 2 * (bytes / sizeof(Entry) + 2);
  if (peer.out != nullptr && needed > peer.room_until) peer.room_until = peer.out->read + Ring::size;
  return peer.out != nullptr && needed <= peer.room_until;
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
    std::atomic<std::uint32_t>& asleep = peer.arena.outbox().asleep;
    if (asleep == awake) continue;
    const std::uint32_t how = asleep.exchange(awake);
    if (how == on_futex) futex_wake(asleep);
    if (how == on_bell) bell_.ring(peer.name);
  }
}

RingLanes::Ring* RingLanes::inbound(Peer& peer) const {
  if (peer.in != nullptr || !peer.arena.head) return peer.in;
  Outbox& theirs = peer.arena.outbox();
  for (; peer.rings_seen < theirs.rings_used; ++peer.rings_seen) {
    if (theirs.readers.at(peer.rings_seen) == own_.head.name())
      peer.in = reinterpret_cast<Ring*>(peer.arena.at(theirs.rings[peer.rings_seen]));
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
    if (std::exchange(peer.released, peer.read) != peer.read)
      peer.in->read.store(peer.read, std::memory_order_release);
    while (peer.read < written) {
      const Entry& entry = peer.in->entries[peer.read % Ring::size];
      const std::byte* const bytes =
          entry.offset < Arena::least ? reinterpret_cast<const std::byte*>(&peer.in->entries.at(entry.offset))
                                      : peer.arena.at(entry.offset);
      arrivals.push_back({static_cast<Lane>(&peer - peers_.data()),
                          entry.record,
                          {bytes, bytes != nullptr ? entry.bytes : 0}});
      peer.read += entry.length;
    }
  }
}

bool RingLanes::lie_down(std::uint32_t how) {
  own_.outbox().asleep = how;
  const auto has_news = [&](Peer& peer) { return inbound(peer) != nullptr && peer.in->written != peer.read; };
  return std::ranges::none_of(peers_, has_news);
}

void RingLanes::sleep(Duration most) {
  if (lie_down(on_futex)) futex_wait(own_.outbox().asleep, on_futex, most);
  own_.outbox().asleep = awake;
}

void RingLanes::sleep_in(const std::function<void()>& sleep) {
  if (lie_down(on_bell)) sleep();
  own_.outbox().asleep = awake;
}

}  // namespace fdsm
