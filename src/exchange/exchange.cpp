#include "exchange/exchange.h"

#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::size_t longest_round = 64;
/// So many quick beats in a row are a loop, and not just the start or the end of a step.
constexpr std::uint64_t beats_in_step = 4;
/// A node that sends more between two beats is short of bandwidth, and not of time.
constexpr std::uint64_t most_batches_in_step = 128;
constexpr std::size_t most_flags = 65536;
constexpr std::size_t most_held_sites = 4096;
/// A fault in the middle of a strip on trial passes for so many more pages, at its first trial and at later
/// ones.
constexpr std::uint64_t vouched_for = 5;
constexpr std::uint64_t vouched_for_again = 31;
/// A longer hint is for an array, and no strip.
constexpr std::uint64_t longest_learnt_hint = 4096;
/// Once a barrier is over, its pages are all on their way. Those of a round may depend on this very process.
constexpr Duration barrier_patience = std::chrono::milliseconds{1};
constexpr Duration round_patience = std::chrono::microseconds{200};
constexpr Duration patience_for_a_page = std::chrono::microseconds{10};
/// A process calls its node at so many visits of a site after one at which the node had work.
constexpr std::uint8_t calls_after_work = 4;

}  // namespace

Exchange::Exchange(Context& context, Coherence& coherence)
    : context_(context), coherence_(coherence), executor_(context, coherence, [this] { ask_for_imports(); }) {
  coherence.watch_pages(*this);
}

Exchange::Member& Exchange::enrol(ProcessId process) {
  const auto found = members_.find(process);
  if (found != members_.end()) return found->second;
  return members_.emplace(process, Member{.importer{context_, coherence_.imports(), rests_, process}})
      .first->second;
}

void Exchange::join(ProcessId process, std::uint32_t rank, bool has_lanes) {
  if (!context_.settings.tuning.prefetch) return;
  Member& member = enrol(process);
  member.rank = rank;
  member.has_lanes = has_lanes;
  if (auto bequest = bequests_.extract(rank)) (member.learner = std::move(bequest.mapped()))->rewind();
}

void Exchange::leave(ProcessId process) {
  executor_.leave(process);
  auto gone = members_.extract(process);
  if (!gone) return;
  if (Member& member = gone.mapped(); member.rank && member.learner->beats().count() > 0)
    bequests_[*member.rank] = std::move(member.learner);
  if (!members_.empty()) return;
  flags_.clear();
  context_.beat = 0;
  context_.in_step_until = {};
  context_.saves_gather = false;
}

Learner* Exchange::learner_of(ProcessId process) {
  const auto found = members_.find(process);
  return found != members_.end() ? found->second.learner.get() : nullptr;
}

void Exchange::wanted(ProcessId process, PageId id, Access access) {
  Page* const page = coherence_.table().peek(id);
  if (access == Access::write || (page != nullptr && page->role() == Role::owner)) {
    if (page != nullptr && access == Access::write &&
        (page->role() != Role::owner || !page->copy_set.empty()))
      page->hints.pushed = false;
    for (auto& [other, member] : members_) member.learner->store(id, access == Access::write);
    return;
  }
  Learner* const learner = learner_of(process);
  // The hint has said it all.
  if (learner == nullptr || (page != nullptr && page->activity && page->demand().hinted)) return;
  const bool in_strip = raw(std::exchange(last_loaded_, id)) + 1 == raw(id) && on_trial(*learner, id);
  const std::uint64_t more = !in_strip ? 0 : learner->has_tried(id) ? vouched_for_again : vouched_for;
  if ((page == nullptr || page->role() == Role::none) && !executor_.expecting(PageRun{id}))
    learner->missing(id);
  load(*learner, id);
  for (PageId next{raw(id) + 1}; raw(next) <= raw(id) + more && on_trial(*learner, next);
       next = PageId{raw(next) + 1}) {
    load(*learner, last_loaded_ = next);
    coherence_.demand(next).read = true;
  }
}

bool Exchange::on_trial(const Learner& learner, PageId id) {
  const Page* const page = coherence_.find(id);
  return page != nullptr && page->role() == Role::reader && !page->resident() && learner.plans_for(id);
}

void Exchange::load(Learner& learner, PageId id) {
  learner.load(id, true);
  for (auto& [process, member] : members_) {
    if (member.learner.get() != &learner) member.learner->vouch(id);
  }
}

