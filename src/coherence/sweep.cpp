#include "coherence/sweep.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// One a turn, so that its saves leave while the next is taken.
constexpr std::size_t run_pages = 128;

}  // namespace

void Sweep::begin(Pays pays) {
  early_saves_.note_cut(pays == Pays::all);
  cutting_ = true;
  if (planted("early-save-is-final")) {
    for (const PageId id : to_reopen_) {
      Page* page = table_.find(id);
      if (page != nullptr && page->access() == Access::write) page->fingerprint = frames_.glance(*page);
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
  std::ranges::sort(ahead_, std::greater{});
  pays_ = pays;
}

Page* Sweep::undisturbed(PageId id) {
  Page* page = table_.find(id);
  if (page == nullptr || page->role() != Role::owner || !page->resident()) return nullptr;
  if (page->activity || page->ready || page->leaving) return nullptr;
  const Tenancy* tenancy = tenancies_.find(context_.layout.shard_of(id));
  return tenancy != nullptr && tenancy->state == Tenancy::State::active && !tenancy->lapsed ? page : nullptr;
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

bool Sweep::advance() {
  if (cutting_ && !local_.frozen()) {
    cutting_ = false;
    ahead_.clear();
    reopen();
    return true;
  }
  // Pages that others wait for may never leave any room.
  if (!has_work() || (pays_ == Pays::all && saver_.room_for_debts() < run_pages / 2 && debts_.paying()))
    return false;
  if (std::exchange(took_run_, true)) {
    context_.wake_at(context_.now);
    return false;
  }
  if (ahead_.empty()) std::ranges::reverse_copy(early_saves_.take_finished(), std::back_inserter(ahead_));
  take_run();
  return true;
}

bool Sweep::pays_now() const {
  return pays_ == Pays::all || (pays_ == Pays::what_fits && saver_.room_for_debts() > 0);
}

void Sweep::take_run() {
  std::vector<Page*> run;
  for (const PageId id : std::span{ahead_}.last(std::min(ahead_.size(), run_pages))) table_.warm(id);
  for (; !ahead_.empty() && run.size() < run_pages; ahead_.pop_back()) {
    Page* page = undisturbed(ahead_.back());
    if (page == nullptr || !page->dirty() || frames_.wants_saving(*page) || frames_.held(*page)) continue;
    if (!cutting_ && page->hints.pushed) continue;
    run.push_back(page);
    if (page->access() != Access::write) continue;
    if (planted("early-save-leaves-page-open") && !cutting_)
      page->note_protected();
    else
      frames_.protect_in_passing(*page);
    to_reopen_.push_back(page->id);
  }
  frames_.apply();
  for (Page* page : run) take(*page);
  close_extent();
}

void Sweep::take(Page& page) {
  const auto home = [&](PageId id) {
    return std::pair{planted("extent-across-shards") ? ShardId{} : context_.layout.shard_of(id),
                     raw(id) / context_.settings.extent_pages};
  };
  if (!packer_.pages().empty() && home(packer_.pages()[0].page) != home(page.id)) close_extent();
  if (const std::uint64_t place = page.dirty_place(); release_.pack(page, packer_)) {
    place_ = std::min(place_, place);
  } else if (pays_now()) {
    debts_.pay_now(page);
  }
  table_.tidy(page);
}

void Sweep::close_extent() {
  if (packer_.pages().empty()) return;
  Extent extent = packer_.take();
  if (!cutting_) context_.counters.early_saves += extent.pages.size();
  if (planted("early-save-joins-last-checkpoint") && !cutting_)
    for (ExtentPage& page : extent.pages) page.version.interval = context_.era.checkpoint;
  snapshots_.keep(extent);
  debts_.incur(std::move(extent), std::exchange(place_, UINT64_MAX), pays_now());
}

void Sweep::reopen() {
  std::vector<PageId> unshared;
  std::ranges::sort(to_reopen_);
  for (const PageId id : std::exchange(to_reopen_, {})) {
    Page* page = undisturbed(id);
    if (page == nullptr || page->access() != Access::read || !page->copy_set.empty()) continue;
    if (!page->hints.rewritten || !local_.may_open(*page)) continue;
    frames_.allow_writing(*page);
    if (!page->hints.pushed) unshared.push_back(id);
  }
  frames_.apply();
  early_saves_.note_thaw(unshared);
}

}  // namespace fdsm
