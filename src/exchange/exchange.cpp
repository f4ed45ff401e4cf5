#include "exchange/exchange.h"

namespace fdsm {
namespace {

constexpr std::size_t longest_round = 64;
/// So many quick beats in a row are a loop, and not just the start or the end of a step.
constexpr std::uint64_t beats_in_step = 4;
/// A node that sends more between two beats is short of bandwidth, and not of time.
constexpr std::uint64_t most_batches_in_step = 128;

}  // namespace

Exchange::Exchange(Context& context, Links& links, Coherence& coherence)
    : context_(context),
      coherence_(coherence),
      habits_(context, links, coherence),
      offers_(context, coherence) {
  coherence.watch_pages(*this);
}

Exchange::Member& Exchange::member(ProcessId process) {
  const auto [entry, fresh] = members_.try_emplace(process);
  if (fresh) {
    habits_.add(process, entry->second.beats);
    offers_.add(process, entry->second.beats);
  }
  return entry->second;
}

void Exchange::join(ProcessId process) {
  if (context_.settings.tuning.prefetch) member(process).rank = true;
}

void Exchange::leave(ProcessId process) {
  executor_.leave(process);
  habits_.remove(process);
  offers_.remove(process);
  if (members_.erase(process) == 0 || !members_.empty()) return;
  context_.beat = context_.beats_since_checkpoint = 0;
  context_.in_step_until = {};
  context_.saves_gather = false;
}

void Exchange::wanted(ProcessId process, PageId page, Access access) {
  habits_.wanted(process, page, access);
  if (access == Access::write) offers_.write_fault(process, page);
}

// A checkpoint mostly comes straight after another beat, and counting it would put every habit out of step.
bool Exchange::reach_barrier(std::uint64_t barrier, bool in_checkpoint) {
  if (in_checkpoint) context_.saves_gather = false;
  if (in_checkpoint && beaten_) return false;
  for (auto& [process, member] : members_) {
    if (!member.rank) continue;
    member.round.clear();
    member.beats.barrier(barrier);
    beat(process, member);
  }
  return !members_.empty();
}

bool Exchange::wait(ProcessId process, const call::Wait& wait) {
  if (!context_.settings.tuning.prefetch || !context_.layout.in_block(wait.page)) return false;
  Member& member = this->member(process);
  std::vector<call::Wait>& round = member.round;
  // After a timeout, a round is made again from its first wait.
  const bool repeated = std::ranges::any_of(round, [&](const call::Wait& earlier) {
    return earlier.page == wait.page && earlier.offset == wait.offset;
  });
  const bool same_round =
      !round.empty() && round.back().value == wait.value && (repeated || round.size() < longest_round);
  if (!same_round) {
    foresee_round(member, wait);
    round.clear();
    member.beats.round();
    beat(process, member);
  }
  if (!same_round || !repeated) round.push_back(wait);
  habits_.waits_on(process, wait.page);
  const Page* page = coherence_.find(wait.page);
  if (page != nullptr && page->role == Role::owner) awaited_here_.insert(wait.page);
  return !same_round;
}

void Exchange::beat(ProcessId process, Member& member) {
  beaten_ = true;
  member.held_since = member.copies_in_at = never;
  member.released = false;
  note_pace(member);
  executor_.beat(process, member.beats.name(), {});
  offers_.beat(process);
  habits_.beat(process);
  // Nothing else tells of a store to a writable page.
  for (auto page = awaited_here_.begin(); page != awaited_here_.end();)
    page = coherence_.demand(*page).waiters.empty() ? awaited_here_.erase(page) : page + 1;
}

void Exchange::note_pace(const Member& member) {
  if (member.beats.name() <= context_.beat) return;
  const std::uint64_t sent = context_.counters.batches_sent + context_.counters.messages_enclosed;
  const bool light = sent - std::exchange(sent_by_beat_, sent) <= most_batches_in_step;
  quick_beats_ = light && context_.now - beat_at_ < context_.lease_over(6) ? quick_beats_ + 1 : 0;
  if (quick_beats_ >= beats_in_step) context_.in_step_until = context_.now + 2 * context_.settings.lease;
  context_.beat = member.beats.name();
  ++context_.beats_since_checkpoint;
  beat_at_ = context_.now;
}

Time Exchange::patience_ends(Member& member) {
  member.held_since = std::min(member.held_since, context_.now);
  return member.held_since + std::min(coherence_.push_patience() + 4 * usual_hold_, context_.lease_over(20));
}

bool Exchange::holds(ProcessId process) {
  const auto found = members_.find(process);
  if (found == members_.end() || found->second.released) return false;
  Member& member = found->second;
  context_.saves_gather = false;
  // This runs amid page steps too, so copies are given up only by advance().
  // The process may share this node's core, and would keep it for a whole time slice.
  if (habits_.has_more() || offers_.sending(process)) return true;
  const bool waits = !member.round.empty();
  if (habits_.expecting(process, waits)) {
    const Time until = patience_ends(member);
    if (context_.now < until) return context_.wake_at(until), true;
    habits_.stop_expecting(process, waits);
  } else if (member.copies_in_at == never && member.held_since != never) {
    usual_hold_ += (context_.now - member.held_since - usual_hold_) / 8;
  }
  // Readers that are in step have sent word by now. To wait longer than an invalidation takes would hold up
  // this node's neighbours until their own patience ended, and so on for ever.
  member.copies_in_at = std::min(member.copies_in_at, context_.now);
  if (offers_.expecting(process)) {
    const Time until =
        member.copies_in_at + std::min(coherence_.push_patience() / 2, context_.lease_over(200));
    if (context_.now < until) return context_.wake_at(until), true;
    offers_.stop_expecting(process);
  }
  release(process);
  context_.saves_gather =
      !context_.lending() && !waits && member.held_since != never && quick_beats_ >= beats_in_step;
  return false;
}

void Exchange::release(ProcessId process) {
  const auto found = members_.find(process);
  if (found != members_.end() && !std::exchange(found->second.released, true)) offers_.released(process);
}

Time Exchange::due_by(const Page& page) {
  const auto process = habits_.due_for(page.id);
  return process ? patience_ends(members_.at(*process)) : Time{};
}

void Exchange::saved(bool checkpoint) {
  if (checkpoint) {
    beaten_ = false;
    context_.beats_since_checkpoint = 0;
  }
  executor_.saved();
  offers_.reopen();
}

bool Exchange::only_flags(PageId page) {
  const Page* entry = coherence_.find(page);
  return entry != nullptr && !entry->resident() && habits_.only_waited_on(page);
}

// A page of nothing but flags is no use until it is written again, which a copy here would only delay.
void Exchange::waited(ProcessId process, PageId page) {
  const auto found = members_.find(process);
  // A program that has gone on to a second flag in the page may have hundreds more to look at.
  if (found != members_.end() && only_flags(page) &&
      std::ranges::count(found->second.round, page, &call::Wait::page) <= 1)
    coherence_.relinquish(page);
}

// A program waits for its neighbours one after another, which would cost a round trip each.
void Exchange::foresee_round(const Member& member, const call::Wait& first) {
  const std::vector<call::Wait>& round = member.round;
  if (round.empty() || round.front().page != first.page || round.front().offset != first.offset) return;
  for (const call::Wait& later : round) {
    if (later.page != first.page && only_flags(later.page))
      coherence_.demand(later.page).subscription = {Gate::Kind::word, later.offset, later.page, first.value};
  }
}

}  // namespace fdsm
