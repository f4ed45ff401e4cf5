#include "client/connection/caller.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "channel/encoding.h"
#include "client/connection/confirmation.h"
#include "client/connection/held_locks.h"
#include "client/connection/process.h"
#include "system/spin.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;
using Kind = Request::Kind;
using State = Slot::State;

constexpr std::size_t slots_a_pool = 64;
// How often a thread that has no slot looks for one, if it is first in line, and at its timeout otherwise.
constexpr Duration first_in_line_poll = 200us;
constexpr Duration slotless_poll = 20ms;
// How long a call that has timed out waits to hear from its node whether anything happened.
constexpr Duration cancel_grace = 200ms;
constexpr Duration first_errand = 20ms;
constexpr Duration between_errands = 200us;
constexpr Duration shortest_turn = 100ms;
constexpr Duration longest_turn = 2s;
// Requests of a long call that are posted before the node is first woken for them.
constexpr std::size_t ring_every = 32;

// A thread goes back to the slot that it had last, which is in its cache and likely free.
thread_local std::size_t usual_slot = 0;
thread_local Spin spin;
// Apart, since the unlocks between long waits for a lock are quick.
thread_local Spin lock_spin;
// Only a guess, since any thread may unlock.
thread_local std::size_t locks_held = 0;
thread_local const Caller::Whole* whole_call = nullptr;

constexpr std::size_t slots_of(Caller::Pool pool) {
  return Channel::slot_count - (raw(Caller::Pool::all) - raw(pool)) * slots_a_pool;
}

constinit std::atomic<bool (*)()> errand_in_waits{nullptr};
constinit std::atomic<std::uint64_t> changes_of_process{0};
constinit thread_local std::uint64_t changes_of_thread = 0;
constinit thread_local std::uint64_t abandoned_by_thread = 0;

void count_change(Kind kind) {
  if (kind == Kind::modify || kind == Kind::lock) Caller::note_change();
}

bool has_effects(Kind kind) {
  return kind != Kind::read && kind != Kind::wait && kind != Kind::inquiry && kind != Kind::era &&
         kind != Kind::counter && kind != Kind::report;
}

bool may_confirm_stores(Kind kind) {
  return kind == Kind::modify || kind == Kind::unlock || kind == Kind::collective || kind == Kind::command;
}

const char* why_invalid(Kind kind) {
  switch (kind) {
    case Kind::unlock:
      return "this process does not hold that lock";
    case Kind::modify:
    case Kind::lock:
      return "a job that restores is running, so processes outside it may only read";
    default:
      return "the node refused the call";
  }
}

/// For a mistake in the program that another attempt would only repeat.
[[noreturn]] void end_job(std::string_view cause, Refusal::Effect effect) {
  if (::ftrylockfile(stdout) == 0) (void)std::fflush(stdout);
  // The launcher ends this rank meanwhile, so that the cause is not printed by hundreds.
  if (effect == Refusal::Effect::job_is_ending) std::this_thread::sleep_for(2s);
  say("ending the job: ", cause);
  ::_exit(EXIT_FAILURE);
}

}  // namespace

Caller::Whole::Whole(const NodeLink& link, Timeout timeout) : Whole(link, limits_for(link, timeout)) {}

Caller::Whole::Whole(const NodeLink& link, const Limits& limits)
    : link_(link), limits_(limits), outer_(std::exchange(whole_call, this)) {}

Caller::Whole::~Whole() { whole_call = outer_; }

Caller::Whole Caller::Whole::sure_to_be_heard(const NodeLink& link) {
  Limits limits = limits_for(link, {});
  limits.must_be_heard = true;
  return {link, limits};
}

bool Caller::Whole::under_way() { return whole_call != nullptr; }

Caller::Whole::Limits Caller::Whole::limits_for(const NodeLink& link, Timeout timeout) {
  Limits limits = whole_call != nullptr
                      ? whole_call->limits_
                      : Limits{.interrupter = &link, .interrupts_before = link.interrupts_.load()};
  if (timeout != Timeout{}) limits.deadline = std::min<Time>(limits.deadline, boot_time() + timeout);
  return limits;
}

Caller::Caller(NodeLink& link, Timeout timeout) : Caller(Whole::limits_for(link, timeout), link) {}

// NOLINTNEXTLINE(*-member-init): a flight is written before it is read.
Caller::Caller(const Whole::Limits& limits, NodeLink& link)
    : link_(link),
      deadline_(limits.deadline),
      interrupter_(limits.interrupter),
      interrupts_before_(limits.interrupts_before),
      must_be_heard_(limits.must_be_heard),
      next_slot_(usual_slot) {}

