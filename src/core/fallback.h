// Why a strip went through the nodes, where its ranks might have passed it themselves.
#pragma once

#include "core/types.h"

namespace fdsm {

enum class Fallback : std::uint8_t {
  unforeseen,   ///< It was loaded at a beat that no cue had named.
  late,         ///< It had not come when its reader stopped waiting.
  overwritten,  ///< Its writer stored to it before its reader was done.
  refused,      ///< Its owner had no rank that could send it.
  disturbed,    ///< Its reader's node needed a page of it for something else, or lost its tenancy.
  no_room,      ///< The roster was full, or the imports' share of memory.
};

/// A rank keeps getting another's pages through their nodes.
struct SlowEdge {
  std::uint32_t reader = 0;
  NodeId owner{};
  std::uint32_t writer = 0;  ///< As in msg::Invalidate.
  PageId page{};             ///< These two are of the usual case.
  Fallback reason{};
  std::uint64_t times = 0;  ///< At how many beats, in the later part of the reader's life.
};

}  // namespace fdsm
