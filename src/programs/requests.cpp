#include "programs/requests.h"

#include <fmt/format.h>

#include "channel/encoding.h"
#include "collective/tally.h"
#include "system/clock.h"
#include "system/load.h"

namespace fdsm {

using Kind = Request::Kind;
using State = Slot::State;

namespace {

LockName lock_of(const Call& call) {
  if (const auto* lock = std::get_if<call::Lock>(&call)) return lock->name;
  if (const auto* unlock = std::get_if<call::Unlock>(&call)) return unlock->name;
  return {};
}

Delay delay_by(const Call& call, Kind kind) {
  const Time now = boot_time();
  if (std::holds_alternative<call::Checkpoint>(call) || std::holds_alternative<call::AwaitCommit>(call))
    return {Stall::checkpoint, true, now};
  if (std::holds_alternative<call::Barrier>(call) || std::holds_alternative<call::Step>(call) ||
      kind == Kind::wait)
    return {Stall::other_ranks, true, now};
  return {kind == Kind::lock ? Stall::other_ranks : Stall::call, false, now};
}

bool moves_cells(const Request& request) {
  const Purpose::Kind purpose{request.variety};
  return request.kind == Kind::collective &&
         (purpose == Purpose::Kind::tile_open || purpose == Purpose::Kind::restore);
}

/// A checkpoint or the like may time out, and only the node knows that no other meeting may come next.
bool keeps_off_the_board(const Request& request) {
  if (request.kind == Kind::collective) return Purpose::Kind{request.variety} > Purpose::Kind::broadcast;
  return request.kind != Kind::inquiry && request.kind != Kind::counter;
}

}  // namespace

bool Requests::collect(Program& program) {
  charge_board(program);
  const bool any = program.channel().posted.collect([&](std::size_t slot) { look_at(program, slot); });
  // Afterwards, so that it covers the calls that had returned before these were made.
  note_confirmed(program);
  return any;
}

void Requests::note_confirmed(Program& program) {
  const Time stored = program.channel().confirmed;
  if (stored > program.confirmed) engine_->confirm(program.id, program.confirmed = stored);
}

void Requests::charge_board(Program& program) {
  const std::uint64_t meetings = program.channel().board_meetings.load(std::memory_order_relaxed);
  if (meetings > program.board_meetings)
    engine_->count_board_meetings(meetings - std::exchange(program.board_meetings, meetings));
  const Duration total = program.channel().waited_on_board.load(std::memory_order_relaxed);
  if (total <= program.charged_on_board || !program.timed) return;
  const Time now = boot_time();
  const Duration more = total - std::exchange(program.charged_on_board, total);
  timesheet_.charge_unseen(*program.rank, more, now);
}

void Requests::look_at(Program& program, std::size_t index) {
  Slot& slot = program.channel().slots[index];
  if (const auto open = program.calls.find(index); open != program.calls.end()) {
    const State state = slot.state;
    if (state == State::cancelling || state == State::abandoned) engine_->cancel(open->second);
    return;
  }
  if (slot.state != State::posted) return;
  if (const std::uint64_t name = program.channel().process_name; name != 0 && program.name_of_process == 0) {
    program.name_of_process = name;
    hooks_.named(program);
  }
  const Kind kind = slot.request.kind;
  const bool moves = moves_cells(slot.request);
  if (moves) hooks_.moving(program);
  if (((kind == Kind::collective || kind == Kind::unlock) && has_unwanted_lock(program)) ||
      (moves && has_unchecked_change(program))) {
    if (std::ranges::count(program.put_off, index) == 0) program.put_off.push_back(index);
    return;
  }
  // If the call times out, the rank's other processes must not finish it on the board.
  if (kind == Kind::collective) hooks_.gathering(program);
  if (keeps_off_the_board(slot.request)) program.channel().stir();
  if (!slot.change(State::posted, State::taken)) return;
  // Copied before it is checked, because the process could still change it.
  const Request request = slot.request;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (request.kind == Kind::prefetch) {
    slot.state = State::free;
    return prefetch(program, request);
  }
  Channel::Payload& payload = program.channel().payloads[index];
  const auto served = serve(program, index, request, payload);
  if (!served) {
    reply(program, index,
          {.outcome = Outcome::invalid, .length = encode_text(served.error().message, payload)});
  } else if (*served) {
    reply(program, index, **served);
  }
}

bool Requests::has_unwanted_lock(const Program& program) const {
  const auto given_up = [&](const auto& open) {
    const Slot& slot = program.channel().slots[open.first];
    return slot.state == State::abandoned &&
           (slot.request.kind == Kind::lock || slot.request.kind == Kind::unlock);
  };
  return std::ranges::any_of(program.calls, given_up) ||
         std::ranges::any_of(unwanted_locks_, [&](const auto& entry) { return entry.first == program.id; }) ||
         std::ranges::any_of(freeing_, [&](const auto& entry) { return entry.second == program.id; });
}

bool Requests::has_unchecked_change(const Program& program) const {
  return std::ranges::any_of(calls_, [&](const auto& entry) {
    const OpenCall& open = entry.second;
    return open.unchecked && open.program->rank == program.rank && !open.program->speaks_for_rank;
  });
}

void Requests::take_up(Program& program) const {
  if (program.put_off.empty() || has_unwanted_lock(program) || has_unchecked_change(program)) return;
  for (const std::size_t slot : std::exchange(program.put_off, {})) program.channel().posted.raise(slot);
}

Result<std::optional<Reply>> Requests::serve(Program& program, std::size_t slot, const Request& request,
                                             Channel::Payload& payload) {
  if (program.channel().fenced || program.ending) return Reply{.outcome = Outcome::fenced};
  switch (request.kind) {
    case Kind::map:
      FDSM_TRY(hooks_.map(program));
      return Reply{};
    case Kind::join:
      return join(program, decode_join(request, payload));
    case Kind::raise_era:
      engine_->raise_era(decode_era(payload));
      return Reply{};
    case Kind::era:
      return Reply{.length = encode_era(engine_->era(), payload)};
    case Kind::counter:
      return counter(decode_text(request.length, payload));
    case Kind::watch:
      if (!program.rank) return fail("only a rank's processes are watched");
      endings_.watch(program);
      return Reply{};
    case Kind::report:
      return Reply{.length = encode_report(
                       endings_.report(static_cast<std::uint32_t>(request.value), request.length), payload)};
    case Kind::modify:
      if (layout_.in_block(request.page)) endings_.note_work(program);
      break;
    case Kind::view:
      return view(program, request);
    default:
      break;
  }
  auto call = decode_call(request, payload, layout_);
  FDSM_TRY(call);
  const std::optional<Purpose> purpose = purpose_of(*call);
  if (purpose && program.unclaimed) {
    if (program.unclaimed->first != purpose) return fail(call_again(program.unclaimed->first));
    return encode_answer(request, std::exchange(program.unclaimed, std::nullopt)->second, payload);
  }
  if (purpose) endings_.before_meeting(program, *purpose);
  program.stints.let_go(boot_time());
  if (purpose || request.kind == Kind::wait) {
    program.stints.end(boot_time());
    hooks_.meeting(program);
  } else if (std::holds_alternative<call::Beats>(*call)) {
    hooks_.meeting(program);
  }
  program.stands_in = program.stands_in || (purpose && purpose->kind == Purpose::Kind::exit);
  // A stand-in's time is nobody's.
  if (program.stands_in && std::exchange(program.timed, false))
    timesheet_.leave(*program.rank, program.process.pid(), boot_time());
  // A checked change holds its page's readers up until it is saved. Only an opening moves these cells.
  const bool unchecked = request.kind == Kind::modify && program.speaks_for_rank &&
                         request.arrangement == Arrangement{.recuts = engine_->era().arrangement.recuts};
  if (unchecked) std::get<call::Modify>(*call).arrangement = {};
  const CallId id{++last_call_};
  calls_.emplace(id, OpenCall{&program,
                              slot,
                              request,
                              lock_of(*call),
                              purpose,
                              program.timed ? delay_by(*call, request.kind) : Delay{},
                              {},
                              unchecked,
                              std::holds_alternative<call::Step>(*call)});
  program.calls.emplace(slot, id);
  engine_->call(program.id, id, std::move(*call));
  return std::nullopt;
}

bool Requests::reply(Program& program, std::size_t index, const Reply& reply) {
  Slot& slot = program.channel().slots[index];
  slot.reply = reply;
  if (slot.change(State::taken, State::answered) || slot.change(State::cancelling, State::answered)) {
    to_wake_.emplace_back(&program, index);
    return true;
  }
  slot.state = State::free;
  return false;
}

std::optional<RankWait> Requests::wait_of(const Program& program) const {
  for (const auto& [slot, id] : program.calls) {
    const auto found = calls_.find(id);
    if (!program.rank || found == calls_.end()) continue;
    const OpenCall& open = found->second;
    RankWait wait{.rank = *program.rank, .number = raw(id)};
    if (open.purpose) {
      wait.call = call_of(*open.purpose);
      wait.exited = open.purpose->kind == Purpose::Kind::exit;
    } else if (open.is_step) {
      wait.call = "fdsm_step";
    } else if (open.request.kind == Kind::lock && open.lock.space == LockSpace::program) {
      wait.call = fmt::format("fdsm_lock({})", open.lock.id);
    } else if (open.request.kind == Kind::wait && layout_.in_block(open.request.page)) {
      wait.call = fmt::format("fdsm_wait_at_least(offset {}, {})",
                              raw(open.request.page) * page_size + open.request.offset, open.request.value);
    }
    if (!wait.call.empty()) return wait;
  }
  return std::nullopt;
}

void Requests::prefetch(const Program& program, const Request& request) {
  if (program.ending || !layout_.in_block(request.page) || request.value == 0) return;
  engine_->prefetch(program.id, request.page,
                    std::min(request.value, layout_.block_pages() - raw(request.page)),
                    request.variety == raw(Access::write) ? Access::write : Access::read);
}

Result<Reply> Requests::view(Program& program, const Request& request) const {
  if (request.value == 0) {
    program.views.erase(request.length);
  } else if (layout_.in_block(request.page) && request.value <= layout_.block_pages() - raw(request.page)) {
    program.views[request.length] = {{request.page, request.value}, request.arrangement};
  } else {
    return fail("the view is not inside the block");
  }
  hooks_.viewed(program);
  return Reply{};
}

Result<Reply> Requests::join(Program& program, Result<Membership> membership) {
  FDSM_TRY(membership);
  if (program.rank) return fail("this process is a rank already");
  if (const NodeId node = membership->nodes[membership->rank]; node != options_.node) {
    return fail("rank " + std::to_string(membership->rank) + " belongs on node " + std::to_string(raw(node)) +
                ", but has attached to node " + std::to_string(raw(options_.node)));
  }
  program.rank = membership->rank;
  program.attempt = membership->attempt;
  program.timed = true;
  timesheet_.join(*program.rank, program.process.pid(), boot_time());
  hooks_.timed(program);
  // The reply may go at once. The rank has yet to map, and faults are read only after the engine's next turn.
  engine_->join(program.id, std::move(*membership));
  return Reply{};
}

Result<Reply> Requests::counter(const std::string& wanted) const {
#define FDSM_MATCH(name, help) \
  if (wanted == #name) return Reply{.value = engine_->counters().name};
  FDSM_COUNTERS(FDSM_MATCH)
#undef FDSM_MATCH
  if (const auto value = options_.counter ? options_.counter(wanted) : std::nullopt)
    return Reply{.value = *value};
  return fail("the node has no counter named \"" + wanted.substr(0, 100) + "\"");
}

// A rank that went on at once could take the node's core for a whole time slice, before the turn's messages
// had left for those who wait for them.
void Requests::answer(CallId id, const Answer& answer) {
  const auto found = calls_.find(id);
  if (found != calls_.end()) found->second.vouched = engine_->confirmable();
  if (found == calls_.end() || !found->second.meets()) return deliver(id, answer);
  ended_meetings_.emplace_back(id, answer);
}

void Requests::deliver(CallId id, const Answer& answer) {
  const auto found = calls_.find(id);
  if (found == calls_.end()) return void(freeing_.erase(id));
  const auto [program, slot, request, lock, purpose, delay, vouched, unchecked, is_step] = found->second;
  if (purpose && program->rank && answer.outcome == Outcome::ok) program->speaks_for_rank = true;
  if (found->second.meets()) program->stints.begin(boot_time());
  calls_.erase(found);
  program->calls.erase(slot);
  if (program->timed && delay.since != Time{}) timesheet_.charge(*program->rank, delay, boot_time());
  Reply encoded = encode_answer(request, answer, program->channel().payloads[slot]);
  encoded.vouches = vouched.has_value();
  if (vouched) program->channel().vouched[slot] = *vouched;
  if (reply(*program, slot, encoded)) return;
  // The caller was told `unknown` while this node was stalled. Make that true.
  const bool succeeded = answer.outcome == Outcome::ok || answer.outcome == Outcome::holder_died;
  const bool granted = succeeded && request.kind == Kind::lock;
  if (granted || (answer.outcome == Outcome::unavailable && request.kind == Kind::unlock))
    unwanted_locks_.emplace_back(program->id, call::Unlock{lock, granted});
  const auto* refused = std::get_if<Refusal>(&answer.report);
  // A process outside the job may have gone on before it calls again, and then needs a new one.
  if (purpose && program->rank &&
      (succeeded || (refused != nullptr && refused->effect != Refusal::Effect::none)))
    program->unclaimed.emplace(*purpose, answer);
}

void Requests::expect_answer(CallId id) {
  const auto found = calls_.find(id);
  if (found == calls_.end() || !a_core_can_be_had(boot_time())) return;
  const OpenCall& open = found->second;
  open.program->channel().slots[open.slot].answer_is_near = true;
  to_wake_.emplace_back(open.program, open.slot);
}

bool Requests::free_unwanted_locks() {
  const auto unwanted = std::exchange(unwanted_locks_, {});
  for (const auto& [id, unlock] : unwanted) {
    const CallId call{++last_call_};
    freeing_.emplace(call, id);
    engine_->call(id, call, unlock);
  }
  return !unwanted.empty();
}

void Requests::wake_callers() {
  for (const auto& [id, answer] : ended_meetings_) deliver(id, answer);
  ended_meetings_.clear();
  for (const auto& [program, slot] : to_wake_) program->channel().slots[slot].wake();
  to_wake_.clear();
}

void Requests::charge_waits(Program& program) {
  charge_board(program);
  const Time now = boot_time();
  for (const auto& [slot, call] : program.calls) {
    Delay& delay = calls_.at(call).delay;
    if (!program.timed || delay.since == Time{}) continue;
    timesheet_.charge(*program.rank, delay, now);
    delay.since = now;
  }
}

void Requests::forget(Program& program) {
  note_confirmed(program);
  charge_waits(program);
  for (const auto& [slot, call] : program.calls) calls_.erase(call);
  if (program.timed) hooks_.timed(program);
  if (program.timed) timesheet_.leave(*program.rank, program.process.pid(), boot_time());
  std::erase_if(to_wake_, [&](const auto& entry) { return entry.first == &program; });
  std::erase_if(unwanted_locks_, [&](const auto& entry) { return entry.first == program.id; });
  std::erase_if(freeing_, [&](const auto& entry) { return entry.second == program.id; });
}

}  // namespace fdsm
