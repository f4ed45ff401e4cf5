#include "coherence/onlookers.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// The page is then held up for a seventeenth of the time at most.
constexpr int pause_ratio = 16;
/// A process that goes through more pages than this is long in coming back to one.
constexpr std::size_t most_resting = 4096;

}  // namespace

void Onlookers::served(PageId page, Duration waited) {
  if (resting_.size() >= most_resting) resting_.clear();
  resting_[page] = context_.now + std::min(pause_ratio * waited, context_.lease_over(4));
  served_before_ = std::exchange(last_served_, page);
}

bool Onlookers::puts_off(ProcessId process, PageId page) {
  const auto rest = resting_.find(page);
  if (rest == resting_.end() || rest->second <= context_.now) return false;
  // An instruction that needs two pages would lose the lower during the rest, each time round.
  if (!planted("monitor-rests-within-a-load") && last_served_ < page &&
      context_.ports.memory.awaited(last_served_) == Awaited::later)
    return false;
  // It has had both, and has only come round a loop. The lower must not be held for the rest.
  if (Page* lower = served_before_ < page ? table_.find(served_before_) : nullptr;
      lower != nullptr && lower->hints.shown && lower->resident()) {
    lower->hints.touched_at = Time{};
    table_.forsaken = {lower->id, rest->second};
    table_.wake(*lower);
  }
  put_off_.insert({rest->second, page, process});
  return true;
}

std::vector<Onlookers::Fault> Onlookers::take_due() {
  std::vector<Fault> due;
  while (!put_off_.empty() && put_off_.begin()->due <= context_.now)
    due.push_back(put_off_.extract(put_off_.begin()).value());
  if (!put_off_.empty()) context_.wake_at(put_off_.begin()->due);
  return due;
}

}  // namespace fdsm
