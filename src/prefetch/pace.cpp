#include "prefetch/pace.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

constexpr Duration quickest_look = 15us;
constexpr Duration usual_look = 200us;
constexpr std::uint64_t least_array_pages = 16;
constexpr Duration usual_fault = 150us;
constexpr Duration longest_fault = 1500us;
/// Of a process with more threads at faults, the rest go unnoticed.
constexpr std::size_t most_faults = 8;

}  // namespace

// The stretch before a fault is not counted, nor the one after it. Both are mostly this node's own delay.
void Pace::fault(PageId page, Access access) {
  if (!blocked()) blocked_at_ = advice_.context().now;
  if (faults_.size() < most_faults) faults_.emplace_back(page, access);
  counted_to_ = never;
}

void Pace::resume() {
  meeting_ = false;
  woken_at_ = advice_.context().now;
  counted_to_ = never;
}

void Pace::update(bool waiting) {
  const Time now = advice_.context().now;
  std::erase_if(faults_, [&](const auto& fault) {
    const PageView view = advice_.view(fault.first);
    if (view.access < fault.second && view.asked >= fault.second) return false;
    woken_for_ = fault.first;
    woken_at_ = now;
    return true;
  });
  if (!running() || now == woken_at_) return;
  // A thread that spins and yields may never be seen on a processor.
  if (woken_for_ && waiting && now - woken_at_ < longest_fault && !advice_.resumed(*woken_for_)) return;
  woken_for_.reset();
  if (counted_to_ < now) ran_ += now - counted_to_;
  counted_to_ = now;
}

bool Pace::stuck() const {
  const Context& context = advice_.context();
  return blocked() && context.now - std::max(blocked_at_, woken_at_) > longest_fault + 4 * context.round_trip;
}

// Holding on for longer would make the ranks go in single file, whenever the guess is wrong.
bool Pace::waits_in_later_array(PageId page) const {
  const Context& context = advice_.context();
  return blocked() && raw(faults_.front().first) > raw(page) + least_array_pages &&
         context.now - blocked_at_ < usual_fault + 2 * context.round_trip;
}

Time Pace::next_look() const {
  const Time now = advice_.context().now;
  const Duration since = now - std::max(woken_at_, blocked_at_);
  return now +
         std::max(std::clamp<Duration>(since / 2, blocked() ? usual_fault / 2 : quickest_look, usual_look),
                  since / 16);
}

}  // namespace fdsm
