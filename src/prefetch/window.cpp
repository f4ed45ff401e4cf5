#include "prefetch/window.h"

namespace fdsm {
namespace {

constexpr std::size_t widest = 1024;
constexpr std::size_t narrowest = 16;
/// Near the width at which answers were last late.
constexpr std::size_t answers_per_widening = 16;

}  // namespace

std::size_t Window::width() const {
  return std::clamp<std::size_t>(advice_.context().settings.resident_limit / 8, 1, allowance_);
}

bool Window::want(PageId page, Access access, bool hinted) {
  if (!advice_.want(page, access, hinted)) return false;
  asked_.push_back({page, advice_.context().now});
  return true;
}

void Window::plan(PageId page, Access access, bool for_trial, bool early) {
  for_trial&& access == Access::read ? advice_.want_unmapped(page) : void(advice_.want(page, access));
  asked_.push_back({page, advice_.context().now, for_trial, early});
}

bool Window::open() {
  const Context& context = advice_.context();
  for (; !asked_.empty(); asked_.pop_front()) {
    const auto& [page, time, for_trial, early] = asked_.front();
    const PageView view = advice_.view(page);
    const bool answered = for_trial ? !view.coming : view.asked == Access::none;
    // A page whose keepers are away must not hold up the others.
    if (!answered && context.now - time < context.lease_over(10)) break;
    // Hundreds of nodes may be asking one owner. Each backs off when answers are late, as TCP would. A guess
    // at writing may only be waiting for the owner's program.
    if (answered) {
      if (allowance_ < too_wide_ / 2 || ++answers_ % answers_per_widening == 0)
        allowance_ = std::min(allowance_ + 1, widest);
    } else if (!early && time > backed_off_at_ && (view.hinted || view.asked == Access::read)) {
      too_wide_ = allowance_;
      allowance_ = std::max(allowance_ / 4, narrowest);
      backed_off_at_ = context.now;
    }
  }
  return asked_.size() <= width() * 3 / 4;
}

}  // namespace fdsm
