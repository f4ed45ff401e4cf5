#include "dump/transfer.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <atomic>
#include <cstring>
#include <mutex>
#include <thread>

#include "dump/stock.h"

namespace fdsm::dump {
namespace {

// 8 MiB in flight: enough to keep a link of 2 ms and a disk's group commit busy.
constexpr std::uint64_t piece_bytes = 256 * page_size;
constexpr unsigned pieces_in_flight = 8;

using Bytes = std::span<const std::byte>;

/// One thread's share of an extent at a time.
struct Piece : Extent {
  std::uint64_t skipped = 0;  ///< Bytes of the whole extent before it.
  std::span<std::byte> buffer;

  [[nodiscard]] std::size_t pages() const { return (bytes + page_size - 1) / page_size; }
  [[nodiscard]] PageId page(std::size_t index) const { return PageId{in_block / page_size + index}; }
  [[nodiscard]] std::vector<std::size_t> in_use(const Stock& stock) const {
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < pages(); ++index) {
      if (!stock.blank(page(index))) indices.push_back(index);
    }
    return indices;
  }
  /// The last may be short.
  [[nodiscard]] std::span<std::byte> bytes_of(std::size_t index) const {
    return buffer.subspan(index * page_size, std::min(page_size, bytes - index * page_size));
  }
};

bool all_zeros(Bytes bytes) {
  static constexpr PageBytes zeros{};
  return std::memcmp(bytes.data(), zeros.data(), bytes.size()) == 0;
}

Summary summary_of(const Piece& piece) {
  Summary summary;
  for (std::size_t i = 0; i < piece.pages(); ++i) {
    const Bytes page = piece.bytes_of(i);
    if (all_zeros(page)) continue;
    summary.checksum += XXH3_64bits_withSeed(page.data(), page.size(), piece.skipped / page_size + i);
    summary.used_bytes = piece.skipped + i * page_size + page.size();
  }
  return summary;
}

/// Stops at the first failure.
Result<Summary> for_each_piece(Extent extent, const OnProgress& progress,
                               const std::function<Result<Summary>(const Piece&)>& handle) {
  std::atomic<std::uint64_t> next{0};
  std::mutex mutex;
  Result<Summary> total;
  const auto work = [&] {
    std::vector<std::byte> buffer(piece_bytes);
    for (std::uint64_t at = 0; (at = next.fetch_add(piece_bytes)) < extent.bytes;) {
      const std::uint64_t bytes = std::min(piece_bytes, extent.bytes - at);
      const auto part =
          handle({{extent.in_block + at, extent.in_file + at, bytes}, at, {buffer.data(), bytes}});
      const std::lock_guard lock{mutex};
      if (total && !part) total = part;
      if (!total) return;
      total->checksum += part->checksum;
      total->used_bytes = std::max(total->used_bytes, part->used_bytes);
      progress(bytes);
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(pieces_in_flight);
  for (unsigned i = 0; i < pieces_in_flight; ++i) threads.emplace_back(work);
  threads.clear();
  return total;
}

Result<std::vector<Answer>> ask(Cluster cluster, const Piece& piece, const std::vector<Call>& calls) {
  if (calls.empty()) return {};
  auto answers = cluster.connection.call_all(calls, cluster.timeout);
  if (std::ranges::any_of(answers, [](const Answer& answer) { return answer.outcome != Outcome::ok; })) {
    return fail(out_of_reach(piece));
  }
  return answers;
}

Result<std::vector<Answer>> read_pages(Cluster cluster, const Piece& piece,
                                       std::span<const std::size_t> indices) {
  std::vector<Call> reads;
  for (const std::size_t index : indices) reads.push_back(cluster.read(piece.page(index)));
  return ask(cluster, piece, reads);
}

/// Takes the pages at the other indices for zeros.
Result<> fetch(Cluster cluster, const Piece& piece, std::span<const std::size_t> indices) {
  const auto answers = read_pages(cluster, piece, indices);
  FDSM_TRY(answers);
  std::ranges::fill(piece.buffer, std::byte{});
  for (std::size_t i = 0; i < indices.size(); ++i) {
    const auto to = piece.bytes_of(indices[i]);
    if (const SharedBytes& page = (*answers)[i].bytes) std::memcpy(to.data(), page->data(), to.size());
  }
  return {};
}

Result<> write_around_holes(const OutputFile& file, const Piece& piece) {
  for (std::size_t first = 0, end = 0; first < piece.pages(); first = end + 1) {
    std::size_t bytes = 0;
    for (end = first; end < piece.pages() && !all_zeros(piece.bytes_of(end)); ++end) {
      bytes += piece.bytes_of(end).size();
    }
    FDSM_TRY(file.write(piece.in_file + first * page_size, piece.buffer.subspan(first * page_size, bytes)));
  }
  return {};
}

Result<Summary> store(Cluster cluster, const Piece& piece, const Stock& stock) {
  // Pages that should be zeros are read first, and written only if they are not.
  std::vector<std::size_t> doubtful = piece.in_use(stock);
  std::erase_if(doubtful, [&](std::size_t index) { return !all_zeros(piece.bytes_of(index)); });
  const auto answers = read_pages(cluster, piece, doubtful);
  FDSM_TRY(answers);

  std::vector<Call> writes;
  const auto write = [&](std::size_t index) {
    const Bytes bytes = piece.bytes_of(index);
    writes.emplace_back(call::Modify{piece.page(index), {.data = {bytes.begin(), bytes.end()}}});
  };
  for (std::size_t i = 0; i < doubtful.size(); ++i) {
    if (const SharedBytes& held = (*answers)[i].bytes; held && !all_zeros(*held)) write(doubtful[i]);
  }
  for (std::size_t index = 0; index < piece.pages(); ++index) {
    if (!all_zeros(piece.bytes_of(index))) write(index);
  }
  FDSM_TRY(ask(cluster, piece, writes));
  return summary_of(piece);
}

/// `fill` returns false for a piece of zeros, and need not touch its buffer then.
Result<Summary> overwrite(Cluster to, Extent extent, const OnProgress& progress,
                          const std::function<Result<bool>(const Piece&)>& fill) {
  const auto stock = Stock::take(to, extent);
  FDSM_TRY(stock);
  return for_each_piece(extent, progress, [&](const Piece& piece) -> Result<Summary> {
    const auto filled = fill(piece);
    FDSM_TRY(filled);
    if (!*filled && piece.in_use(*stock).empty()) return {};
    if (!*filled) std::ranges::fill(piece.buffer, std::byte{});
    return store(to, piece, *stock);
  });
}

}  // namespace

Error out_of_reach(Extent extent) {
  return {fmt::format("bytes {} to {} of the block: {}", extent.in_block, extent.in_block + extent.bytes,
                      last_error())};
}

Result<Summary> copy_out(Cluster from, const OutputFile& to, Extent extent, const OnProgress& progress) {
  const auto stock = Stock::take(from, extent);
  FDSM_TRY(stock);
  return for_each_piece(extent, progress, [&](const Piece& piece) -> Result<Summary> {
    const std::vector<std::size_t> used = piece.in_use(*stock);
    if (used.empty()) return {};
    FDSM_TRY(fetch(from, piece, used));
    FDSM_TRY(write_around_holes(to, piece));
    return summary_of(piece);
  });
}

Result<Summary> copy_in(const InputFile& from, Cluster to, Extent extent, const OnProgress& progress) {
  return overwrite(to, extent, progress, [&](const Piece& piece) -> Result<bool> {
    if (from.is_hole(piece.in_file, piece.bytes)) return false;
    return from.read(piece.in_file, piece.buffer).map([] { return true; });
  });
}

Result<Summary> copy_in(const Source& from, Cluster to, Extent extent, const OnProgress& progress) {
  return overwrite(to, extent, progress, [&](const Piece& piece) {
    from(piece.skipped, piece.buffer);
    return true;
  });
}

Result<> fill_with_zeros(Cluster cluster, Extent extent, const OnProgress& progress) {
  return overwrite(cluster, extent, progress, [](const Piece&) { return false; }).map([](Summary) {});
}

Result<Summary> summarise(const InputFile& file, Extent extent, const OnProgress& progress) {
  return for_each_piece(extent, progress, [&](const Piece& piece) -> Result<Summary> {
    if (file.is_hole(piece.in_file, piece.bytes)) return {};
    FDSM_TRY(file.read(piece.in_file, piece.buffer));
    return summary_of(piece);
  });
}

Result<Summary> summarise(const Source& source, Extent extent, const OnProgress& progress) {
  return for_each_piece(extent, progress, [&](const Piece& piece) {
    source(piece.skipped, piece.buffer);
    return summary_of(piece);
  });
}

}  // namespace fdsm::dump