void Exchange::foreseen(ProcessId process, PageId id, Access access) {
  if (access == Access::write) {
    for (auto& [other, member] : members_) member.learner->store(id, false);
    return;
  }
  const Page* const page = coherence_.find(id);
  Learner* const learner = learner_of(process);
  if (learner != nullptr && (page == nullptr || page->role() != Role::owner)) learner->load(id, false);
}

void Exchange::hinted(ProcessId process, PageRun run, Access access) {
  if (access != Access::read || run.count > longest_learnt_hint) return;
  Learner* const learner = learner_of(process);
  for (std::uint64_t index = 0; learner != nullptr && index < run.count; ++index) {
    const PageId id{raw(run.first) + index};
    const Page* const page = coherence_.find(id);
    if (page != nullptr && page->role() == Role::owner) continue;
    // An owner would push a popular page to every reader by itself, where the hint has it relayed.
    page != nullptr && page->hints.popular ? learner->forget(id) : load(*learner, id);
  }
}

void Exchange::declare(ProcessId process, const call::Declare& declared) {
  const auto fits = [&](const call::Declare::Mailbox& box) {
    return context_.layout.in_block(box.run.first) && box.run.count > 0 && box.offset <= page_size - 8 &&
           box.run.count <= context_.layout.block_pages() - raw(box.run.first);
  };
  Learner* const learner = learner_of(process);
  if (learner != nullptr && std::ranges::all_of(declared.mailboxes, fits)) learner->declare(declared);
}

bool Exchange::handles(PageId page) const {
  if (members_.empty()) return false;
  if (const Page* const entry = coherence_.table().peek(page);
      entry != nullptr && entry->role() == Role::owner)
    return entry->hints.pushed;
  return std::ranges::any_of(members_,
                             [&](const auto& entry) { return entry.second.learner->plans_for(page); });
}

void Exchange::copy_invalidated(const Page& page, std::uint64_t beat) {
  if (const auto flag = flags_.find(page.id); flag != flags_.end()) flag->second = true;
  bool wanted = false;
  for (auto& [process, member] : members_)
    wanted |= member.learner->invalidated(page.id, page.probable_owner.node, beat);
  if (!wanted) return;
  const PageGroup group = PageGroup::of(page.id);
  if (hasty_.empty() || hasty_.back().first.first != group.first) hasty_.emplace_back(group, beat + 1);
  hasty_.back().first.add(page.id);
}

bool Exchange::advance() {
  bool any = !hasty_.empty();
  for (auto& [process, member] : members_) {
    if (member.put_off_at == context_.now) context_.wake_at(context_.now + Duration{1});
    if (member.put_off_at >= context_.now) continue;
    beat_at_barrier(process, member);
    any = true;
  }
  for (const auto& [group, beat] : hasty_) coherence_.puller().pull(group, {beat}, 0);
  hasty_.clear();
  take_back_imports();
  any = executor_.advance() || any;
  return catch_up() || any;
}

void Exchange::ask_for_imports() {
  for (auto& [process, member] : members_) member.importer.ask();
  for (auto& [process, member] : members_) {
    for (auto& [other, follower] : members_) {
      if (other != process) follower.importer.follow(member.importer, *follower.learner);
    }
  }
}

void Exchange::take_back_imports() {
  for (const Imports::Import& import : coherence_.imports().take_ended()) {
    const auto found = members_.find(import.process);
    if (found == members_.end()) continue;
    Learner& learner = *found->second.learner;
    executor_.amend(import.process, found->second.importer.take_back(import, learner));
    if (!rests_.note_end(import)) continue;
    // A cue that is right every second time can pass all its trials, and keep the right one from being
    // learnt.
    for (const PageId page : import.run.pages()) {
      if (const auto lesson = learner.lesson(page); lesson && !lesson->declared) learner.forget(page);
    }
  }
}

