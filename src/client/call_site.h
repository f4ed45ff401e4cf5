#pragma once

#include <unwind.h>

#include <cstdint>

namespace fdsm {

/// A hash of the innermost return addresses, which tells one place in a program from another even if both
/// call through the same wrapper. Only ever a hint. It takes about a microsecond.
[[nodiscard]] inline std::uint32_t call_site() {
  struct Walk {
    std::uint64_t hash = 0;
    int frames_left = 8;
  } walk;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* state) {
        auto& [hash, frames_left] = *static_cast<Walk*>(state);
        hash = (hash ^ _Unwind_GetIP(frame)) * 0x9e3779b97f4a7c15;
        return --frames_left > 0 ? _URC_NO_REASON : _URC_END_OF_STACK;
      },
      &walk);
  return static_cast<std::uint32_t>(walk.hash >> 32);
}

}  // namespace fdsm
