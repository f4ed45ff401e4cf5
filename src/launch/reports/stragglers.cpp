#include "launch/reports/stragglers.h"

#include <algorithm>

namespace fdsm::launch {
namespace {

constexpr std::size_t longest_stretch = 15;
constexpr std::size_t usual_stretch = 6;
// Shares of time.
constexpr double least_starved = 0.4;
constexpr double least_starved_throughout = 0.25;
constexpr double least_waiting = 0.5;
/// A rank that computes for more would set the pace anyway.
constexpr double most_computing_elsewhere = 0.75;
/// How many times as much a straggler is slowed down as the others.
constexpr double least_contrast = 2;
constexpr double least_contrast_throughout = 1.5;

double median_of(const std::vector<RankProgress>& ranks, const auto& measure) {
  std::vector<double> values;
  values.reserve(ranks.size());
  for (const RankProgress& rank : ranks) values.push_back(measure(rank));
  std::ranges::sort(values);
  return values[values.size() / 2];
}

double starved_share(const RankProgress& rank) { return rank.in_all.share(rank.in_all.starved); }
double busy_share(const RankProgress& rank) { return rank.in_all.busy(); }
double computing_share(const RankProgress& rank) { return rank.in_all.computing(); }

/// On a busy machine a rank that has more work also waits more for a processor, but only in proportion.
double slowdown_of(const RankProgress& rank) {
  return 1 + starved_share(rank) / rank.in_all.share(rank.in_all.processor + Duration{1});
}

}  // namespace

std::optional<RankProgress> Stragglers::between(std::uint32_t rank, std::size_t from, std::size_t to) const {
  if (from >= surveys_.size() || !surveys_[from].contains(rank) || !surveys_[to].contains(rank)) return {};
  const RankProgress& before = surveys_[from].at(rank);
  RankProgress after = surveys_[to].at(rank);
  if (before.attempt != after.attempt || before.pid != after.pid || after.in_all.total <= before.in_all.total)
    return {};
  after.in_all = after.in_all.since(before.in_all);
  after.steps_made = after.step - std::min(before.step, after.step);
  return after;
}

std::vector<RankProgress> Stragglers::over(std::size_t intervals, std::size_t ago) const {
  std::vector<RankProgress> all;
  for (const auto& [rank, last] : surveys_.front()) {
    if (const auto stretch = between(rank, ago + intervals, ago)) all.push_back(*stretch);
  }
  return all;
}

std::vector<RankProgress> Stragglers::peers_of(const RankProgress& one, std::vector<RankProgress> all) const {
  const auto beside = [&](const RankProgress& other) {
    return machines_.at(raw(other.node)) == machines_.at(raw(one.node));
  };
  const bool one_machine = std::ranges::all_of(all, beside);
  std::erase_if(
      all, [&](const RankProgress& other) { return one_machine ? other.rank == one.rank : beside(other); });
  return all;
}

// It must have run, and starved more than its peers, in each third of the stretch. One pause is not enough.
std::optional<Straggler> Stragglers::starved(std::size_t third) const {
  const std::vector<RankProgress> all = over(3 * third);
  if (all.size() < 2) return {};
  const RankProgress worst = std::ranges::max(all, {}, starved_share);
  if (starved_share(worst) < least_starved) return {};
  for (std::size_t end = 0; end < 3 * third; end += third) {
    const auto part = between(worst.rank, end + third, end);
    if (!part || part->in_all.processor == Duration{} || starved_share(*part) < least_starved_throughout)
      return {};
    const std::vector<RankProgress> others = peers_of(worst, over(third, end));
    if (others.empty() || starved_share(*part) < least_contrast_throughout * median_of(others, starved_share))
      return {};
  }
  const std::vector<RankProgress> peers = peers_of(worst, all);
  const auto sets_the_pace = [](const RankProgress& peer) {
    return starved_share(peer) < least_starved_throughout && computing_share(peer) > most_computing_elsewhere;
  };
  if (std::ranges::any_of(peers, sets_the_pace) ||
      starved_share(worst) < least_contrast * median_of(peers, starved_share) ||
      slowdown_of(worst) < least_contrast * median_of(peers, slowdown_of))
    return {};
  return Straggler{3 * third < usual_stretch ? Straggler::Kind::starved : Straggler::Kind::long_starved,
                   worst, std::min(starved_share(worst), 1.0), 1 - median_of(peers, computing_share)};
}

std::optional<Straggler> Stragglers::uneven(std::size_t intervals, std::uint64_t least_steps) const {
  const std::vector<RankProgress> all = over(intervals);
  if (all.size() < 2) return {};
  const RankProgress worst = std::ranges::max(all, {}, busy_share);
  const double usual = median_of(peers_of(worst, all), busy_share);
  // The Lookout names one that is stopped.
  if (worst.in_all.processor == Duration{} || worst.steps_made < least_steps || 1 - usual < least_waiting ||
      busy_share(worst) < least_contrast * usual || busy_share(worst) < least_waiting)
    return {};
  return Straggler{Straggler::Kind::uneven, worst, starved_share(worst), 1 - usual};
}

std::optional<Straggler> Stragglers::judge(const std::vector<RankProgress>& ranks) {
  Survey& survey = surveys_.emplace_front();
  for (const RankProgress& rank : ranks) survey[rank.rank] = rank;
  if (surveys_.size() > longest_stretch + 1) surveys_.pop_back();
  for (std::size_t third = longest_stretch / 3; third > 0; --third) {
    if (const auto found = starved(third)) return found;
  }
  const auto found = uneven(usual_stretch, 2);
  return found ? found : uneven(longest_stretch, 0);
}

}  // namespace fdsm::launch
