#include "client/arrays/tiles.h"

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
/// A count above this is taken for another cut's cells, and begins again before it could wrap.
constexpr std::uint64_t highest_start = std::uint64_t{1} << 40;
/// In the next exchange's word, it tells the rank's older openings of a new one. No wait ends on it.
constexpr std::uint64_t opened_anew = (1U << number_bits) - 1;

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
  if (tiles_.count() > 1 && recall(Memo::met_after, 0) != 0 && !out_.empty())
    word(out_.front(), last_exchange() + 1) = opened_anew;
}

Checked<bool> Tile::in_place() const {
  return premises_.read_any_heading({*self_.link}).map([&](const Heading& now) { return now == heading_; });
}

Checked<void> Tile::after_restore() {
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

std::atomic_ref<std::uint64_t> Tile::word(const Passage& passage, std::uint64_t exchange) const {
  return std::atomic_ref{
      *reinterpret_cast<std::uint64_t*>(block_ + passage.word + exchange % 2 * set_bytes_)};
}

std::uint64_t Tile::value_of(std::uint64_t exchange) const { return exchange << number_bits | number(); }

std::uint64_t Tile::last_exchange() const {
  std::uint64_t last = 0;
  for (std::uint64_t set = 0; set < 2 && !out_.empty(); ++set) {
    const std::uint64_t value = word(out_.front(), set).load(std::memory_order_relaxed);
    if (value == value_of(value >> number_bits)) last = std::max(last, value >> number_bits);
  }
  return last;
}

Checked<void> Tile::meet_if_due() {
  const Arrangement arrangement = self_.link->channel().arrangement;
  const std::uint64_t now = std::uint64_t{arrangement.restores} + 1;
  const bool is_first = met_after_ != now;
  const bool may_be_due = is_first || recuts_ != arrangement.recuts || out_.empty() ||
                          word(out_.front(), last_exchange() + 1) == opened_anew;
  if (is_first) fetch_ahead();
  if (may_be_due && tiles_.count() > 1 && recall(Memo::met_after) != now) {
    ARRAYS_TRY(agree_on_count());
    recall(Memo::met_after, now);
  }
  met_after_ = now;
  recuts_ = arrangement.recuts;
  if (is_first) declare_mailboxes();
  return {};
}

// The words may hold another cut's cells, or the counts of a run that ended in the middle of an exchange.
// They are changed only once all ranks have come, since one may still be waiting for the last.
Checked<void> Tile::agree_on_count() const {
  Purpose meeting = purpose_of(Purpose::Kind::tile_refresh, array(), cut());
  ARRAYS_TRY(arrays::ask(*self_.link, call::Barrier{meeting}, {}));
  if (out_.empty()) return {};
  const auto whole = Caller::Whole::to_the_end(*self_.link);
  const std::uint64_t own = last_exchange();
  const auto last = reduce_over_ranks(self_, Reduction::max, own < highest_start ? own : 0);
  ARRAYS_TRY(last);
  for (const Passage& passage : out_) {
    word(passage, *last + 1) = 0;
    word(passage, *last) = value_of(*last);
  }
  recall(Memo::open_exchange, 0);
  ++meeting.part;
  return arrays::ask(*self_.link, call::Barrier{meeting}, {}).map([](const Answer&) {});
}

std::uint64_t Tile::recall(Memo memo, std::optional<std::uint64_t> replacement) const {
  // It fails only if the node is lost or has fenced the process, which ends a rank.
  const auto whole = Caller::Whole::to_the_end(*self_.link);
  return self_.link
      ->call(call::OpenRefresh{static_cast<std::uint32_t>(2 * number() + raw(memo)), replacement.has_value(),
                               replacement.value_or(0)})
      .value;
}

// A neighbour whose word shows exchange n has read our n - 1, so that set of mailboxes is free for n + 1.
void Tile::send(std::uint64_t exchange) const {
  for (const Passage& passage : out_) {
    passage.runs.copy(memory(), block_ + passage.cells + exchange % 2 * set_bytes_);
    word(passage, exchange).store(value_of(exchange), std::memory_order_release);
  }
  for (const arrays::Runs& runs : wrapped_) runs.copy(memory(), memory());
}

int Tile::receive(std::uint64_t exchange) const {
  const std::uint64_t set = exchange % 2 * set_bytes_;
  for (const Passage& passage : in_) {
    const int code = fdsm_wait_at_least(&self_, passage.word + set, value_of(exchange));
    if (code != FDSM_OK) return code == FDSM_UNAVAILABLE ? FDSM_UNKNOWN : code;
  }
  if (std::ranges::any_of(
          in_, [&](const Passage& passage) { return word(passage, exchange) != value_of(exchange); })) {
    return fail(Outcome::invalid,
                "a neighbour's mailbox of " + arrays::label_of(array().name) +
                    " does not hold this refresh's cells; every rank must open the tile again");
  }
  for (const Passage& passage : in_) passage.runs.copy(block_ + passage.cells + set, memory());
  return FDSM_OK;
}

int Tile::refresh() {
  // A restore or a load by another process takes no notice of a viewer.
  if (!self_.place->in_job) {
    const auto stayed = in_place();
    if (!stayed) return arrays::report(stayed.error());
    if (!*stayed)
      return fail(Outcome::invalid, "the tile's array has been cut anew; release it and open it again");
  }
  if (const auto met = meet_if_due(); !met) return arrays::report(met.error());
  std::uint64_t exchange = last_exchange();
  const bool goes_on = exchange != 0 && finished_ != exchange && recall(Memo::open_exchange) == exchange;
  if (!goes_on) send(++exchange);
  const int code = receive(exchange);
  finished_ = code == FDSM_OK ? std::optional{exchange} : std::nullopt;
  if (goes_on == finished_.has_value()) recall(Memo::open_exchange, finished_ ? 0 : exchange);
  return code;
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
  int last_failure = FDSM_OK;
  for (const auto& [id, tile] : tiles_) {
    if (const auto moved = tile->after_restore(); !moved) last_failure = arrays::report(moved.error());
  }
  return last_failure;
}

}  // namespace fdsm