Caller::~Caller() {
  link_.finish_unmapping();
  // Only an exception leaves requests in flight.
  if (holds_slot_) release();
  for (deadline_ = Time{}; posted_ != collected_; release()) (void)await();
}

Reply Caller::ask(const Request& request) {
  if (request.kind == Kind::wait) return wait_for_word(request);
  return one([&](Channel::Payload&) { return request; });
}

Outcome Caller::make(const Call& call) {
  link_.about_to_make(call);
  const bool locks = std::holds_alternative<call::Lock>(call);
  const Outcome outcome = locks && locks_held > 0
                              ? take_nested_lock(call)
                              : one([&](Channel::Payload& payload) { return encode_call(call, payload); },
                                    [](const Channel::Payload&) {}, locks ? Pool::first_locks : Pool::all)
                                    .outcome;
  if (locks && (outcome == Outcome::ok || outcome == Outcome::holder_died)) ++locks_held;
  if (std::holds_alternative<call::Unlock>(call) && locks_held > 0) --locks_held;
  return outcome;
}

// Those that have the slots may all be waiting for the lock that this thread holds already. So a slot that is
// kept for nested locks is had only for a turn, and then the request starts again.
Outcome Caller::take_nested_lock(const Call& call) {
  const Time end = deadline_;
  for (Duration turn = shortest_turn;; turn = std::min(2 * turn, longest_turn)) {
    Outcome stopped = Outcome::ok;
    next_slot_ = 0;
    const auto slot = claim(Pool::nested_locks, stopped);
    if (!slot) return stopped;
    if (*slot >= slots_of(Pool::first_locks)) deadline_ = std::min(end, boot_time() + turn);
    post(*slot, 0, encode_call(call, link_.channel().payloads[*slot]));
    const Outcome outcome = await().outcome;
    release();
    const Time turn_ends = std::exchange(deadline_, end);
    const bool given_up = outcome == Outcome::unknown || outcome == Outcome::unavailable;
    if (!given_up || turn_ends == end || boot_time() < turn_ends) return outcome;
    abandon_at_ = never;
  }
}

Reply Caller::wait_for_word(Request request) {
  if (held_locks::any_of_this_thread()) request.variety |= Request::holders_wait;
  // Those that have the slots may all be waiting for this thread, so without one it reads the word instead.
  for (;; std::this_thread::sleep_for(slotless_poll)) {
    if (const Outcome stopped = standing(); stopped != Outcome::ok) return {.outcome = stopped};
    if (const auto slot = try_claim(Pool::waits)) {
      post(*slot, 0, request);
      return await();
    }
    std::uint64_t word = 0;
    started_ = 0;
    const Reply reply = one(
        [&](Channel::Payload&) {
          return Request{
              .kind = Kind::read, .offset = request.offset, .length = sizeof word, .page = request.page};
        },
        [&](const Channel::Payload& payload) { std::memcpy(&word, payload.data(), sizeof word); },
        Pool::common);
    const call::Wait wait{.value = request.value, .is_signed = (request.variety & Request::signed_wait) != 0};
    if (reply.outcome != Outcome::ok || wait.ends_at(word)) return reply;
  }
}

void Caller::hint(const Request& request) {
  if (const auto slot = try_claim(Pool::common)) {
    post(*slot, 0, request);
    ++collected_;
    ring();
  }
}

void Caller::let_go(LockName name) {
  if (locks_held > 0) --locks_held;
  for (; link_.usable(); std::this_thread::sleep_for(first_in_line_poll)) {
    const auto slot = try_claim(Pool::all);
    if (!slot) continue;
    post(*slot, 0, encode_call(call::Unlock{.name = name, .unused = true}, link_.channel().payloads[*slot]));
    link_.channel().slots[*slot].unheeded = true;
    ++collected_;
    return ring();
  }
}

void NodeLink::let_go(LockName name) { Caller{*this, Timeout{}}.let_go(name); }

bool NodeLink::pause(Duration time) { return Caller{*this, Timeout{}}.pause(time); }

bool Caller::pause(Duration time) {
  const Time until = boot_time() + time;
  for (Time now = boot_time(); now < until; now = boot_time()) {
    if (!can_spare({})) return false;
    std::this_thread::sleep_for(std::min({until - now, deadline_ - now, slotless_poll}));
  }
  return true;
}

