#include "collective/board.h"

#include <algorithm>
#include <utility>

#include "collective/elements.h"
#include "core/planted.h"

namespace fdsm {
namespace {

constexpr int use_bits = Desk::use_bits;
/// So many meetings on the board save more than it can cost the node to have missed one that mattered.
constexpr std::uint64_t paying_run = 1024;
/// Work after so many quiet meetings at a site belongs to what follows their loop.
constexpr std::uint64_t shortest_quiet_loop = 8;
/// After so many, a rank that stays away is only late. Fewer gain little beside such a wait.
constexpr std::uint64_t proving_run = 64;

void raise_stamp(Board::Place& place, std::uint64_t stamp) {
  std::uint64_t found = place.stamp.load(std::memory_order_relaxed);
  while ((planted("board-bars-one-that-came") ? found < stamp : found / 2 < stamp / 2) &&
         !place.stamp.compare_exchange_weak(found, stamp)) {
  }
}

}  // namespace

Board::Place& Board::place(Number number, std::uint32_t rank) const {
  return places_[places_a_rank * rank + (planted("board-has-one-place") ? 0 : raw(number) % places_a_rank)];
}

void Board::arrive(Number number, std::uint32_t rank, const Purpose& purpose,
                   std::span<const std::byte> values) {
  Place& own = place(number, rank);
  // Others may be reading what another process of this rank has brought since.
  if (!planted("old-ticket-overwrites") && own.stamp / 2 >= raw(number)) return;
  own.purpose = purpose;
  std::ranges::copy(values, own.values.begin());
  raise_stamp(own, 2 * raw(number));
}

void Board::bar(Number number, std::uint32_t rank) { raise_stamp(place(number, rank), 2 * raw(number) + 1); }

void Board::bar_the_absent(Number number) {
  for (std::uint32_t rank = 0; rank < ranks(); ++rank) bar(number, rank);
}

Board::Verdict Board::look(Number number, const Purpose& purpose) const {
  // With no branch on a stamp, their cache misses overlap.
  std::uint64_t lowest = UINT64_MAX;
  std::uint64_t highest = 0;
  for (std::uint32_t rank = 0; rank < ranks(); ++rank) {
    const std::uint64_t stamp = place(number, rank).stamp;
    lowest = std::min(lowest, stamp);
    highest = std::max(highest, stamp);
  }
  if (highest > 2 * raw(number) + (planted("board-passes-the-barred") ? 1 : 0)) return Verdict::goes_to_nodes;
  if (lowest < 2 * raw(number)) return Verdict::waits;
  for (std::uint32_t rank = 0; rank < ranks(); ++rank) {
    if (!planted("board-ignores-purposes") && place(number, rank).purpose != purpose)
      return Verdict::goes_to_nodes;
  }
  return Verdict::passed;
}

std::span<const std::byte> Board::combine(Number number, const Purpose& purpose,
                                          std::vector<std::byte>& room) const {
  const std::size_t bytes = purpose.bytes;
  const auto brought = [&](std::uint32_t rank) { return std::span{place(number, rank).values}.first(bytes); };
  if (purpose.kind != Purpose::Kind::allreduce) return brought(purpose.root);
  room.resize(std::max(room.size(), ranks() * bytes));
  const auto partial = [&](std::uint32_t rank) { return std::span{room}.subspan(rank * bytes, bytes); };
  for (std::uint32_t rank = 0; rank < ranks(); ++rank)
    std::ranges::copy(brought(rank), partial(rank).begin());
  // In the order in which a node merges tallies.
  const DefaultArithmetic as_a_node_adds;
  for (std::uint32_t width = 1; width < ranks(); width *= 2) {
    for (std::uint32_t left = 0; left + width < ranks(); left += 2 * width)
      reduce(purpose.element, purpose.reduction, partial(left), partial(left + width));
  }
  return partial(0);
}

void BoardPass::waited_in_vain() {
  const bool doubts = std::exchange(passes_, 0) < proving_run && !planted("board-always-waited-at");
  calls_to_skip_ = backoff_ = doubts ? std::max(2 * backoff_, proving_run) : 0;
}

BoardPass::Entry BoardPass::enter(const Purpose& purpose, std::uint32_t site, std::uint64_t stirs,
                                  bool logged, Leeway leeway) {
  const bool stirred = stirs - std::exchange(stirs_, stirs) > leeway.stirs;
  const bool followed = std::exchange(grants_, leeway.grants) != leeway.grants || stirred;
  Site& last = sites_.at(last_site_);
  if (serial_ != 0 && uses_ != 0) {
    ++passes_;
    if (stirred && !logged && last.quiet_times < last.needed + paying_run)
      last = {.needed = 2 * std::max(last.quiet_times, last.needed)};
  }
  const bool ends_loop = logged && last.quiet_times >= last.needed + shortest_quiet_loop;
  last.quiet_times = followed ? (ends_loop ? last.needed : 0) : last.quiet_times + 1;
  last_site_ = site_of(purpose, site) % sites_.size();

  const Site& here = sites_.at(last_site_);
  Entry entry{.quiet = !stirred && here.quiet_times >= here.needed && purpose.bytes <= Board::most_bytes};
  if (calls_to_skip_ != 0) --calls_to_skip_, entry.quiet = false;
  if (serial_ == 0) return entry;
  entry.number = Board::Number{(planted("board-numbers-repeat") ? 1 : serial_) << use_bits | uses_++};
  entry.quiet = entry.quiet && uses_ >> use_bits == 0;
  return entry;
}

}  // namespace fdsm
