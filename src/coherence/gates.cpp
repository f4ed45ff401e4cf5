#include "coherence/gates.h"

namespace fdsm {
namespace {

/// No fault tells of a store to a writable page.
constexpr Duration word_poll = std::chrono::microseconds{100};

}  // namespace

bool Gates::shut(const Gate& gate) {
  if (gate.kind != Gate::Kind::word) return false;
  if (!context_.layout.in_block(gate.page) || gate.offset > page_size - sizeof(std::uint64_t)) return false;
  Page* page = table_.find(gate.page);
  if (page == nullptr || page->role != Role::owner || !page->loaded()) return false;
  if (frames_.word(*page, gate.offset) >= gate.value) return false;
  if (page->access == Access::write) context_.wake_at(context_.now + word_poll);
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

bool Gates::subscribe(Page& page, msg::Request& request) {
  // Its reader hurries only the node that it asked.
  if (request.gate.kind != Gate::Kind::change || request.hops > 1) return false;
  page.traffic().subscribers.push_back(std::move(request));
  return true;
}

std::vector<msg::Request> Gates::take_subscribers(Page& page) {
  Traffic& traffic = page.traffic();
  if (traffic.subscribers.empty() || traffic.round || (page.demand().write && page.dirty == 0)) return {};
  const bool writable = page.access == Access::write;
  if (!std::exchange(traffic.watched, true)) watched_.push_back(page.id);
  // Programs may be in the middle of writing it.
  const bool settled = !writable || page.dirty <= published_;
  const bool changed =
      settled && page.dirty != 0 && !std::exchange(traffic.looked, true) && frames_.looks_changed(page);
  std::vector<msg::Request> due;
  std::erase_if(traffic.subscribers, [&](const msg::Request& request) {
    const Gate& gate = request.gate;
    const bool ready = changed || context_.beat >= gate.beat || (settled && page.version.serial > gate.value);
    if (ready) due.push_back(request);
    return ready;
  });
  return due;
}

void Gates::beat() {
  published_ = frames_.last_dirty();
  for (const PageId id : std::exchange(watched_, {})) {
    if (Page* page = table_.find(id)) {
      page->traffic().watched = page->traffic().looked = false;
      table_.wake(*page);
    }
  }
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
