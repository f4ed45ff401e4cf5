#include "prefetch/sections.h"

#include <algorithm>
#include <utility>

namespace fdsm {
namespace {

constexpr std::size_t most_trails = 16;

}  // namespace

void Sections::ended(LockName lock, const std::vector<msg::Moved>& changed) {
  if (changed.size() > most_pages || (changed.empty() && !trails_.contains(lock))) return;
  if (trails_.size() >= most_trails && !trails_.contains(lock)) trails_.erase(trails_.begin());
  const auto [entry, first] = trails_.try_emplace(lock);
  Trail& trail = entry->second;
  const std::vector<PageId> before = std::exchange(trail.last, {});
  trail.likely.clear();
  for (const msg::Moved& place : changed) {
    trail.last.push_back(place.subject.page);
    if (first || std::ranges::count(before, place.subject.page) != 0) trail.likely.push_back(place);
  }
}

std::vector<msg::Moved> Sections::likely(LockName lock) const {
  const auto trail = trails_.find(lock);
  return trail == trails_.end() ? std::vector<msg::Moved>{} : trail->second.likely;
}

}  // namespace fdsm