// A process logs a beat and then looks at what its node needs. The node says that and then looks at the log.
bool Exchange::catch_up() {
  bool any = false;
  const std::vector kept = coherence_.take_newly_kept();
  for (auto& [process, member] : members_) {
    Roster* const roster =
        member.rank && context_.settings.tuning.direct ? context_.ports.memory.roster(process) : nullptr;
    if (roster == nullptr) continue;
    const auto say = []<class T>(std::atomic<T>& word, T value) {
      if (word.load() != value) word = value;
    };
    const auto needs = [&](bool barrier) {
      return executor_.awaits_beat(process, barrier) || coherence_.pusher().awaits_beat(barrier);
    };
    say(roster->invited, member.has_lanes && context_.lending());
    say(roster->learning, member.learner->exchanges());
    say(roster->needs_round, needs(false) || !awaited_here_.empty());
    say(roster->needs_barrier, needs(true));
    // It unmaps them as it comes to its beat, which spares them a hole.
    if (!kept.empty() && roster->imports_used != 0) context_.ports.memory.expect_discard(process, kept);
    say(roster->keeps_page, coherence_.keeps_page());
    const std::uint64_t grants = coherence_.grants_taken();
    if (std::exchange(member.grants, grants) != grants && member.round.empty()) ++roster->grants;
    say(roster->distance, std::min(context_.distance(), Roster::farthest));
    const std::uint64_t taken = roster->pages_taken;
    context_.counters.pages_imported += taken - std::exchange(member.pages_taken, taken);
    const std::uint64_t unread = roster->log_written - roster->log_read;
    if (unread != 0) before_logged_beats(process);
    for (std::uint64_t left = std::min(unread, Roster::logged_beats); left != 0; --left, any = true) {
      const Roster::Beat logged = roster->log[roster->log_read % Roster::logged_beats];
      ++roster->log_read;
      if (logged.is_round) {
        // Its process waits by itself. If that counted, every rank here would call in each round.
        const bool awaited = awaited_here_.contains(logged.wait.page);
        wait(process, logged.wait);
        if (!awaited) awaited_here_.erase(logged.wait.page);
      } else {
        if (member.put_off_at != never) beat_at_barrier(process, member);
        member.round.clear();
        member.awaits_node = false;
        sample(member);
        member.learner->board(logged.wait.site);
        beat(process, member, logged.wait.site);
      }
    }
  }
  return any;
}

void Exchange::sample(Member& member) {
  for (const PageRun run : member.importer.rest().drop) {
    const Page* const last = coherence_.find(PageId{raw(run.first) + run.count - 1});
    if (last != nullptr && last->role() == Role::reader)
      member.learner->sample(last->id, coherence_.frames().glance(*last).low);
  }
}

void Exchange::reach_barrier(ProcessId process, std::uint64_t barrier, std::uint32_t site) {
  const auto found = members_.find(process);
  // After a timeout, it comes to the same barrier again.
  if (found == members_.end() || std::exchange(found->second.barrier, barrier) == barrier) return;
  Member& member = found->second;
  member.round.clear();
  member.awaits_node = true;
  member.site = site;
  member.released = false;
  // Others wait for the news of its arrival, and for the pages that it has kept. A large plan comes after
  // those.
  if (!context_.ports.memory.letting_go(process)) return beat_at_barrier(process, member);
  member.put_off_at = context_.now;
}

void Exchange::beat_at_barrier(ProcessId process, Member& member) {
  member.put_off_at = never;
  sample(member);
  member.learner->barrier(member.barrier, member.site);
  beat(process, member, member.site);
}

// One packet then serves all of a node's ranks, and so does one turn.
void Exchange::all_at_barrier() {
  for (auto& [process, member] : members_) {
    if (std::exchange(member.awaits_node, false) && member.put_off_at == never)
      executor_.beat(process, member.learner->beats().name(), member.importer.rest());
  }
}

void Exchange::wait(ProcessId process, const call::Wait& wait) {
  if (!context_.settings.tuning.prefetch || !context_.layout.in_block(wait.page)) return;
  Member& member = enrol(process);
  // Another thread has come to a barrier first.
  if (member.put_off_at != never) beat_at_barrier(process, member);
  std::vector<call::Wait>& round = member.round;
  // After a timeout, a round is made again from its first wait.
  const bool repeated = std::ranges::any_of(round, [&](const call::Wait& earlier) {
    return earlier.page == wait.page && earlier.offset == wait.offset;
  });
  const bool same_round = !round.empty() && round.back().value == wait.value &&
                          !(planted("repeated-wait-is-a-round") && repeated) &&
                          (repeated || round.size() < longest_round);
  if (!same_round) {
    foresee_round(member, wait);
    round.clear();
    member.awaits_node = false;
    sample(member);
    member.learner->round(wait);
    beat(process, member, wait.site);
  } else {
    member.learner->wait(wait);
  }
  if (!same_round || !repeated) round.push_back(wait);
  const Page* page = coherence_.find(wait.page);
  if (page != nullptr && page->role() == Role::owner) awaited_here_.insert(wait.page);
}

