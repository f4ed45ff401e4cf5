// Unwinding takes several microseconds, which every other rank waits for. So a thread remembers where on its
// stack it found the return addresses, and next time only looks whether they are there again.
#include "client/call_site.h"

#include <unwind.h>

#include <array>
#include <cstddef>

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

thread_local constinit std::array<Walk, 64> walks{};
thread_local constinit std::size_t walks_made = 0;

}  // namespace

std::uint32_t call_site() {
  const auto* frame = static_cast<const std::uintptr_t*>(__builtin_frame_address(0));
  for (const Walk& walk : walks) {
    if (walk.repeats(frame)) return static_cast<std::uint32_t>(walk.hash >> 32);
  }
  Walk& walk = walks[walks_made++ % walks.size()] = {.start = frame};
  _Unwind_Backtrace(note_frame, &walk);
  return static_cast<std::uint32_t>(walk.hash >> 32);
}

}  // namespace fdsm
