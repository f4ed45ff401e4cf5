#include "exchange/fallbacks.h"

#include <bit>

namespace fdsm {
namespace {

/// Learning takes fewer, and so does a rank that was held up.
constexpr std::uint64_t lasting_fallbacks = 8;

constexpr std::array counter_for{&Counters::strips_unforeseen,  &Counters::strips_late,
                                 &Counters::strips_overwritten, &Counters::strips_refused,
                                 &Counters::strips_disturbed,   &Counters::strips_without_room};

}  // namespace

std::array<std::uint64_t, 2> Fallbacks::Edge::times_at(std::uint64_t now) const {
  const auto doublings = std::bit_width(now) - std::bit_width(beat);
  return doublings == 0 ? times : std::array{std::uint64_t{0}, doublings == 1 ? times[0] : 0};
}

void Fallbacks::note(const Learner& learner, PageId page, Fallback reason) {
  const std::optional<Learner::Writer> writer = learner.writer_of(page);
  const std::uint64_t now = learner.beats().count();
  if (!writer || edges_[*writer].beat == now) return;
  Edge& edge = edges_[*writer];
  // By a running vote, so that the last time does not hide the usual one.
  if (edge.lead == 0) edge.reason = reason;
  if (edge.reason == reason) edge.page = page;
  edge.lead = edge.reason == reason ? std::min(edge.lead + 1, lasting_fallbacks) : edge.lead - 1;
  edge.times = edge.times_at(now);
  edge.beat = now;
  ++edge.times[0];
  ++(counters_.*counter_for.at(raw(reason)));
}

std::optional<SlowEdge> Fallbacks::worst(const Learner& learner, std::uint32_t rank) const {
  SlowEdge worst;
  for (const auto& [writer, edge] : edges_) {
    const auto [lately, before] = edge.times_at(learner.beats().count());
    if (lately + before > worst.times)
      worst = {rank, writer.node, writer.rank, edge.page, edge.reason, lately + before};
  }
  return worst.times >= lasting_fallbacks ? std::optional{worst} : std::nullopt;
}

}  // namespace fdsm
