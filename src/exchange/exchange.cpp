#include "exchange/exchange.h"

#include "core/planted.h"
#include "exchange/importer.h"

namespace fdsm {
namespace {

constexpr std::size_t longest_round = 64;
/// So many quick beats in a row are a loop, and not just the start or the end of a step.
constexpr std::uint64_t beats_in_step = 4;
/// A node that sends more between two beats is short of bandwidth, and not of time.
constexpr std::uint64_t most_batches_in_step = 128;
constexpr std::size_t most_taken = 65536;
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

struct Exchange::Member {
  Importer importer;
  std::unique_ptr<Learner> learner = std::make_unique<Learner>();
  std::optional<std::uint32_t> rank;
  bool has_lanes = false;
  std::uint64_t pages_taken = 0;  ///< As its roster last said.
  std::uint64_t grants = 0;
  std::vector<call::Wait> round;                         ///< Empty if its last beat was a barrier.
  std::vector<std::pair<ProcessId, PageId>> to_imitate;  ///< Those have loaded them at its next beat.
  std::uint64_t barrier = 0;
  std::uint64_t own_beat = 0;  ///< The process's name for the beat in hand.
  std::uint32_t site = 0;
  /// By site: whether the pages for a beat there come soon enough to wait for.
  boost::unordered_flat_map<std::uint32_t, Trust> punctual;
  std::uint64_t pages_due = 0;  ///< At its last beat, and at its next.
  std::uint64_t pages_asked = 0;
  Time put_off_at = never;  ///< Its beat at that barrier waits for a later turn.
  Time held_since = never;
  bool awaits_node = false;  ///< The executor has yet to hear of its beat.
  bool released = true;
};

Exchange::Exchange(Context& context, Coherence& coherence)
    : context_(context),
      coherence_(coherence),
      executor_(context, coherence),
      rests_(std::make_unique<ImportRests>()) {
  coherence.watch_pages(*this);
}

Exchange::~Exchange() = default;

Exchange::Member& Exchange::enrol(ProcessId process) {
  const auto found = members_.find(process);
  if (found != members_.end()) return found->second;
  return members_.emplace(process, Member{.importer{context_, coherence_.imports(), *rests_, process}})
      .first->second;
}

void Exchange::join(ProcessId process, std::uint32_t rank, bool has_lanes) {
  if (!context_.settings.tuning.prefetch) return;
  if (members_.empty()) slow_edges_.clear();
  Member& member = enrol(process);
  coherence_.pusher().join(process, rank);
  member.rank = rank;
  member.has_lanes = has_lanes;
  if (auto bequest = bequests_.extract(rank)) (member.learner = std::move(bequest.mapped()))->rewind();
}

void Exchange::leave(ProcessId process) {
  executor_.leave(process);
  auto gone = members_.extract(process);
  if (!gone) return;
  if (Member& member = gone.mapped(); member.rank && member.learner->beats().count() > 0) {
    std::erase_if(slow_edges_, [&](const SlowEdge& edge) { return edge.reader == member.rank; });
    if (const auto edge = member.importer.fallbacks().worst(*member.learner, *member.rank))
      slow_edges_.push_back(*edge);
    bequests_[*member.rank] = std::move(member.learner);
  }
  if (!members_.empty()) return;
  taken_.clear();
  context_.beat = 0;
  context_.in_step_until = {};
  context_.saves_gather = false;
}

std::vector<SlowEdge> Exchange::slow_edges() {
  std::vector<SlowEdge> edges = slow_edges_;
  for (auto& [process, member] : members_) {
    const auto edge =
        member.rank ? member.importer.fallbacks().worst(*member.learner, *member.rank) : std::nullopt;
    if (edge) edges.push_back(*edge);
  }
  return edges;
}

Learner* Exchange::learner_of(ProcessId process) {
  const auto found = members_.find(process);
  return found != members_.end() ? found->second.learner.get() : nullptr;
}

void Exchange::wanted(ProcessId process, PageId id, Access access) {
  // One that is learning has logged its barriers, and may be waiting at the next.
  if (const auto found = members_.find(process);
      found != members_.end() && !found->second.learner->exchanges())
    note_own_beat(process, found->second, own_beat(process));
  Page* const page = coherence_.table().peek(id);
  if (access == Access::write || (page != nullptr && page->role() == Role::owner)) {
    if (page != nullptr && access == Access::write &&
        (page->role() != Role::owner || !page->copy_set.empty()))
      page->hints.pushed = false;
    return store(id, access == Access::write);
  }
  Learner* const learner = learner_of(process);
  // The hint has said it all.
  if (learner == nullptr || (page != nullptr && page->activity && page->demand().hinted)) return;
  if (refute(process, id, Fallback::unforeseen)) return;
  if (coherence_.imports().covers(id) && (page == nullptr || page->role() == Role::none)) {
    coherence_.imports().end(PageRun{id}, {Fallback::disturbed});
    take_back_imports();
  }
  const bool in_strip = raw(std::exchange(last_loaded_, id)) + 1 == raw(id) && on_trial(*learner, id);
  const std::uint64_t more = !in_strip ? 0 : learner->has_tried(id) ? vouched_for_again : vouched_for;
  if ((page == nullptr || page->role() == Role::none) && !executor_.expecting(PageRun{id})) {
    // Streams leave the rest of its strip alone, so that would come a page at a time.
    PageRun rest{PageId{raw(id) + 1}, 0};
    while (learner->expects(id) && learner->expects(rest.end()) && !coherence_.imports().covers(rest.end()))
      ++rest.count;
    for_each_group(rest, context_.layout.block_pages(),
                   [&](PageGroup group) { coherence_.puller().pull(group, {}, 0); });
    learner->missing(id);
    if (context_.lending())
      members_.at(process).importer.fallbacks().note(*learner, id, learner->obstacle(id));
  }
  load(process, id, page != nullptr && page->resident());
  for (PageId next{raw(id) + 1};
       raw(next) <= raw(id) + more && on_trial(*learner, next) && learner->in_one_strip(id, next);
       next = PageId{raw(next) + 1}) {
    load(process, last_loaded_ = next);
    coherence_.demand(next).read = true;
  }
}

bool Exchange::on_trial(const Learner& learner, PageId id) {
  const Page* const page = coherence_.find(id);
  return page != nullptr && page->role() == Role::reader && !page->resident() && learner.expects(id);
}

// A node has one copy for all its ranks, and only the first to load it faults. So they learn together.
void Exchange::load(ProcessId process, PageId id, bool joins, bool awaits) {
  Learner& learner = *learner_of(process);
  if (const Page* const page = coherence_.find(id); page != nullptr && page->probable_owner != Peer{})
    learner.locate(id, page->probable_owner.node);
  bool in_step = false;
  for (auto& [other, member] : members_) {
    const bool is_wiser =
        joins || !learner.knows(id) || (member.learner->expects(id) && !learner.expects(id));
    if (other != process && !in_step && is_wiser) in_step = learner.imitate(*member.learner, id);
  }
  if (in_step && joins) return;
  learner.load(id, awaits ? Learner::Evidence::awaited : Learner::Evidence::certain);
  for (auto& [other, member] : members_) {
    if (other == process) continue;
    member.learner->vouch(id);
    if (!member.learner->reads(id) || member.learner->imitate(learner, id)) continue;
    const bool is_behind = member.learner->beats().name() < learner.beats().name();
    if (is_behind && learner.knows(id) && member.to_imitate.size() < longest_learnt_hint)
      member.to_imitate.emplace_back(process, id);
  }
}

// A rank also loads and then writes pages that nobody has written, when it first touches them.
void Exchange::store(PageId id, bool certain) {
  if (const auto found = taken_.find(id); found != taken_.end()) {
    found->second |= certain;
  } else if (std::ranges::any_of(members_,
                                 [&](const auto& entry) { return entry.second.learner->reads(id); })) {
    if (taken_.size() >= most_taken) taken_.clear();
    taken_.emplace(id, certain);
  }
  const Page* const page = coherence_.table().peek(id);
  const bool blank =
      page != nullptr && page->role() == Role::reader && page->version.serial == 0 && !page->unsaved();
  for (auto& [process, member] : members_)
    blank ? member.learner->forget(id) : member.learner->store(id, certain);
}

void Exchange::foreseen(ProcessId process, PageId id, Access access) {
  if (access == Access::write) return store(id, false);
  const Page* const page = coherence_.find(id);
  Learner* const learner = learner_of(process);
  const Role role = page != nullptr ? page->role() : Role::none;
  if (learner != nullptr && role != Role::owner)
    learner->load(id, role == Role::reader ? Learner::Evidence::likely : Learner::Evidence::guess);
}

void Exchange::hinted(ProcessId process, PageRun run, Access access) {
  if (access != Access::read || run.count > longest_learnt_hint) return;
  Learner* const learner = learner_of(process);
  for (std::uint64_t index = 0; learner != nullptr && index < run.count; ++index) {
    const PageId id{raw(run.first) + index};
    const Page* const page = coherence_.find(id);
    if (page != nullptr && page->role() == Role::owner) continue;
    // An owner would push a popular page to every reader by itself, where the hint has it relayed.
    page != nullptr && page->hints.popular ? learner->forget(id) : load(process, id);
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

bool Exchange::watches(PageId page) const {
  const auto is_watching = [&](const auto& entry) { return entry.second.learner->watches(page); };
  return (!taken_.contains(page) || spares(page)) && std::ranges::any_of(members_, is_watching);
}

bool Exchange::spares(PageId page) const {
  const auto found = taken_.find(page);
  return found != taken_.end() && !found->second;
}

void Exchange::copy_invalidated(const Page& page, const Notice& notice) {
  const std::uint64_t beat = notice.owner_beat;
  bool wanted = false;
  for (auto& [process, member] : members_)
    wanted |= member.learner->invalidated(page.id, {page.probable_owner.node, notice.writer}, beat);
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
  // The Memory tells of a second process that uses a page only once it knows a first.
  for (auto& [process, member] : members_) {
    if (hasty_.empty() || members_.size() < 2) break;
    std::vector<PageId> pages;
    for (const auto& [group, beat] : hasty_)
      group.for_each([&](PageId id) { member.learner->expects(id) ? pages.push_back(id) : void(); });
    std::ranges::sort(pages);
    pages.erase(std::ranges::unique(pages).begin(), pages.end());
    if (!pages.empty()) context_.ports.memory.expect_discard(process, pages);
  }
  hasty_.clear();
  any = take_back_imports() || any;
  for (auto& [process, member] : members_) {
    // The executor has yet to hear of the plan that it would amend.
    if (!member.awaits_node && member.put_off_at == never)
      executor_.amend(process, member.learner->take_amendment());
    for (const std::uint32_t site : member.learner->take_sites()) {
      if (Roster* const roster = context_.ports.memory.roster(process))
        roster->calls_wanted_at(site) = calls_after_work;
    }
  }
  any = executor_.advance() || any;
  any = coherence_.imports().advance() || any;
  return catch_up() || any;
}

bool Exchange::refute(ProcessId process, PageId page, Fallback reason) {
  if (coherence_.imports().find(process, {page}) == nullptr) return false;
  take_back_imports();
  coherence_.imports().end(PageRun{page}, {reason});
  return take_back_imports(std::pair{process, page});
}

bool Exchange::take_back_imports(std::optional<std::pair<ProcessId, PageId>> refuted) {
  std::vector<Imports::Ended> all = coherence_.imports().take_ended();
  std::erase_if(all, [&](const Imports::Ended& ended) { return !members_.contains(ended.import.process); });
  std::vector<std::optional<Gate>> gates;
  for (const auto& [import, cause] : all)
    gates.push_back(learner_of(import.process)->resume(import.run, !cause.reason || cause.invalidation));
  bool taught = false;
  for (std::size_t index = 0; index < all.size(); ++index) {
    auto& [import, cause] = all[index];
    Learner& learner = *learner_of(import.process);
    std::optional<Gate>& gate = gates[index];
    const bool needed = refuted && refuted->first == import.process && import.run.overlaps({refuted->second});
    if (needed) {
      // A strip is used as a whole.
      const std::uint32_t cues = learner.lesson(import.run.first).value_or(Lesson{}).cue_count;
      for (const PageId page : import.run.pages()) load(import.process, page);
      taught = learner.lesson(import.run.first).value_or(Lesson{}).cue_count > cues;
      if (gate) cause.reason = Fallback::late;
    }
    if (const auto& news = cause.invalidation; news && import.run.overlaps({news->subject.page})) {
      // Another strip may begin there.
      for (const PageId page : PageRun::between(news->subject.page, import.run.end()).pages())
        learner.invalidated(page, {news->owner.node, news->writer}, news->beat);
    }
    if (!needed) continue;
    for_each_group(import.run, context_.layout.block_pages(), [&](PageGroup group) {
      coherence_.puller().pull(group, {gate ? learner.beats().name() : 0, gate.value_or(Gate{})},
                               group.pages);
    });
  }
  for (const Imports::Ended& ended : all)
    members_.at(ended.import.process).importer.note_end(ended, *learner_of(ended.import.process), taught);
  return !all.empty();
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
      if (member.put_off_at != never) beat_at_barrier(process, member);
      if (logged.is_round) {
        note_own_beat(process, member, logged.name);
        note_wait(process, member, logged.wait);
      } else {
        beat_on_board(process, member, logged.wait.site, logged.name);
      }
    }
  }
  return any;
}

void Exchange::beat_on_board(ProcessId process, Member& member, std::uint32_t site, std::uint64_t own_beat) {
  const std::uint64_t meetings = Beats::barriers_between(std::exchange(member.own_beat, own_beat), own_beat);
  member.round.clear();
  member.awaits_node = false;
  sample(member);
  member.learner->board(site, std::max<std::uint64_t>(meetings, 1));
  beat(process, member, site);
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
  member.own_beat = own_beat(process);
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
  note_own_beat(process, member, own_beat(process));
  note_wait(process, member, wait);
  refute(process, wait.page, Fallback::late);
  const Page* page = coherence_.find(wait.page);
  if (page != nullptr && page->role() == Role::owner) awaited_here_.insert(wait.page);
}

std::uint64_t Exchange::own_beat(ProcessId process) {
  const Roster* const roster = context_.ports.memory.roster(process);
  return roster != nullptr ? roster->beat.load() : 0;
}

// A rank logs no barrier while its node has nothing to learn. Its beats must still have the names that others
// give.
void Exchange::note_own_beat(ProcessId process, Member& member, std::uint64_t name) {
  if (Beats::barriers_between(member.own_beat, name) != 0 && member.put_off_at == never)
    beat_on_board(process, member, 0, name);
  member.own_beat = name;
}

void Exchange::note_wait(ProcessId process, Member& member, const call::Wait& wait) {
  if (!context_.layout.in_block(wait.page)) return;
  std::vector<call::Wait>& round = member.round;
  // After a timeout, a round is made again from its first wait.
  const bool repeated = std::ranges::any_of(round, [&](const call::Wait& earlier) {
    return earlier.page == wait.page && earlier.offset == wait.offset;
  });
  const bool same_round = !round.empty() && round.back().value == wait.value &&
                          !(planted("repeated-wait-is-a-round") && repeated) &&
                          (repeated || round.size() < longest_round);
  if (!same_round) {
    round.clear();
    member.awaits_node = false;
    sample(member);
    member.learner->round(wait);
    beat(process, member, wait.site);
  } else {
    member.learner->wait(wait);
  }
  if (!same_round || !repeated) round.push_back(wait);
}

void Exchange::beat(ProcessId process, Member& member, std::uint32_t site) {
  for (const auto& [other, page] : std::exchange(member.to_imitate, {})) {
    if (const Learner* const learner = learner_of(other)) member.learner->imitate(*learner, page);
  }
  member.importer.divide(*member.learner, member.own_beat);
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

// A page of nothing but flags is no use until it is written again, which a copy here would only delay.
void Exchange::waited(ProcessId process, const call::Wait& wait) {
  const auto found = members_.find(process);
  const Page* const page = coherence_.find(wait.page);
  if (found == members_.end() || page == nullptr || page->role() != Role::reader) return;
  Learner& learner = *found->second.learner;
  learner.waited(wait, page->probable_owner.node);
  load(process, wait.page, false, true);
  const auto needs_it = [&](const auto& entry) {
    return entry.first != process && entry.second.learner->has_loaded(wait.page);
  };
  // A program that has gone on to a second flag in the page may have hundreds more to look at.
  if (learner.only_flags(wait.page) && std::ranges::none_of(members_, needs_it) &&
      std::ranges::count(found->second.round, wait.page, &call::Wait::page) <= 1)
    coherence_.relinquish(wait.page);
}

}  // namespace fdsm
