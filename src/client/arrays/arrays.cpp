// The C API's named arrays.
#include "arrays/cells.h"
#include "arrays/connected.h"
#include "client/arrays/creation.h"
#include "client/arrays/location.h"
#include "client/attachment.h"
#include "client/mapped_range.h"

namespace {

using namespace fdsm;
using arrays::Array;
using arrays::Checked;
using arrays::Heading;
using arrays::Premises;
using arrays::Stamp;

Checked<std::vector<Array>> names_of(Attachment& self) {
  return list_between_loads(*self.link, self.place->in_job);
}

Checked<Premises> premises_of(Attachment& self, const char* name) {
  return names_of(self).and_then([&](const std::vector<Array>& all) { return Premises::find(name, all); });
}

/// The first opening of an array that was made for tiles must not take it for zeros any more.
Checked<void> begin_plain_use(NodeLink& link, const Location& location) {
  const auto& [premises, heading, stamp] = location;
  if (!heading || !premises.made_tiled() || heading->state != Heading::State::unused) return {};
  return premises.write_heading({.connection = link, .arrangement = stamp.arrangement},
                                {Heading::State::plain});
}

Checked<Array> plain(Attachment& self, const Array& array) {
  const auto location = locate(*self.link, arrays::name_of(array), self.place->in_job);
  ARRAYS_TRY(location);
  ARRAYS_TRY(begin_plain_use(*self.link, *location));
  auto in_order = location->premises.check_plain({*self.link});
  if (!in_order && in_order.error().code == FDSM_INVALID && location->stamp.block == Block::held &&
      location->stamp.job != Stamp::Job::restored)
    in_order.error().cause +=
        ". If an unfinished job has tiled it since its checkpoint, restore first, or use `fdsm dump "
        "--restore`";
  ARRAYS_TRY(in_order);
  ARRAYS_TRY(self.views.add(Views::View::plain(*location)));
  return array;
}

Checked<Premises> expect(Premises premises, int type, int dimensions) {
  const Array& array = premises.array();
  if (array.type == type && array.dimensions == dimensions) return premises;
  const char* wanted = fdsm_type_name(type);
  return arrays::refuse(arrays::label_of(array.name) + " exists as " + arrays::form_of(array) + ", not as " +
                        (wanted != nullptr ? wanted : "an unknown type") + " in " +
                        std::to_string(dimensions) + " dimensions");
}

int deliver(Attachment& self, const Checked<Premises>& premises, fdsm_array_t* out) {
  const Checked<Array> array =
      premises.and_then([&](const Premises& found) { return plain(self, found.array()); });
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

/// A box as the program names it.
struct Wish {
  const char* name;
  int type;
  int dimensions;
  const std::int64_t* first;
  const std::int64_t* count;
  const void* memory;
};

Checked<void> check_pointers(const Wish& wish) {
  if (wish.name == nullptr || (wish.dimensions > 0 && (wish.first == nullptr || wish.count == nullptr)))
    return arrays::refuse("a box of an array was named with a null pointer");
  return {};
}

Checked<arrays::Box> box_of(const Wish& wish, const Premises& premises) {
  ARRAYS_TRY(expect(premises, wish.type, wish.dimensions));
  auto box = box_within(premises.array(), wish.first, wish.count);
  if (box && box->cells() != 0 && wish.memory == nullptr) return arrays::refuse("the buffer is NULL");
  return box;
}

/// Takes the place of a buffer that lies in the array itself, whose cells would change while they are copied.
using Aside = std::vector<std::byte>;

/// Zero if the buffer lies elsewhere.
std::size_t bytes_aside(const Wish& wish, const Premises& premises, const arrays::Box& box) {
  const std::size_t bytes = box.cells() * arrays::element_type(wish.type)->bytes;
  const auto [first, end] = premises.bounds();
  return overlaps_offsets(wish.memory, bytes, first, end) ? bytes : 0;
}

/// It takes no lock unless the cells are on the move, so a reader that is paused holds up nobody.
Checked<void> get(Attachment& self, const Wish& wish, std::byte* to, Aside& aside) {
  ARRAYS_TRY(check_pointers(wish));
  const arrays::Reach reach{*self.link};
  for (;;) {
    const auto before = Stamp::read(reach);
    ARRAYS_TRY(before);
    const auto premises = premises_of(self, wish.name);
    ARRAYS_TRY(premises);
    const auto box = box_of(wish, *premises);
    ARRAYS_TRY(box);
    if (box->cells() == 0) return {};
    const auto waited = self.place->in_job ? false : waited_for_restore(*premises, *before);
    ARRAYS_TRY(waited);
    if (*waited) continue;

    const auto heading = premises->read_heading(reach);
    if (heading) {
      aside.resize(bytes_aside(wish, *premises, *box));
      ARRAYS_TRY(arrays::Cells{reach, *premises, *heading}.get(*box, aside.empty() ? to : aside.data()));
    } else {
      if (heading.error().code != FDSM_INVALID) return tl::unexpected{heading.error()};
      ARRAYS_TRY(waited_for_opening(*self.link, *premises, *before));
    }
    const auto after = Stamp::read(reach);
    ARRAYS_TRY(after);
    if (after->same_cuts(*before)) return heading.map([](const Heading&) {});
    // Most restores bring back the same cut.
    if (heading && after->headings == before->headings && !(after->restoring && premises->tiled())) {
      const auto now = premises->read_any_heading(reach);
      ARRAYS_TRY(now);
      if (*now == *heading) return {};
    }
  }
}

Checked<void> put_at(NodeLink& link, const Location& location, const Wish& wish, Aside& aside,
                     arrays::Cells::Progress& progress) {
  const auto& [premises, heading, stamp] = location;
  const auto box = box_of(wish, premises);
  ARRAYS_TRY(box);
  if (box->cells() == 0) return {};
  // Its writes might wait until the block is open again.
  if (stamp.replacing()) return arrays::refuse(std::string{why_not(BlockUse::write, stamp.block)});
  ARRAYS_TRY(heading);
  const arrays::Reach reach{.connection = link, .arrangement = stamp.arrangement};
  ARRAYS_TRY(begin_plain_use(link, location));
  const auto* const from = static_cast<const std::byte*>(wish.memory);
  if (aside.empty()) aside.assign(from, from + bytes_aside(wish, premises, *box));
  return arrays::Cells{reach, premises, *heading}.put(*box, aside.empty() ? from : aside.data(), progress);
}

/// It takes no lock. The node refuses the writes that come after the cells may have moved, and they are made
/// again where the cells lie then.
Checked<void> put(Attachment& self, const Wish& wish, arrays::Cells::Progress& progress) {
  ARRAYS_TRY(check_pointers(wish));
  if (const int code = check_loaded(self); code != FDSM_OK) return arrays::refuse(last_error(), code);
  std::uint32_t last_restore = 0;
  for (Aside aside;;) {
    const auto location = locate(*self.link, wish.name, self.place->in_job);
    ARRAYS_TRY(location);
    const std::uint32_t restore = location->stamp.arrangement.restores;
    if (std::exchange(last_restore, restore) != restore && progress.begun)
      return arrays::refuse("a restore has overtaken this put, and may have undone a part");
    auto done = put_at(*self.link, *location, wish, aside, progress);
    if (done || done.error().code != FDSM_INVALID) return done;
    const auto now = Stamp::read({*self.link});
    ARRAYS_TRY(now);
    if (now->arrangement == location->stamp.arrangement) return done;
  }
}

int code_of(const Checked<void>& done) { return done ? FDSM_OK : report(done.error()); }

}  // namespace

int fdsm_array_create(fdsm_t* dsm, const char* name, int type, int dimensions, const uint64_t* shape,
                      fdsm_array_t* out) {
  return as_one_call(dsm, [&](Attachment& self) {
    if (name == nullptr || out == nullptr || (shape == nullptr && dimensions > 0))
      return given_null("fdsm_array_create");
    if (dimensions < 0) return fail(Outcome::invalid, "an array cannot have fewer than 0 dimensions");
    const auto wanted = arrays::specify(name, type, {shape, static_cast<std::size_t>(dimensions)});
    if (!wanted) return report(wanted.error());
    if (self.place->loads_copy) {
      const auto made = arrays::directory_behind(*self.link).create(*wanted, fdsm_size(dsm));
      if (made) *out = *made;
      return made ? int{FDSM_OK} : report(made.error());
    }
    if (const auto free = arrays::check_unreserved(name); !free) return report(free.error());
    const auto create = [&](arrays::Directory& directory) -> Checked<Premises> {
      ARRAYS_TRY(directory.create(*wanted, fdsm_size(dsm)));
      return directory.list().and_then(
          [&](const std::vector<Array>& all) { return Premises::find(name, all); });
    };
    return deliver(self, create_between_loads(*self.link, self.place->in_job, create), out);
  });
}

int fdsm_array_find(fdsm_t* dsm, const char* name, fdsm_array_t* out) {
  return as_one_call(dsm, [&](Attachment& self) {
    if (name == nullptr || out == nullptr) return given_null("fdsm_array_find");
    return deliver(self, premises_of(self, name), out);
  });
}

int fdsm_array_expect(fdsm_t* dsm, const char* name, int type, int dimensions, fdsm_array_t* out) {
  return as_one_call(dsm, [&](Attachment& self) {
    if (name == nullptr || out == nullptr) return given_null("fdsm_array_expect");
    const auto as_expected = [&](Premises found) { return expect(std::move(found), type, dimensions); };
    return deliver(self, premises_of(self, name).and_then(as_expected), out);
  });
}

int fdsm_array_release(fdsm_t* dsm, const char* name) {
  return as_one_call(dsm, [&](Attachment& self) -> int {
    if (name == nullptr) return given_null("fdsm_array_release");
    if (self.link->inherited()) return raw(Caller{*self.link, Timeout{}}.standing());
    self.tiles.close(*self.link, name);
    self.views.remove(name);
    return FDSM_OK;
  });
}

int fdsm_array_list(fdsm_t* dsm, fdsm_array_t* to, size_t capacity, size_t* count) {
  return as_one_call(dsm, [&](Attachment& self) -> int {
    if (count == nullptr || (to == nullptr && capacity > 0)) return given_null("fdsm_array_list");
    auto all = names_of(self);
    if (!all) return report(all.error());
    std::erase_if(*all, arrays::in_reserve);
    std::copy_n(all->begin(), std::min(capacity, all->size()), to);
    *count = all->size();
    return FDSM_OK;
  });
}

int fdsm_array_get(fdsm_t* dsm, const char* name, int type, int dimensions, const int64_t* first,
                   const int64_t* count, void* to) {
  return as_one_call(dsm, [&](Attachment& self) {
    auto* const buffer = static_cast<std::byte*>(to);
    Aside aside;
    const auto done = get(self, {name, type, dimensions, first, count, to}, buffer, aside);
    if (done) std::ranges::copy(aside, buffer);
    return code_of(done);
  });
}

int fdsm_array_put(fdsm_t* dsm, const char* name, int type, int dimensions, const int64_t* first,
                   const int64_t* count, const void* from) {
  return as_one_call(dsm, [&](Attachment& self) {
    arrays::Cells::Progress progress;
    const auto done = put(self, {name, type, dimensions, first, count, from}, progress);
    // As a write of nothing does.
    if (done && !progress.begun) return fdsm_sync(dsm);
    if (done || !progress.begun) return code_of(done);
    // The other codes all promise that nothing happened.
    return code_of(arrays::refuse(done.error().cause + "; some pages may have been written", FDSM_UNKNOWN));
  });
}

const char* fdsm_type_name(int type) {
  const arrays::ElementType* element = arrays::element_type(type);
  return element == nullptr ? nullptr : element->name;
}
