#include "client/arrays/tiles.h"

#include <atomic>

#include "arrays/connected.h"
#include "client/arrays/opening.h"
#include "client/attachment.h"

namespace fdsm {
namespace {

using arrays::Checked;
using arrays::Heading;

/// An exchange's word has the array's number below its own, so that a node can tell one exchange of a
/// process from the next by the value that it waits for.
constexpr int number_bits = 16;
static_assert(arrays::most_arrays < 1U << number_bits);

}  // namespace

Tile::Tile(Attachment& self, std::byte* block, arrays::Premises premises, const arrays::Cut& cut)
    : self_(self),
      block_(block),
      premises_(std::move(premises)),
      tiles_(array(), cut),
      rank_(static_cast<std::uint32_t>(self.place->rank)) {
  const arrays::Berth plan{array(), cut};
  heading_ = {Heading::State::tiled, plan.bytes(), cut};
  const std::vector<std::uint64_t> berths = premises_.berths(tiles_.count(), plan.bytes());
  berth_ = berths.at(rank_);
  set_bytes_ = plan.set_bytes();

  const std::size_t cell_bytes = arrays::element_type(array().type)->bytes;
  const arrays::Box frame = tiles_.frame(rank_);
  for (const arrays::Direction direction : tiles_.directions()) {
    const auto other = tiles_.neighbour(rank_, direction);
    if (!other) continue;
    const arrays::Box halo = tiles_.halo(rank_, direction);
    if (*other == rank_) {
      wrapped_.push_back(
          {{tiles_.edge(rank_, arrays::opposite(direction)), frame}, {halo, frame}, cell_bytes});
      continue;
    }
    const arrays::Box edge = tiles_.edge(rank_, direction);
    const auto& ours = plan.mailbox(direction);
    const auto& theirs = plan.mailbox(arrays::opposite(direction));
    out_.push_back({{{edge, frame}, {edge, edge}, cell_bytes}, berth_ + ours.cells, berth_ + ours.word});
    in_.push_back({{{halo, halo}, {halo, frame}, cell_bytes},
                   berths[*other] + theirs.cells,
                   berths[*other] + theirs.word});
  }
}

Checked<bool> Tile::in_place() const {
  return premises_.read_any_heading({*self_.link}).map([&](const Heading& now) { return now == heading_; });
}

Checked<void> Tile::after_restore() {
  words_cleared_ = sent_ = false;
  exchanges_ = 0;  // Some ranks may have begun one more than others.
  const auto stayed = in_place();
  ARRAYS_TRY(stayed);
  if (!*stayed) ARRAYS_TRY(Opening{self_, array(), cut()}.repeat());
  return {};
}

// A stencil loads each page before it stores to it, and would fault twice on each.
void Tile::fetch_ahead() const {
  (void)fdsm_prefetch(&self_, berth_, tiles_.frame(rank_).cells() * arrays::element_type(array().type)->bytes,
                      1);
}

void Tile::declare_mailboxes() const {
  for (const std::uint64_t set : {std::uint64_t{0}, set_bytes_}) {
    call::Declare round;
    for (const Passage& passage : in_) {
      const std::uint64_t first = (passage.cells + set) / page_size, word = passage.word + set;
      round.mailboxes.push_back(
          {{PageId{first}, word / page_size + 1 - first}, static_cast<std::uint16_t>(word % page_size)});
    }
    (void)self_.link->call(std::move(round), self_.timeout());
  }
}

void Tile::store_word(std::uint64_t offset, std::uint64_t value) const {
  std::atomic_ref{*reinterpret_cast<std::uint64_t*>(block_ + offset)}.store(value, std::memory_order_release);
}

// A neighbour whose word shows exchange n has read our n - 1, so that set of mailboxes is free for n + 1.
int Tile::refresh() {
  // A restore or a load by another process takes no notice of a viewer.
  if (!self_.place->in_job) {
    const auto stayed = in_place();
    if (!stayed) return arrays::report(stayed.error());
    if (!*stayed)
      return fail(Outcome::invalid, "the tile's array has been cut anew; release it and open it again");
  }
  // They may hold an earlier run's numbers, or another cut's cells.
  if (!words_cleared_) {
    fetch_ahead();
    for (const Passage& passage : out_) {
      store_word(passage.word, 0);
      store_word(passage.word + set_bytes_, 0);
    }
    const Call meeting = call::Barrier{purpose_of(Purpose::Kind::tile_refresh, array(), cut())};
    if (const Outcome met = self_.link->call(meeting, self_.timeout()).outcome; met != Outcome::ok)
      return raw(met);
    words_cleared_ = true;
    declare_mailboxes();
  }
  const bool fresh = !std::exchange(sent_, true);
  exchanges_ += fresh ? 1 : 0;
  const std::uint64_t set = exchanges_ % 2 * set_bytes_;
  const std::uint64_t value = exchanges_ << number_bits | premises_.number();
  if (fresh) {
    for (const Passage& passage : out_) {
      passage.runs.copy(memory(), block_ + passage.cells + set);
      store_word(passage.word + set, value);
    }
    for (const arrays::Runs& runs : wrapped_) runs.copy(memory(), memory());
  }
  for (const Passage& passage : in_) {
    const int code = fdsm_wait_at_least(&self_, passage.word + set, value);
    if (code != FDSM_OK) return code == FDSM_UNAVAILABLE ? FDSM_UNKNOWN : code;
  }
  for (const Passage& passage : in_) passage.runs.copy(block_ + passage.cells + set, memory());
  sent_ = false;
  return FDSM_OK;
}

std::uint64_t OpenTiles::add(std::shared_ptr<Tile> tile) {
  const std::lock_guard guard{mutex_};
  const auto earlier = std::ranges::find_if(
      tiles_, [&](const auto& entry) { return arrays::same(entry.second->array(), tile->array()); });
  const bool same = earlier != tiles_.end() && earlier->second->cut() == tile->cut();
  const std::uint64_t id = same ? earlier->first : ++last_id_;
  if (earlier != tiles_.end()) tiles_.erase(earlier);
  tiles_.emplace(id, std::move(tile));
  return id;
}

void OpenTiles::close(NodeLink& link, std::string_view name) {
  const std::lock_guard guard{mutex_};
  std::erase_if(tiles_, [&](const auto& entry) {
    if (arrays::name_of(entry.second->array()) != name) return false;
    viewers_.leave(link, entry.second->number());
    return true;
  });
}

std::shared_ptr<Tile> OpenTiles::find(std::uint64_t id) {
  const std::lock_guard guard{mutex_};
  const auto found = tiles_.find(id);
  return found == tiles_.end() ? nullptr : found->second;
}

int OpenTiles::after_restore(Attachment& self) {
  // The restore is done, and a call that was made again would be another.
  const auto whole = Caller::Whole::to_the_end(*self.link);
  const std::lock_guard guard{mutex_};
  for (const auto& [id, tile] : tiles_) {
    if (const auto moved = tile->after_restore(); !moved) return arrays::report(moved.error());
  }
  return FDSM_OK;
}

}  // namespace fdsm