Outcome Caller::standing() {
  if (link_.inherited()) {
    return explain(Outcome::invalid, Kind::command,
                   "a child of fork cannot use its parent's handle; attach again");
  }
  if (link_.channel().fenced) return explain(Outcome::fenced, Kind::command);
  const bool is_late = interrupted() || (deadline_ != never && boot_time() >= deadline_);
  if (link_.lost_ || (is_late && !must_be_heard_)) {
    return explain(Outcome::unavailable, Kind::command);
  }
  return Outcome::ok;
}

std::optional<std::size_t> Caller::try_claim(Pool pool) {
  const std::size_t limit = slots_of(pool);
  for (std::size_t step = 0; step < limit; ++step) {
    const std::size_t index = (next_slot_ + step) % limit;
    Slot& slot = link_.channel().slots[index];
    if (slot.unheeded.load(std::memory_order_relaxed) && slot.unheeded.exchange(false) &&
        !slot.change(State::answered, State::free)) {
      slot.unheeded = true;
    }
    if (slot.state.load(std::memory_order_relaxed) != State::free ||
        !slot.change(State::free, State::filling)) {
      continue;
    }
    if (posted_ == 0) usual_slot = index;
    next_slot_ = index + 1;
    return index;
  }
  return std::nullopt;
}

std::optional<std::size_t> Caller::claim(Pool pool, Outcome& stopped) {
  stopped = standing();
  if (stopped != Outcome::ok) return std::nullopt;
  NodeLink::Line& line = link_.lines_[raw(pool)];
  // A thread that has just freed a slot would otherwise always have it back first.
  const auto at_once = line.length.load(std::memory_order_relaxed) == 0 ? try_claim(pool) : std::nullopt;
  if (at_once || posted_ != collected_) return at_once;

  ++line.length;
  std::optional<std::size_t> slot;
  for (std::unique_lock first{line.front, std::defer_lock}; !slot && stopped == Outcome::ok;) {
    if (first || first.try_lock_for(slotless_poll)) slot = try_claim(pool);
    if (first && !slot) std::this_thread::sleep_for(first_in_line_poll);
    if (!slot) stopped = standing();
  }
  --line.length;
  return slot;
}

void Caller::note_change() {
  ++changes_of_process;
  ++changes_of_thread;
}

Caller::Changes Caller::changes() { return {changes_of_process, changes_of_thread}; }

void Caller::while_ranks_are_awaited(bool (*errand)()) { errand_in_waits = errand; }

std::uint64_t Caller::abandoned() { return abandoned_by_thread; }

void Caller::post(std::size_t slot, std::size_t index, const Request& request) {
  count_change(request.kind);
  Channel& channel = link_.channel();
  channel.slots[slot].request = request;
  channel.slots[slot].state.store(State::posted, std::memory_order_release);
  channel.posted.raise(slot);
  flights_[posted_++ % window] = {
      .index = index, .slot = static_cast<std::uint16_t>(slot), .kind = request.kind};
  rung_ = false;
  if (posted_ % ring_every == 0) ring();
}

void Caller::ring() {
  if (!std::exchange(rung_, true) && link_.table().node_asleep().load()) link_.ring();
}

Reply Caller::await() {
  const Flight flight = flights_[collected_ % window];
  Slot& slot = link_.channel().slots[flight.slot];
  if (slot.state.load() != State::answered) wait_for_answer(slot, flight.kind);
  holds_slot_ = slot.state.load() == State::answered;
  const Reply reply = holds_slot_ ? slot.reply : give_up(flight);
  count_change(flight.kind);
  ++collected_;
  if (reply.outcome == Outcome::ok && may_confirm_stores(flight.kind) && link_.member().fence_if_behind()) {
    if (flight.kind == Kind::command || link_.must_end_on_loss())
      return {.outcome = explain(Outcome::fenced, flight.kind)};
    return {.outcome = explain(Outcome::unknown, flight.kind,
                               "its family has lost stores; the call may have taken effect")};
  }
  if (reply.vouches) Confirmation::note(link_, link_.channel().vouched[flight.slot]);
  if (reply.outcome != Outcome::ok) {
    const bool has_cause = reply.length != 0;
    explain(reply.outcome, flight.kind,
            has_cause ? decode_text(reply.length, link_.channel().payloads[flight.slot]) : "");
    if (has_cause && reply.value != 0) end_job(last_error(), static_cast<Refusal::Effect>(reply.value));
  }
  return reply;
}

