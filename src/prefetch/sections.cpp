#include "prefetch/sections.h"

#include <algorithm>
#include <utility>

namespace fdsm {
namespace {

constexpr std::size_t most_trails = 16;
constexpr int brisk_after = 2;

}  // namespace

void Sections::ended(LockName lock, const SectionReport& section) {
  const std::vector<msg::Moved>& changed = section.changed;
  if (changed.size() > most_pages || (changed.empty() && !trails_.contains(lock))) return;
  if (trails_.size() >= most_trails && !trails_.contains(lock)) trails_.erase(trails_.begin());
  const auto [entry, first] = trails_.try_emplace(lock);
  Trail& trail = entry->second;
  const std::vector<PageId> before = std::exchange(trail.last, {});
  trail.likely.clear();
  trail.brief_in_a_row = section.brief ? std::min(trail.brief_in_a_row + 1, brisk_after) : 0;
  for (const msg::Moved& place : changed) {
    trail.last.push_back(place.subject.page);
    if (first || std::ranges::count(before, place.subject.page) != 0) trail.likely.push_back(place);
  }
}

std::vector<msg::Moved> Sections::likely(LockName lock) const {
  const auto trail = trails_.find(lock);
  return trail == trails_.end() ? std::vector<msg::Moved>{} : trail->second.likely;
}

bool Sections::brisk(LockName lock) const {
  const auto trail = trails_.find(lock);
  return trail != trails_.end() && trail->second.brief_in_a_row == brisk_after;
}

}  // namespace fdsm
