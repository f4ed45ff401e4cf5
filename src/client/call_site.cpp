// Unwinding takes several microseconds, which every other rank waits for. So a thread remembers where on its
// stack it found the return addresses, and next time only looks whether they are there again.
#include "client/call_site.h"

#include <pthread.h>
#include <unwind.h>

#include <array>
#include <cstddef>
#include <memory>
#include <new>
#include <optional>

namespace fdsm {
namespace {

constexpr std::size_t deepest = 8;

struct Walk {
  const std::uintptr_t* start = nullptr;  ///< The frame of call_site().
  std::uint64_t hash = 0;
  std::size_t frames = 0;
  std::array<const std::uintptr_t*, deepest> places{};
  std::array<std::uintptr_t, deepest> addresses{};

  /// From the inside out, so that each address that matches vouches for the frame which holds the next.
  [[nodiscard, gnu::no_sanitize_address]] bool repeats(const std::uintptr_t* frame) const {
    if (frame != start) return false;
    for (std::size_t at = 0; at < frames; ++at) {
      if (*places[at] != addresses[at]) return false;
    }
    return true;
  }
};

_Unwind_Reason_Code note_frame(_Unwind_Context* frame, void* state) {
  Walk& walk = *static_cast<Walk*>(state);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* place = reinterpret_cast<const std::uintptr_t*>(_Unwind_GetCFA(frame)) - 1;
  const std::uintptr_t address = _Unwind_GetIP(frame);
  if (address == 0 || place <= walk.start) return _URC_NO_REASON;
  // Only these bits are the same in the process that takes this one's place after a restart.
  walk.hash = (walk.hash ^ (address & 0xfff)) * 0x9e3779b97f4a7c15;
  walk.places[walk.frames] = place;
  walk.addresses[walk.frames] = address;
  return ++walk.frames < deepest ? _URC_NO_REASON : _URC_END_OF_STACK;
}

struct Walks {
  std::array<Walk, 64> latest{};
  std::size_t made = 0;
};

const std::optional<pthread_key_t> key = [] {
  pthread_key_t made{};
  const auto forget = [](void* walks) { delete static_cast<Walks*>(walks); };
  return ::pthread_key_create(&made, forget) == 0 ? std::optional{made} : std::nullopt;
}();

/// On the heap, since thread-local variables come out of every thread's stack. Null if there is no room.
Walks* own_walks() {
  if (!key) return nullptr;
  if (void* known = ::pthread_getspecific(*key)) return static_cast<Walks*>(known);
  std::unique_ptr<Walks> walks{new (std::nothrow) Walks};
  return ::pthread_setspecific(*key, walks.get()) == 0 ? walks.release() : nullptr;
}

}  // namespace

std::uint32_t call_site() {
  const auto* frame = static_cast<const std::uintptr_t*>(__builtin_frame_address(0));
  Walks* const walks = own_walks();
  if (walks == nullptr) return 0;
  for (const Walk& walk : walks->latest) {
    if (walk.repeats(frame)) return static_cast<std::uint32_t>(walk.hash >> 32);
  }
  Walk& walk = walks->latest[walks->made++ % walks->latest.size()] = {.start = frame};
  _Unwind_Backtrace(note_frame, &walk);
  return static_cast<std::uint32_t>(walk.hash >> 32);
}

}  // namespace fdsm
