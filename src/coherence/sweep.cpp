#include "coherence/sweep.h"

namespace fdsm {
namespace {

/// One a turn, so that its saves leave while the next is taken.
constexpr std::size_t run_pages = 128;

}  // namespace

void Sweep::begin(Pays pays) {
  ahead_ = frames_.dirty_pages();
  std::ranges::sort(ahead_, std::greater{});
  pays_ = pays;
  if (std::exchange(stage_, Stage::cutting) != Stage::early) return;
  std::ranges::set_intersection(ahead_ | std::views::reverse, to_reopen_, std::back_inserter(late_));
  std::ranges::sort(late_);
}

void Sweep::begin_early() {
  ahead_ = frames_.dirty_pages();
  std::erase_if(ahead_,
                [&](PageId id) { return table_[id].pushed || std::ranges::binary_search(late_, id); });
  std::ranges::sort(ahead_, std::greater{});
  pays_ = Pays::all;
  stage_ = Stage::early;
}

Page* Sweep::undisturbed(PageId id) {
  Page* page = table_.find(id);
  if (page == nullptr || page->role != Role::owner || !page->resident()) return nullptr;
  if (page->activity || page->ready || page->leaving) return nullptr;
  const Tenancy* tenancy = tenancies_.find(context_.layout.shard_of(id));
  return tenancy != nullptr && tenancy->state == Tenancy::State::active && !tenancy->lapsed ? page : nullptr;
}

bool Sweep::advance() {
  if (stage_ == Stage::cutting && !local_.frozen()) {
    ahead_.clear();
    stage_ = Stage::awaiting_beat;
    beats_ = 0;
    std::ranges::sort(to_reopen_);
    reopen();
    return true;
  }
  // A prototype: the beat should be learnt, and only in a step that ends with a checkpoint.
  static const char* const early_beat = std::getenv("FDSM_EARLY_BEAT");
  if (std::exchange(last_beat_, context_.beat) != context_.beat && stage_ == Stage::awaiting_beat &&
      early_beat != nullptr && ++beats_ == std::stoul(early_beat))
    begin_early();
  if (stage_ == Stage::early && !context_.lending()) ahead_.clear();
  // Pages that others wait for may never leave any room.
  if (ahead_.empty() || (pays_ == Pays::all && saver_.room() < run_pages / 2 && debts_.paying()))
    return false;
  if (std::exchange(took_run_, true)) {
    context_.wake_at(context_.now);
    return false;
  }
  take_run();
  return true;
}

bool Sweep::pays_now() const { return pays_ == Pays::all || (pays_ == Pays::what_fits && saver_.room() > 0); }

void Sweep::take_run() {
  std::vector<Page*> run;
  for (const PageId id : std::span{ahead_}.last(std::min(ahead_.size(), run_pages))) table_.warm(id);
  for (; !ahead_.empty() && run.size() < run_pages; ahead_.pop_back()) {
    Page* page = undisturbed(ahead_.back());
    if (page == nullptr || page->dirty == 0 || frames_.wants_saving(*page) || frames_.held(*page)) continue;
    run.push_back(page);
    if (page->access != Access::write) continue;
    frames_.protect_in_passing(*page);
    to_reopen_.push_back(page->id);
  }
  frames_.apply();
  for (Page* page : run) take(*page);
  close_extent();
}

void Sweep::take(Page& page) {
  const auto home = [&](PageId id) {
    return std::pair{context_.layout.shard_of(id), raw(id) / context_.settings.extent_pages};
  };
  if (!packer_.pages().empty() && home(packer_.pages()[0].page) != home(page.id)) close_extent();
  if (const std::uint64_t place = page.dirty; release_.pack(page, packer_)) {
    place_ = std::min(place_, place);
  } else if (pays_now()) {
    debts_.pay_now(page);
  }
  table_.tidy(page);
}

void Sweep::close_extent() {
  if (packer_.pages().empty()) return;
  Extent extent = packer_.take();
  snapshots_.keep(extent);
  debts_.incur(std::move(extent), std::exchange(place_, UINT64_MAX), pays_now());
}

void Sweep::reopen() {
  for (const PageId id : std::exchange(to_reopen_, {})) {
    Page* page = undisturbed(id);
    if (page == nullptr || page->access != Access::read || !page->copy_set.empty()) continue;
    if (page->rewritten && local_.may_open(*page)) frames_.allow_writing(*page);
  }
  frames_.apply();
}

}  // namespace fdsm