void Caller::release() {
  if (!std::exchange(holds_slot_, false)) return;
  const std::size_t slot = flights_[(collected_ - 1) % window].slot;
  link_.channel().slots[slot].state.store(State::free, std::memory_order_release);
  next_slot_ = slot;
}

void Caller::wait_for_answer(Slot& slot, Kind kind) {
  const auto answered = [&] { return slot.state.load(std::memory_order_relaxed) == State::answered; };
  const auto go_to_sleep = [&] {
    const bool for_ranks = kind == Kind::collective || kind == Kind::wait || kind == Kind::lock ||
                           (kind == Kind::inquiry && slot.request.variety == raw(Purpose::Kind::step));
    // In a checkpoint's later calls its stores could be held back, until this very thread has answered.
    if (const auto errand = for_ranks && !must_be_heard_ ? errand_in_waits.load() : nullptr) {
      Duration pause = first_errand;
      while (!sleep(slot, std::min(deadline_, boot_time() + pause), true) && errand() && can_spare({}))
        pause = between_errands;
    }
    (void)sleep(slot, deadline_, true);
  };
  ring();
  // While a rank waits for others, its node protects and discards its pages. Each of those must interrupt a
  // thread that is running, which costs more than the one wake-up that spinning would save.
  const bool pages_move = (kind == Kind::collective || kind == Kind::wait) && link_.channel().mapped;
  if (pages_move) link_.finish_unmapping();
  pages_move ? go_to_sleep() : (kind == Kind::lock ? lock_spin : spin).wait(answered, go_to_sleep);
  if (pages_move) link_.let_node_finish();
}

bool Caller::sleep(Slot& slot, Time until, bool interruptible) const {
  while (slot.state.load() != State::answered) {
    slot.asleep = 1;
    const Duration left = until == never ? never : until - boot_time();
    const bool done = left <= Duration{} || link_.lost_ || (interruptible && interrupted());
    // An interrupt wakes only the threads that wait on its own link.
    const bool polls = interrupter_ != nullptr && interrupter_ != &link_;
    if (!done && slot.state.load() != State::answered)
      futex_wait(slot.asleep, 1, polls ? std::min(left, slotless_poll) : left);
    slot.asleep = 0;
    if (done) return slot.state.load() == State::answered;
    if (!slot.answer_is_near.exchange(false)) continue;
    Spin brief;
    brief.pause_begins(boot_time());
    while (slot.state.load(std::memory_order_relaxed) != State::answered && brief.once(boot_time(), true)) {
    }
  }
  return true;
}

Reply Caller::give_up(const Flight& flight) {
  Channel& channel = link_.channel();
  Slot& slot = channel.slots[flight.slot];
  while (must_be_heard_ && slot.state == State::posted && !link_.lost_)
    std::this_thread::sleep_for(first_in_line_poll);
  if (slot.change(State::posted, State::free)) return {.outcome = Outcome::unavailable};
  if (slot.change(State::taken, State::cancelling)) {
    channel.posted.raise(flight.slot);
    rung_ = false;
    ring();
    abandon_at_ = std::min(abandon_at_, boot_time() + cancel_grace);
    if (!sleep(slot, abandon_at_, false) && slot.change(State::cancelling, State::abandoned)) {
      ++abandoned_by_thread;
      return {.outcome = has_effects(flight.kind) ? Outcome::unknown : Outcome::unavailable};
    }
  }
  holds_slot_ = true;
  return slot.reply;
}

Outcome Caller::explain(Outcome outcome, Kind kind, std::string_view from_node) const {
  if (outcome == Outcome::invalid) {
    fail(outcome, from_node.empty() ? why_invalid(kind) : from_node);
    return outcome;
  }
  if ((outcome == Outcome::fenced || link_.lost_) && link_.must_end_on_loss()) link_.end();
  if (outcome == Outcome::fenced || link_.lost_) held_locks::told_of_loss();
  if (outcome == Outcome::holder_died) {
    fail(outcome, "the lock's last holder died inside it");
  } else if (!from_node.empty()) {
    fail(outcome, from_node);
  } else if (outcome == Outcome::fenced) {
    fail(outcome, std::string("this process was fenced: ") +
                      (link_.channel().fenced ? link_.channel().reason.data() : "it lost its locks"));
  } else {
    const char* const cause = link_.lost_ ? "the node is gone" : interrupted() ? "interrupted" : "timed out";
    fail(outcome,
         std::string(cause) + (outcome == Outcome::unknown ? "; the call may still take effect" : ""));
  }
  return outcome;
}

}  // namespace fdsm
