// Stores a memory checkpoint's pages over the block that a restore has put back. To the protocol these are a
// rank's ordinary stores, so the next restore undoes them like any others.
#pragma once

#include <deque>

#include "coherence/coherence.h"
#include "in_memory/depot.h"

namespace fdsm {

class Overlay {
 public:
  Overlay(Context& context, Coherence& coherence) : context_(context), coherence_(coherence) {}

  void start(std::vector<Piece> pieces);
  void stop();
  /// False once all are stored.
  [[nodiscard]] bool advance();

 private:
  struct Due {
    PageId page{};
    Packing packing{};
    std::span<const std::byte> bytes;
  };

  /// Opens the page with the new bytes, if this node owns it and has none. False if it is left to a store.
  bool supersede(const Due& due);

  Context& context_;
  Coherence& coherence_;
  std::vector<Piece> pieces_;
  std::deque<Due> claimed_;  ///< They may need no load. The others move on to `due_`.
  std::deque<Due> due_;
  std::size_t asked_ = 0;  ///< For so many of the first of those.
};

}  // namespace fdsm
