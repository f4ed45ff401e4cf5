// Rectangular parts of an array, and copying between the memories that hold them.
#pragma once

#include <cstring>
#include <utility>

#include "arrays/array.h"

namespace fdsm::arrays {

/// Signed, because a halo lies before index zero.
using Index = std::array<std::int64_t, FDSM_DIMENSIONS_MAX>;

/// The cells from `first` up to, but not including, `end`. As a frame, it is memory that holds those cells
/// with the last index varying fastest.
struct Box {
  std::size_t dimensions = 0;
  Index first{};
  Index end{};

  [[nodiscard]] std::int64_t extent(std::size_t axis) const { return end[axis] - first[axis]; }

  [[nodiscard]] std::uint64_t cells() const {
    std::uint64_t product = 1;
    for (std::size_t axis = 0; axis < dimensions; ++axis)
      product *= static_cast<std::uint64_t>(std::max<std::int64_t>(0, extent(axis)));
    return product;
  }

  [[nodiscard]] Box within(const Box& other) const {
    Box both = *this;
    for (std::size_t axis = 0; axis < dimensions; ++axis) {
      both.first[axis] = std::max(first[axis], other.first[axis]);
      both.end[axis] = std::min(end[axis], other.end[axis]);
    }
    return both;
  }
};

[[nodiscard]] inline Box box_of(const Array& array) {
  Box box{shape_of(array).size()};
  std::ranges::transform(shape_of(array), box.end.begin(),
                         [](auto n) { return static_cast<std::int64_t>(n); });
  return box;
}

/// A box, and the frame that it lies in.
struct Patch {
  Box box;
  Box frame;
};

/// The stretches of bytes that are contiguous in both of two patches of one shape.
class Runs {
 public:
  Runs(const Patch& from, const Patch& to, std::size_t cell_bytes) : bytes_(cell_bytes) {
    auto from_stride = static_cast<std::int64_t>(cell_bytes);
    std::int64_t to_stride = from_stride;
    for (std::size_t axis = from.box.dimensions; axis-- > 0;) {
      const std::int64_t count = std::max<std::int64_t>(0, from.box.extent(axis));
      from_ += (from.box.first[axis] - from.frame.first[axis]) * from_stride;
      to_ += (to.box.first[axis] - to.frame.first[axis]) * to_stride;
      if (depth_ == 0 && from_stride == to_stride && std::cmp_equal(from_stride, bytes_)) {
        bytes_ *= static_cast<std::size_t>(count);
      } else if (count != 1) {
        loops_[depth_++] = {count, from_stride, to_stride};
      }
      from_stride *= from.frame.extent(axis);
      to_stride *= to.frame.extent(axis);
    }
  }

  /// Of each run.
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  /// Calls `visit(from, to)` with each run's offsets in the two frames, in rising order.
  void for_each(auto&& visit) const {
    if (bytes_ != 0) walk(depth_, from_, to_, visit);
  }

  void copy(const std::byte* from_frame, std::byte* to_frame) const {
    const auto copy_each = [&](auto bytes) {
      for_each(
          [=](std::int64_t from, std::int64_t to) { std::memcpy(to_frame + to, from_frame + from, bytes); });
    };
    // A column's runs are single cells, and a call of memcpy for each would cost more than the copy.
    if (bytes_ == sizeof(double)) return copy_each(std::integral_constant<std::size_t, sizeof(double)>{});
    if (bytes_ == sizeof(float)) return copy_each(std::integral_constant<std::size_t, sizeof(float)>{});
    copy_each(bytes_);
  }

 private:
  struct Loop {
    std::int64_t count = 0;
    std::int64_t from_stride = 0;
    std::int64_t to_stride = 0;
  };

  void walk(std::size_t depth, std::int64_t from, std::int64_t to, auto& visit) const {
    if (depth == 0) return visit(from, to);
    const Loop loop = loops_[depth - 1];
    for (std::int64_t n = 0; n < loop.count; ++n, from += loop.from_stride, to += loop.to_stride)
      depth == 1 ? visit(from, to) : walk(depth - 1, from, to, visit);
  }

  std::size_t bytes_;
  std::int64_t from_ = 0;
  std::int64_t to_ = 0;
  std::size_t depth_ = 0;
  std::array<Loop, FDSM_DIMENSIONS_MAX> loops_{};  ///< The innermost first.
};

}  // namespace fdsm::arrays
