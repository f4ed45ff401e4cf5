#include "exchange/importer.h"

#include <bit>

namespace fdsm {
namespace {

/// So many uses pay for an import's beginning and end.
constexpr std::uint64_t paying_uses = 8;
/// The ways out of loops, and a node's other readers, are learnt from such ends. Later ones double the rest.
constexpr std::uint32_t free_early_ends = 3;
constexpr std::uint32_t most_doublings = 10;
/// A rank sends only at its beats. One that has none after its store costs its reader all its patience each
/// time.
constexpr std::uint32_t weight_of_lateness = 2;
constexpr std::size_t most_import_rests = 65536;
/// Learning a page afresh costs a few faults, so it is done once in so many early ends.
constexpr std::uint32_t suspect_ends = 3;
/// Nothing shows that an imported page is still used, so it goes back on trial after so many beats, as the
/// program grows older. All ranks' do so together.
constexpr std::uint64_t shortest_term = 32768;
constexpr std::uint64_t longest_term = 262144;
/// The strips that a program starts with are all imported within fewer.
constexpr std::uint64_t settled_uses = 24;
/// New strips may have replaced old ones, which therefore go back on trial sooner.
constexpr std::uint64_t reviewed_for_a_new_page = 4;

}  // namespace

bool ImportRests::note_end(PageRun run, bool early, Fallback reason) {
  if (rests_.size() >= most_import_rests) rests_.clear();
  bool suspect = false;
  for (const PageId page : run.pages()) {
    Rest& rest = rests_[page];
    if (rest.left != 0) continue;
    rest.early_ends = early ? rest.early_ends + (reason == Fallback::late ? weight_of_lateness : 1)
                            : std::min(rest.early_ends, free_early_ends + most_doublings) / 2;
    const std::uint32_t doublings = rest.early_ends - std::min(rest.early_ends, free_early_ends);
    rest.left = 1U << std::min(doublings, most_doublings);
    rest.reason = reason;
    suspect |= early && reason != Fallback::late && doublings % suspect_ends == 1;
  }
  return suspect;
}

std::optional<Fallback> ImportRests::rests(PageId page, std::uint64_t beat) {
  const auto found = rests_.find(page);
  if (found == rests_.end()) return std::nullopt;
  Rest& rest = found->second;
  if (rest.left != 0 && std::exchange(rest.beat, beat) != beat) --rest.left;
  return rest.left != 0 ? std::optional{rest.reason} : std::nullopt;
}

template <class Visit>
void Importer::outside_imports(PageRun run, Visit visit) {
  while (const Imports::Import* const import = imports_.find(process_, run)) {
    if (run.first < import->run.first) visit(PageRun::between(run.first, import->run.first));
    if (import->run.end() >= run.end()) return;
    run = PageRun::between(import->run.end(), run.end());
  }
  visit(run);
}

void Importer::divide(Learner& learner, std::uint64_t own_beat) {
  rest_.fetch.clear();
  rest_.drop.clear();
  for (const PageRun run : learner.plan().drop)
    outside_imports(run, [&](PageRun part) { rest_.drop.push_back(part); });
  for (const Plan::Fetch& fetch : learner.plan().fetch)
    outside_imports(fetch.run,
                    [&](PageRun part) { rest_.fetch.push_back({part, fetch.when, fetch.mapped}); });
  // A process that has gone on would follow the cues from the wrong beat.
  const Roster* const roster = context_.ports.memory.roster(process_);
  if (roster == nullptr || !roster->has_address || !context_.lending() || roster->beat != own_beat) return;
  expire(learner.beats().count(), 0);
  std::uint64_t new_pages = 0;
  for (auto next = rest_.fetch.begin(); next != rest_.fetch.end();) {
    Plan::Fetch whole = *next;
    for (++next; next != rest_.fetch.end() && next->run.first == whole.run.end() && next->when == whole.when;)
      whole.run.count += next++->run.count;
    new_pages += propose(whole, learner, own_beat);
  }
  expire(learner.beats().count(), new_pages);
}

std::uint64_t Importer::propose(const Plan::Fetch& fetch, Learner& learner, std::uint64_t own_beat) {
  // Pages that only a stream has asked for have a trial first.
  const auto is_proved = [&](PageId page) { return learner.has_proved(page) || imports_.covers(page); };
  std::uint64_t new_pages = 0;
  for (PageRun part{fetch.run.first}; part.first < fetch.run.end(); part = {part.end()}) {
    const std::optional<Lesson> lesson = learner.lesson(part.first);
    while (part.end() < fetch.run.end() && learner.lesson(part.end()) == lesson &&
           is_proved(part.end()) == is_proved(part.first) &&
           learner.writer_of(part.end()) == learner.writer_of(part.first))
      ++part.count;
    if (!lesson) continue;
    std::optional<Fallback> obstacle;
    for (const PageId page : part.pages()) {
      if (const auto reason = rests_.rests(page, learner.beats().name())) obstacle = reason;
    }
    // It is needed in two rounds running, so its writer cannot know when its reader is done.
    if (fetch.when != Gate{} && fetch.when.value <= lesson->mailbox.value) obstacle = Fallback::overwritten;
    if (obstacle) {
      fallbacks_.note(learner, part.first, *obstacle);
    } else if (is_proved(part.first)) {
      new_pages += ask({part, fetch.when}, *lesson, learner, own_beat);
    }
  }
  return new_pages;
}

std::uint64_t Importer::ask(const Plan::Fetch& fetch, const Lesson& lesson, Learner& learner,
                            std::uint64_t own_beat) {
  const std::uint64_t now = learner.beats().count();
  const std::uint64_t period = learner.period(fetch.run.first);
  const bool is_new = !rests_.was_imported(fetch.run.first) && now > settled_uses * period;
  std::uint64_t pages = 0;
  for (Imports::Import* const import :
       imports_.ask(process_, fetch.run, {own_beat + 1, fetch.when}, lesson)) {
    import->asked_at = now;
    import->period = period;
    for (const PageId page : import->run.pages()) learner.locate(page, import->owner.node);
    learner.retire(import->run);
    pages += import->run.count;
  }
  if (pages < fetch.run.count) fallbacks_.note(learner, fetch.run.first, Fallback::no_room);
  return is_new ? pages : 0;
}

void Importer::expire(std::uint64_t now, std::uint64_t new_pages) {
  const bool all = now >= term_ends_at_;
  if (!all && new_pages == 0) return;
  const std::uint64_t term = std::clamp(std::bit_ceil(4 * now), shortest_term, longest_term);
  if (all) term_ends_at_ = (now / term + 1) * term;
  to_review_ += static_cast<std::int64_t>(reviewed_for_a_new_page * new_pages);
  const PageId end{context_.layout.block_pages()};
  for (PageId from{}; from < end && (all || to_review_ > 0);) {
    const Imports::Import* const import = imports_.find(process_, PageRun::between(from, end));
    if (import == nullptr) break;
    from = import->run.end();
    if (!all && now < import->asked_at + settled_uses * import->period) continue;
    if (!all) to_review_ -= static_cast<std::int64_t>(import->run.count);
    imports_.end(PageRun{import->run}, {});
  }
  to_review_ = std::min<std::int64_t>(to_review_, 0);
}

void Importer::note_end(const Imports::Ended& ended, Learner& learner, bool taught) {
  const Imports::Import& import = ended.import;
  const std::optional<Fallback> reason = ended.cause.reason;
  if (reason) fallbacks_.note(learner, import.run.first, *reason);
  const bool early =
      reason && !taught && learner.beats().count() < import.asked_at + paying_uses * import.period;
  if (!rests_.note_end(import.run, early, reason.value_or(Fallback::disturbed))) return;
  // A cue that is right every second time can pass all its trials, and keep the right one from being learnt.
  for (const PageId page : import.run.pages()) {
    if (const auto lesson = learner.lesson(page); lesson && !lesson->declared) learner.forget(page);
  }
}

}  // namespace fdsm
