#include "arrays/cut.h"

#include <limits>

namespace fdsm::arrays {
namespace {

/// Tries every way to share out the ranks among the free axes.
class Search {
 public:
  Search(const Array& array, const Cut& fixed, std::vector<std::size_t> free)
      : array_(array), cut_(fixed), free_(std::move(free)) {}

  [[nodiscard]] std::optional<Cut> best(std::uint32_t ranks) {
    share(0, ranks);
    return best_;
  }

 private:
  void share(std::size_t next, std::uint32_t ranks) {
    if (next == free_.size()) {
      if (ranks == 1) judge();
      return;
    }
    // The most first, so that a tie goes to the slower axis, whose edges are contiguous.
    for (std::uint32_t parts = ranks; parts > 0; --parts) {
      if (ranks % parts != 0) continue;
      cut_.parts[free_[next]] = parts;
      share(next + 1, ranks / parts);
    }
  }

  void judge() {
    std::uint64_t border = 0;
    for (std::size_t axis = 0; axis < shape_of(array_).size(); ++axis) {
      const std::uint64_t width = std::max(1U, cut_.halo[axis]);
      if (array_.shape[axis] / cut_.parts[axis] < width) return;
      border += (cut_.parts[axis] - 1) * width * (array_.bytes / array_.shape[axis]);
    }
    if (border >= shortest_) return;
    shortest_ = border;
    best_ = cut_;
  }

