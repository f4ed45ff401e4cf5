#include "transport/ring.h"

#include <sys/mman.h>

namespace fdsm::net {
namespace {

constexpr const char* spoiled = "it has spoiled the counts of a ring";

}  // namespace

Result<Ring> Ring::map(int file, std::size_t bytes) {
  if (bytes <= sizeof(Header)) return fail("it offered a ring with no room");
  return Region::map(file, bytes, PROT_READ | PROT_WRITE).map([](Region region) {
    return Ring{std::move(region)};
  });
}

Result<std::size_t> Ring::write(wire::Bytes bytes) {
  Header& shared = header();
  const std::span<std::byte> all = space();
  std::uint64_t unread = count_ - shared.released.load();
  if (unread + bytes.size() > all.size()) {
    // The reader releases and then looks at the flag; the writer sets the flag and then looks for room.
    shared.writer_waits = true;
    unread = count_ - shared.released.load();
  }
  if (unread > all.size()) return fail(spoiled);
  if (unread == 0) shared.origin.store(count_, std::memory_order_relaxed);

  const std::size_t fitting = std::min(bytes.size(), all.size() - unread);
  const std::size_t place = (count_ - shared.origin.load(std::memory_order_relaxed)) % all.size();
  const std::size_t before_end = std::min(fitting, all.size() - place);
  std::copy_n(bytes.data(), before_end, all.data() + place);
  std::copy_n(bytes.data() + before_end, fitting - before_end, all.data());
  shared.written.store(count_ += fitting, std::memory_order_release);
  return fitting;
}

Result<wire::Bytes> Ring::peek() const {
  const std::span<std::byte> all = space();
  const std::uint64_t unread = header().written.load(std::memory_order_acquire) - count_;
  if (unread > all.size()) return fail(spoiled);
  const std::size_t place = (count_ - header().origin.load(std::memory_order_relaxed)) % all.size();
  static const bool MPF = getenv("MPF");
  if (MPF && unread != 0) {
    __builtin_prefetch(&header().released, 1);
    for (std::size_t at = place; at < std::min({place + unread, place + 1024, all.size()}); at += 64) __builtin_prefetch(&all[at]);
  }
  return all.subspan(place, std::min(unread, all.size() - place));
}

bool Ring::release(std::size_t count) {
  Header& shared = header();
  shared.released = count_ += count;
  return shared.writer_waits.load() && shared.writer_waits.exchange(false);
}

}  // namespace fdsm::net
