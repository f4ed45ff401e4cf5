// The pages whose rights ranks change themselves, and how the node takes those back without waiting for them.
#include "core/invariant.h"
#include "paging/shared_pages.h"

namespace fdsm {

Roster* SharedPages::roster(ProcessId process) {
  const Mapper* const mapper = find(process);
  return mapper != nullptr && holder_ ? mapper->roster : nullptr;
}

bool SharedPages::may_entrust(ProcessId process, PageRun run, Access access) {
  const Mapper* const mapper = find(process);
  return roster(process) != nullptr && mapper->roster->has_address &&
         mapper->may_be_given(access == Access::write ? PageState::lent_writable : PageState::lent) &&
         !mapper->shut_out_of(run);
}

bool SharedPages::may_be_mapped_late(PageRun run) const {
  return std::ranges::any_of(mappers_, [&](const Mapper& mapper) {
    return mapper.late_mappings.may_reach(mapper.roster->mapping, run);
  });
}

bool SharedPages::reserve(PageRun run) {
  const auto in_use = [&](PageId page) {
    return table_.state(page) != PageState::absent || aside_.contains(page);
  };
  if (may_be_mapped_late(run) || std::ranges::any_of(run.pages(), in_use)) return false;
  static constexpr PageBytes empty{};
  for (const PageId page : run.pages()) {
    if (reserved_.insert(page).second && spare_.erase(page) == 0) store({page}, empty.data());
  }
  return true;
}

void SharedPages::revoke(ProcessId process, PageRun run) {
  if (Mapper* const mapper = find(process)) mapper->late_mappings.note(mapper->roster->mapping, run);
  std::size_t count = 0;
  for (const PageId page : run.pages()) count += reserved_.erase(page);
  if (count != 0) punch(run);
}

// The core hears of it when the process next faults there.
void SharedPages::void_imports(Mapper& mapper, PageRun run) {
  for (Roster::Import& import : mapper.roster->used_imports()) {
    if (!import.run.overlaps(run) || import.serial.exchange(0) == 0) continue;
    ++mapper.roster->edition;
    mapper.late_mappings.note(mapper.roster->mapping, import.run);
    for (const PageId page : import.run.pages()) {
      if (reserved_.contains(page)) punch({page});
    }
  }
}

void SharedPages::gate(ProcessId process, PageRun run) {
  for (const PageId page : run.pages()) {
    INVARIANT(table_.state(page) == PageState::lent, "a page was gated that was not protected and lent");
    table_.set(page, PageState::gated);
    gatekeepers_[page] = process;
  }
  if (may_entrust(process, run, Access::write)) {
    const Mapper& keeper = *find(process);
    keeper.roster->open_returned(run, [&](PageRun part) {
      page_tables_.mapping(keeper.number, part);
      std::ignore = keeper.userfault.unprotect(part);
    });
  }
  for (Mapper& mapper : mappers_) {
    resolve_waiting(mapper, [&](const Fault& fault) {
      return fault.access == Access::write && run.overlaps({fault.page});
    });
  }
}

// Its rank may lift the protection at any time until it leaves its section. That does no harm once the page
// is out of its page table, but a store may come first.
void SharedPages::ungate(PageId page) {
  table_.set(page, PageState::lent);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  Mapper* const keeper = find(gatekeepers_.at(page));
  gatekeepers_.erase(page);
  if (keeper == nullptr || !keeper->late_openings.note(keeper->roster->opening, {page})) return;
  table_.rewrite({page}, [&] {
    const bool kept =
        holder_ && holder_->read_after(block_file_.get(), page, [&] { punch_held({page}); }, staging_[0]);
    INVARIANT(kept, "the kernel would not hold a page");
    store({page}, staging_[0].data());
  });
}

}  // namespace fdsm
