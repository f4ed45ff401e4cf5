#include "dump/tiled.h"

#include "arrays/cells.h"

namespace fdsm::dump {
namespace {

constexpr std::uint64_t most_slab_bytes = std::uint64_t{32} << 20;

/// The largest box that starts at that cell and is contiguous in the whole array, within a limit.
arrays::Box slab_from(const arrays::Box& whole, std::uint64_t cell, std::uint64_t most_cells) {
  arrays::Box slab = whole;
  auto rest = static_cast<std::int64_t>(cell);
  auto room = static_cast<std::int64_t>(most_cells);
  for (std::size_t axis = whole.dimensions; axis-- > 0;) {
    slab.first[axis] = rest % whole.end[axis];
    rest /= whole.end[axis];
    slab.end[axis] = std::min(whole.end[axis], slab.first[axis] + room);
    room = slab.extent(axis) == whole.end[axis] ? room / whole.end[axis] : 1;
  }
  return slab;
}

}  // namespace

Result<> copy_out(Cluster from, const arrays::Premises& premises, const OutputFile& to, std::uint64_t in_file,
                  const OnProgress& progress) {
  const auto heading = premises.read_heading(from);
  if (!heading) return fail(heading.error().cause);
  const arrays::Cells cells{from, premises, *heading};
  const arrays::Box whole = arrays::box_of(premises.array());
  const std::uint64_t cell_bytes = arrays::element_type(premises.array().type)->bytes;
  std::vector<std::byte> bytes;
  for (std::uint64_t done = 0; done < premises.array().bytes; done += bytes.size()) {
    const arrays::Box slab = slab_from(whole, done / cell_bytes, most_slab_bytes / cell_bytes);
    bytes.resize(slab.cells() * cell_bytes);
    if (const auto got = cells.get(slab, bytes.data()); !got)
      return fail(arrays::label_of(premises.array().name) + ": " + got.error().cause);
    FDSM_TRY(to.write(in_file + done, bytes));
    progress(bytes.size());
  }
  return {};
}

}  // namespace fdsm::dump
