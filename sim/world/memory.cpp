#include "world/memory.h"

#include <algorithm>

#include "world/cluster.h"

namespace fdsm::sim {
namespace {

// From getting a processor to repeating the instruction.
constexpr Duration returning = 10us;

}  // namespace

FakeMemory::Page& FakeMemory::held(PageId page, const char* action) {
  world_.require(pages_.contains(page), "contract: {} of page {}, which is not held", action, raw(page));
  return pages_[page];
}

void FakeMemory::require_sorted(std::span<const PageId> pages) {
  world_.require(std::ranges::adjacent_find(pages, std::greater_equal{}) == pages.end(),
                 "contract: a list of pages is not sorted");
}

void FakeMemory::install(std::span<const Frame> frames) {
  world_.require(std::ranges::is_sorted(frames, {}, &Frame::page), "contract: frames are not sorted");
  for (const Frame& frame : frames) {
    machine_.trace("memory install p{} access {}{}", raw(frame.page), raw(frame.access),
                   frame.lent ? " lent" : "");
    const auto [page, fresh] = pages_.try_emplace(frame.page, Page{.bytes = frame.bytes, .lent = frame.lent});
    world_.require(fresh, "contract: installed page {}, which is held", raw(frame.page));
    aside_.erase(frame.page);
    world_.require(!reserved_.contains(frame.page), "contract: installed page {}, which is imported",
                   raw(frame.page));
    machine_.cluster().note_holder(frame.page, machine_.id());
    raise(frame.page, page->second, frame.access);
  }
}

void FakeMemory::allow(std::span<const PageId> pages, Access access) {
  require_sorted(pages);
  for (const PageId id : pages) {
    machine_.trace("memory allow p{} access {}", raw(id), raw(access));
    Page& page = held(id, "allow");
    world_.require(access >= page.access, "contract: allow lowered the access to page {}", raw(id));
    raise(id, page, access);
  }
}

void FakeMemory::raise(PageId id, Page& page, Access access) {
  if (access != page.access) page.saved = access == Access::read && !page.lent;
  page.access = access;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
    if (waiter->page == id && waiter->access <= access && !waiter->parked) wake(waiter);
  }
}

void FakeMemory::protect(std::span<const PageId> pages) {
  require_sorted(pages);
  for (const PageId id : pages) {
    machine_.about_to_protect(id);
    machine_.trace("memory protect p{}", raw(id));
    Page& page = held(id, "protect");
    page.openers.clear();
    if (page.gated) {
      ungate(id, page);
      continue;
    }
    world_.require(page.access == Access::write, "contract: protected page {}, which is not writable",
                   raw(id));
    page.access = Access::read;
  }
}

void FakeMemory::discard(std::span<const PageId> pages) {
  require_sorted(pages);
  for (const PageId id : pages) {
    machine_.trace("memory discard p{}", raw(id));
    world_.require(!held(id, "discard").gated, "contract: discarded page {}, which is gated", raw(id));
    pages_.erase(id);
  }
}

bool FakeMemory::mapped(PageId id) { return !held(id, "mapped").users.empty(); }

std::vector<ProcessId> FakeMemory::strangers_to(std::span<const PageId> pages) {
  std::vector<ProcessId> strangers;
  for (const Process* process : machine_.processes()) {
    const auto used = [&](PageId id) {
      return held(id, "strangers_to").users.contains(process) || pages_[id].former.contains(process);
    };
    if (process->alive() && std::ranges::none_of(pages, used)) strangers.push_back(process->id());
  }
  return strangers;
}

void FakeMemory::lay_aside(std::span<const PageId> pages) {
  for (const PageId id : pages) {
    world_.require(!mapped(id), "contract: page {} was laid aside while mapped", raw(id));
    const SharedBytes& bytes = pages_[id].bytes;
    aside_[id] = bytes ? bytes : std::make_shared<const PageBytes>();
  }
  discard(pages);
}

const PageBytes* FakeMemory::aside(PageId id) {
  const auto found = aside_.find(id);
  return found != aside_.end() ? found->second.get() : nullptr;
}

void FakeMemory::take_up(std::span<const PageId> pages) {
  std::vector<Frame> frames;
  for (const PageId id : pages) {
    world_.require(aside_.contains(id), "contract: page {} was taken up, and did not lie aside", raw(id));
    world_.count("pages taken up where they lay");
    frames.push_back({id, aside_[id]});
  }
  install(frames);
}

