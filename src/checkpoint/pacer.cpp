#include "checkpoint/pacer.h"

#include <bit>
#include <ranges>

#include "collective/tally.h"
#include "core/planted.h"

namespace fdsm {
namespace {

/// A checkpoint waits for the slowest rank to reach the fastest, so that may lead by only so many periods.
constexpr int periods_of_lead = 3;
/// Half of max_lost covers that lead, even if steps become this many times as long.
constexpr int worst_slowdown = 1000;
constexpr Duration shortest_period = std::chrono::milliseconds{5};
constexpr Duration longest_period = std::chrono::milliseconds{100};
/// A few quick steps say little about the next.
constexpr double furthest_projection = 8;
/// Nothing else may end the attempt, if a node is lost whose ranks have finished.
constexpr int leases_for_a_poll = 60;

}  // namespace

void Pacer::begin(const Membership& membership, bool leads) {
  for (auto& [number, rank] : ranks_) hand_over(rank, {});
  ranks_.clear();
  for (std::uint32_t rank = 0; rank < membership.nodes.size(); ++rank) {
    if (membership.nodes[rank] == context_.self.node) ranks_[rank];
  }
  state_ = {.leads = leads,
            .cadence = membership.cadence,
            .up_since = context_.now - membership.cadence.uptime,
            .cut_at = context_.now,
            .synced_at = context_.now,
            .memory = {.ruled_out = membership.memory_policy == MemoryPolicy::off,
                       .at_every_step = membership.memory_policy == MemoryPolicy::every_step,
                       .trusted = membership.cadence.between_failures == Duration{}},
            .polled_at = context_.now,
            .stepped_at = context_.now};
}

void Pacer::ask(std::uint32_t rank, ProcessId process) { hand_over(ranks_.at(rank), process); }

void Pacer::hand_over(Rank& rank, std::optional<ProcessId> next) {
  take_back(rank);
  if (const auto last = std::exchange(rank.holder, next))
    rank.numbers += context_.ports.programs.take_step_numbers(*last);
}

std::optional<call::Step::Is> Pacer::answer(std::uint32_t rank) {
  Rank& asking = ranks_.at(rank);
  grant(asking);
  if (asking.credits != 0) return call::Step::ordinary;
  if (state_.memory.at_every_step || (wants_one() && !choosing())) {
    state_.told_at = context_.now;
    asking.numbers_when_due = asking.numbers;
    return call::Step::due;
  }
  state_.held_since = std::min(state_.held_since, context_.now);
  if (context_.now - state_.held_since > leases_for_a_poll * (context_.settings.lease + context_.grace))
    context_.learn({.ended = context_.attempt});
  return std::nullopt;
}

void Pacer::forget(ProcessId process) {
  for (auto& [number, rank] : ranks_) {
    if (rank.holder == process) hand_over(rank, {});
  }
}

void Pacer::note_call() {
  state_.preparing = context_.now - std::min(std::exchange(state_.told_at, never), context_.now);
}

void Pacer::note_cut() {
  ++state_.calls;
  state_.cut_at = context_.now;
  state_.memory.ranks_left_at = never;
  if (state_.memory.at_every_step) state_.stepped_at = context_.now;
}

bool Pacer::memory_serves() const {
  const MemoryLevel& memory = state_.memory;
  const Duration gap = state_.cadence.memory_gap(memory.cost, context_.now - state_.up_since);
  const bool lags = memory.skipped_at != Time{} || memory.ranks_left_at < context_.now - gap;
  return memory.trusted && !memory.ruled_out && context_.lending() && memory.refusals == 0 && !lags;
}

bool Pacer::time_for_synced() const {
  const Duration up_for = context_.now - state_.up_since;
  const Duration step = std::max(state_.step, context_.now - state_.stepped_at);
  const Duration gap =
      std::min(memory_serves() ? state_.cadence.gap_beside_memory(up_for) : state_.cadence.gap(up_for),
               state_.cadence.longest_gap(planted("room-for-one-step") ? Duration{} : step));
  return context_.now - state_.synced_at >= gap;
}

// A job whose memory checkpoints keep being refused comes to try one just before each synced one.
bool Pacer::time_for_memory() const {
  const MemoryLevel& memory = state_.memory;
  if (memory.ruled_out || !context_.lending() || memory.ranks_left_at != never) return false;
  const Duration up_for = context_.now - state_.up_since;
  // The first ones take longest, since they meet fresh memory. So each gap may only double the time so far.
  const Duration longest = std::max(Cadence::first_memory_gap, state_.cut_at - memory.restored_at);
  const Duration by_cost = state_.cadence.memory_gap(memory.cost, up_for);
  Duration gap = memory.cost == Duration{} ? Cadence::first_memory_gap : std::min(by_cost, longest);
  if (memory.refusals > 1) {
    gap = std::min(std::max(gap, 4 * state_.cadence.cost) * (1 << 2 * std::min(memory.refusals - 1, 6)),
                   state_.cadence.gap(up_for) / 8 * 7);
  }
  return context_.now - std::max(state_.cut_at, memory.skipped_at) >= gap;
}

bool Pacer::wants_synced() const {
  return state_.memory.ruled_out || context_.stopping() ||
         (state_.leads && (state_.synced_is_due || time_for_synced()));
}

void Pacer::note_synced(bool instead_of_memory) {
  state_.synced_at = state_.cut_at;
  state_.synced_is_due = false;
  state_.memory.refusals += instead_of_memory ? 1 : 0;
}

void Pacer::note_skipped() {
  ++state_.calls;
  state_.memory.skipped_at = context_.now;
  if (state_.memory.at_every_step) state_.stepped_at = context_.now;
}

void Pacer::note_served() {
  state_.memory.refusals = 0;
  state_.memory.skipped_at = {};
}

void Pacer::note_in_memory() {
  state_.memory.ranks_left_at = context_.now;
  if (planted("memory-counts-as-synced")) state_.synced_at = state_.cut_at;
}

// Sending takes about a quarter of its time from the ranks' processors.
void Pacer::note_sent() {
  MemoryLevel& memory = state_.memory;
  if (memory.ranks_left_at == never) return;
  const Time left_at = std::exchange(memory.ranks_left_at, never);
  const Duration took = state_.preparing + left_at - state_.cut_at + (context_.now - left_at) / 4;
  memory.cost = Cadence::blend(memory.cost, std::max(took, 2 * Cadence::no_time));
}

void Pacer::note_restored(Duration unsynced, bool have_served) {
  state_.synced_at = state_.cut_at - (planted("unsynced-work-forgotten") ? Duration{} : unsynced);
  state_.memory.trusted = state_.memory.trusted || have_served;
  state_.memory.cost = {};
  state_.memory.restored_at = state_.cut_at;
}

std::optional<Duration> Pacer::uptime_by_memory() const {
  return state_.memory.trusted ? std::optional{context_.now - state_.up_since} : std::nullopt;
}

std::optional<Cadence> Pacer::note_saved() {
  if (!state_.started) return std::nullopt;
  state_.cadence.note_checkpoint(state_.preparing + context_.now - state_.cut_at,
                                 context_.now - state_.up_since);
  if (planted("cost-not-recorded")) return std::nullopt;
  return state_.cadence;
}

std::uint64_t Pacer::limit() const {
  if (state_.memory.at_every_step) return 0;
  if (choosing()) return planted("credits-while-choosing") ? state_.horizon : 0;
  if (state_.stopping && !wants_one()) return 0;
  return wants_one() ? state_.last_ordinary.value_or(0)
                     : state_.horizon + (planted("lead-without-limit") ? 100'000 : 0);
}

Duration Pacer::period() const {
  return std::clamp(state_.cadence.max_lost / 2 / worst_slowdown / periods_of_lead, shortest_period,
                    longest_period);
}

void Pacer::take_back(Rank& rank) {
  if (!rank.holder || rank.credits == 0) return;
  const std::uint64_t unspent = context_.ports.programs.exchange_credits(*rank.holder, 0);
  rank.reach -= std::min(unspent, std::exchange(rank.credits, 0));
}

void Pacer::grant(Rank& rank) {
  if (!rank.holder || rank.credits != 0 || rank.reach >= limit()) return;
  rank.credits = limit() - std::exchange(rank.reach, limit());
  static_cast<void>(context_.ports.programs.exchange_credits(*rank.holder, rank.credits));
}

bool Pacer::advance(bool under_way) {
  if (!state_.started || state_.memory.at_every_step || context_.attempt <= context_.era.ended) return false;
  if (context_.stopping() && !std::exchange(state_.stopping, true)) {
    for (auto& [number, rank] : ranks_) {
      take_back(rank);
      grant(rank);
    }
  }
  if (state_.polling) {
    const Tally* whole = meetings_.passed(Lane::pacing);
    if (whole == nullptr) return false;
    count(*whole);
  }
  const bool at_once = choosing() || std::ranges::all_of(ranks_ | std::views::values, [&](const Rank& rank) {
                         return rank.reach - rank.credits >= state_.horizon;
                       });
  if ((at_once || context_.now >= state_.next_look) && vote(under_way)) return true;
  context_.wake_at(state_.next_look);
  return false;
}

bool Pacer::vote(bool under_way) {
  std::uint64_t slowest = UINT64_MAX;
  std::uint64_t fastest = 0;
  for (auto& [number, rank] : ranks_) {
    take_back(rank);
    slowest = std::min(slowest, rank.reach);
    fastest = std::max(fastest, rank.reach);
    grant(rank);
  }
  const Duration since_last_poll = context_.now - state_.polled_at;
  state_.next_look = context_.now + std::max(period(), since_last_poll) / 4;
  const bool has_news =
      slowest > state_.own_slowest || slowest >= state_.horizon || (state_.stopping && !wants_one());
  if (!has_news && !choosing() && since_last_poll < state_.cadence.slack() / 2) return false;

  if (!under_way && time_for_synced()) state_.synced_is_due = true;
  const bool time_is_up = !under_way && (state_.synced_is_due || time_for_memory());
  const bool gap_is_over = state_.leads && !wants_one() && !choosing() &&
                           (time_is_up || (!planted("stop-waits-for-the-gap") && state_.stopping));
  const Vote ours{.behind = -static_cast<std::int64_t>(slowest),
                  .ahead = static_cast<std::int64_t>(fastest),
                  .since_last_poll = since_last_poll.count(),
                  .wanted = gap_is_over ? static_cast<std::int64_t>(state_.calls + 1) : 0,
                  .memory_ruled_out = state_.memory.ruled_out ? 1 : 0};
  const Purpose highest{.kind = Purpose::Kind::allreduce,
                        .element = Element::int64,
                        .reduction = Reduction::max,
                        .bytes = sizeof ours};
  const auto bytes = std::as_bytes(std::span{&ours, 1});
  state_.own_slowest = slowest;
  state_.polling = true;
  meetings_.meet(tally_of(ranks_.begin()->first, highest, {bytes.begin(), bytes.end()}), Lane::pacing);
  return true;
}

void Pacer::count(const Tally& whole) {
  std::array<std::byte, sizeof(Vote)> bytes{};
  for (const Partial& partial : whole.partials)
    std::copy_n(partial.values.begin(), std::min(partial.values.size(), bytes.size()), bytes.begin());
  const auto all = std::bit_cast<Vote>(bytes);
  if (all.memory_ruled_out != 0) rule_out_memory();
  if (choosing()) {
    state_.last_ordinary = planted("slowest-step-chosen") ? -all.behind : all.ahead;
    ++context_.counters.steps_chosen;
  } else if (all.wanted != 0) {
    state_.wanted = all.wanted;
    state_.last_ordinary.reset();
  }
  const auto slowest = static_cast<std::uint64_t>(-all.behind);
  const auto progress = static_cast<double>(slowest - std::exchange(state_.slowest, slowest));
  if (progress > 0)
    state_.step =
        (context_.now - std::exchange(state_.stepped_at, context_.now)) / static_cast<std::int64_t>(progress);
  const double to_a_period = static_cast<double>(period().count()) /
                             static_cast<double>(std::max<std::int64_t>(all.since_last_poll, 1));
  state_.horizon =
      slowest + 1 +
      static_cast<std::uint64_t>(periods_of_lead * progress * std::min(to_a_period, furthest_projection));
  state_.polling = false;
  state_.polled_at = context_.now;
  state_.next_look = context_.now + period();
  state_.held_since = never;
  for (auto& [number, rank] : ranks_) {
    take_back(rank);
    grant(rank);
  }
}

}  // namespace fdsm
