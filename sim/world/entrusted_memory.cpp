// The pages whose rights ranks change themselves.
#include "world/cluster.h"

namespace fdsm::sim {

Process* FakeMemory::rank(ProcessId id) {
  const auto found = std::ranges::find(ranks_, id, &Process::id);
  return found != ranks_.end() ? *found : nullptr;
}

Roster* FakeMemory::roster(ProcessId process) {
  return rank(process) != nullptr ? rank(process)->roster() : nullptr;
}

FakeMemory::Page* FakeMemory::frame(PageId id) {
  for (auto* frames : {&pages_, &reserved_}) {
    if (const auto found = frames->find(id); found != frames->end()) return &found->second;
  }
  return nullptr;
}

bool FakeMemory::may_entrust(ProcessId process, PageRun run, Access access) {
  return roster(process) != nullptr && roster(process)->has_address && borrowers_.contains(process) &&
         !(access == Access::write && stores_held_.contains(process)) && !rank(process)->may_open_late(run);
}

bool FakeMemory::reserve(PageRun run) {
  const auto maps_late = [&](Process* one) {
    return one->late_mappings.may_reach(one->roster()->mapping, run);
  };
  const auto in_use = [&](PageId page) { return pages_.contains(page) || aside_.contains(page); };
  if (std::ranges::any_of(ranks_, maps_late) || std::ranges::any_of(run.pages(), in_use)) return false;
  machine_.trace("memory reserve p{}+{}", raw(run.first), run.count);
  for (const PageId page : run.pages()) {
    reserved_.try_emplace(page, Page{.bytes = std::make_shared<const PageBytes>(), .lent = true});
    machine_.cluster().note_holder(page, machine_.id());
  }
  return true;
}

void FakeMemory::revoke(ProcessId process, PageRun run) {
  machine_.trace("memory revoke p{}+{}", raw(run.first), run.count);
  if (Process* const one = rank(process);
      one != nullptr && one->late_mappings.note(one->roster()->mapping, run))
    world_.count("imports revoked while their rank was mapping");
  for (const PageId page : run.pages()) reserved_.erase(page);
}

void FakeMemory::gate(ProcessId process, PageRun run) {
  machine_.trace("memory gate p{}+{}", raw(run.first), run.count);
  for (const PageId id : run.pages()) {
    Page& page = held(id, "gate");
    world_.require(page.lent && page.access == Access::read && !page.gated,
                   "contract: page {} was gated, and was not protected and lent", raw(id));
    page.gated = true;
    page.gatekeeper = rank(process);
  }
  if (may_entrust(process, run, Access::write)) {
    roster(process)->open_returned(run, [&](PageRun part) {
      for (const PageId id : part.pages()) {
        pages_[id].users.insert(rank(process));
        unprotect(*rank(process), id);
      }
    });
  }
  for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
    if (run.overlaps({waiter->page}) && !waiter->parked) wake(waiter);
  }
}

void FakeMemory::ungate(PageId id, Page& page) {
  page.gated = false;
  Process* const keeper = std::exchange(page.gatekeeper, nullptr);
  if (keeper == nullptr || !keeper->late_openings.note(keeper->roster()->opening, {id})) return;
  world_.count("gates revoked while their rank was opening");
  page.unmap(*keeper);
}

void FakeMemory::unprotect(const Process& process, PageId id) {
  Page* const page = frame(id);
  if (page == nullptr || !page->users.contains(&process)) return;
  machine_.trace("process {} opens p{}", raw(process.id()), raw(id));
  world_.require(page->gatekeeper == &process,
                 "ownership: a rank has opened page {}, which is not gated for it", raw(id));
  page->openers.insert(&process);
  // Any of its threads might store to it now.
  if (!stopped(process)) machine_.cluster().require_exclusive(machine_, id, Access::write);
}

bool FakeMemory::entrusted(PageId id, Access access) {
  const Page* const page = ranks_.empty() ? nullptr : frame(id);
  return page != nullptr && page->access < access &&
         std::ranges::any_of(ranks_, [&](const Process* one) { return usable(*one, id, access) != nullptr; });
}

}  // namespace fdsm::sim