void FakeMemory::free_aside(std::span<const PageId> pages) {
  for (const PageId id : pages) aside_.erase(id);
}

void FakeMemory::hold_stores(ProcessId process, bool held) {
  if (held) return void(stores_held_.insert(process));
  if (stores_held_.erase(process) == 0) return;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
    // Whatever the deadline, as the real one does. The thread parks if that has passed.
    const auto page = pages_.find(waiter->page);
    const bool writable = page != pages_.end() && page->second.access == Access::write;
    if (waiter->process->id() == process && writable && !waiter->parked) wake(waiter);
  }
}

void FakeMemory::expect_discard(ProcessId process, std::span<const PageId> pages) {
  for (const PageId page : pages) regulars_[page].insert(process);
}

// A real process says so itself, and may finish at any point of the node's turn.
bool FakeMemory::letting_go(ProcessId process) {
  std::uint64_t& left = looks_left_[process];
  if (left == 0) return false;
  --left;
  return true;
}

void FakeMemory::update(PageId id, const SharedBytes& bytes) {
  machine_.trace("memory update p{}", raw(id));
  Page& page = held(id, "update");
  world_.require(page.access != Access::write, "contract: updated page {}, which is writable", raw(id));
  page.bytes = bytes;
}

void FakeMemory::overwrite(PageId id, const PageBytes& bytes) {
  machine_.trace("memory overwrite p{}", raw(id));
  Page& page = held(id, "overwrite");
  world_.require(page.access == Access::write, "contract: overwrote page {}, which is not writable", raw(id));
  page.bytes = std::make_shared<PageBytes>(bytes);
}

const PageBytes& FakeMemory::bytes(PageId id) {
  static const PageBytes zeros{};
  const Page& page = held(id, "bytes");
  return page.bytes ? *page.bytes : zeros;
}

void FakeMemory::mark_saved(PageId id) {
  machine_.trace("memory saved p{}", raw(id));
  Page& page = held(id, "mark_saved");
  world_.require(page.access != Access::write, "contract: page {} is marked saved while writable", raw(id));
  page.saved = true;
  if (!std::exchange(page.lent, false)) return;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
    if (waiter->page == id && !waiter->parked && !borrowers_.contains(waiter->process->id())) wake(waiter);
  }
}

void FakeMemory::mark_lent(std::span<const PageId> pages) {
  require_sorted(pages);
  for (const PageId id : pages) {
    machine_.trace("memory lent p{}", raw(id));
    Page& page = held(id, "mark_lent");
    page.lent = true;
    page.saved = false;
  }
}

void FakeMemory::set_borrower(ProcessId process, bool borrows) {
  if (!borrows) return void(borrowers_.erase(process));
  borrowers_.insert(process);
  for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
    if (waiter->process->id() == process && !waiter->parked &&
        usable(waiter->page, waiter->access) != nullptr)
      wake(waiter);
  }
}

Awaited FakeMemory::awaited(PageId page) {
  const Time now = world_.now();
  const auto seen = seen_running_until_.find(page);
  Awaited furthest = seen != seen_running_until_.end() && now < seen->second ? Awaited::running : Awaited::no;
  for (const Waiter& waiter : waiters_) {
    if (waiter.lower == page) furthest = Awaited::later;
    if (waiter.page != page || !waiter.woken) continue;
    // One that is overdue has been paused.
    const bool on_its_way = now < waiter.runs_at;
    furthest = std::max(furthest, on_its_way && waiter.runs_at - now < returning ? Awaited::running
                                  : on_its_way && waiter.has_idle_core           ? Awaited::imminent
                                                                                 : Awaited::later);
  }
  if (furthest == Awaited::running) world_.count("holds for a running thread");
  if (furthest == Awaited::imminent) world_.count("holds for an imminent thread");
  if (furthest == Awaited::later) world_.count("holds for a thread without a processor");
  return furthest;
}

void FakeMemory::set_deadline(Time deadline) {
  world_.require(deadline >= deadline_, "contract: the deadline fell");
  if (world_.tracing()) machine_.trace("deadline in {:.6f}", seconds(deadline - machine_.clock()));
  deadline_ = deadline;
  unpark();
}

