// Keeps the boundary values for which a tiled array's present cut has no place, until a later cut has one.
//
// They lie in plain arrays named #edgeN.F.K. N is the array's first page, F is twice an axis, plus one for
// its upper end, and K counts from zero. Each holds that face of the array's outer halos, as some cut had
// them. They may overlap, and then agree in every cell that the present cut lacks.
#pragma once

#include "arrays/cells.h"

namespace fdsm::arrays {

class Boundaries {
 public:
  using Create = std::function<Checked<Premises>(const Array& wanted)>;

  /// `all` is the directory.
  Boundaries(const Reach& reach, const Premises& premises, std::span<const Array> all);

  /// For one process, before the cells move. It adds arrays only for values other than zero.
  [[nodiscard]] Checked<void> keep(const Heading& before, const Cut& next, const Create& create);
  /// Fills in those that lie in the frame of one of the cut's tiles, which must be zeros.
  [[nodiscard]] Checked<void> get(const Cut& cut, const Box& frame, std::byte* to) const;

 private:
  struct Edge {
    std::size_t face = 0;
    Box box;  ///< By the tiled array's indices.
    Premises premises;
  };

  /// The array with its outer halos, but for those that wrap around.
  [[nodiscard]] Box whole(const Cut& cut) const;
  [[nodiscard]] Box face_of(Box whole, std::size_t face) const;
  [[nodiscard]] std::string next_name(std::size_t face) const;
  [[nodiscard]] Checked<std::vector<std::byte>> read(const Cells& cells, const Box& box) const;
  [[nodiscard]] Checked<void> write(const Edge& edge, const Box& box, std::span<const std::byte> bytes) const;

  Reach reach_;
  const Premises& premises_;
  std::size_t cell_bytes_;
  std::vector<Edge> edges_;
};

}  // namespace fdsm::arrays
