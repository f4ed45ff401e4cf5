#include "in_memory/overlay.h"

#include "core/invariant.h"

namespace fdsm {
namespace {

/// Heartbeats wait behind those on a network.
constexpr std::size_t most_asked_for = 1024;

}  // namespace

void Overlay::start(std::vector<Piece> pieces) {
  stop();
  pieces_ = std::move(pieces);
  for (const Piece& piece : pieces_) {
    piece.extent.for_each([&](const ExtentPage& page, auto bytes, auto /*receipts*/) {
      due_.push_back({page.page, page.packing, bytes});
    });
  }
}

void Overlay::stop() {
  due_.clear();
  pieces_.clear();
  asked_ = 0;
}

bool Overlay::advance() {
  static constexpr PageBytes zeros{};
  coherence_.frames().apply();
  for (std::size_t left = most_asked_for; !due_.empty();
       due_.pop_front(), asked_ -= std::min<std::size_t>(asked_, 1)) {
    const Due& due = due_.front();
    Page* page = coherence_.table().peek(due.page);
    if (page == nullptr || page->access() != Access::write) break;
    if (left-- == 0) return context_.wake_at(context_.now), true;
    const auto bytes = unpack(due.packing, due.bytes);
    INVARIANT(bytes.has_value(), "a memory checkpoint has a page that cannot be unpacked");
    context_.ports.memory.overwrite(due.page, *bytes ? **bytes : zeros);
    ++context_.counters.memory_pages_restored;
  }
  if (due_.empty()) return stop(), false;

  // In lumps, which travel as runs.
  const std::size_t most = std::min({due_.size(), most_asked_for, 1 + context_.resident_limit / 8});
  if (asked_ <= most / 2) {
    for (; asked_ < most; ++asked_) {
      const Page* page = coherence_.table().peek(due_[asked_].page);
      if (page == nullptr || page->access() != Access::write)
        coherence_.demand(due_[asked_].page).write = true;
    }
  }
  // Another node may have the same page to store. Only a fault's is sure to stay until it has been looked at.
  const Page* first = coherence_.table().peek(due_.front().page);
  if (first != nullptr && first->activity && first->activity->demand.write &&
      first->activity->demand.faulted_at != Time{})
    return true;
  Demand& demand = coherence_.demand(due_.front().page);
  demand.write = true;
  demand.faulted_at = context_.now;
  return true;
}

}  // namespace fdsm
