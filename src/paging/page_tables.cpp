#include "paging/page_tables.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace fdsm {

PageTables::Processes PageTables::add(Unmaps* unmaps) {
  const Processes process = ~taken_ & (taken_ + 1);
  if (process == all_others) return process;
  taken_ |= process;
  if (unmaps == nullptr) return process;
  // An earlier mapping of the same process may have left some undone.
  const std::uint64_t count = unmaps->asked;
  asked_.push_back({.process = process, .unmaps = unmaps, .count = count});
  return process;
}

void PageTables::remove(Processes process) {
  if (process == all_others) return;
  taken_ &= ~process;
  std::erase_if(asked_, [&](const Asked& asked) { return asked.process == process; });
  erase_if(stripes_, [&](auto& stripe) { return (stripe.second &= ~process) == 0; });
  erase_if(pages_, [&](auto& page) {
    page.second.users &= ~process;
    page.second.former &= ~process;
    return (page.second.mapped &= ~process) == 0 && page.second.users == 0 && page.second.former == 0;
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

void PageTables::mapping(Processes process, PageRun run) {
  for_each_stripe(run, [&](PageRun part, std::uint64_t stripe) {
    const auto whole = stripes_.find(stripe);
    if (whole != stripes_.end() && (whole->second & process) == process) return;
    if (part.count == stripe_pages &&
        (whole != stripes_.end() ||
         std::ranges::none_of(part.pages(), [&](PageId page) { return pages_.contains(page); })))
      return void(stripes_[stripe] |= process);
    split(stripe);
    for (const PageId page : part.pages()) {
      Entry& entry = pages_[page];
      entry.mapped |= process;
      entry.mapped_at = clock_;
    }
  });
}

PageTables::Processes PageTables::mapped_in(PageRun run) {
  Processes all = 0;
  for_each_stripe(run, [&](PageRun part, std::uint64_t stripe) {
    if (const auto whole = stripes_.find(stripe); whole != stripes_.end()) return void(all |= whole->second);
    const Processes first = mapped(part.first);
    bool alike = part.count == stripe_pages && first != 0;
    for (const PageId page : part.pages()) {
      const Entry entry = find(page);
      all |= entry.mapped;
      alike = alike && entry.mapped == first && entry.former == 0 && entry.users == 0;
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
    page->second.mapped = page->second.former = 0;
    // Among several processes, the wrong one would get the page next, and it would need a hole again.
    if (page->second.users == 0 || std::popcount(taken_) < 2) pages_.erase(page);
  }
}

void PageTables::ask_to_unmap(Processes process, std::span<const PageId> pages, bool at_unlock) {
  const auto asked = std::ranges::find(asked_, process, &Asked::process);
  if (asked == asked_.end()) return;
  for (const PageId page : pages) split(raw(page) / stripe_pages);
  ++clock_;
  for (std::size_t next = 0; next < pages.size() && asked->open.size() < Unmaps::capacity;) {
    PageRun run{pages[next], 0};
    for (; next < pages.size() && run.count < Unmaps::longest_run &&
           raw(pages[next]) == raw(run.first) + run.count;
         ++next, ++run.count)
      pages_[pages[next]].users |= process;
    asked->unmaps->runs[asked->count++ % Unmaps::capacity] = run;
    asked->open.push_back({run, clock_});
  }
  asked->unmaps->asked.store(asked->count, std::memory_order_release);
  if (at_unlock) asked->unmaps->at_unlock = true;
}

void PageTables::mappings_done() {
  for (Asked& asked : asked_) {
    if (asked.open.empty()) continue;
    std::atomic_thread_fence(std::memory_order_seq_cst);
    const std::uint64_t ahead = asked.count - std::min(asked.count, asked.unmaps->begun.load());
    ++clock_;
    for (Ask& ask : asked.open | std::views::reverse | std::views::take(ahead)) ask.at = clock_;
  }
}

void PageTables::catch_up() {
  for (Asked& asked : asked_) {
    const std::uint64_t done = asked.unmaps->done.load(std::memory_order_acquire);
    for (; !asked.open.empty() && asked.count - asked.open.size() < done; asked.open.pop_front()) {
      const auto& [run, asked_at] = asked.open.front();
      for (std::uint64_t i = 0; i < run.count; ++i) {
        const auto page = pages_.find(PageId{raw(run.first) + i});
        // If it was mapped since then, that may have been after the unmapping too.
        if (page == pages_.end() || page->second.mapped_at >= asked_at) continue;
        page->second.former |= page->second.mapped & asked.process;
        page->second.mapped &= ~asked.process;
      }
    }
  }
}

bool PageTables::unmapping(Processes process) const {
  const auto asked = std::ranges::find(asked_, process, &Asked::process);
  return asked != asked_.end() && asked->unmaps->under_way.load(std::memory_order_acquire);
}

PageTables::Entry PageTables::find(PageId page) const {
  if (const auto found = pages_.find(page); found != pages_.end()) return found->second;
  const auto whole = stripes_.find(raw(page) / stripe_pages);
  return {.mapped = whole != stripes_.end() ? whole->second : 0};
}

PageTables::Processes PageTables::mapped(PageId page) const { return find(page).mapped; }

PageTables::Processes PageTables::seen_by(PageId page) const {
  const Entry entry = find(page);
  return entry.mapped | entry.former;
}

PageTables::Processes PageTables::users(PageId page) const { return find(page).users; }

}  // namespace fdsm
