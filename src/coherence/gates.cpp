#include "coherence/gates.h"

namespace fdsm {
namespace {

/// No fault tells of a store to a writable page.
constexpr Duration word_poll = std::chrono::microseconds{100};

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
  if (table_.find(gate.page)->access() == Access::write) context_.wake_at(context_.now + word_poll);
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
    const Group& group = entry.second;
    if (context_.now < group.until && shut(group.requests.front().gate)) return false;
    released.insert(released.end(), group.requests.begin(), group.requests.end());
    return true;
  });
  for (msg::Request& request : released) request.gate = {};
  return released;
}

}  // namespace fdsm
