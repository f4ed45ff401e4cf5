#include "coherence/early_saves.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// Nothing is watched if saving takes less than this part of the time between checkpoints.
constexpr int least_part_of_gap = 8;
/// With more, the node and its helpers keep taking some rank's core, and all the others wait for that one.
constexpr std::size_t most_ranks = 4;
constexpr int looks_a_gap = 64;
/// These keep the looks to a few percent of a core.
constexpr Duration least_pause = std::chrono::microseconds{200};
constexpr Duration pause_a_stripe = std::chrono::microseconds{25};
/// One that keeps changing is given up.
constexpr int most_changes = 3;
/// After so many, the late pages get another chance.
constexpr std::uint64_t cuts_remembered = 64;

}  // namespace

std::optional<Fingerprint> EarlySaves::change_in(PageId id) {
  const Page* page = table_.peek(id);
  if (page == nullptr || page->access() != Access::write) return std::nullopt;
  const Fingerprint found = frames_.glance(*page, id);
  return found != page->fingerprint_of(id) ? std::optional{found} : std::nullopt;
}

bool EarlySaves::rests(Stripe& stripe) {
  const auto last = change_in(stripe.last());
  const auto first = last ? change_in(stripe.first()) : std::nullopt;
  if (!first || !last) return false;
  const std::array ends{*first, *last};
  if (std::exchange(stripe.ends, ends) == ends && stripe.changes > 0) return true;
  ++stripe.changes;
  return false;
}

void EarlySaves::note_cut(bool blocks) {
  blocks_ = blocks;
  cut_at_ = context_.now;
  first_save_at_ = std::min(first_save_at_, context_.now);
  next_look_ = never;
  finished_.clear();
  trusted_.clear();
  if (++cuts_ % cuts_remembered == 0 || late_.size() > context_.settings.dirty_limit) late_.clear();
  std::vector<PageId> rewritten;
  for (Stripe& stripe : std::exchange(stripes_, {})) {
    const bool taken = stripe.state == Stripe::State::taken;
    const std::size_t before = rewritten.size();
    const auto is_open = [&](PageId id) { return change_in(id).has_value(); };
    const auto add_if_changed = [&](const Page& record) {
      if (record.access() == Access::write)
        std::ranges::copy_if(record.pages().pages(), std::back_inserter(rewritten), is_open);
    };
    for (const PageRun run : taken ? stripe.runs : Runs{}) table_.for_each_in(run, add_if_changed);
    if (taken ? rewritten.size() == before : stripe.state != Stripe::State::watched && rests(stripe))
      trusted_.insert(stripe_of(stripe.first()));
  }
  context_.counters.early_saves_wasted += rewritten.size();
  late_.insert(rewritten.begin(), rewritten.end());
}

void EarlySaves::note_thaw(std::span<const PageRun> reopened) {
  gap_ = cut_at_ - std::exchange(thawed_at_, context_.now);
  const Duration saving = context_.now - std::exchange(first_save_at_, never);
  const bool worthwhile = blocks_ && context_.ranks_here <= most_ranks && saving >= gap_ / least_part_of_gap;
  if ((!worthwhile && !context_.settings.rash_early_saves) || !context_.settings.tuning.prefetch) return;
  const auto watch = [&](PageRun run) {
    if (run.count == 0) return;
    if (stripes_.empty() || stripe_of(stripes_.back().first()) != stripe_of(run.first))
      stripes_.emplace_back();
    stripes_.back().runs.push_back(run);
  };
  for (const PageRun run : reopened) {
    PageId from = run.first;
    for (auto late = late_.lower_bound(from); late != late_.end() && *late < run.end(); ++late)
      watch(PageRun::between(std::exchange(from, PageId{raw(*late) + 1}), *late));
    watch(PageRun::between(from, run.end()));
  }
  next_look_ = context_.now;
}

void EarlySaves::look() {
  int watched = 0;
  for (Stripe& stripe : stripes_) {
    if (stripe.state != Stripe::State::watched || stripe.changes > most_changes) continue;
    if (!rests(stripe)) {
      ++watched;
    } else if (planted("early-save-without-trial") || trusted_.contains(stripe_of(stripe.first())) ||
               context_.settings.rash_early_saves) {
      stripe.state = Stripe::State::finished;
      finished_.push_back(&stripe);
    } else {
      stripe.state = Stripe::State::on_trial;
    }
  }
  const Duration pause = std::max(gap_ / looks_a_gap, least_pause + watched * pause_a_stripe);
  next_look_ = watched > 0 && context_.now < thawed_at_ + 2 * gap_ ? context_.now + pause : never;
}

bool EarlySaves::any_finished() {
  if (context_.now >= next_look_) look();
  context_.wake_at(next_look_);
  return !finished_.empty();
}

std::span<const PageRun> EarlySaves::take_finished() {
  if (finished_.empty()) return {};
  Stripe& stripe = *finished_.front();
  finished_.pop_front();
  stripe.state = Stripe::State::taken;
  first_save_at_ = std::min(first_save_at_, context_.now);
  return {stripe.runs.data(), stripe.runs.size()};
}

}  // namespace fdsm
