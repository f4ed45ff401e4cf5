#include "in_memory/overlay.h"

#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {
namespace {

/// Heartbeats wait behind those on a network.
constexpr std::size_t most_asked_for = 1024;

SharedBytes bytes_of(Packing packing, std::span<const std::byte> packed) {
  auto bytes = unpack(packing, packed);
  INVARIANT(bytes.has_value(), "a memory checkpoint has a page that cannot be unpacked");
  return std::move(*bytes);
}

}  // namespace

void Overlay::start(std::vector<Piece> pieces) {
  stop();
  pieces_ = std::move(pieces);
  std::vector<PageId> pages;
  for (const Piece& piece : pieces_) {
    piece.extent.for_each([&](const ExtentPage& page, auto bytes, auto /*receipts*/) {
      claimed_.push_back({pages.emplace_back(page.page), page.packing, bytes});
    });
  }
  std::ranges::sort(claimed_, {}, &Due::page);
  coherence_.reloader().claim(std::move(pages));
}

void Overlay::stop() {
  coherence_.reloader().end_claims();
  claimed_.clear();
  due_.clear();
  pieces_.clear();
  asked_ = 0;
}

bool Overlay::supersede(const Due& due) {
  const Counters& counters = context_.counters;
  Page* page = coherence_.table().peek(due.page);
  if (page == nullptr || page->role() != Role::owner || page->loaded() || page->activity || page->leaving ||
      !page->copy_set.empty() || planted("overlaid-pages-are-loaded"))
    return false;
  // Beyond these, pages must be saved or evicted to make room.
  if (counters.dirty_pages + counters.debts >= context_.dirty_limit() / 4 * 3 ||
      counters.resident_pages >= context_.resident_limit / 4 * 3 || !coherence_.local().may_open(*page))
    return false;
  Frames& frames = coherence_.frames();
  frames.fill(*page, bytes_of(due.packing, due.bytes));
  // Its version's bytes are unknown here, so no others may pass for them, or be kept as their snapshot.
  if (!planted("overlaid-zeros-pass-for-unchanged"))
    page->fingerprint = {context_.random(), context_.random()};
  if (!planted("overlay-kept-as-snapshot")) frames.soil(*page);
  frames.allow_writing(*page);
  ++context_.counters.memory_pages_restored;
  return true;
}

bool Overlay::advance() {
  static constexpr PageBytes zeros{};
  if (coherence_.reloader().claiming()) return true;
  coherence_.frames().apply();
  for (std::size_t left = most_asked_for; left > 0 && !claimed_.empty(); --left, claimed_.pop_front()) {
    if (!supersede(claimed_.front())) due_.push_back(claimed_.front());
  }
  coherence_.frames().apply();
  if (!claimed_.empty()) return context_.wake_at(context_.now), true;
  for (std::size_t left = most_asked_for; !due_.empty();
       due_.pop_front(), asked_ -= std::min<std::size_t>(asked_, 1)) {
    const Due& due = due_.front();
    Page* page = coherence_.table().peek(due.page);
    if (page == nullptr || page->access() != Access::write) break;
    if (left-- == 0) return context_.wake_at(context_.now), true;
    const SharedBytes bytes = bytes_of(due.packing, due.bytes);
    context_.ports.memory.overwrite(due.page, bytes ? *bytes : zeros);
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
