#include "client/interpose/mpi_types.h"

#include "client/mapped_range.h"

namespace fdsm {
namespace {

/// How many arguments of each kind a datatype was made from.
struct Envelope {
  int ints = 0;
  int places = 0;
  int types = 0;
  int combiner = 0;

  Envelope(const MpiLibrary& mpi, std::uintptr_t type) {
    mpi.type_envelope({type, word(&ints), word(&places), word(&types), word(&combiner)});
  }
};

}  // namespace

TypeShape::TypeShape(const MpiLibrary& mpi, std::uintptr_t type) {
  mpi.type_size({type, word(&size)});
  mpi.type_extent({type, word(&first), word(&stride)});
  mpi.type_true_extent({type, word(&first), word(&span)});
}

bool is_predefined(const MpiLibrary& mpi, std::uintptr_t type) { return Envelope{mpi, type}.types == 0; }

bool may_touch_block(const MpiLibrary& mpi, std::uintptr_t address, std::int64_t count, std::uintptr_t type) {
  const TypeShape shape{mpi, type};
  if (count <= 0 || shape.size == 0 ||
      !overlaps_block(address + as_word(shape.low(count)), as_word(shape.high(count) - shape.low(count))))
    return false;
  const Envelope made{mpi, type};
  const MpiInterface::Combiners& combiners = mpi.interface->combiners;
  const bool is_listed = made.combiner == combiners.structure || made.combiner == combiners.hindexed;
  const bool is_even = made.combiner == combiners.hindexed_block;
  // A duplicate or a resized type has the bytes of its one part.
  const bool is_same = made.types == 1 && made.ints == 0;
  if (count != 1 || !(is_listed || is_even || is_same)) return true;

  std::vector<int> counts(as_word(made.ints) + 1);
  std::vector<std::int64_t> offsets(as_word(made.places) + 1);
  std::vector<std::uintptr_t> handles(as_word(made.types));
  mpi.type_contents({type, as_word(made.ints), as_word(made.places), as_word(made.types), word(counts.data()),
                     word(offsets.data()), word(handles.data())});
  const auto inner = [&](std::size_t part) {
    return mpi.interface->handle(word(handles.data()), made.types == 1 ? 0 : part);
  };
  bool touches = is_same && may_touch_block(mpi, address, 1, inner(0));
  for (std::size_t part = 0; !is_same && !touches && part < as_word(made.places); ++part) {
    touches =
        may_touch_block(mpi, address + as_word(offsets[part]), counts[is_even ? 1 : part + 1], inner(part));
  }
  for (std::size_t part = 0; part < handles.size(); ++part) {
    if (std::uintptr_t own = inner(part); !is_predefined(mpi, own)) mpi.type_free({word(&own)});
  }
  return touches;
}

}  // namespace fdsm
