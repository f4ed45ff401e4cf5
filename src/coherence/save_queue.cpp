#include "coherence/save_queue.h"

#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::size_t wakes_a_turn = 768;
/// Each takes several steps, and faults wait behind those.
constexpr std::size_t wakes_a_busy_turn = 128;
constexpr std::size_t longest_backlog = 2048;
constexpr std::size_t gathered_a_turn = 1024;

}  // namespace

void SaveQueue::recall(const Page& run) {
  const ShardId shard = context_.layout.shard_of(run.id);
  if (recalls_.empty() || recalls_.back().shard != shard) recalls_.push_back({shard});
  recalls_.back().runs.push_back(run.pages());
}

void SaveQueue::forfeit(ShardId shard) {
  std::erase_if(recalls_, [&](const Recall& recall) { return recall.shard == shard; });
}

void SaveQueue::begin_turn() {
  wakes_left_ = table_.ready() < wakes_a_busy_turn ? wakes_a_turn : wakes_a_busy_turn;
  pages_cut_ = 0;
  if (context_.lending() && frames_.dirty_records() > context_.settings.pages_in_recalls) gather();
}

bool SaveQueue::advance() { return take_recalled() || take_oldest(); }

bool SaveQueue::take(Page& page, std::vector<Page*>& lot) {
  // Only an attempt that lends can have debts.
  const bool cuts = page.is_run() && context_.lending();
  if (cuts ? !cutter_.saves_have_room() : release_.backlog() >= longest_backlog) return false;
  if (cuts ? pages_cut_ >= cutter_.lot() : wakes_left_ == 0) return context_.wake_at(context_.now), false;
  if (cuts) {
    pages_cut_ += lot.emplace_back(&page)->count;
    return true;
  }
  const PageRun run = page.pages();
  if (page.is_run()) table_.dissolve(page);
  table_.for_each_in(run, [&](Page& one) { table_.wake(one); });
  wakes_left_ -= std::min<std::size_t>(wakes_left_, run.count);
  return true;
}

bool SaveQueue::take_next(Recall& recall, std::vector<Page*>& lot) {
  if (recall.runs.empty()) return false;
  PageRun& run = recall.runs.front();
  Page* const page = table_.peek(run.first);
  const PageId end = page != nullptr ? page->pages().end() : PageId{raw(run.first) + 1};
  if (page != nullptr && page->dirty() && std::ranges::count(lot, page) == 0 && !take(*page, lot))
    return false;
  end < run.end() ? void(run = PageRun::between(end, run.end())) : recall.runs.pop_front();
  return true;
}

bool SaveQueue::take_recalled() {
  std::vector<Page*> lot;
  bool any = false;
  for (Recall& recall : recalls_) {
    while (take_next(recall, lot)) any = true;
    if (!recall.runs.empty()) break;
  }
  std::erase_if(recalls_, [](const Recall& recall) { return recall.runs.empty(); });
  cut(lot, true);
  return any;
}

bool SaveQueue::take_oldest() {
  std::vector<Page*> lot;
  const std::uint64_t before = taken_through_;
  for (Page* page = nullptr;
       (page = frames_.dirty_after(taken_through_)) != nullptr && frames_.wants_saving(*page);) {
    const std::uint64_t last = page->dirty_place() + page->count - 1;
    if (!take(*page, lot)) break;
    taken_through_ = last;
  }
  cut(lot, false);
  return taken_through_ != before;
}

void SaveQueue::cut(std::vector<Page*>& lot, bool recalled) {
  if (lot.empty()) return;
  std::ranges::sort(lot, {}, &Page::id);
  std::vector<PageRun> shut;
  for (Page* const run : lot) {
    if (run->access() != Access::write) continue;
    planted("queue-leaves-run-open") ? run->note_protected() : frames_.protect_in_passing(*run);
    shut.push_back(run->pages());
  }
  frames_.apply();
  // After the reset, its ranks get the pages back from there.
  cutter_.cut(lot, Cutter::Pays::all, [&](const Extent& extent) {
    if (recalled) frames_.snapshots().keep(extent);
  });
  // A page that is written again after each sync would cost a fault each time.
  for (const PageRun run : shut) {
    table_.for_each_in(run, [&](Page& page) {
      if (!recalled && page.access() == Access::read && page.hints.rewritten && !frames_.over_limit() &&
          local_.may_open(page))
        frames_.allow_writing(page);
    });
  }
  frames_.apply();
}

void SaveQueue::gather() {
  std::vector<Page*> records;
  for (std::size_t left = gathered_a_turn; left > 0; left -= std::min(left, records.size())) {
    records.clear();
    Page* page = frames_.dirty_after(gathered_through_);
    // The newest may be waiting for the rest of their stripe, or for their threads.
    if (page == nullptr ||
        page->dirty_place() + context_.settings.pages_in_recalls / 4 > frames_.last_dirty())
      return;
    const PageId end = table_.stripe_of(page->id).end();
    for (PageId next = page->id; page != nullptr && page->id == next && next < end;
         page = frames_.dirty_after(gathered_through_)) {
      next = records.emplace_back(page)->pages().end();
      gathered_through_ = page->dirty_place() + page->count - 1;
    }
    frames_.join_alike(records);
  }
  context_.wake_at(context_.now);
}

}  // namespace fdsm
