#include "collective/tally.h"

#include <fmt/format.h>

#include <algorithm>

#include "collective/elements.h"

namespace fdsm {
namespace {

void merge_voices(Tally& into, const Tally& other) {
  const std::array voices{into.first, into.dissent, other.first, other.dissent};
  into.first = into.dissent = std::ranges::min(voices, {}, &Tally::Voice::rank);
  for (const Tally::Voice& voice : voices) {
    if (voice.purpose != into.first.purpose && (into.agreed() || voice.rank < into.dissent.rank))
      into.dissent = voice;
  }
}

/// Joins each partial with its sibling in the binary tree over the ranks, wherever both are present.
std::vector<Partial> pair_up(std::vector<Partial> partials, const Purpose& purpose, std::uint64_t ranks) {
  const auto on_the_left = [](const Partial& partial) { return (partial.first & partial.span) == 0; };
  std::vector<Partial> done;
  for (Partial& partial : partials) {
    while (partial.span != 0 && partial.span < ranks) {
      if (on_the_left(partial)) {
        if (std::uint64_t{partial.first} + partial.span < ranks) break;
      } else {
        if (done.empty() || done.back().span != partial.span ||
            done.back().first != partial.first - partial.span)
          break;
        reduce(purpose.element, purpose.reduction, done.back().values, partial.values);
        partial = std::move(done.back());
        done.pop_back();
      }
      partial.span *= 2;
    }
    done.push_back(std::move(partial));
  }
  return done;
}

}  // namespace

Tally tally_of(std::uint32_t rank, const Purpose& purpose, std::vector<std::byte> values) {
  Tally tally{.first = {rank, purpose}, .dissent = {rank, purpose}};
  if (!values.empty()) tally.partials.push_back({.first = rank, .values = std::move(values)});
  return tally;
}

void merge(Tally& into, Tally other, std::uint32_t ranks) {
  if (other.first.rank < into.first.rank) into.next_shape = other.next_shape, into.ticket = other.ticket;
  merge_voices(into, other);
  into.objection = into.objection || other.objection;
  std::vector<Partial>& partials = into.partials;
  if (!into.agreed()) return partials.clear();
  if (other.partials.empty()) return;
  const Purpose& purpose = into.first.purpose;
  if (!partials.empty() && !order_matters(purpose))
    return reduce(purpose.element, purpose.reduction, partials[0].values, other.partials[0].values);
  std::ranges::move(other.partials, std::back_inserter(partials));
  std::ranges::sort(partials, {}, &Partial::first);
  partials = pair_up(std::move(partials), purpose, ranks);
}

std::string call_of(const Purpose& purpose) {
  static constexpr std::array elements{"byte",    "int8",      "uint8",     "int16",  "uint16",
                                       "int32",   "uint32",    "int64",     "uint64", "float32",
                                       "float64", "complex64", "complex128"};
  static constexpr std::array reductions{"none", "sum", "min", "max"};
  switch (purpose.kind) {
    case Purpose::Kind::barrier:
      return "fdsm_barrier";
    case Purpose::Kind::allreduce:
      return fmt::format("fdsm_allreduce({} of {} {})", reductions.at(raw(purpose.reduction)),
                         purpose.argument, elements.at(raw(purpose.element)));
    case Purpose::Kind::broadcast:
      return fmt::format("fdsm_broadcast({} bytes from rank {})", purpose.argument, purpose.root);
    case Purpose::Kind::checkpoint:
      return fmt::format("fdsm_checkpoint(step {})", purpose.argument);
    case Purpose::Kind::checkpoint_start:
      return fmt::format("fdsm_checkpoint_start(step {})", purpose.argument);
    case Purpose::Kind::restore:
      return "fdsm_restore";
    case Purpose::Kind::exit:
      return "exit";
    case Purpose::Kind::tile_open:
      return "fdsm_tile_open";
    case Purpose::Kind::tile_refresh:
      return "fdsm_tile_refresh";
    case Purpose::Kind::step:
      return fmt::format("fdsm_step(step {})", purpose.argument);
  }
  return {};
}

std::string call_again(const Purpose& purpose) {
  return call_of(purpose) + " timed out; call it again to finish it";
}

std::string describe_dissent(const Tally& tally) {
  for (const auto& [one, other] : {std::pair{tally.first, tally.dissent}, {tally.dissent, tally.first}}) {
    if (one.purpose.kind == Purpose::Kind::exit) {
      return fmt::format("rank {} exited with status 0, but rank {} waits for it in {}", one.rank, other.rank,
                         call_of(other.purpose));
    }
  }
  const std::string first = call_of(tally.first.purpose);
  std::string second = call_of(tally.dissent.purpose);
  if (first == second) {
    const bool same_arguments = tally.first.purpose.argument == tally.dissent.purpose.argument;
    second += same_arguments ? " but is at another point of it" : " with another array or tiling";
  }
  return fmt::format(
      "rank {} called {} where rank {} called {}; every rank must make the same collective "
      "calls in the same order",
      tally.first.rank, first, tally.dissent.rank, second);
}

}  // namespace fdsm
