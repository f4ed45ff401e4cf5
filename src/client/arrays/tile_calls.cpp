// The C API's tiled arrays.
#include "arrays/connected.h"
#include "client/arrays/opening.h"
#include "client/attachment.h"
#include "client/open_call.h"

namespace fdsm {
namespace {

using arrays::Checked;

fdsm_tiling_t in_c_order(fdsm_tiling_t tiling) {
  if ((tiling.flags & FDSM_FORTRAN_ORDER) == 0) return tiling;
  const auto reverse = [&](auto* list) { std::reverse(list, list + tiling.dimensions); };
  reverse(tiling.shape);
  reverse(tiling.halo);
  reverse(tiling.parts);
  reverse(tiling.periodic);
  return tiling;
}

Checked<std::shared_ptr<Tile>> open_tile(Attachment& self, const char* name, const fdsm_tiling_t& tiling) {
  const auto ranks = static_cast<std::uint32_t>(self.place->ranks);
  const auto wanted =
      arrays::specify(name, tiling.type, {tiling.shape, static_cast<std::size_t>(tiling.dimensions)});
  const auto cut =
      wanted.and_then([&](const auto& array) { return arrays::choose_cut(array, tiling, ranks); });
  if (!cut) return tl::unexpected{cut.error()};
  ARRAYS_TRY(arrays::check_unreserved(name));
  void* block = nullptr;
  if (const int code = fdsm_map(&self, &block); code != FDSM_OK) return arrays::refuse(last_error(), code);

  return Opening{self, *wanted, *cut}.run().map([&](arrays::Premises premises) {
    return std::make_shared<Tile>(self, static_cast<std::byte*>(block), std::move(premises), *cut);
  });
}

fdsm_tile_t describe(const Tile& tile, bool fortran_order) {
  fdsm_tile_t out{.data = tile.memory()};
  const auto [inner, frame] = tile.patch();
  for (std::size_t axis = 0; axis < inner.dimensions; ++axis) {
    const std::size_t at = fortran_order ? inner.dimensions - 1 - axis : axis;
    out.first[at] = inner.first[axis];
    out.count[at] = inner.extent(axis);
    out.extent[at] = frame.extent(axis);
    out.parts[at] = static_cast<std::int32_t>(tile.cut().parts[axis]);
  }
  return out;
}

}  // namespace
}  // namespace fdsm

using namespace fdsm;

int fdsm_tile_open(fdsm_t* dsm, const char* name, const fdsm_tiling_t* tiling, fdsm_tile_t* out) {
  return as_one_call(dsm, [&](Attachment& self) -> int {
    if (name == nullptr || tiling == nullptr || out == nullptr) return given_null("fdsm_tile_open");
    if (tiling->dimensions < 1 || tiling->dimensions > FDSM_DIMENSIONS_MAX)
      return fail(Outcome::invalid,
                  "a tiled array has 1 to " + std::to_string(FDSM_DIMENSIONS_MAX) + " dimensions");
    if ((tiling->flags & ~(FDSM_FORTRAN_ORDER | FDSM_NO_CORNERS)) != 0)
      return fail(Outcome::invalid, "a tiling's flags are FDSM_FORTRAN_ORDER and FDSM_NO_CORNERS");
    if (const int code = OpenCall::check_none(self); code != FDSM_OK) return code;
    // An opening may write, but tells the program nothing about its stores.
    Confirmation withheld;
    const auto tile = open_tile(self, name, in_c_order(*tiling));
    if (!tile) return arrays::report(tile.error());
    *out = describe(**tile, (tiling->flags & FDSM_FORTRAN_ORDER) != 0);
    out->id = self.tiles.add(*tile);
    return FDSM_OK;
  });
}

int fdsm_tile_refresh(fdsm_t* dsm, const fdsm_tile_t* tile) {
  return as_one_call(dsm, [&](Attachment& self) {
    if (tile == nullptr) return given_null("fdsm_tile_refresh");
    // A child of fork must not fill its parent's mailboxes.
    if (self.link->inherited()) return int{raw(Caller{*self.link, Timeout{}}.standing())};
    const std::shared_ptr<Tile> open = self.tiles.find(tile->id);
    if (!open || open->memory() != tile->data)
      return fail(Outcome::invalid,
                  "the tile was not opened with this handle, or its array has been released or cut anew");
    if (const int code = OpenCall::check_none(self); code != FDSM_OK) return code;
    return open->refresh();
  });
}