  const Array& array_;
  Cut cut_;
  std::vector<std::size_t> free_;
  std::uint64_t shortest_ = std::numeric_limits<std::uint64_t>::max();
  std::optional<Cut> best_;
};

std::vector<std::size_t> free_axes(const fdsm_tiling_t& wanted) {
  const std::span parts{wanted.parts, static_cast<std::size_t>(wanted.dimensions)};
  const bool unsaid = std::ranges::all_of(parts, [](std::int32_t count) { return count == 0; });
  std::vector<std::size_t> axes;
  for (std::size_t axis = 0; axis < parts.size(); ++axis) {
    if (unsaid ? wanted.halo[axis] != 0 && axes.size() < 2 : parts[axis] == FDSM_SPLIT) axes.push_back(axis);
  }
  if (unsaid && axes.empty()) axes.push_back(0);
  return axes;
}

}  // namespace

Checked<Cut> choose_cut(const Array& array, const fdsm_tiling_t& wanted, std::uint32_t ranks) {
  const std::string label = label_of(array.name);
  if (array.dimensions == 0) return refuse(label + " needs a dimension to be tiled");
  Cut cut{.corners = (wanted.flags & FDSM_NO_CORNERS) == 0};
  std::uint32_t left = ranks;
  for (std::size_t axis = 0; axis < shape_of(array).size(); ++axis) {
    if (wanted.halo[axis] < 0 || wanted.parts[axis] < FDSM_SPLIT)
      return refuse(label + " cannot have a negative halo or number of parts");
    cut.halo[axis] = static_cast<std::uint32_t>(wanted.halo[axis]);
    cut.periodic[axis] = wanted.periodic[axis] != 0;
    cut.parts[axis] = static_cast<std::uint32_t>(std::max(1, wanted.parts[axis]));
    left = left % cut.parts[axis] == 0 ? left / cut.parts[axis] : 0;
  }
  std::vector<std::size_t> free = free_axes(wanted);
  const std::string all = std::to_string(ranks);
  if (left == 0 || (free.empty() && left != 1))
    return refuse(label + ": the product of its parts must be the number of ranks, " + all);
  if (const auto best = Search{array, cut, std::move(free)}.best(left)) return *best;
  return refuse(label + ", " + form_of(array) + ", cannot be cut into " + all +
                " tiles that each have a cell and are at least as wide as their halos");
}

Direction opposite(Direction direction) {
  for (std::int8_t& step : direction) step = static_cast<std::int8_t>(-step);
  return direction;
}

std::uint32_t Tiles::count() const {
  std::uint32_t product = 1;
  for (std::size_t axis = 0; axis < whole_.dimensions; ++axis) product *= cut_.parts[axis];
  return product;
}

Index Tiles::place_of(std::uint32_t tile) const {
  Index place{};
  for (std::size_t axis = whole_.dimensions; axis-- > 0; tile /= cut_.parts[axis])
    place[axis] = tile % cut_.parts[axis];
  return place;
}

Box Tiles::inner(std::uint32_t tile) const {
  Box box = whole_;
  const Index place = place_of(tile);
  for (std::size_t axis = 0; axis < box.dimensions; ++axis) {
    box.first[axis] = whole_.end[axis] * place[axis] / cut_.parts[axis];
    box.end[axis] = whole_.end[axis] * (place[axis] + 1) / cut_.parts[axis];
  }
  return box;
}

Box Tiles::owned(std::uint32_t tile) const {
  Box box = inner(tile);
  for (std::size_t axis = 0; axis < box.dimensions; ++axis) {
    if (box.first[axis] == 0) box.first[axis] -= cut_.halo[axis];
    if (box.end[axis] == whole_.end[axis]) box.end[axis] += cut_.halo[axis];
  }
  return box;
}

Box Tiles::frame(std::uint32_t tile) const {
  Box box = inner(tile);
  for (std::size_t axis = 0; axis < box.dimensions; ++axis) {
    box.first[axis] -= cut_.halo[axis];
    box.end[axis] += cut_.halo[axis];
  }
  return box;
}

std::uint64_t Tiles::widest(std::size_t axis) const {
  return (static_cast<std::uint64_t>(whole_.end[axis]) + cut_.parts[axis] - 1) / cut_.parts[axis];
}

std::uint64_t Tiles::most_cells() const {
  std::uint64_t cells = 1;
  for (std::size_t axis = 0; axis < whole_.dimensions; ++axis)
    cells *= widest(axis) + std::uint64_t{2} * cut_.halo[axis];
  return cells;
}

std::vector<Direction> Tiles::directions() const {
  std::vector<Direction> all{Direction{}};
  for (std::size_t axis = 0; axis < whole_.dimensions; ++axis) {
    if (cut_.halo[axis] == 0 || (cut_.parts[axis] == 1 && cut_.periodic[axis] == 0)) continue;
    const std::size_t stems = cut_.corners != 0 ? all.size() : 1;
    for (std::size_t stem = 0; stem < stems; ++stem) {
      for (const std::int8_t step : std::array<std::int8_t, 2>{-1, 1}) {
        Direction direction = all[stem];
        direction[axis] = step;
        all.push_back(direction);
      }
    }
  }
  all.erase(all.begin());
  return all;
}

std::optional<std::uint32_t> Tiles::neighbour(std::uint32_t tile, Direction direction) const {
  const Index place = place_of(tile);
  std::int64_t other = 0;
  for (std::size_t axis = 0; axis < whole_.dimensions; ++axis) {
    const std::int64_t parts = cut_.parts[axis];
    const std::int64_t there = place[axis] + direction[axis];
    if ((there < 0 || there == parts) && cut_.periodic[axis] == 0) return std::nullopt;
    other = other * parts + (there + parts) % parts;
  }
  return static_cast<std::uint32_t>(other);
}

// An edge runs on into the halos beyond the array, so that a program's boundary values look the same from
// every tile, however the array is cut.
Box Tiles::edge(std::uint32_t tile, Direction direction) const {
  Box box = inner(tile);
  const Box wider = owned(tile);
  for (std::size_t axis = 0; axis < box.dimensions; ++axis) {
    if (direction[axis] < 0) {
      box.end[axis] = box.first[axis] + cut_.halo[axis];
    } else if (direction[axis] > 0) {
      box.first[axis] = box.end[axis] - cut_.halo[axis];
    } else if (cut_.periodic[axis] == 0) {
      box.first[axis] = wider.first[axis];
      box.end[axis] = wider.end[axis];
    }
  }
  return box;
}

Box Tiles::halo(std::uint32_t tile, Direction direction) const {
  Box box = edge(tile, direction);
  for (std::size_t axis = 0; axis < box.dimensions; ++axis) {
    const std::int64_t shift = std::int64_t{direction[axis]} * cut_.halo[axis];
    box.first[axis] += shift;
    box.end[axis] += shift;
  }
  return box;
}

std::uint64_t Tiles::most_cells_sent(Direction direction) const {
  std::uint64_t cells = 1;
  bool leaves = false;
  for (std::size_t axis = 0; axis < whole_.dimensions; ++axis) {
    const std::uint64_t outer_sides = cut_.periodic[axis] != 0 ? 0 : cut_.parts[axis] == 1 ? 2 : 1;
    cells *= direction[axis] != 0 ? cut_.halo[axis] : widest(axis) + outer_sides * cut_.halo[axis];
    leaves = leaves || (direction[axis] != 0 && cut_.parts[axis] > 1);
  }
  return leaves ? cells : 0;
}

}  // namespace fdsm::arrays
