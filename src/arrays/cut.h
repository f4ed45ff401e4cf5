// How a tiled array is cut into one tile for each rank, and which cells the tiles pass to each other.
#pragma once

#include <optional>
#include <vector>

#include "arrays/box.h"

namespace fdsm::arrays {

/// Stored in the block as it is. Tiles are numbered like cells, with the last axis fastest.
struct Cut {
  std::array<std::uint32_t, FDSM_DIMENSIONS_MAX> parts{};
  std::array<std::uint32_t, FDSM_DIMENSIONS_MAX> halo{};
  std::array<std::uint8_t, FDSM_DIMENSIONS_MAX> periodic{};
  std::uint8_t corners = 1;
  bool operator==(const Cut&) const = default;
};

/// `wanted` is in C order, and `array` has its shape. Where it leaves a choice, takes the shortest borders.
[[nodiscard]] Checked<Cut> choose_cut(const Array& array, const fdsm_tiling_t& wanted, std::uint32_t ranks);

/// From a tile to one that it touches: -1, 0 or 1 along each axis.
using Direction = std::array<std::int8_t, FDSM_DIMENSIONS_MAX>;
[[nodiscard]] Direction opposite(Direction direction);

class Tiles {
 public:
  Tiles(const Array& array, const Cut& cut) : whole_(box_of(array)), cut_(cut) {}

  [[nodiscard]] std::uint32_t count() const;
  /// The array's own cells that the tile has.
  [[nodiscard]] Box inner(std::uint32_t tile) const;
  /// With its halos beyond the array's edges, which mirror no other tile's cells there.
  [[nodiscard]] Box owned(std::uint32_t tile) const;
  /// With all its halos.
  [[nodiscard]] Box frame(std::uint32_t tile) const;
  [[nodiscard]] std::uint64_t most_cells() const;

  /// Those in which any tile has a neighbour, which may be itself.
  [[nodiscard]] std::vector<Direction> directions() const;
  [[nodiscard]] std::optional<std::uint32_t> neighbour(std::uint32_t tile, Direction direction) const;
  /// The tile's cells that its neighbour in that direction mirrors.
  [[nodiscard]] Box edge(std::uint32_t tile, Direction direction) const;
  /// The tile's halo on that side.
  [[nodiscard]] Box halo(std::uint32_t tile, Direction direction) const;
  /// Of any tile's edge in that direction. Zero if tiles are their own neighbours there.
  [[nodiscard]] std::uint64_t most_cells_sent(Direction direction) const;

 private:
  [[nodiscard]] Index place_of(std::uint32_t tile) const;
  [[nodiscard]] std::uint64_t widest(std::size_t axis) const;

  Box whole_;
  Cut cut_;
};

}  // namespace fdsm::arrays
