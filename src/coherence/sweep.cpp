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
}

Page* Sweep::undisturbed(PageId id, Access access) {
  Page* page = table_.find(id);
  if (page == nullptr || page->role != Role::owner || page->access != access) return nullptr;
  if (page->activity || page->ready || page->leaving || !page->copy_set.empty()) return nullptr;
  const Tenancy* tenancy = tenancies_.find(context_.layout.shard_of(id));
  return tenancy != nullptr && tenancy->state == Tenancy::State::active && !tenancy->lapsed ? page : nullptr;
}

bool Sweep::advance() {
  if (!local_.frozen()) {
    ahead_.clear();
    if (to_reopen_.empty()) return false;
    reopen();
    return true;
  }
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

void Sweep::take_run() {
  std::vector<Page*> run;
  for (; !ahead_.empty() && run.size() < run_pages; ahead_.pop_back()) {
    Page* page = undisturbed(ahead_.back(), Access::write);
    if (page == nullptr || frames_.wants_saving(*page) || frames_.may_be_held(*page)) continue;
    frames_.protect_in_passing(*page);
    run.push_back(page);
  }
  frames_.apply();
  for (Page* page : run) {
    release_.make_debt(*page);
    // One that is opened again keeps its bytes at hand until then, or they would be copied twice.
    page->rewritten ? to_reopen_.push_back(page->id) : table_.tidy(*page);
    if (pays_ == Pays::all || (pays_ == Pays::what_fits && saver_.room() > 0)) debts_.pay_now(*page);
  }
}

void Sweep::reopen() {
  for (const PageId id : std::exchange(to_reopen_, {})) {
    Page* page = undisturbed(id, Access::read);
    if (page != nullptr && local_.may_open(*page)) {
      frames_.allow_writing(*page);
    } else if (Page* closed = table_.find(id)) {
      table_.tidy(*closed);
    }
  }
  frames_.apply();
}

}  // namespace fdsm
