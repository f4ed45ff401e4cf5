// Pages whose holds ran out while an instruction that needs two still waited for the higher. Each miss in a
// row at least doubles the page's next hold, so the instruction ends although the higher page is slow.
#pragma once

#include <boost/container/flat_map.hpp>

#include "core/context.h"

namespace fdsm {

class Misses {
 public:
  explicit Misses(const Context& context) : context_(context) {}

  void note_let_go(PageId page, Duration held) {
    if (misses_.size() == most_pages && !misses_.contains(page)) {
      misses_.erase(
          std::ranges::min_element(misses_, {}, [](const auto& entry) { return entry.second.let_go_at; }));
    }
    Miss& miss = misses_[page];
    miss.let_go_at = context_.now;
    miss.held = held;
  }

  /// This node holds a fault back, as for a checkpoint. That may itself wait for a page that is held, so such
  /// a wait neither earns a longer hold nor gets one.
  void note_held_back() { held_back_at_ = context_.now; }

  /// A fault is served. True if a lower page has been let go meanwhile.
  bool note_served(PageId page, Time faulted_at) {
    const Duration lease = context_.timing.lease;
    bool too_late = false;
    for (auto& [lower, miss] : misses_) {
      if (lower >= page || miss.let_go_at <= faulted_at) continue;
      too_late = true;
      miss.missed_at = context_.now;
      if (held_back_at_ >= faulted_at) continue;
      // One long wait may be a failure's, and must not make the next failure stop the lower page for as long.
      const Duration enough =
          std::min(2 * (context_.now - faulted_at), std::clamp(2 * miss.held, lease, most_leases * lease));
      miss.next_hold = std::max(miss.next_hold, enough);
    }
    // The same instruction would have asked again at once.
    if (const auto own = misses_.find(page);
        own != misses_.end() && faulted_at > own->second.missed_at + lease)
      misses_.erase(own);
    return too_late;
  }

  [[nodiscard]] Duration next_hold(PageId page, Time held_since) const {
    const auto miss = misses_.find(page);
    return miss != misses_.end() && held_back_at_ < held_since ? miss->second.next_hold : Duration{};
  }

 private:
  /// Beyond these, the one that was let go first starts anew.
  static constexpr std::size_t most_pages = 64;
  /// Any other circle of waits through a hold ends by then.
  static constexpr int most_leases = 8;

  struct Miss {
    Time let_go_at{};
    Duration held{};
    Time missed_at{};  ///< When the higher page came.
    Duration next_hold{};
  };

  const Context& context_;
  boost::container::flat_map<PageId, Miss> misses_;
  Time held_back_at_{};
};

}  // namespace fdsm
