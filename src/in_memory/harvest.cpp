#include "in_memory/harvest.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// For each thread. Heartbeats leave between turns.
constexpr std::size_t pages_a_turn = 2048;
constexpr std::size_t pages_a_task = 512;
constexpr std::size_t most_strays_coming = 256;

}  // namespace

void Harvest::close_pages() {
  for (const PageRun run : coherence_.frames().dirty_pages()) {
    if (coherence_.table().peek(run.first)->access() == Access::write) closed_.push_back(run);
  }
  coherence_.frames().protect_all();
}

// Any that this passes over is opened by its next fault.
void Harvest::reopen() {
  std::ranges::sort(closed_, {}, &PageRun::first);
  for (const PageRun run : std::exchange(closed_, {})) {
    coherence_.table().for_each_in(run, [&](Page& page) {
      if (page.role() != Role::owner || page.access() != Access::read || !page.dirty()) return;
      if (page.activity || page.ready || page.leaving || !page.copy_set.empty()) return;
      if (is_current(page) && coherence_.local().may_open(page)) coherence_.frames().allow_writing(page);
    });
  }
  coherence_.frames().apply();
}

void Harvest::list() { ahead_ = coherence_.frames().changed_since_checkpoint(); }

bool Harvest::misses_a_page() const {
  const auto is_missed = [&](const Page& page) {
    if (page.role() != Role::owner || !context_.layout.in_block(page.id)) return false;
    // An operation leaves a receipt, and is its sender's charge.
    const bool has_new_stores = page.version.interval >= context_.era.checkpoint && page.receipts.empty() &&
                                (page.hints.changed_in_epoch || page.unsaved());
    if (!page.dirty() && !has_new_stores) return false;
    const auto place = [&](PageId id) { return std::ranges::upper_bound(ahead_, id, std::greater{}); };
    return place(page.id) - place(page.pages().end()) != page.count;
  };
  for (std::uint32_t id = 0; id < context_.layout.shards(); ++id) {
    const PageTable::Shard* shard = coherence_.table().find(ShardId{id});
    if (shard == nullptr) continue;
    for (const auto& page : shard->pages | std::views::values) {
      if (is_missed(*page)) return true;
    }
    for (const auto& run : shard->runs | std::views::values | std::views::join) {
      if (is_missed(*run)) return true;
    }
  }
  return false;
}

void Harvest::stop() {
  ahead_.clear();
  strays_.clear();
  pieces_.clear();
  asked_ = bytes_ = 0;
}

bool Harvest::is_current(const Page& page) const {
  const ShardId shard = context_.layout.shard_of(page.id);
  const Tenancy* tenancy = tenancies_.find(shard);
  return page.loaded() && tenancy != nullptr && tenancy->state == Tenancy::State::active &&
         tenancies_.leased(shard);
}

bool Harvest::glimpse(PageId id, std::vector<Glimpse>& glimpses) {
  const Page* page = coherence_.table().peek(id);
  if (page == nullptr || !is_current(*page)) return false;
  const bool has_no_new_version =
      page->role() == Role::owner &&
      (page->version.interval < context_.era.checkpoint || planted("new-version-passed-over"));
  if (has_no_new_version && !page->dirty()) return true;
  glimpses.push_back({id, page->stashed() ? page->bytes.get() : &context_.ports.memory.bytes(id),
                      has_no_new_version ? std::optional{page->fingerprint_of(id)} : std::nullopt});
  return true;
}

// Only a fault's page is sure to stay until it has been looked at, so the first is asked for as by one.
void Harvest::ask_for_strays(std::vector<Glimpse>& glimpses) {
  while (!strays_.empty() && glimpse(strays_.front(), glimpses)) {
    strays_.pop_front();
    asked_ -= std::min<std::size_t>(asked_, 1);
  }
  if (strays_.empty()) return;
  const std::size_t most = std::min({strays_.size(), most_strays_coming, 1 + context_.resident_limit / 4});
  for (; asked_ < most; ++asked_) coherence_.demand(strays_[asked_]).read = true;
  const Page* first = coherence_.table().peek(strays_.front());
  if (first != nullptr && first->activity && first->activity->demand.read &&
      first->activity->demand.faulted_at != Time{})
    return;
  Demand& demand = coherence_.demand(strays_.front());
  demand.read = true;
  demand.faulted_at = context_.now;
}

std::vector<Piece> Harvest::pack(std::span<const Glimpse> glimpses, Packer& packer) const {
  const Frames& frames = coherence_.frames();
  std::vector<Piece> pieces;
  for (const auto& [page, bytes, at_base] : glimpses) {
    if (at_base && bytes != nullptr && frames.fingerprint(*bytes) == *at_base) continue;
    packer.add({page}, bytes);
    if (packer.bytes() >= context_.settings.parcel_bytes || packer.pages().size() == Extent::most_pages)
      pieces.push_back(Piece::of(packer.take()));
  }
  if (!packer.pages().empty()) pieces.push_back(Piece::of(packer.take()));
  return pieces;
}

bool Harvest::advance() {
  const std::size_t threads = std::clamp<std::size_t>(context_.ports.memory.cores(), 1, context_.ranks_here);
  if (!ahead_.empty() && std::exchange(packed_at_, context_.now) == context_.now)
    return context_.wake_at(context_.now + Duration{1}), true;
  coherence_.frames().apply();
  std::vector<Glimpse> glimpses;
  for (std::size_t left = threads * pages_a_turn; left > 0 && !ahead_.empty(); --left, ahead_.pop_back()) {
    if (!glimpse(ahead_.back(), glimpses) && !planted("stray-left-out")) {
      strays_.push_back(ahead_.back());
      ++context_.counters.memory_strays;
    }
  }
  ask_for_strays(glimpses);

  if (packers_.size() < threads) packers_.resize(threads);
  std::vector<std::vector<Piece>> packed((glimpses.size() + pages_a_task - 1) / pages_a_task);
  context_.ports.memory.share_out(packed.size(), threads, [&](std::size_t task, std::size_t thread) {
    const std::span rest = std::span{glimpses}.subspan(task * pages_a_task);
    packed[task] = pack(rest.first(std::min(rest.size(), pages_a_task)), packers_[thread]);
  });
  for (Piece& piece : packed | std::views::join) {
    bytes_ += piece.memory();
    context_.counters.memory_pages += piece.extent.pages.size();
    pieces_.push_back(std::move(piece));
  }
  if (bytes_ > depot_.room()) return false;
  if (!ahead_.empty()) context_.wake_at(context_.now + Duration{1});
  return !ahead_.empty() || !strays_.empty();
}

std::optional<std::vector<Piece>> Harvest::take() {
  if (pieces_.empty()) pieces_.push_back(Piece::of({}));
  auto taken = bytes_ <= depot_.room() ? std::optional{std::move(pieces_)} : std::nullopt;
  stop();
  return taken;
}

}  // namespace fdsm
