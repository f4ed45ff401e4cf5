#include "arrays/cells.h"

namespace fdsm::arrays {
namespace {

constexpr std::size_t pieces_a_batch = 2048;

}  // namespace

Cells::Cells(const Reach& reach, const Premises& premises, const Heading& heading)
    : reach_(reach), cell_bytes_(element_type(premises.array().type)->bytes) {
  const Array& array = premises.array();
  if (heading.state != Heading::State::tiled) {
    holders_.push_back({array.offset, {box_of(array), box_of(array)}});
    return;
  }
  const Tiles tiles{array, heading.cut};
  for (const std::uint64_t offset : premises.berths(tiles.count(), heading.berth_bytes)) {
    const auto tile = static_cast<std::uint32_t>(holders_.size());
    holders_.push_back({offset, {tiles.owned(tile), tiles.frame(tile)}});
  }
}

Checked<void> Cells::in_batches(const Box& box,
                                const std::function<Checked<void>(std::span<const Piece>)>& take) const {
  Checked<void> result;
  std::vector<Piece> pieces;
  for (const Holder& holder : holders_) {
    const Box shared = box.within(holder.patch.box);
    if (shared.cells() == 0) continue;
    const Runs runs{{shared, holder.patch.frame}, {shared, box}, cell_bytes_};
    runs.for_each([&](std::int64_t in_frame, std::int64_t in_memory) {
      for (std::size_t done = 0; result && done < runs.bytes();) {
        const std::uint64_t at = holder.offset + static_cast<std::uint64_t>(in_frame) + done;
        const std::size_t bytes = std::min(runs.bytes() - done, page_size - at % page_size);
        pieces.push_back({at, static_cast<std::uint64_t>(in_memory) + done, bytes});
        done += bytes;
        if (pieces.size() < pieces_a_batch) continue;
        result = take(pieces);
        pieces.clear();
      }
    });
  }
  return result ? take(pieces) : result;
}

Checked<std::vector<Answer>> Cells::ask_all(std::span<const Call> calls) const {
  std::vector<Answer> answers = reach_.connection.call_all(calls, reach_.timeout);
  for (const Answer& answer : answers) {
    if (answer.outcome != Outcome::ok) return refuse(last_error(), raw(answer.outcome));
  }
  return answers;
}

Checked<void> Cells::get(const Box& box, std::byte* to) const {
  return in_batches(box, [&](std::span<const Piece> pieces) {
    std::vector<Call> reads;
    std::vector<std::size_t> read_of;
    std::optional<PageId> last;
    for (const Piece& piece : pieces) {
      const PageId page{piece.in_block / page_size};
      if (std::exchange(last, page) != page) reads.push_back(reach_.read(page));
      read_of.push_back(reads.size() - 1);
    }
    return ask_all(reads).map([&](const std::vector<Answer>& answers) {
      static constexpr PageBytes zeros{};
      for (std::size_t index = 0; index < pieces.size(); ++index) {
        const Piece& piece = pieces[index];
        const SharedBytes& page = answers[read_of[index]].bytes;
        std::memcpy(to + piece.in_memory, (page ? *page : zeros).data() + piece.in_block % page_size,
                    piece.bytes);
      }
    });
  });
}

Checked<void> Cells::put(const Box& box, const std::byte* from) const {
  return in_batches(box,
                    [&](std::span<const Piece> pieces) {
                      std::vector<Call> writes;
                      for (const Piece& piece : pieces) {
                        const std::byte* first = from + piece.in_memory;
                        writes.emplace_back(
                            call::Modify{PageId{piece.in_block / page_size},
                                         {.offset = static_cast<std::uint16_t>(piece.in_block % page_size),
                                          .data = {first, first + piece.bytes}}});
                      }
                      return ask_all(writes).map([](const auto&) {});
                    })
      .map_error([](Refusal refusal) {
        // Other pieces may have been written.
        if (refusal.code == FDSM_UNAVAILABLE) refusal.code = FDSM_UNKNOWN;
        return refusal;
      });
}

}  // namespace fdsm::arrays
