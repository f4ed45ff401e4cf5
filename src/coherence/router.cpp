#include "coherence/router.h"

namespace fdsm {
namespace {

constexpr std::uint8_t hops_before_steward = 2;
/// By then a request is chasing a page that moves as fast as it does.
constexpr std::uint8_t hops_before_tail = 6;
constexpr std::size_t most_tails = 4096;
/// A page that left this recently is probably still where it went.
constexpr Duration fresh_handoff = std::chrono::milliseconds{1};

}  // namespace

void Router::claim_if_first_owner(Page& page, const Tenancy& tenancy) {
  if (page.was_owner || tenancy.view.steward != context_.self) return;
  const auto version = keeper_.first_version(page.id, tenancy.view.generation);
  if (!version) return;
  page.role = Role::owner;
  page.was_owner = true;
  page.epoch = 0;
  page.version = *version;
  page.fingerprint = {};
  for (const auto& [peer, reclaimed] : table_.shard_of(page).reclaimed) {
    if (covers(reclaimed.pages, page.id)) page.copy_set.push_back(reclaimed.reader);
  }
  if (version->serial == 0) frames_.fill(page, nullptr);
}

void Router::send(const Page& page, const Tenancy& tenancy, msg::Request request, bool to_steward) {
  to_steward = to_steward && tenancy.view.steward != context_.self;
  request.via_steward = request.via_steward || to_steward || tenancy.view.steward == context_.self;
  request.epoch = to_steward ? 0 : page.epoch;
  if (request.hops < UINT8_MAX) ++request.hops;
  links_.send(to_steward ? tenancy.view.steward : page.hint, std::move(request));
}

void Router::start(Page& page, const Tenancy& tenancy, msg::Request request) {
  request.subject = {page.id, tenancy.view.generation};
  request.from = {context_.self, tenancy.number};
  launch(page, tenancy, std::move(request));
}

void Router::launch(Page& page, const Tenancy& tenancy, msg::Request request) {
  const bool trusted = page.hint_trusted || context_.now - page.touched_at < fresh_handoff;
  // A steward whose keeper has moved on has no first version to offer. The reset will bring this back.
  if (tenancy.view.steward == context_.self && page.hint == Peer{}) return;
  // A writer that has just had its turn belongs behind the queue that it handed on, so it waits there.
  const bool had_turn =
      request.kind == msg::Request::Kind::own && context_.now - page.touched_at < context_.lease_over(10);
  if (had_turn && (send_into_line(page, request) || send_to_tail(page, request))) return;
  if (page.hint == Peer{}) {
    // Neighbouring pages tend to have one owner. It is a writer here, so its death resets the shard.
    const PageTable::Shard& shard = table_.shard_of(page);
    if (shard.usual_owner_trusted && shard.usual_owner != Peer{} && !links_.silent(shard.usual_owner)) {
      ++request.hops;
      request.via_steward = shard.usual_owner == tenancy.view.steward;
      return links_.send(shard.usual_owner, std::move(request));
    }
  }
  send(page, tenancy, std::move(request), !trusted || page.hint == Peer{});
}

void Router::forward(Page& page, const Tenancy& tenancy, msg::Request request) {
  // Epoch zero is the steward's, so anywhere else the request is a wrong guess.
  if (request.epoch == 0 && tenancy.view.steward != context_.self) {
    send(page, tenancy, std::move(request), true);
    return table_.wake(page);
  }
  if (page.epoch <= request.epoch || page.hint == context_.self || page.hint == Peer{} ||
      may_wait_here(page, request)) {
    return page.traffic().parked.push_back(std::move(request));
  }
  if (request.hops >= hops_before_tail && send_to_tail(page, request)) return;
  const bool shortcut = !request.via_steward && request.hops >= hops_before_steward;
  send(page, tenancy, std::move(request), shortcut);
  table_.wake(page);
}

const Router::Tail* Router::tail_for(const Page& page, const msg::Request& request) const {
  // A guess must wait in the owner's queue, where a press can find it.
  if (request.urge.guess || request.kind == msg::Request::Kind::press) return nullptr;
  const auto tail = tails_.find(page.id);
  const bool current = tail != tails_.end() && tail->second.generation == request.subject.generation &&
                       tail->second.epoch == page.epoch;
  return current ? &tail->second : nullptr;
}

bool Router::send_to_tail(const Page& page, msg::Request& request) {
  const Tail* tail = tail_for(page, request);
  if (tail == nullptr) return false;
  request.epoch = page.epoch;
  ++request.hops;
  links_.send(tail->writer, std::move(request));
  return true;
}

bool Router::send_into_line(const Page& page, msg::Request& request) {
  const Tail* tail = tail_for(page, request);
  if (tail == nullptr || tail->ahead == Peer{}) return false;
  // The epoch that it owned the page in, so that it can pass the request on if it does not come back itself.
  request.epoch = page.epoch - 1 - context_.settings.line_lead;
  request.in_line = true;
  ++request.hops;
  links_.send(tail->ahead, std::move(request));
  return true;
}

// Each wait leads to an earlier turn, so there is no cycle, and the earliest request is bound for the queue.
bool Router::may_wait_here(Page& page, const msg::Request& request) {
  const Traffic& traffic = page.traffic();
  return request.in_line && traffic.owning != 0 && !traffic.guessing && page.last_turn < request.last_seen;
}

bool Router::waited_at_tail(const msg::Request& request, std::uint64_t epoch) {
  return request.epoch < epoch && !request.in_line;
}

std::vector<Peer> Router::note_handoff(Page& page, const msg::Request& first) {
  const std::vector<msg::Request>& queue = page.traffic().queue;
  std::vector<Peer> before = std::exchange(page.traffic().before, {});
  const auto is_writer = [](const msg::Request& one) {
    return one.kind == msg::Request::Kind::own && !one.urge.guess;
  };
  const auto last = std::find_if(queue.rbegin(), queue.rend(), is_writer);
  const std::size_t lead = context_.settings.line_lead;
  const auto writers = std::ranges::count_if(queue, is_writer);
  const bool lined = first.in_line || std::cmp_greater(writers, before.empty() ? 2 * lead : 0);
  // A short queue that advice may put in another order has no last writer.
  if (!lined && std::ranges::any_of(queue, [](const msg::Request& one) { return one.urge.guess; })) return {};
  // If a few writers go round within the lead, the queue is short anyway.
  const bool crowd = lined && std::ranges::count(before, context_.self) == 0;
  const Peer ahead = crowd && before.size() == lead ? before.front() : Peer{};
  if (last == queue.rend() && ahead == Peer{}) return {};
  if (tails_.size() >= most_tails) tails_.clear();
  tails_[page.id] = {first.subject.generation, page.epoch + 1,
                     last != queue.rend() ? last->from.peer : first.from.peer, ahead};
  if (!crowd) return {};
  if (before.size() >= lead) before.erase(before.begin());
  before.push_back(context_.self);
  return before;
}

void Router::learn(Page& page, Peer owner, std::uint64_t epoch) const {
  if (page.role == Role::owner || (epoch <= page.epoch && page.hint != Peer{})) return;
  page.hint = owner;
  page.epoch = epoch;
}

void Router::answered(Page& page, Peer owner, std::uint64_t epoch, std::uint8_t hops) {
  if (page.hint == Peer{} && owner != context_.self) {
    PageTable::Shard& shard = table_.shard_of(page);
    shard.usual_owner_trusted = shard.usual_owner == owner || shard.usual_owner == Peer{};
    shard.usual_owner = owner;
  }
  page.hint_trusted = page.hint == owner || page.hint == Peer{};
  learn(page, owner, epoch);
  ++context_.counters.requests;
  context_.counters.hops += hops;
  context_.counters.most_hops = std::max<std::uint64_t>(context_.counters.most_hops, hops);
}

}  // namespace fdsm
