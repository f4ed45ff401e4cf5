#include "prefetch/prefetcher.h"

namespace fdsm {
namespace {

/// Pages on their way at once. More would only queue in front of faults.
constexpr std::size_t widest_window = 1024;
constexpr std::size_t narrowest_window = 16;
/// Near the width at which answers were last late.
constexpr std::size_t answers_per_widening = 16;
/// Further hints are ignored until some of these have been followed.
constexpr std::size_t most_guesses = 16384;
constexpr std::size_t longest_round = 64;
constexpr std::size_t most_contested = 1024;
/// Other nodes may be waiting for a page of this one's meanwhile.
constexpr std::size_t drops_per_turn = 48;
constexpr Duration longest_drop_delay = std::chrono::microseconds{400};
constexpr Duration read_then_write = std::chrono::microseconds{500};
/// So many quick beats in a row are a loop, and not just the start or the end of a step.
constexpr std::uint64_t beats_in_step = 4;
/// A node that sends more between two beats is short of bandwidth, and not of time.
constexpr std::uint64_t most_batches_in_step = 128;
/// A beat is a barrier's number, then a count of the rounds of waits since.
constexpr int round_bits = 24;

}  // namespace

Prefetcher::Prefetcher(Context& context, Coherence& coherence, const Saver& saver)
    : context_(context),
      coherence_(coherence),
      saver_(saver),
      habits_(context, coherence),
      early_saves_(context, coherence, saver) {
  coherence.watch_copies(habits_);
}

// `x += dx` faults twice, for a copy and then for the page. The second time round, ask for the page at once.
void Prefetcher::anticipate_write(Page& page, Access access, bool may_write) {
  if (access == Access::write && page.role == Role::reader) {
    page.migratory = context_.now - page.touched_at < read_then_write;
  } else if (access == Access::read && page.role == Role::none && page.migratory && may_write) {
    coherence_.prefetch(page.id, Access::write);
  }
}

void Prefetcher::fault(PageId page, Access access, bool may_write) {
  if (!context_.settings.tuning.prefetch) return;
  Page* entry = coherence_.find(page);
  const Demand* demand = entry != nullptr && entry->activity ? &entry->activity->demand : nullptr;
  const bool foreseen = demand != nullptr && (demand->write || (demand->read && access == Access::read));
  // The program has only caught up with its own hint, and knows better than a guess what comes next.
  if (foreseen && demand->hinted) return;
  habits_.wanted(page, access);
  Reach reach = Reach::cautious;
  if (entry != nullptr) {
    const bool shared = !entry->copy_set.empty();
    if (std::exchange(entry->overshot, false)) reach = Reach::anywhere;
    if (entry->role == Role::owner && entry->resident()) reach = shared ? Reach::own : Reach::unshared;
    entry->read_mapped = true;
    anticipate_write(*entry, access, may_write);
    const bool contested = entry->role == Role::owner ? shared : entry->was_owner;
    if (contested && contested_.size() < most_contested) contested_.push_back(page);
    // Reading ahead would map the copies that are on trial.
    if (access == Access::read && entry->role == Role::reader) return;
  }
  if (const auto stretch = streams_.fault(page, access, foreseen)) guesses_.push_front({*stretch, reach});
}

void Prefetcher::hint(PageId first, std::uint64_t pages, Access access) {
  // What does not fit in memory would push out the start of the range before it was used.
  pages = std::min(pages, context_.settings.resident_limit / 2);
  if (pages == 0 || guesses_.size() >= most_guesses) return;
  guesses_.push_back({{static_cast<std::int64_t>(raw(first)), 1, pages, access}, Reach::hinted});
  follow_guesses();  // A fault on these pages may come in this very turn.
}

void Prefetcher::wait(const call::Wait& wait) {
  if (!context_.settings.tuning.prefetch || !context_.layout.in_block(wait.page)) return;
  const bool same_round = !round_.empty() && round_.size() < longest_round &&
                          round_.back().value == wait.value &&
                          std::ranges::none_of(
                              round_,
                              [&](const call::Wait& earlier) {
                                return earlier.page == wait.page && earlier.offset == wait.offset;
                              });
  if (!same_round) {
    foresee_round(wait);
    beat(context_.beat + 1);
  }
  round_.push_back(wait);
  if (const Page* page = coherence_.find(wait.page); page != nullptr && page->read_mapped) {
    habits_.wanted(wait.page, Access::read);
  }
}

// A page of nothing but flags is no use until it is written again, which a copy here would only delay.
void Prefetcher::waited(PageId page) {
  // A program that has gone on to a second flag in the page may have hundreds more to look at.
  if (only_flags(page) && std::ranges::count(round_, page, &call::Wait::page) <= 1)
    coherence_.relinquish(page);
}

bool Prefetcher::only_flags(PageId page) {
  const Page* entry = coherence_.find(page);
  return entry != nullptr && entry->lost_at != 0 && !entry->read_mapped && !entry->resident();
}

// A program waits for its neighbours one after another, which would cost a round trip each.
void Prefetcher::foresee_round(const call::Wait& first) {
  if (round_.empty() || round_.front().page != first.page || round_.front().offset != first.offset) return;
  for (const call::Wait& later : round_) {
    if (later.page != first.page && only_flags(later.page))
      coherence_.demand(later.page).subscription = {Gate::Kind::word, later.offset, later.page, first.value};
  }
}

// A checkpoint mostly comes straight after another beat, and counting it would put every habit out of step.
void Prefetcher::reach_barrier(std::uint64_t barrier, bool in_checkpoint) {
  if (!context_.settings.tuning.prefetch || (in_checkpoint && beaten_)) return;
  beat(barrier << round_bits);
}

void Prefetcher::checkpointed() {
  beaten_ = false;
  early_saves_.checkpointed();
}

bool Prefetcher::worth_waiting() {
  wait_until_ = std::min(wait_until_, context_.now + coherence_.push_patience());
  if (context_.now >= wait_until_ || !habits_.expecting()) return false;
  context_.wake_at(wait_until_);
  return true;
}

void Prefetcher::beat(std::uint64_t beat) {
  beaten_ = true;
  note_pace();
  context_.beat_at = context_.now;
  publishing_ = true;

  wait_until_ = never;
  round_.clear();
  habits_.beat(context_.beat);
  save_early_ = context_.settings.tuning.early_saves;
  context_.beat = beat;
  coherence_.publish();
  save_contested();
}

void Prefetcher::note_pace() {
  const std::uint64_t sent = context_.counters.batches_sent + context_.counters.messages_enclosed;
  const bool light = sent - std::exchange(sent_by_beat_, sent) <= most_batches_in_step;
  quick_beats_ = light && context_.now - context_.beat_at < context_.lease_over(6) ? quick_beats_ + 1 : 0;
  if (quick_beats_ >= beats_in_step) context_.in_step_until = context_.now + 2 * context_.settings.lease;
}

// Other nodes will want these back. They would ask one page at a time, and wait for a save each time.
void Prefetcher::save_contested() {
  for (const PageId id : contested_) {
    Page* page = coherence_.find(id);
    if (page != nullptr && page->dirty != 0) coherence_.frames().save_early(*page, Forecast::other_node);
  }
  contested_.clear();
}

void Prefetcher::forget() {
  context_.beat = 0;
  context_.in_step_until = {};
  habits_.forget();
  early_saves_.forget();
  guesses_.clear();
  round_.clear();
}

std::size_t Prefetcher::window() const {
  return std::clamp<std::size_t>(context_.settings.resident_limit / 8, 1, allowance_);
}

// Among the nodes of one machine, a beat's saves reach their keepers just as those drop their own copies,
// which takes far longer than the hop. So the drops wait for the barrier, and overlap with the syncs.
Time Prefetcher::drops_begin() const {
  if (!habits_.dropping() || context_.met == context_.beat || !context_.one_machine()) return {};
  return context_.beat_at + std::min(saver_.usual_wait() / 2, longest_drop_delay);
}

bool Prefetcher::advance() {
  if (std::exchange(publishing_, false)) return true;
  // Others wait for this node's saves, so those leave a turn before the kernel is asked to drop anything.
  const Time drop_at = drops_begin();
  const bool yielding = context_.now < drop_at || context_.now == dropped_at_ ||
                        (context_.now == context_.beat_at && saver_.awaited());
  bool worked = !yielding && habits_.drop_copies(drops_per_turn);
  if (worked) dropped_at_ = context_.now;
  if (!yielding && std::exchange(save_early_, false)) early_saves_.beat();
  worked = early_saves_.advance() || worked;
  if (habits_.dropping() || save_early_) context_.wake_at(std::max(drop_at, context_.now + Duration{1}));
  return follow_guesses() || worked;
}

// A stream that has run off the end of its array would take pages from whoever uses the next one.
Prefetcher::Step Prefetcher::judge(const Guess& guess) {
  const PageId id{static_cast<std::uint64_t>(guess.stretch.first)};
  if (guess.stretch.first < 0 || !context_.layout.in_block(id)) return Step::stop;
  if (guess.reach >= Reach::anywhere) return Step::take;
  const Page* page = coherence_.find(id);
  if (guess.reach == Reach::cautious) return page != nullptr && page->overshot ? Step::stop : Step::take;
  // It may be a gap in the array, such as a page that was never written.
  if (page == nullptr || page->role != Role::owner) return Step::skip;
  return guess.reach == Reach::unshared && !page->copy_set.empty() ? Step::stop : Step::take;
}

bool Prefetcher::follow_guesses() {
  for (; !asked_.empty(); asked_.pop_front()) {
    const auto& [id, time] = asked_.front();
    const Page* page = coherence_.find(id);
    const bool pending =
        page != nullptr && page->activity && (page->activity->demand.read || page->activity->demand.write);
    // A page whose keepers are away must not hold up the others.
    if (pending && context_.now - time < context_.lease_over(10)) break;
    // Hundreds of nodes may be asking one owner. Each backs off when answers are late, as TCP would.
    if (!pending) {
      if (allowance_ < too_wide_ / 2 || ++answers_ % answers_per_widening == 0)
        allowance_ = std::min(allowance_ + 1, widest_window);
    } else if (time > backed_off_at_) {
      too_wide_ = allowance_;
      allowance_ = std::max(allowance_ / 4, narrowest_window);
      backed_off_at_ = context_.now;
    }
  }
  // Asking in lumps keeps the batches large.
  if (guesses_.empty() || asked_.size() > window() * 3 / 4) return false;

  bool asked = false;
  while (!guesses_.empty() && asked_.size() < window()) {
    auto& [stretch, reach] = guesses_.front();
    const PageId page{static_cast<std::uint64_t>(stretch.first)};
    const Step step = judge(guesses_.front());
    if (step == Step::take && reach != Reach::hinted) habits_.wanted(page, stretch.access);
    if (step == Step::take && coherence_.prefetch(page, stretch.access)) {
      asked_.emplace_back(page, context_.now);
      coherence_.demand(page).hinted = reach == Reach::hinted;
      asked = true;
    }
    stretch.first += stretch.stride;
    if (step == Step::stop || --stretch.pages == 0) guesses_.pop_front();
  }
  return asked;
}

}  // namespace fdsm
