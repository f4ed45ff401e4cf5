#include "exchange/importer.h"

#include <bit>

namespace fdsm {
namespace {

/// So many uses pay for an import's beginning and end.
constexpr std::uint64_t paying_uses = 8;
constexpr std::uint32_t longest_import_rest = 1024;
constexpr std::size_t most_import_rests = 65536;
/// Learning a page afresh costs a few faults, so it is done once in so many early ends.
constexpr int suspect_ends = 3;
/// Nothing shows that an imported page is still used, so it goes back on trial after so many beats, as the
/// program grows older. All ranks' do so together.
constexpr std::uint64_t shortest_term = 32768;
constexpr std::uint64_t longest_term = 262144;
/// The strips that a program starts with are all imported within fewer.
constexpr std::uint64_t settled_uses = 24;
constexpr std::uint32_t review_beats = 16;
constexpr std::uint64_t reviewed_for_a_new_page = 4;
/// A timetable learns of no longer gap.
constexpr std::uint64_t oldest_retiring_age = 8192;
/// For one that follows another rank's, and ends with that.
constexpr std::uint64_t never_expires = UINT64_MAX;

}  // namespace

bool ImportRests::note_end(const Imports::Import& import) {
  if (import.expires_at == never_expires) return false;
  if (rests_.size() >= most_import_rests) rests_.clear();
  bool suspect = false;
  for (const PageId page : import.run.pages()) {
    Rest& rest = rests_[page];
    if (rest.left != 0) continue;
    rest.left = rest.length =
        import.uses >= paying_uses ? rest.length / 2 : std::min(2 * rest.length + 1, longest_import_rest);
    suspect |= import.uses < paying_uses && std::popcount(rest.length) % suspect_ends == 0;
  }
  return suspect;
}

bool ImportRests::rests(PageId page, std::uint64_t beat) {
  const auto found = rests_.find(page);
  if (found == rests_.end()) return false;
  Rest& rest = found->second;
  if (rest.left != 0 && std::exchange(rest.beat, beat) != beat) --rest.left;
  return rest.left != 0;
}

template <class Visit>
void Importer::split(PageRun run, Visit visit) {
  while (run.count != 0) {
    Imports::Import* const import = imports_.find(process_, run);
    const bool inside = import != nullptr && import->run.first <= run.first;
    const PageId end = import == nullptr ? run.end()
                       : inside          ? std::min(run.end(), import->run.end())
                                         : import->run.first;
    visit(PageRun::between(run.first, end), inside ? import : nullptr);
    run = PageRun::between(end, run.end());
  }
}

void Importer::divide(Learner& learner) {
  const Roster* const roster = context_.ports.memory.roster(process_);
  const bool able = roster != nullptr && roster->has_address;
  const std::uint64_t now = learner.beats().count();
  const std::uint64_t term = std::clamp(std::bit_ceil(4 * now), shortest_term, longest_term);
  expires_at_ = (now / term + 1) * term;
  own_beat_ = able ? roster->beat.load() : 0;
  rest_.fetch.clear();
  rest_.drop.clear();
  entrusted_.clear();
  candidates_.clear();
  review_ = review_.beats > 1 ? Review{review_.pages, review_.beats - 1} : Review{};
  if (now >= next_expiry_ || review_.pages != 0) end_retired(now);
  for (const Plan::Fetch& fetch : learner.plan().fetch) {
    split(fetch.run, [&](PageRun part, Imports::Import* import) {
      if (import == nullptr) {
        rest_.fetch.push_back({part, fetch.when, fetch.mapped});
        if (able && fetch.mapped) propose(rest_.fetch.back(), learner);
        return;
      }
      ++import->uses;
      review(*import);
      // Planning it at every beat would cost the rank's core more than its end does, once.
      if (import->uses == 1) import->first_used_at = now;
      if (import->uses >= paying_uses && now >= import->first_used_at + retiring_age_ &&
          part.count == import->run.count && import->expires_at > now && !learner.is_declared(part.first)) {
        import->settles_at = now + 1 + (settled_uses - paying_uses) * learner.period(part.first);
        next_expiry_ = std::min(next_expiry_, import->expires_at);
        for (const PageId page : part.pages()) learner.retire(page);
        return;
      }
      entrusted_.push_back({part, fetch.when});
      if (!fetch.mapped) std::ranges::for_each(part.pages(), [&](PageId page) { learner.vouch(page); });
      // Only at the process's latest beat is it sure to have no use for the pages.
      if (now < import->expires_at || !able) return;
      roster->log_read == roster->log_written ? imports_.end(part) : rest_.drop.push_back(part);
    });
  }
  for (const PageRun run : learner.plan().drop) {
    split(run, [&](PageRun part, const Imports::Import* import) {
      if (import == nullptr) rest_.drop.push_back(part);
    });
  }
}

void Importer::end_retired(std::uint64_t now) {
  next_expiry_ = never_expires;
  const PageId end{context_.layout.block_pages()};
  for (PageId from{}; from < end;) {
    Imports::Import* const import = imports_.find(process_, PageRun::between(from, end));
    if (import == nullptr) return;
    from = import->run.end();
    if (import->settles_at == 0) continue;
    if (now >= import->settles_at) import->uses = settled_uses, review(*import);
    if (now >= import->expires_at) {
      imports_.end(PageRun{import->run});
    } else {
      next_expiry_ = std::min(next_expiry_, import->expires_at);
    }
  }
}

void Importer::review(Imports::Import& import) {
  if (import.run.count > review_.pages || import.uses < settled_uses || import.expires_at == never_expires)
    return;
  if (std::exchange(import.expires_at, 0) != 0) review_.pages -= import.run.count;
}

void Importer::propose(const Plan::Fetch& fetch, Learner& learner) {
  for (const PageId page : fetch.run.pages()) {
    if (rests_.rests(page, learner.beats().name())) continue;
    const std::optional<Lesson> lesson = learner.lesson(page);
    if (!lesson) continue;
    Candidate* const last = candidates_.empty() ? nullptr : &candidates_.back();
    if (last != nullptr && last->run.end() == page && last->when == fetch.when && last->lesson == *lesson) {
      ++last->run.count;
    } else if (candidates_.size() < Roster::capacity) {
      const bool is_new =
          !rests_.was_imported(page) && learner.beats().count() > settled_uses * learner.period(page);
      candidates_.push_back({{page}, fetch.when, *lesson, is_new});
    }
  }
}

void Importer::ask() {
  if (candidates_.empty()) return;
  const Roster* const roster = context_.ports.memory.roster(process_);
  if (roster == nullptr || roster->beat != own_beat_) return candidates_.clear();
  std::uint64_t new_pages = 0;
  for (const Candidate& one : candidates_) {
    imports_.ask(process_, one.run, {own_beat_ + 1, one.when}, one.lesson, expires_at_);
    if (one.is_new && imports_.find(process_, {one.run.first}) != nullptr) new_pages += one.run.count;
  }
  if (new_pages != 0) review_ = {std::max(review_.pages, reviewed_for_a_new_page * new_pages), review_beats};
}

void Importer::follow(const Importer& other, Learner& learner) {
  for (const Candidate& one : other.candidates_) {
    const Roster* const roster = context_.ports.memory.roster(process_);
    const auto shares = [&](PageId page) {
      return page < one.run.end() && learner.has_loaded(page) &&
             imports_.find(other.process_, {page}) != nullptr;
    };
    for (PageRun part{one.run.first, 0}; roster != nullptr && part.first < one.run.end();) {
      for (; shares(part.end()); ++part.count) learner.vouch(part.end());
      imports_.ask(process_, part, {roster->beat + 1, one.when}, one.lesson, never_expires);
      part = {PageId{raw(part.end()) + 1}, 0};
    }
  }
}

Plan Importer::take_back(const Imports::Import& import, Learner& learner) {
  std::erase_if(candidates_, [&](const Candidate& one) { return one.run.overlaps(import.run); });
  // A use that it lacked a cue for has taught nothing, so the next must come while it is still planned.
  const std::uint64_t now = learner.beats().count();
  if (import.settles_at != 0 && now < import.expires_at && import.expires_at != 0)
    retiring_age_ = std::clamp(2 * (now - import.first_used_at), retiring_age_, oldest_retiring_age);
  for (const PageId page : import.run.pages()) learner.doubt(page);
  Plan again;
  for (const auto* fetches : {&entrusted_, &rest_.fetch}) {
    for (const Plan::Fetch& fetch : *fetches) {
      if (fetch.run.overlaps(import.run)) again.fetch.push_back({fetch.run.within(import.run), fetch.when});
    }
  }
  return again;
}

}  // namespace fdsm
