#include "arrays/boundaries.h"

#include "arrays/connected.h"

namespace fdsm::arrays {
namespace {

/// By the indices of an array that holds `outer`.
Box relative_to(const Box& outer, Box box) {
  for (std::size_t axis = 0; axis < box.dimensions; ++axis) {
    box.first[axis] -= outer.first[axis];
    box.end[axis] -= outer.first[axis];
  }
  return box;
}

bool covers(const Box& outer, const Box& box) { return box.within(outer).cells() == box.cells(); }

}  // namespace

Boundaries::Boundaries(const Reach& reach, const Premises& premises, std::span<const Array> all)
    : reach_(reach), premises_(premises), cell_bytes_(element_type(premises.array().type)->bytes) {
  const Box inner = box_of(premises.array());
  for (std::size_t face = 0; face < 2 * inner.dimensions; ++face) {
    while (const auto found = Premises::find(next_name(face), all)) {
      Box around = inner;
      for (std::size_t axis = 0; axis < inner.dimensions; ++axis) {
        const auto extent = static_cast<std::int64_t>(found->array().shape[axis]);
        const std::int64_t halo = axis == face / 2 ? extent : (extent - inner.end[axis]) / 2;
        around.first[axis] -= halo;
        around.end[axis] += halo;
      }
      edges_.push_back({face, face_of(around, face), *found});
    }
  }
}

Box Boundaries::whole(const Cut& cut) const {
  Box box = box_of(premises_.array());
  for (std::size_t axis = 0; axis < box.dimensions; ++axis) {
    if (cut.periodic[axis] != 0) continue;
    box.first[axis] -= cut.halo[axis];
    box.end[axis] += cut.halo[axis];
  }
  return box;
}

Box Boundaries::face_of(Box whole, std::size_t face) const {
  const std::size_t axis = face / 2;
  face % 2 == 0 ? whole.end[axis] = 0 : whole.first[axis] = box_of(premises_.array()).end[axis];
  return whole;
}

std::string Boundaries::next_name(std::size_t face) const {
  return std::string{edge_stem} + std::to_string(premises_.array().offset / page_size) + '.' +
         std::to_string(face) + '.' + std::to_string(std::ranges::count(edges_, face, &Edge::face));
}

Checked<std::vector<std::byte>> Boundaries::read(const Cells& cells, const Box& box) const {
  std::vector<std::byte> bytes(box.cells() * cell_bytes_);
  if (!bytes.empty()) ARRAYS_TRY(cells.get(box, bytes.data()));
  return bytes;
}

Checked<void> Boundaries::write(const Edge& edge, const Box& box, std::span<const std::byte> bytes) const {
  if (bytes.empty()) return {};
  Cells::Progress progress;
  return Cells{reach_, edge.premises, {}}.put(relative_to(edge.box, box), bytes.data(), progress);
}

Checked<void> Boundaries::keep(const Heading& before, const Cut& next, const Create& create) {
  // A load has replaced the array, and its halos with it.
  if (before.state <= Heading::State::plain) {
    for (const Edge& edge : edges_)
      ARRAYS_TRY(write(edge, edge.box, std::vector<std::byte>(edge.box.cells() * cell_bytes_)));
    return {};
  }
  const Box had = whole(before.cut);
  const Box stays = whole(next);
  if (covers(stays, had)) return {};
  const Cells cells{reach_, premises_, before};
  for (std::size_t face = 0; face < 2 * had.dimensions; ++face) {
    const Box box = face_of(had, face);
    const auto holds_it = [&](const Edge& edge) { return covers(edge.box, box); };
    if (stays.first[face / 2] <= had.first[face / 2] || std::ranges::any_of(edges_, holds_it)) continue;
    const auto bytes = read(cells, box);
    ARRAYS_TRY(bytes);
    if (std::ranges::all_of(*bytes, [](std::byte one) { return one == std::byte{}; })) continue;
    std::vector<std::uint64_t> shape(box.dimensions);
    for (std::size_t axis = 0; axis < box.dimensions; ++axis) shape[axis] = box.extent(axis);
    const auto made = specify(next_name(face), premises_.array().type, shape).and_then(create);
    ARRAYS_TRY(made);
    edges_.push_back({face, box, *made});
  }
  for (const Edge& edge : edges_) {
    const Box box = edge.box.within(had);
    ARRAYS_TRY(read(cells, box).and_then([&](const auto& bytes) { return write(edge, box, bytes); }));
  }
  return {};
}

Checked<void> Boundaries::get(const Cut& cut, const Box& frame, std::byte* to) const {
  for (const Edge& edge : edges_) {
    const Box box = edge.box.within(frame).within(whole(cut));
    if (box.cells() == 0) continue;
    const auto bytes = read(Cells{reach_, edge.premises, {}}, relative_to(edge.box, box));
    ARRAYS_TRY(bytes);
    // One that was made after the checkpoint that has been restored is all zeros, and must hide no other.
    const Runs runs{{box, box}, {box, frame}, cell_bytes_};
    runs.for_each([&](std::int64_t in_edge, std::int64_t in_frame) {
      for (std::size_t byte = 0; byte < runs.bytes(); ++byte) to[in_frame + byte] |= (*bytes)[in_edge + byte];
    });
  }
  return {};
}

}  // namespace fdsm::arrays
