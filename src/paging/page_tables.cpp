#include "paging/page_tables.h"

#include <algorithm>
#include <ranges>

namespace fdsm {

PageTables::Process PageTables::add(Unmaps* unmaps) {
  Process process{};
  while (taken_.has(process)) process = Process{raw(process) + 1};
  taken_.add(process);
  ++processes_;
  if (raw(process) == asked_.size()) asked_.emplace_back();
  // An earlier mapping of the same process may have left some undone.
  asked_[raw(process)] = {.unmaps = unmaps, .count = unmaps != nullptr ? unmaps->asked.load() : 0};
  return process;
}

void PageTables::remove(Process process) {
  taken_.remove(process);
  unmapping_.remove(process);
  --processes_;
  asked_[raw(process)] = {};
  erase_if(stripes_, [&](auto& stripe) { return stripe.second.remove(process), stripe.second.empty(); });
  erase_if(pages_, [&](auto& page) {
    Entry& entry = page.second;
    for (ProcessSet* set : {&entry.mapped, &entry.former, &entry.users}) set->remove(process);
    return entry.mapped.empty() && entry.users.empty() && entry.former.empty();
  });
}

void PageTables::for_each_stripe(PageRun run, auto visit) {
  for (std::uint64_t stripe = raw(run.first) / stripe_pages; stripe * stripe_pages < raw(run.end()); ++stripe)
    visit(run.within({PageId{stripe * stripe_pages}, stripe_pages}), stripe);
}

void PageTables::split(std::uint64_t stripe) {
  const auto whole = stripes_.find(stripe);
  if (whole == stripes_.end()) return;
  for (const PageId page : PageRun{PageId{stripe * stripe_pages}, stripe_pages}.pages())
    pages_[page] = {.mapped = whole->second, .mapped_at = clock_};
  stripes_.erase(whole);
}

void PageTables::mapping(Process process, PageRun run) {
  for_each_stripe(run, [&](PageRun part, std::uint64_t stripe) {
    const auto whole = stripes_.find(stripe);
    if (whole != stripes_.end() && whole->second.has(process)) return;
    if (part.count == stripe_pages &&
        (whole != stripes_.end() ||
         std::ranges::none_of(part.pages(), [&](PageId page) { return pages_.contains(page); })))
      return stripes_[stripe].add(process);
    split(stripe);
    for (const PageId page : part.pages()) {
      Entry& entry = pages_[page];
      entry.mapped.add(process);
      entry.mapped_at = clock_;
    }
  });
}

ProcessSet PageTables::mapped_in(PageRun run) {
  ProcessSet all;
  for_each_stripe(run, [&](PageRun part, std::uint64_t stripe) {
    if (const auto whole = stripes_.find(stripe); whole != stripes_.end()) return void(all |= whole->second);
    const ProcessSet first = mapped(part.first);
    bool alike = part.count == stripe_pages && !first.empty();
    for (const PageId page : part.pages()) {
      const Entry& entry = find(page);
      all |= entry.mapped;
      alike = alike && entry.mapped == first && entry.former.empty() && entry.users.empty();
    }
    if (!alike) return;
    for (const PageId page : part.pages()) pages_.erase(page);
    stripes_.emplace(stripe, first);
  });
  return all;
}

void PageTables::punched(PageRun run) {
  for_each_stripe(run, [&](PageRun part, std::uint64_t stripe) {
    part.count == stripe_pages ? void(stripes_.erase(stripe)) : split(stripe);
  });
  for (std::uint64_t i = 0; i < run.count; ++i) {
    const auto page = pages_.find(PageId{raw(run.first) + i});
    if (page == pages_.end()) continue;
    page->second.mapped = page->second.former = {};
    // Among several processes, the wrong one would get the page next, and it would need a hole again.
    if (page->second.users.empty() || processes_ < 2) pages_.erase(page);
  }
}

void PageTables::ask_to_unmap(Process process, std::span<const PageId> pages, bool at_unlock) {
  Asked* const asked = &asked_[raw(process)];
  if (asked->unmaps == nullptr) return;
  for (const PageId page : pages) split(raw(page) / stripe_pages);
  ++clock_;
  for (std::size_t next = 0; next < pages.size() && asked->open.size() < Unmaps::capacity;) {
    PageRun run{pages[next], 0};
    for (; next < pages.size() && run.count < Unmaps::longest_run &&
           raw(pages[next]) == raw(run.first) + run.count;
         ++next, ++run.count)
      pages_[pages[next]].users.add(process);
    asked->unmaps->runs[asked->count++ % Unmaps::capacity] = run;
    asked->open.push_back({run, clock_});
    unmapping_.add(process);
  }
  asked->unmaps->asked.store(asked->count, std::memory_order_release);
  if (at_unlock) asked->unmaps->at_unlock = true;
}

void PageTables::mappings_done() {
  unmapping_.for_each([&](Process process) {
    Asked& asked = asked_[raw(process)];
    std::atomic_thread_fence(std::memory_order_seq_cst);
    const std::uint64_t ahead = asked.count - std::min(asked.count, asked.unmaps->begun.load());
    ++clock_;
    for (Ask& ask : asked.open | std::views::reverse | std::views::take(ahead)) ask.at = clock_;
  });
}

void PageTables::catch_up() {
  ProcessSet{unmapping_}.for_each([&](Process process) {
    Asked& asked = asked_[raw(process)];
    const std::uint64_t done = asked.unmaps->done.load(std::memory_order_acquire);
    for (; !asked.open.empty() && asked.count - asked.open.size() < done; asked.open.pop_front()) {
      const auto& [run, asked_at] = asked.open.front();
      for (std::uint64_t i = 0; i < run.count; ++i) {
        const auto page = pages_.find(PageId{raw(run.first) + i});
        // If it was mapped since then, that may have been after the unmapping too.
        if (page == pages_.end() || page->second.mapped_at >= asked_at) continue;
        if (page->second.mapped.has(process)) page->second.former.add(process);
        page->second.mapped.remove(process);
      }
    }
    if (asked.open.empty()) unmapping_.remove(process);
  });
}

bool PageTables::unmapping(Process process) const {
  const Unmaps* const unmaps = asked_[raw(process)].unmaps;
  return unmaps != nullptr && unmaps->under_way.load(std::memory_order_acquire);
}

const PageTables::Entry& PageTables::find(PageId page) const {
  static const Entry none;
  const auto found = pages_.find(page);
  return found != pages_.end() ? found->second : none;
}

const ProcessSet& PageTables::mapped(PageId page) const {
  if (const auto found = pages_.find(page); found != pages_.end()) return found->second.mapped;
  static const ProcessSet none;
  const auto whole = stripes_.find(raw(page) / stripe_pages);
  return whole != stripes_.end() ? whole->second : none;
}

ProcessSet PageTables::seen_by(PageId page) const {
  ProcessSet all = mapped(page);
  all |= find(page).former;
  return all;
}

const ProcessSet& PageTables::users(PageId page) const { return find(page).users; }

}  // namespace fdsm
