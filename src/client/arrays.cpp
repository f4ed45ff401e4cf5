// The C API's named arrays.
#include "arrays/cells.h"
#include "arrays/connected.h"
#include "client/handle.h"

namespace {

using namespace fdsm;
using arrays::Array;
using arrays::Checked;
using arrays::Heading;
using arrays::Premises;

arrays::Directory directory_of(fdsm_t* dsm) {
  return arrays::directory_behind(dsm->connection, dsm->timeout());
}

arrays::Reach reach_of(fdsm_t* dsm) { return {dsm->connection, dsm->timeout()}; }

Checked<Premises> premises_of(fdsm_t* dsm, const char* name) {
  if (const int code = check_loaded(dsm); code != FDSM_OK) return arrays::refuse(last_error(), code);
  return directory_of(dsm).list().and_then(
      [&](const std::vector<Array>& all) { return Premises::find(name, all); });
}

/// A tiled array's bytes are not in the order that its shape promises.
Checked<Array> plain(const Premises& premises) {
  if (!premises.tiled()) return premises.array();
  return arrays::refuse(arrays::label_of(premises.array().name) +
                        " is tiled; open a tile of it, or copy its cells with get and put");
}

Checked<Premises> expect(Premises premises, int type, int dimensions) {
  const Array& array = premises.array();
  if (array.type == type && array.dimensions == dimensions) return premises;
  const char* wanted = fdsm_type_name(type);
  return arrays::refuse(arrays::label_of(array.name) + " exists as " + arrays::form_of(array) + ", not as " +
                        (wanted != nullptr ? wanted : "an unknown type") + " in " +
                        std::to_string(dimensions) + " dimensions");
}

int deliver(const Checked<Premises>& premises, fdsm_array_t* out) {
  const Checked<Array> array = premises.and_then(plain);
  if (!array) return report(array.error());
  *out = *array;
  return FDSM_OK;
}

Checked<arrays::Box> box_within(const Array& array, const std::int64_t* first, const std::int64_t* count) {
  arrays::Box box = arrays::box_of(array);
  for (std::size_t axis = 0; axis < box.dimensions; ++axis) {
    if (first[axis] < 0 || count[axis] < 0 || count[axis] > box.end[axis] - first[axis]) {
      return arrays::refuse(arrays::label_of(array.name) + " is " + arrays::form_of(array) + ", so axis " +
                            std::to_string(axis) + " has no " + std::to_string(count[axis]) +
                            " cells from index " + std::to_string(first[axis]));
    }
    box.first[axis] = first[axis];
    box.end[axis] = first[axis] + count[axis];
  }
  return box;
}

/// Runs `copy(premises, heading, box)` if the array has such a box.
int with_box(fdsm_t* dsm, const char* name, int type, int dimensions, const std::int64_t* first,
             const std::int64_t* count, const void* memory, auto copy) {
  return without_exceptions([&]() -> int {
    if (dsm == nullptr || name == nullptr || (dimensions > 0 && (first == nullptr || count == nullptr)))
      return fail(Outcome::invalid, "a box of an array was named with a null pointer");
    const auto premises = premises_of(dsm, name).and_then(
        [&](Premises found) { return expect(std::move(found), type, dimensions); });
    const auto box =
        premises.and_then([&](const Premises& found) { return box_within(found.array(), first, count); });
    if (!box) return report(box.error());
    if (box->cells() == 0) return FDSM_OK;
    if (memory == nullptr) return fail(Outcome::invalid, "the buffer is NULL");
    const Checked<void> copied = premises->read_heading(reach_of(dsm)).and_then([&](const Heading& heading) {
      return copy(*premises, heading, *box);
    });
    return copied ? FDSM_OK : report(copied.error());
  });
}

}  // namespace

int fdsm_array_create(fdsm_t* dsm, const char* name, int type, int dimensions, const uint64_t* shape,
                      fdsm_array_t* out) {
  return without_exceptions([&] {
    if (dsm == nullptr || name == nullptr || out == nullptr || (shape == nullptr && dimensions > 0)) {
      return fail(Outcome::invalid, "fdsm_array_create was given a null pointer");
    }
    if (dimensions < 0) return fail(Outcome::invalid, "an array cannot have fewer than 0 dimensions");
    const auto wanted = arrays::specify(name, type, {shape, static_cast<std::size_t>(dimensions)});
    if (!wanted) return report(wanted.error());
    arrays::Directory directory = directory_of(dsm);
    return deliver(directory.create(*wanted, fdsm_size(dsm)).and_then([&](const Array&) {
      return directory.list().and_then(
          [&](const std::vector<Array>& all) { return Premises::find(name, all); });
    }),
                   out);
  });
}

int fdsm_array_find(fdsm_t* dsm, const char* name, fdsm_array_t* out) {
  return without_exceptions([&] {
    if (dsm == nullptr || name == nullptr || out == nullptr) {
      return fail(Outcome::invalid, "fdsm_array_find was given a null pointer");
    }
    return deliver(premises_of(dsm, name), out);
  });
}

int fdsm_array_expect(fdsm_t* dsm, const char* name, int type, int dimensions, fdsm_array_t* out) {
  return without_exceptions([&] {
    if (dsm == nullptr || name == nullptr || out == nullptr) {
      return fail(Outcome::invalid, "fdsm_array_expect was given a null pointer");
    }
    return deliver(premises_of(dsm, name).and_then(
                       [&](Premises found) { return expect(std::move(found), type, dimensions); }),
                   out);
  });
}

int fdsm_array_list(fdsm_t* dsm, fdsm_array_t* to, size_t capacity, size_t* count) {
  return without_exceptions([&]() -> int {
    if (dsm == nullptr || count == nullptr || (to == nullptr && capacity > 0)) {
      return fail(Outcome::invalid, "fdsm_array_list was given a null pointer");
    }
    const auto all = directory_of(dsm).list();
    if (!all) return report(all.error());
    std::copy_n(all->begin(), std::min(capacity, all->size()), to);
    *count = all->size();
    return FDSM_OK;
  });
}

int fdsm_array_get(fdsm_t* dsm, const char* name, int type, int dimensions, const int64_t* first,
                   const int64_t* count, void* to) {
  return with_box(dsm, name, type, dimensions, first, count, to,
                  [&](const Premises& premises, const Heading& heading, const arrays::Box& box) {
                    return arrays::Cells{reach_of(dsm), premises, heading}.get(box,
                                                                               static_cast<std::byte*>(to));
                  });
}

int fdsm_array_put(fdsm_t* dsm, const char* name, int type, int dimensions, const int64_t* first,
                   const int64_t* count, const void* from) {
  return with_box(dsm, name, type, dimensions, first, count, from,
                  [&](const Premises& premises, const Heading& heading, const arrays::Box& box) {
                    // Its first opening must not take it for zeros.
                    const bool blank = premises.made_tiled() && heading.state == Heading::State::unused;
                    const Checked<void> marked =
                        blank ? premises.write_heading(reach_of(dsm), {Heading::State::plain})
                              : Checked<void>{};
                    return marked.and_then([&] {
                      return arrays::Cells{reach_of(dsm), premises, heading}.put(
                          box, static_cast<const std::byte*>(from));
                    });
                  });
}

const char* fdsm_type_name(int type) {
  const arrays::ElementType* element = arrays::element_type(type);
  return element == nullptr ? nullptr : element->name;
}