void Exchange::beat(ProcessId process, Member& member, std::uint32_t site) {
  member.importer.divide(*member.learner);
  const Plan& next = member.importer.rest();
  Roster* const roster =
      next.fetch.empty() && next.drop.empty() ? nullptr : context_.ports.memory.roster(process);
  if (roster != nullptr) roster->calls_wanted_at(site) = calls_after_work;
  member.site = site;
  member.held_since = never;
  member.released = false;
  member.pages_due = std::exchange(member.pages_asked, 0);
  for (const Plan::Fetch& fetch : next.fetch) member.pages_asked += fetch.run.count;
  note_pace(member.learner->beats());
  if (!member.awaits_node) executor_.beat(process, member.learner->beats().name(), next);
  // Nothing else tells of a store to a writable page.
  for (auto page = awaited_here_.begin(); page != awaited_here_.end();)
    page = coherence_.demand(*page).waiters.empty() ? awaited_here_.erase(page) : page + 1;
}

void Exchange::note_pace(const Beats& beats) {
  if (beats.name() <= context_.beat) return;
  const std::uint64_t sent = context_.counters.batches_sent + context_.counters.messages_enclosed;
  const bool light = sent - std::exchange(sent_by_beat_, sent) <= most_batches_in_step;
  quick_beats_ = light && context_.now - beat_at_ < context_.lease_over(6) ? quick_beats_ + 1 : 0;
  if (quick_beats_ >= beats_in_step) context_.in_step_until = context_.now + 2 * context_.settings.lease;
  context_.beat = beats.name();
  beat_at_ = context_.now;
}

bool Exchange::expecting(ProcessId process, const Member& member) {
  if (member.round.empty()) return executor_.expecting(process);
  return std::ranges::any_of(member.learner->mail(), [&](PageRun run) { return executor_.expecting(run); });
}

bool Exchange::holds(ProcessId process) {
  const auto found = members_.find(process);
  if (found == members_.end() || found->second.released) return false;
  Member& member = found->second;
  context_.saves_gather = false;
  // The process may share this node's core, and would keep it for a whole time slice.
  if (planted("copy-given-up-amid-steps")) executor_.advance();
  if (executor_.busy()) return true;
  if (member.put_off_at != never) return true;
  if (member.punctual.size() >= most_held_sites) member.punctual.clear();
  Trust& punctual = member.punctual[member.site];
  if (!punctual.suspended() && expecting(process, member)) {
    member.held_since = std::min(member.held_since, context_.now);
    // It does not grow with earlier holds. Ranks that hold each other up would make it grow without end.
    const Duration patience = (member.round.empty() ? barrier_patience : round_patience) +
                              coherence_.push_patience() +
                              patience_for_a_page * static_cast<std::int64_t>(member.pages_due);
    const Time until = member.held_since + std::min(patience, context_.lease_over(20));
    if (context_.now < until) return context_.wake_at(until), true;
    punctual.refute();
  } else {
    punctual.confirm();
  }
  member.released = true;
  context_.saves_gather = !context_.lending() && member.round.empty() && member.held_since != never &&
                          quick_beats_ >= beats_in_step;
  return false;
}

void Exchange::release(ProcessId process) {
  if (const auto found = members_.find(process); found != members_.end()) found->second.released = true;
}

void Exchange::saved() { executor_.saved(); }

bool Exchange::only_flags(PageId page) {
  const auto flag = flags_.find(page);
  const Page* entry = flag != flags_.end() && flag->second ? coherence_.find(page) : nullptr;
  return entry != nullptr && !entry->resident() && std::ranges::none_of(members_, [&](const auto& member) {
           return member.second.learner->has_loaded(page);
         });
}

// A page of nothing but flags is no use until it is written again, which a copy here would only delay.
void Exchange::waited(ProcessId process, const call::Wait& wait) {
  const auto found = members_.find(process);
  const Page* const page = coherence_.find(wait.page);
  if (found == members_.end() || page == nullptr || page->role() != Role::reader) return;
  found->second.learner->waited(wait, page->probable_owner.node);
  if (flags_.size() >= most_flags) flags_.clear();
  flags_.try_emplace(wait.page);
  // A program that has gone on to a second flag in the page may have hundreds more to look at.
  if (only_flags(wait.page) && std::ranges::count(found->second.round, wait.page, &call::Wait::page) <= 1)
    coherence_.relinquish(wait.page);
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