void FakeMemory::hold_back(std::vector<LockLimit> limits) {
  for (const LockLimit& limit : limits) {
    world_.require(limit.until >= deadline_of(limit.process, deadline_, limits_),
                   "contract: a lock ends before its holder's deadline");
  }
  limits_ = std::move(limits);
  unpark();
}

bool FakeMemory::stopped(const Process& process) const {
  return machine_.clock() >= deadline_of(process.id(), deadline_, limits_);
}

void FakeMemory::unpark() {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
    if (waiter->parked && !stopped(*waiter->process)) wake(waiter);
  }
}

const FakeMemory::Page* FakeMemory::usable(const Process& process, PageId id, Access access) const {
  if (process.roster() != nullptr && !stopped(process)) {
    if (process.may_open_late({id})) return nullptr;
    const auto& frames = access == Access::read ? reserved_ : pages_;
    const auto own = frames.find(id);
    if (own != frames.end() &&
        (access == Access::read ? own->second.users : own->second.openers).contains(&process))
      return &own->second;
  }
  const bool held_back = access == Access::write && stores_held_.contains(process.id());
  const Page* page = stopped(process) || held_back ? nullptr : usable(id, access);
  return page != nullptr && page->lent && !borrowers_.contains(process.id()) ? nullptr : page;
}

const FakeMemory::Page* FakeMemory::usable(PageId id, Access access) const {
  const auto page = pages_.find(id);
  if (page == pages_.end() || page->second.access < access || machine_.clock() >= deadline_) return nullptr;
  return &page->second;
}

void FakeMemory::when_usable(Process& process, PageId page, Access access, World::Action then,
                             std::optional<PageId> lower) {
  if (usable(process, page, access) != nullptr) {
    const bool joins = frame(page)->users.insert(&process).second && pages_.contains(page);
    // As the real one, which tells the core of a newcomer to a page that comes and goes in step.
    const auto regulars = regulars_.find(page);
    if (joins && regulars != regulars_.end() && !regulars->second.contains(process.id()))
      machine_.input().fault(process.id(), page, Access::read);
    return then();
  }
  if (process.roster() != nullptr && process.may_open_late({page}))
    return process.later(200us, [=, this, &process] { when_usable(process, page, access, then, lower); });
  const bool parked = stopped(process);
  machine_.trace("process {} {} p{} access {}", raw(process.id()), parked ? "parks at" : "faults on",
                 raw(page), raw(access));
  waiters_.push_back({&process, page, access, std::move(then), lower, parked});
  if (parked) {
    world_.count("threads parked by the deadline");
  } else {
    machine_.input().fault(process.id(), page, access);
  }
}

void FakeMemory::wake(std::list<Waiter>::iterator waiter) {
  if (std::exchange(waiter->woken, true)) return;
  const Duration delay = world_.random.scaled(200us);
  waiter->runs_at = world_.now() + delay;
  waiter->has_idle_core = world_.random.percent(50);
  waiter->process->later(delay, [this, waiter] {
    Waiter woken = std::move(*waiter);
    waiters_.erase(waiter);
    // The node cannot see the instruction end, and takes the thread to be running for a while longer.
    if (!woken.parked) seen_running_until_[woken.page] = world_.now() + world_.random.scaled(400us);
    when_usable(*woken.process, woken.page, woken.access, std::move(woken.then), woken.lower);
  });
}

void FakeMemory::store(const Process& process, Address address, std::uint64_t value) {
  PageBytes changed = bytes(address.page);
  std::memcpy(changed.data() + address.offset(), &value, word_size);
  fill(process, address.page, changed);
}

void FakeMemory::fill(const Process& process, PageId page, const PageBytes& bytes) {
  pages_.at(page).users.insert(&process);
  pages_.at(page).bytes = std::make_shared<PageBytes>(bytes);
}

void FakeMemory::forget(const Process& process) {
  std::erase(ranks_, &process);
  for (auto& [id, page] : reserved_) page.users.erase(&process);
  for (auto& [id, page] : pages_) page.users.erase(&process);
  waiters_.remove_if([&process](const Waiter& waiter) { return waiter.process == &process; });
}

}  // namespace fdsm::sim
