// Copies any box of a named array, plain or tiled, by explicit reads and writes.
#pragma once

#include "arrays/tiled.h"

namespace fdsm::arrays {

/// An array as it lies at one moment. The timeout is for each few megabytes, unless the call has one.
class Cells {
 public:
  Cells(const Reach& reach, const Premises& premises, const Heading& heading);

  /// The memory holds exactly the box. Cells of it that lie beyond the array and its outer halos are skipped.
  [[nodiscard]] Checked<void> get(const Box& box, std::byte* to) const;
  /// From now on, so are those outside this box.
  void keep_within(const Box& box);
  /// How far a put has come, so that it can go on in another cut and write no cell twice.
  struct Progress {
    std::vector<bool> written;
    bool begun = false;  ///< Some page may have been written.
  };
  /// Each page changes at once. After FDSM_INVALID, no write is in doubt.
  [[nodiscard]] Checked<void> put(const Box& box, const std::byte* from, Progress& progress) const;

  /// Where some of the cells lie: the frame's bytes are those of the stretches, each an offset and a length.
  struct Place {
    Patch patch;
    std::vector<std::pair<std::uint64_t, std::uint64_t>> stretches;
  };
  [[nodiscard]] std::vector<Place> places() const;

 private:
  struct Holder {
    std::uint64_t offset = 0;
    Patch patch;
  };
  /// Lies within one page.
  struct Piece {
    std::uint64_t in_block = 0;
    std::uint64_t in_memory = 0;
    std::size_t bytes = 0;
  };

  /// Hands over the box's pieces, a bounded number at a time, until that fails. A page's come together.
  Checked<void> in_batches(const Box& box,
                           const std::function<Checked<void>(std::span<const Piece>)>& take) const;
  /// Of pieces that lie in one page, in rising order.
  [[nodiscard]] call::Modify write_of(std::span<const Piece> pieces, const std::byte* from) const;
  [[nodiscard]] std::vector<Piece> unwritten(std::span<const Piece> pieces, const Progress& progress) const;

  Reach reach_;
  std::size_t cell_bytes_;
  std::vector<Holder> holders_;
  std::optional<Premises> staged_;  ///< If so, the holders' offsets are in its spare.
};

}  // namespace fdsm::arrays
