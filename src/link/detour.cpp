#include "link/detour.h"

#include <algorithm>
#include <ranges>

namespace fdsm {
namespace {

/// A prime above the number of nodes. Neighbours in the host list often share a broken switch.
constexpr std::size_t stride = 65537;
constexpr std::size_t remembered_relays = 8;

}  // namespace

void Detour::try_next(std::optional<NodeId> guess, std::size_t nodes,
                      const std::function<bool(NodeId)>& usable, std::mt19937_64& random) {
  relay_ = guess;
  if (guess && usable(*guess) && std::ranges::count(tried_ | std::views::values, *guess) == 0) return;
  relay_.reset();
  if (turn_ == 0) turn_ = random() % nodes;
  for (std::size_t step = 0; step < nodes && !relay_; ++step) {
    const NodeId node{static_cast<std::uint16_t>(++turn_ * stride % nodes)};
    if (usable(node)) relay_ = node;
  }
}

void Detour::note_use(Time now) {
  if (!relay_ || (!tried_.empty() && tried_.back().second == *relay_)) return;
  if (tried_.size() == remembered_relays) tried_.erase(tried_.begin());
  tried_.emplace_back(now, *relay_);
}

bool Detour::confirm(Time sent_at) {
  for (const auto& [since, relay] : tried_ | std::views::reverse) {
    if (since > sent_at) continue;
    relay_ = relay;
    return true;
  }
  return false;
}

}  // namespace fdsm
