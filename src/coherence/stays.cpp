#include "coherence/stays.h"

#include "core/planted.h"

namespace fdsm {
namespace {

using Kind = msg::Request::Kind;

/// A guess that has been passed over so often is served in its turn, whatever the advice.
constexpr std::uint8_t most_passes = 200;
/// The receiver can work on one run of pages while this node sends the next, and no fault waits long behind
/// them.
constexpr std::size_t guesses_per_turn = 48;
constexpr Duration longest_turn = std::chrono::microseconds{400};
constexpr std::size_t most_put_off = 16384;
/// A press can overtake its guess and find nothing. The pause doubles.
constexpr Duration first_press_pause = std::chrono::microseconds{400};
/// A planned page is mostly on its way, and a press would only interrupt the process that has it.
constexpr Duration planned_press_delay = std::chrono::microseconds{150};
/// A thread that has faulted on a page which is kept shut may only have loaded from it. It may also be
/// waiting to store, so the page stays shut for this small a part of what a rival could be made to wait.
constexpr std::size_t shut_share = 32;

/// In a crowd no plan holds, and nobody may go twice while a store waits. Among a few writers the same rule
/// cost a seventh of the `tiles` pattern's rate.
void keep_turns_fair(std::vector<msg::Request>& queue, std::size_t crowd) {
  const auto next = std::ranges::find(queue, false, [](const msg::Request& one) { return one.urge.guess; });
  if (next == queue.end() || next->kind != Kind::own || (!next->in_line && queue.size() <= crowd)) return;
  for (msg::Request& ahead : std::span(queue.begin(), next)) {
    if (ahead.kind == Kind::own && ahead.urge.awaited && ahead.last_seen < next->last_seen)
      ahead.urge.guess = false;
  }
}

}  // namespace

bool Stays::needed(const Demand& demand) {
  return demand.faulted_at != Time{} || demand.hinted || !demand.reads.empty() || !demand.waiters.empty() ||
         demand.has_operations();
}

Urge Stays::urge_for(Page& page) const {
  const Demand& demand = page.demand();
  const bool now = needed(demand);
  Urge urge = advisor_->urge(page.id, now);
  urge.awaited = urge.guess && now;
  urge.guess = urge.guess || (!now && (demand.read || demand.write || demand.subscription == Gate{}));
  urge.passes = 0;
  page.traffic().guessing = !urge.needed();
  page.traffic().pressed_at = Time{};
  return urge;
}

void Stays::press(Page& page, const Tenancy& tenancy) {
  Traffic& traffic = page.traffic();
  const std::uint64_t serial = traffic.owning != 0 ? traffic.owning : traffic.reading;
  if (!traffic.guessing || serial == 0 || !needed(page.demand())) return;
  const Urge urge = advisor_->urge(page.id, true);
  // Between machines, the answer to the guess is mostly on its way.
  const Duration answer_time = 2 * router_.distance(tenancy);
  if (traffic.pressed_at == Time{}) {
    traffic.pressed_at = context_.now;
    traffic.next_press = context_.now + answer_time + (urge.guess ? planned_press_delay : Duration{});
  }
  if (context_.now >= traffic.next_press) {
    traffic.next_press = context_.now + (context_.now - traffic.pressed_at) + first_press_pause + answer_time;
    router_.start(page, tenancy, {.kind = Kind::press, .serial = serial, .urge = urge});
  }
  table_.wake_at(page, traffic.next_press);
}

void Stays::pressed(Page& page, const msg::Request& press) {
  for (msg::Request& request : page.traffic().queue) {
    if (request.from.peer != press.from.peer || !request.urge.guess) continue;
    const std::uint8_t passes = request.urge.passes;
    request.urge = press.urge;
    request.urge.awaited = true;
    request.urge.passes = passes;
  }
}

// The whole queue moves on in little more than that.
Time Stays::latest(Page& page, bool needed, std::size_t waiting) const {
  Time& since = needed ? page.traffic().kept_since : page.traffic().guesses_kept_since;
  since = std::min(since, context_.now);
  return since + (needed ? context_.lease_over(25) / static_cast<int>(waiting) : context_.lease_over(4));
}

void Stays::forget_waits(Page& page) {
  Traffic& traffic = page.traffic();
  if (traffic.kept_since == never && traffic.guesses_kept_since == never) return;
  // The page's next step sets any timer that it still needs.
  traffic.kept_since = traffic.guesses_kept_since = traffic.timer = never;
  table_.wake(page);
}

Time Stays::keep_shut_until(Page& page, Urge& urge) {
  const Demand& demand = page.demand();
  const bool now = needed(demand);
  urge = demand.write && !demand.has_operations() ? advisor_->urge(page.id, now) : Urge{};
  const Time until = urge.guess && advisor_->keeps_shut(page.id) ? latest(page, now, shut_share) : Time{};
  urge.guess = urge.guess && (!now || until > context_.now);
  return until;
}

Time Stays::keep_until(Page& page, msg::Request& request) {
  if (request.from.peer == context_.self)
    return request.kind == Kind::own ? keep_shut_until(page, request.urge) : Time{};
  if (request.kind != Kind::own && request.kind != Kind::read) return {};
  Traffic& traffic = page.traffic();
  // Most of a line waits elsewhere, and all of it has had a turn since this request's last.
  const std::uint64_t line =
      request.in_line && page.epoch > request.last_seen ? page.epoch - request.last_seen + 1 : 0;
  const std::size_t waiting = std::max<std::size_t>(traffic.queue.size(), line);
  const Time advised = advisor_->keep_until(
      page.id, {request.from.peer.node, request.urge, request.kind == Kind::own, waiting});
  return advised <= context_.now ? Time{} : std::min(advised, latest(page, request.urge.needed(), waiting));
}

// Those that find no room wait in a line. If all were woken at each turn, a thousand would take twenty steps
// each.
bool Stays::has_room_for(Page& page) {
  if (std::exchange(turn_, context_.now) != context_.now) {
    guesses_served_ = 0;
    for (std::size_t room = guesses_per_turn; room > 1 && !put_off_.empty(); --room, put_off_.pop_front())
      table_.wake(put_off_.front());
    if (Page* next = put_off_.empty() ? nullptr : table_.find(put_off_.front()))
      table_.wake_at(*next, context_.now + Duration{1});
  }
  if (++guesses_served_ <= guesses_per_turn) return true;
  // The page that was to call the next turn may need nothing by then.
  const auto turns = static_cast<int>(put_off_.size() / guesses_per_turn);
  table_.wake_at(page, context_.now + Duration{1} + turns * longest_turn);
  if (put_off_.size() < most_put_off) put_off_.push_back(page.id);
  return false;
}

// A writer passes only those that began to wait after its last turn, so none waits for two turns of another.
// Tickets and plans put several pages in one order, which must be the same at every owner.
void Stays::prefer_this_machine(Page& page) {
  auto& queue = page.traffic().queue;
  std::uint64_t longest_wait = UINT64_MAX;
  for (auto request = queue.begin(); request != queue.end(); ++request) {
    if (request->kind != Kind::own || request->from.peer == context_.self || request->urge.ticket != 0)
      return;
    if (request->urge.guess && (request == queue.begin() || request->urge.awaited)) return;
    if (context_.same_machine(request->from.peer.node) && !request->urge.guess) {
      if (request == queue.begin()) return;
      const bool fair = request->last_seen <= longest_wait || planted("machine-keeps-the-page");
      if (fair && keep_until(page, *request) <= context_.now)
        return void(std::rotate(queue.begin(), request, request + 1));
    }
    if (!request->urge.guess) longest_wait = std::min(longest_wait, Router::waits_since(*request));
  }
}

// Advice may say when the page leaves, but not to whom: requests that are needed keep their order.
bool Stays::admit(Page& page) {
  auto& queue = page.traffic().queue;
  keep_turns_fair(queue, 2 * context_.settings.line_lead);
  auto chosen = queue.end();
  Time until = never;
  const auto rank = [](const msg::Request& one) {
    const std::uint64_t meeting = one.urge.precedence != 0 ? one.urge.meeting : 0;
    return std::tuple(meeting, one.urge.precedence, one.urge.ticket, one.from.peer.node);
  };
  for (auto request = queue.begin(); request != queue.end(); ++request) {
    const Time kept = keep_until(page, *request);
    if (kept > context_.now) {
      until = std::min(until, kept);
    } else if (chosen == queue.end() || rank(*request) < rank(*chosen)) {
      chosen = request;  // Every owner picks the same order, so pages that are used together stay together.
    }
    if (chosen != queue.end() && !request->urge.guess) break;
  }
  if (chosen == queue.end()) return table_.wake_at(page, until), false;
  const auto needed = std::ranges::find(queue, false, [](const msg::Request& one) { return one.urge.guess; });
  if (needed != queue.end()) {
    chosen = needed;
  } else if (!chosen->urge.awaited && chosen->from.peer != context_.self &&
             page.traffic().admitted_at != context_.now) {
    if (!has_room_for(page)) return false;
    page.traffic().admitted_at = context_.now;
  }
  for (auto passed = queue.begin(); passed != chosen; ++passed)
    passed->urge.guess = ++passed->urge.passes < most_passes;
  std::rotate(queue.begin(), chosen, chosen + 1);
  prefer_this_machine(page);
  return true;
}

}  // namespace fdsm
