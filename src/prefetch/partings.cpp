#include "prefetch/partings.h"

namespace fdsm {
namespace {

constexpr std::size_t copies_on_arrival = 32;
/// Holes for fewer cost less than a wait for whatever else the process unmaps.
constexpr std::size_t least_worth_a_wait = 8;

std::vector<PageGroup> groups_of(std::vector<PageId> pages) {
  std::ranges::sort(pages);
  std::vector<PageGroup> groups;
  for (const PageId page : pages) {
    if (groups.empty() || groups.back().first != PageGroup::of(page).first)
      groups.push_back(PageGroup::of(page));
    groups.back().add(page);
  }
  return groups;
}

}  // namespace

void Partings::meet(std::vector<PageId> copies) {
  expected_.clear();
  copies_ = std::move(copies);
  // Many would hold up the news of the meeting.
  if (copies_.size() > copies_on_arrival) last_turn_ = advice_.context().now;
  const bool many = std::exchange(listed_, 0) >= least_worth_a_wait;
  unmapping_since_ = many && advice_.letting_go(process_) ? advice_.context().now : never;
}

Time Partings::advance() {
  const Time now = advice_.context().now;
  if (unmapping() && now - unmapping_since_ < Memory::longest_unmapping && advice_.letting_go(process_))
    return now + Memory::unmapping_look;
  unmapping_since_ = never;
  if (!copies_.empty() && std::exchange(last_turn_, now) != now) {
    if (copies_.size() >= PageGroup::size) advice_.give_up(groups_of(std::exchange(copies_, {})));
    for (const PageId page : std::exchange(copies_, {})) advice_.give_up(page);
  }
  // A page that is mapped after it was listed counts as still mapped.
  std::vector<PageId> mapped;
  for (; !expected_.empty(); expected_.pop_front()) {
    const PageView view = advice_.view(expected_.front());
    if (view.access != Access::none) {
      mapped.push_back(expected_.front());
    } else if (view.asked != Access::none) {
      break;
    }
  }
  listed_ += mapped.size();
  if (!mapped.empty()) advice_.expect_discard(process_, std::move(mapped));
  return copies_.empty() ? never : now + Duration{1};
}

}  // namespace fdsm
