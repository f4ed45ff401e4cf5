#include "calls/section_pages.h"

#include "prefetch/sections.h"

namespace fdsm {
namespace {

/// The longest that pages are kept for a section. Beside a longer one, fetching them late costs little.
constexpr Duration brief_section = std::chrono::milliseconds{2};
/// Pages that were asked for early come at about the same time as word of the lock. If it is later than this,
/// they have probably overtaken the holder.
constexpr Duration lock_lag = std::chrono::microseconds{300};

}  // namespace

void SectionPages::begin(ProcessId process, const msg::Upcoming& upcoming) {
  Section& section = sections_[process];
  let_go(section);
  section.brief_until =
      context_.now + std::min(brief_section + 2 * context_.round_trip, context_.lease_over(25));
  section.early = upcoming.early;
  if (!upcoming.followed && !upcoming.early) return;
  for (const msg::Moved& place : upcoming.pages) {
    if (context_.layout.in_block(place.subject.page)) section.kept.push_back(place.subject.page);
  }
  std::ranges::sort(section.kept);
}

void SectionPages::note_write(ProcessId process, PageId page) {
  Section& section = sections_[process];
  section.by_calls = true;
  if (section.written.size() <= Sections::most_pages) section.written.insert(page);
}

void SectionPages::note_stores(ProcessId process) {
  if (context_.counters.dirty_pages > Sections::most_pages) return;
  Frames& frames = coherence_.frames();
  for (const PageRun run : frames.dirty_pages()) {
    for (const PageId page : run.pages()) {
      if (frames.looks_changed(*coherence_.find(page))) sections_[process].written.insert(page);
    }
  }
  context_.expect_input({});
}

SectionReport SectionPages::end(ProcessId process) {
  const auto found = sections_.find(process);
  if (found == sections_.end()) return {};
  Section& section = found->second;
  // An explicit write would queue behind the next holder's request.
  SectionReport report{.brief = context_.now < section.brief_until && !section.by_calls};
  for (const PageId page : section.written) {
    const auto place = coherence_.whereabouts(page);
    if (place && section.written.size() <= Sections::most_pages) report.changed.push_back(*place);
  }
  let_go(section);
  sections_.erase(found);
  return report;
}

void SectionPages::advance() {
  for (auto& [process, section] : sections_) {
    if (section.kept.empty()) continue;
    context_.now < section.brief_until ? keep(process, section) : let_go(section);
  }
}

// Only while all lower pages are here too, or the holders of two locks could wait for each other.
void SectionPages::keep(ProcessId process, Section& section) {
  bool writable = true;
  for (const PageId id : section.kept) {
    Page* page = coherence_.find(id);
    if (page == nullptr || page->role() != Role::owner) return;
    if (section.early)
      section.brief_until = std::min(section.brief_until, context_.now + lock_lag + context_.round_trip);
    page->traffic().in_section_until = section.brief_until;
    writable = writable && page->access() == Access::write;
  }
  if (writable && !section.early && !std::exchange(section.unmapping, true))
    context_.ports.memory.expect_handoff(process, section.kept);
}

void SectionPages::let_go(Section& section) {
  section.unmapping = false;
  for (const PageId id : std::exchange(section.kept, {})) {
    Page* page = coherence_.find(id);
    if (page == nullptr || !page->activity) continue;
    page->traffic().in_section_until = {};
    static_cast<void>(coherence_.demand(id));
  }
}

}  // namespace fdsm
