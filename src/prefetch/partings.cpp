#include "prefetch/partings.h"

namespace fdsm {
namespace {

/// Other nodes may be waiting for a page of this one's meanwhile.
constexpr std::size_t copies_per_turn = 128;
constexpr std::size_t copies_on_arrival = 32;
/// Holes for fewer cost less than a wait for whatever else the process unmaps.
constexpr std::size_t least_worth_a_wait = 8;

}  // namespace

void Partings::meet(std::vector<PageId> copies) {
  expected_.clear();
  copies_ = std::move(copies);
  std::ranges::reverse(copies_);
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
    for (std::size_t left = copies_per_turn; left > 0 && !copies_.empty(); --left, copies_.pop_back())
      advice_.give_up(copies_.back());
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
