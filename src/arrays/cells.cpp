#include "arrays/cells.h"

#include "arrays/connected.h"

namespace fdsm::arrays {
namespace {

constexpr std::size_t pieces_a_batch = 2048;

}  // namespace

Cells::Cells(const Reach& reach, const Premises& premises, const Heading& heading)
    : reach_(reach), cell_bytes_(element_type(premises.array().type)->bytes) {
  const Array& array = premises.array();
  if (heading.state <= Heading::State::plain) {
    holders_.push_back({array.offset, {box_of(array), box_of(array)}});
    return;
  }
  const Tiles tiles{array, heading.cut};
  if (heading.state == Heading::State::staged) staged_ = premises;
  const std::vector<std::uint64_t> berths = premises.berths(tiles.count(), heading.berth_bytes);
  for (std::uint32_t tile = 0; tile < tiles.count(); ++tile) {
    holders_.push_back({staged_ ? heading.staged_at + tile * heading.berth_bytes : berths.at(tile),
                        {tiles.owned(tile), tiles.frame(tile)}});
  }
}

std::vector<Cells::Place> Cells::places() const {
  std::vector<Place> all;
  for (const Holder& holder : holders_) {
    auto& stretches = all.emplace_back(Place{holder.patch}).stretches;
    const std::uint64_t bytes = holder.patch.frame.cells() * cell_bytes_;
    const std::uint64_t stride = staged_ ? page_size : bytes;
    for (std::uint64_t done = 0; done < bytes; done += stride) {
      const std::uint64_t at = staged_ ? staged_->in_spare(holder.offset + done) : holder.offset;
      if (stretches.empty() || stretches.back().first + stretches.back().second != at)
        stretches.emplace_back(at, 0);
      stretches.back().second += std::min(stride, bytes - done);
    }
  }
  return all;
}

void Cells::keep_within(const Box& box) {
  for (Holder& holder : holders_) holder.patch.box = holder.patch.box.within(box);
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
        std::uint64_t at = holder.offset + static_cast<std::uint64_t>(in_frame) + done;
        if (staged_) at = staged_->in_spare(at);
        if (pieces.size() >= pieces_a_batch && pieces.back().in_block / page_size != at / page_size) {
          result = take(pieces);
          pieces.clear();
        }
        const std::size_t bytes = std::min(runs.bytes() - done, page_size - at % page_size);
        pieces.push_back({at, static_cast<std::uint64_t>(in_memory) + done, bytes});
        done += bytes;
      }
    });
  }
  return result ? take(pieces) : result;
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
    return ask_all(reach_.connection, reads, reach_.timeout).map([&](const std::vector<Answer>& answers) {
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

call::Modify Cells::write_of(std::span<const Piece> pieces, const std::byte* from) const {
  const std::uint64_t start = pieces.front().in_block;
  const std::size_t length = pieces.back().in_block + pieces.back().bytes - start;
  const bool masked = pieces.size() > 1;
  Operation write{.kind = masked ? Operation::Kind::masked_write : Operation::Kind::write,
                  .offset = static_cast<std::uint16_t>(start % page_size),
                  .operand = masked ? length : 0,
                  .data = std::vector<std::byte>(length + (masked ? (length + 7) / 8 : 0))};
  for (const Piece& piece : pieces) {
    const std::size_t first = piece.in_block - start;
    std::memcpy(&write.data[first], from + piece.in_memory, piece.bytes);
    for (std::size_t at = first; masked && at < first + piece.bytes; ++at)
      write.data[length + at / 8] |= std::byte{1} << at % 8;
  }
  return {PageId{start / page_size}, std::move(write), reach_.arrangement};
}

std::vector<Cells::Piece> Cells::unwritten(std::span<const Piece> pieces, const Progress& progress) const {
  std::vector<Piece> left;
  for (const Piece& piece : pieces) {
    const auto cells = progress.written.begin() + static_cast<std::ptrdiff_t>(piece.in_memory / cell_bytes_);
    const auto last = cells + static_cast<std::ptrdiff_t>(piece.bytes / cell_bytes_);
    for (auto first = cells, end = cells; (first = std::find(end, last, false)) != last;) {
      end = std::find(first, last, true);
      const std::uint64_t skipped = static_cast<std::uint64_t>(first - cells) * cell_bytes_;
      left.push_back({piece.in_block + skipped, piece.in_memory + skipped,
                      static_cast<std::size_t>(end - first) * cell_bytes_});
    }
  }
  return left;
}

Checked<void> Cells::put(const Box& box, const std::byte* from, Progress& progress) const {
  const bool resumed = progress.begun;
  progress.written.resize(box.cells());
  return in_batches(box, [&](std::span<const Piece> pieces) {
    const std::vector<Piece> left = resumed ? unwritten(pieces, progress) : std::vector<Piece>{};
    if (resumed) pieces = left;
    std::vector<std::span<const Piece>> pages;
    std::vector<Call> writes;
    for (auto first = pieces.begin(); first != pieces.end();) {
      const auto end = std::find_if(first, pieces.end(), [&](const Piece& piece) {
        return piece.in_block / page_size != first->in_block / page_size;
      });
      writes.emplace_back(write_of(pages.emplace_back(first, end), from));
      first = end;
    }
    Checked<void> batch;
    const std::vector<Answer> answers = reach_.connection.call_all(writes, reach_.timeout);
    for (std::size_t index = 0; index < answers.size(); ++index) {
      const Outcome outcome = answers[index].outcome;
      progress.begun = progress.begun || outcome == Outcome::ok || outcome == Outcome::unknown;
      if (outcome != Outcome::ok) {
        if (batch || outcome != Outcome::invalid) batch = refuse(last_error(), raw(outcome));
        continue;
      }
      for (const Piece& piece : pages[index]) {
        const auto cells =
            progress.written.begin() + static_cast<std::ptrdiff_t>(piece.in_memory / cell_bytes_);
        std::fill(cells, cells + static_cast<std::ptrdiff_t>(piece.bytes / cell_bytes_), true);
      }
    }
    return batch;
  });
}

}  // namespace fdsm::arrays
