#include "collective/tally.h"

#include <algorithm>

#include "collective/elements.h"
#include "core/planted.h"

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
  if (other.first.rank < into.first.rank) {
    into.next_shape = planted("shape-chosen-alone") ? into.next_shape : other.next_shape;
    into.ticket = other.ticket;
    into.lanes = other.lanes;
  }
  into.addresses.insert(into.addresses.end(), other.addresses.begin(), other.addresses.end());
  merge_voices(into, other);
  into.objections |= other.objections;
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

}  // namespace fdsm
