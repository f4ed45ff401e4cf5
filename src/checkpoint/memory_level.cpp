// How a job's nodes take a checkpoint in memory, and how a restore takes one up. See spec/memory.pml.
#include <fmt/format.h>

#include <bit>

#include "checkpoint/checkpoints.h"
#include "collective/tally.h"
#include "core/planted.h"
#include "in_memory/in_memory.h"
#include "record/events.h"

namespace fdsm {
namespace {

constexpr const char* lacks_room = "a node has no room for one; give the nodes more --memory";
/// Grants that were on their way at one have mostly come by the next.
constexpr int most_listings = 3;
constexpr int leases_between_notes = 4;

/// The objections that the meeting after the packing may hear.
constexpr std::uint8_t has_no_room = 1;
constexpr std::uint8_t has_new_bytes = 2;

std::uint64_t digest_of(std::span<const Piece> pieces) {
  std::uint64_t sum = 0;
  for (const Piece& piece : pieces) sum += piece.extent.pages.empty() ? 0 : piece.checksum;
  return sum;
}

}  // namespace

Task Checkpoints::await_consignment() {
  Consignment& last = in_memory_.consignment;
  const Duration patience = context_.lease_over(pacer_.wants_every_step() ? 1 : 8) + context_.grace;
  for (const Time until = context_.now + patience; last.state() == Consignment::State::under_way &&
                                                   !last.overdue() && !planted("next-begins-too-soon");) {
    if (context_.now >= until && !planted("ranks-await-slow-holders")) co_return last.note_overdue();
    co_await call_.pause();
  }
}

void Checkpoints::tell_of(const char* obstacle) {
  if (std::exchange(told_obstacle_, obstacle) == obstacle) return;
  context_.ports.programs.note(
      Severity::warning,
      fmt::format("the job takes a synced checkpoint in place of one in memory: {}", obstacle));
}

Task Checkpoints::list_changes(bool& listed) {
  const Changes& changes = coherence_.frames().changes();
  call_.enter(Phase::frozen);
  if (has_copied_ || !users_.ranks_rest()) {
    ++context_.counters.memory_closings;
    in_memory_.harvest.close_pages();
  }
  const auto must_be_synced = [&] { return changes.beyond_block() || must_prepare_again_; };
  while (!must_be_synced() && coherence_.local().block_bundles_pending()) co_await call_.pause();

  // A rank that has seen the stop while it recorded its files takes this checkpoint for the run's last.
  const bool stops = context_.stopping();
  const Purpose sum{.kind = Purpose::Kind::allreduce,
                    .element = Element::uint64,
                    .reduction = Reduction::sum,
                    .bytes = sizeof(std::uint64_t)};
  for (int tries = 0; tries < most_listings && !listed; ++tries) {
    in_memory_.harvest.list();
    const bool misses = in_memory_.harvest.misses_a_page();
    if (misses) {
      ++context_.counters.memory_misses;
      tell_of("it would have lacked a page that has changed, which is a fault in fdsm");
    }
    Tally ours = tally_of(rank_, sum, job::bytes_of(changes.balance()));
    ours.objections = must_be_synced() || stops || misses ? 1 : 0;
    co_await attend(std::move(ours));
    if (objected()) co_return;
    listed = meetings_.passed()->partials.at(0).values == job::bytes_of(std::uint64_t{0});
  }
}

Task Checkpoints::take_in_memory(bool& taken) {
  Harvest& harvest = in_memory_.harvest;
  const MemoryId id{restore_, ++memory_serial_};
  bool listed = false;
  co_await list_changes(listed);

  std::optional<std::vector<Piece>> pieces;
  if (listed && has_copied_) co_await check_copies();
  if (listed && call_.going()) {
    in_memory_.depot.make_way(id, last_in_memory_);
    while (harvest.advance()) co_await call_.pause();
    pieces = harvest.take();
    if (!pieces) tell_of(lacks_room);
    // Until this meeting, another node may still have to read a page from here.
    if (planted("thaw-before-all-have-packed")) call_.enter(Phase::called);
    co_await meet(!pieces                                           ? has_no_room
                  : progress_.differs_in_memory(digest_of(*pieces)) ? has_new_bytes
                                                                    : 0);
    taken = !objected(has_no_room);
  }
  harvest.stop();
  call_.enter(has_copied_ ? Phase::draining : Phase::called);
  harvest.reopen();
  if (!taken) co_return;

  const bool is_new = progress_.judge(purpose_.argument, objected(has_new_bytes));
  progress_.note_in_memory(digest_of(*pieces));
  const Portion portion{{id, context_.era.checkpoint, parts_, purpose_.argument, pacer_.unsynced()},
                        rank_,
                        static_cast<std::uint32_t>(pieces->size())};
  for (std::uint32_t index = 0; index < portion.pieces; ++index)
    in_memory_.depot.add(portion, context_.self.node, index, (*pieces)[index]);
  memory_cut_at_ = context_.now;
  in_memory_.consignment.start(portion, std::exchange(last_in_memory_, id), std::move(*pieces));
  // On one machine the copies take the ranks' cores. Spread thinly, each would hold up all ranks.
  for (const Time until = context_.now + context_.lease_over(8);
       context_.one_machine() && context_.now < until &&
       in_memory_.consignment.state() == Consignment::State::under_way;)
    co_await call_.pause();
  pacer_.note_in_memory();
  ++context_.counters.memory_checkpoints;
  if (!leads() || noting_.busy()) co_return;
  if (!record_->memory.ahead || noted_at_ == Time{} ||
      context_.now - noted_at_ >= leases_between_notes * context_.settings.lease) {
    if (is_new) noted_at_ = context_.now;
    noting_.start(note_in_record(portion.of, is_new || planted("repeated-step-is-progress")));
  }
}

Task Checkpoints::note_in_record(MemoryCheckpoint taken, bool is_new) {
  const job::Event note =
      job::NoteMemoryCheckpoint{context_.attempt, taken, is_new ? pacer_.uptime_by_memory() : std::nullopt};
  job::Submitted noted;
  co_await noting_.submit(note, noted);
}

void Checkpoints::follow_consignment() {
  in_memory_.consignment.advance();
  const Consignment::State state = in_memory_.consignment.state();
  if (state == Consignment::State::copied) context_.in_memory_at = memory_cut_at_;
  if (state == Consignment::State::no_room) tell_of(lacks_room);
  if (state == Consignment::State::unheard) tell_of("fewer than two other nodes have taken the last one");
  if (in_memory_.consignment.failed()) context_.in_memory_at = {};
  if (state != Consignment::State::under_way) pacer_.note_sent();
}

// A program that goes back of its own accord distrusts what it has computed since its last restore.
void Checkpoints::search_memory() {
  const job::Remembered memory = record_->memory;
  const bool goes_back = restored_in_ == context_.attempt && !planted("rollback-takes-the-newest");
  if (!memory.in_use || (goes_back && !memory.taken_up)) return;
  in_memory_.search.start(
      [memory, goes_back, base = record_->checkpoint](const MemoryCheckpoint& found) {
        if (found.base != base && !planted("base-unchecked")) return false;
        return goes_back ? found.id == memory.taken_up
                         : memory.allows(found.id) || planted("abandoned-one-taken-up");
      },
      all_ranks_);
}

Task Checkpoints::retrieve(MemoryCheckpoint& found, std::vector<Piece>& pieces) {
  Search& search = in_memory_.search;
  Retrieval& retrieval = in_memory_.retrieval;
  const Purpose tell{.kind = Purpose::Kind::broadcast,
                     .bytes = static_cast<std::uint32_t>(Find::size_for(all_ranks_))};
  while (!search.done()) co_await call_.pause();
  while (!found.id) {
    const std::optional<Find> newest = search.take_newest();
    co_await meet(newest.has_value());
    if (!objected()) break;
    Tally ours = tally_of(rank_, tell, newest ? newest->bytes() : std::vector<std::byte>{});
    co_await attend(std::move(ours));
    const Find chosen = Find::from(meetings_.passed()->partials.at(0).values);
    retrieval.start(chosen, ranks_);
    while (retrieval.advance()) co_await call_.pause();
    std::optional<std::vector<Piece>> ours_of_it = retrieval.take();
    co_await meet(!ours_of_it);
    if (!objected()) std::tie(found, pieces) = std::pair{chosen.checkpoint, std::move(*ours_of_it)};
  }
  search.stop();
}

// The first meeting tells every node that the attempt lends. The ranks' stores wait until the caller's next.
Task Checkpoints::overlay(std::vector<Piece>& pieces) {
  co_await meet();
  overlays_ = true;
  users_.hold_ranks_stores();
  context_.unannounced = 0;
  call_.enter(Phase::draining);
  in_memory_.overlay.start(std::move(pieces));
  while (in_memory_.overlay.advance() && !planted("ranks-leave-before-the-overlay")) co_await call_.pause();
}

}  // namespace fdsm
