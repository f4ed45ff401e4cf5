#include "coherence/sweep.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// In one turn. Pages of many ranks can then be protected side by side.
constexpr std::size_t pages_shut_at_once = 1 << 17;
/// That takes about a tenth of a second.
constexpr std::size_t pages_opened_at_once = 1 << 19;

}  // namespace

void Sweep::begin(Pays pays) {
  early_saves_.note_cut(pays == Pays::all);
  cutting_ = true;
  std::ranges::copy(std::exchange(reopening_, {}), std::back_inserter(to_reopen_));
  watched_.clear();
  if (planted("early-save-is-final")) {
    for (const PageRun run : to_reopen_) {
      for (const PageId id : run.pages()) {
        Page* page = table_.find(id);
        if (page != nullptr && page->access() == Access::write) page->fingerprint = frames_.glance(*page);
      }
    }
  }
  line_up_dirty_pages(pays);
}

// The last checkpoint's commit would wait behind their saves.
void Sweep::begin_early() {
  if (!cutting_) line_up_dirty_pages(Pays::none);
}

void Sweep::line_up_dirty_pages(Pays pays) {
  ahead_ = frames_.dirty_pages();
  std::ranges::sort(ahead_, std::greater{}, &PageRun::first);
  open_ahead_ = ahead_.size();
  pays_ = pays;
}

bool Sweep::undisturbed(const Page& page) const {
  if (page.role() != Role::owner || !page.resident() || page.activity || page.ready || page.leaving)
    return false;
  const Tenancy* tenancy = tenancies_.find(context_.layout.shard_of(page.id));
  return tenancy != nullptr && tenancy->state == Tenancy::State::active && !tenancy->lapsed;
}

bool Sweep::takes(Page& page) {
  if (!undisturbed(page) || !page.dirty() || frames_.wants_saving(page) || (!cutting_ && page.hints.pushed) ||
      frames_.held(page))
    return false;
  table_.tidy(page);
  return true;
}

bool Sweep::has_work() {
  if (cutting_) return !ahead_.empty();
  if (!context_.lending()) {
    ahead_.clear();
    to_reopen_.clear();
    return false;
  }
  return (!ahead_.empty() || early_saves_.any_finished()) && frames_.has_memory_for_debt();
}

// The packed copies of all dirty pages need not fit in memory.
Sweep::Pays Sweep::pays() const {
  return cutting_ && debts_.memory() > std::max(context_.copies_limit(), context_.resident_limit / 2)
             ? Pays::all
             : pays_;
}

bool Sweep::advance() {
  if (cutting_ && !local_.frozen()) {
    cutting_ = false;
    ahead_.clear();
    reopening_ = std::exchange(to_reopen_, {});
    std::ranges::sort(reopening_, std::greater{}, &PageRun::first);
    took_lot_ = true;
    reopen();
    return true;
  }
  if (!reopening_.empty()) return !std::exchange(took_lot_, true) && (reopen(), true);
  if (!has_work() || (pays() == Pays::all && !cutter_.saves_have_room())) return false;
  if (std::exchange(took_lot_, true)) {
    context_.wake_at(context_.now);
    return false;
  }
  if (cutting_ && ahead_.size() <= open_ahead_) shut_ahead();
  take_lot();
  return true;
}

void Sweep::shut(Page& page) {
  if (page.access() != Access::write) return;
  planted("early-save-leaves-page-open") && !cutting_ ? page.note_protected()
                                                      : frames_.protect_in_passing(page);
  to_reopen_.push_back(page.pages());
}

void Sweep::shut_ahead() {
  open_ahead_ = ahead_.size();
  for (std::size_t pages = 0; open_ahead_ > 0 && pages < pages_shut_at_once;
       pages += ahead_[open_ahead_].count) {
    table_.for_each_in(ahead_[--open_ahead_], [&](Page& page) {
      if (takes(page)) shut(page);
    });
  }
}

void Sweep::take_lot() {
  std::vector<Page*> records;
  std::size_t pages = 0;
  const auto add = [&](PageRun run) {
    pages += run.count;
    table_.for_each_in(run, [&](Page& page) {
      if (takes(page)) shut(*records.emplace_back(&page));
    });
  };
  const std::size_t lot = cutter_.lot();
  if (ahead_.empty()) {
    for (std::span<const PageRun> runs; pages < lot && !(runs = early_saves_.take_finished()).empty();)
      std::ranges::for_each(runs, add);
  }
  for (; !ahead_.empty() && pages < lot; ahead_.pop_back()) add(ahead_.back());
  frames_.apply();
  std::ranges::sort(records, {}, &Page::id);
  records.erase(std::ranges::unique(records).begin(), records.end());
  cutter_.cut(records, pays(), [&](Extent& extent) {
    if (!cutting_) context_.counters.early_saves += extent.pages.size();
    if (planted("early-save-joins-last-checkpoint") && !cutting_)
      for (ExtentPage& page : extent.pages) page.version.interval = context_.era.checkpoint;
    frames_.snapshots().keep(extent);
  });
}

void Sweep::reopen() {
  for (std::size_t pages = 0; !reopening_.empty() && pages < pages_opened_at_once; reopening_.pop_back()) {
    pages += reopening_.back().count;
    table_.for_each_in(reopening_.back(), [&](Page& page) {
      if (!undisturbed(page) || page.access() != Access::read || !page.copy_set.empty()) return;
      if (!page.hints.rewritten || !local_.may_open(page)) return;
      frames_.allow_writing(page);
      if (!page.hints.pushed && page.reverted == 0) watched_.push_back(page.pages());
    });
  }
  frames_.apply();
  reopening_.empty() ? early_saves_.note_thaw(std::exchange(watched_, {})) : context_.wake_at(context_.now);
}

}  // namespace fdsm
