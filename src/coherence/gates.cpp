#include "coherence/gates.h"

namespace fdsm {
namespace {

/// No fault tells of a store to a writable page. The looks get rarer as the wait goes on, since they take
/// processor time from a writer that may be late for lack of it.
constexpr Duration quickest_look = std::chrono::microseconds{100};
constexpr Duration rarest_look = std::chrono::milliseconds{2};

}  // namespace

std::optional<bool> Gates::reached(const Gate& gate) {
  if (gate.kind != Gate::Kind::word) return std::nullopt;
  if (!context_.layout.in_block(gate.page) || gate.offset > page_size - sizeof(std::uint64_t))
    return std::nullopt;
  Page* page = table_.find(gate.page);
  if (page == nullptr || page->role() != Role::owner || !page->loaded()) return std::nullopt;
  return frames_.word(*page, gate.offset) >= gate.value;
}

bool Gates::shut(const Gate& gate) {
  if (reached(gate).value_or(true)) return false;
  if (table_.find(gate.page)->access() != Access::write) return true;
  // A gate that holds only pulls gets a group with no requests, for its age.
  const Time until = context_.now + context_.lease_over(6);
  const Group& group =
      groups_.try_emplace({gate.page, gate.offset, gate.value}, Group{until, {}}).first->second;
  context_.wake_at(context_.now +
                   std::clamp<Duration>((until - group.until) / 16, quickest_look, rarest_look));
  return true;
}

bool Gates::hold(msg::Request& request) {
  const Gate gate = request.gate;
  if (!shut(gate)) return false;
  Group& group = groups_[{gate.page, gate.offset, gate.value}];
  if (group.requests.empty()) group.until = context_.now + context_.lease_over(6);
  group.requests.push_back(std::move(request));
  return true;
}

std::vector<msg::Request> Gates::take_released() {
  std::vector<msg::Request> released;
  std::erase_if(groups_, [&](auto& entry) {
    const auto& [page, offset, value] = entry.first;
    const Gate gate{Gate::Kind::word, offset, page, value};
    const Group& group = entry.second;
    if (context_.now < group.until && (group.requests.empty() ? reached(gate) == false : shut(gate)))
      return false;
    released.insert(released.end(), group.requests.begin(), group.requests.end());
    return true;
  });
  for (msg::Request& request : released) request.gate = {};
  return released;
}

}  // namespace fdsm
