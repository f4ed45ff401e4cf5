#include "arrays/tiled.h"

#include <set>

#include "arrays/connected.h"
#include "arrays/stamp.h"

namespace fdsm::arrays {
namespace {

constexpr std::size_t word_size = sizeof(std::uint64_t);
constexpr std::string_view annex_stem = "#tiles";
constexpr std::string_view spare_stem = "#spare";

constexpr std::uint64_t round_up(std::uint64_t bytes, std::uint64_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

std::string annex_name(std::string_view name, std::size_t number) {
  return std::string{name}.append(annex_stem) + std::to_string(number);
}

std::string spare_name(std::size_t number) { return std::string{spare_stem} + std::to_string(number); }

Checked<void> add(std::vector<Array>& all, const Array& wanted, std::uint64_t block_bytes) {
  return place(wanted, all, block_bytes).map([&](const Array& placed) { all.push_back(placed); });
}

Checked<void> add_bytes(std::vector<Array>& all, std::string_view name, std::uint64_t bytes,
                        std::uint64_t block_bytes) {
  return specify(name, FDSM_UINT8, std::array{bytes}).and_then([&](const Array& array) {
    return add(all, array, block_bytes);
  });
}

/// The annex comes first, so that the two form one stretch with the heading at its start.
Checked<void> make_tiled(std::vector<Array>& all, const Array& wanted, std::uint64_t berths_bytes,
                         std::uint64_t block_bytes) {
  if (array_named(all, annex_name(wanted.name, 0)) == nullptr) {
    const std::uint64_t own = round_up(wanted.bytes, page_size);
    const std::uint64_t annex = page_size + berths_bytes - std::min(berths_bytes, own);
    const std::uint64_t free = free_stretch(all, own + annex, block_bytes).second;
    if (own + annex > free) {
      return refuse("no room for " + label_of(wanted.name) + ": " + form_of(wanted) + " takes " +
                    std::to_string(own + annex) + " bytes with its halos, and " + std::to_string(free) +
                    " are free; use a cluster with a larger --size");
    }
    if (auto added = add_bytes(all, annex_name(wanted.name, 0), annex, block_bytes); !added) return added;
  }
  return add(all, wanted, block_bytes);
}

}  // namespace

Checked<void> check_unreserved(std::string_view name) {
  if (name.starts_with(reserve_stem))
    return refuse(label_of(name) + " has a name that fdsm keeps for fdsm_protect");
  const std::string_view stem = name.substr(0, name.find_last_not_of("0123456789") + 1);
  if (stem == name || (stem != spare_stem && !stem.ends_with(annex_stem) &&
                       !(stem.starts_with(edge_stem) && stem.ends_with('.'))))
    return {};
  return refuse(label_of(name) + " has a name that fdsm keeps for the tiles of other arrays");
}

Berth::Berth(const Array& array, const Cut& cut) {
  const Tiles tiles{array, cut};
  const std::uint64_t cell_bytes = element_type(array.type)->bytes;
  frame_bytes_ = round_up(tiles.most_cells() * cell_bytes, page_size);
  for (const Direction direction : tiles.directions()) {
    const std::uint64_t bytes = round_up(tiles.most_cells_sent(direction) * cell_bytes, word_size);
    if (bytes == 0) continue;
    mailboxes_.push_back({direction, frame_bytes_ + set_bytes_, frame_bytes_ + set_bytes_ + bytes});
    set_bytes_ += round_up(bytes + word_size, page_size);
  }
}

const Berth::Mailbox& Berth::mailbox(Direction direction) const {
  return *std::ranges::find(mailboxes_, direction, &Mailbox::direction);
}

Checked<Premises> Premises::find(std::string_view name, std::span<const Array> all) {
  if (auto legal = check_name(name); !legal) return tl::unexpected{legal.error()};
  const Array* array = array_named(all, name);
  if (array == nullptr) return refuse("there is no " + label_of(name), FDSM_NOT_FOUND);
  Premises premises;
  premises.array_ = *array;
  premises.number_ = static_cast<std::size_t>(array - all.data());
  while (const Array* annex = array_named(all, annex_name(name, premises.annexes_.size())))
    premises.annexes_.push_back(*annex);
  while (const Array* spare = array_named(all, spare_name(premises.spares_.size())))
    premises.spares_.push_back(*spare);
  return premises;
}

Checked<void> Premises::plan(std::vector<Array>& all, const Array& wanted, Needs needs,
                             std::uint64_t block_bytes) {
  for (;;) {
    const auto premises = find(wanted.name, all);
    Checked<void> grown;
    if (!premises) {
      grown = make_tiled(all, wanted, needs.tiles * needs.berth_bytes, block_bytes);
    } else if (const std::uint64_t missing =
                   needs.tiles - premises->berths(needs.tiles, needs.berth_bytes).size();
               missing != 0 || !premises->tiled()) {
      grown = add_bytes(all, annex_name(wanted.name, premises->annexes_.size()),
                        missing * needs.berth_bytes + (premises->tiled() ? 0 : page_size), block_bytes);
    } else if (needs.spare_bytes <= premises->spare_bytes()) {
      return {};
    } else {
      grown =
          add_bytes(all, spare_name(premises->spares_.size()), needs.spare_bytes - premises->spare_bytes(),
                    block_bytes)
              .map_error([&](const Refusal& refusal) {
                return Refusal{.cause = label_of(wanted.name) +
                                        " needs a second copy while it is rearranged, unless it is opened "
                                        "after fdsm_restore; there is " +
                                        refusal.cause};
              });
    }
    if (!grown) return grown;
  }
}

Checked<Premises> Premises::reserve(Directory& directory, const Array& wanted, Needs needs,
                                    std::uint64_t block_bytes) {
  if (name_of(wanted).size() > FDSM_TILED_NAME_MAX)
    return refuse("a tiled array's name takes at most " + std::to_string(FDSM_TILED_NAME_MAX) + " bytes");
  if (needs.berth_bytes > block_bytes / needs.tiles)
    return refuse("no room for " + label_of(wanted.name) +
                  ": with its halos it is larger than the block; use a "
                  "cluster with a larger --size");
  // One at a time, since others may be creating arrays.
  for (;;) {
    auto all = directory.list();
    ARRAYS_TRY(all);
    if (array_named(*all, wanted.name) != nullptr) ARRAYS_TRY(place(wanted, *all, block_bytes));
    const std::size_t existing = all->size();
    ARRAYS_TRY(plan(*all, wanted, needs, block_bytes));
    if (all->size() == existing) return find(wanted.name, *all);
    ARRAYS_TRY(directory.create((*all)[existing], block_bytes));
  }
}

Checked<std::uint64_t> Premises::spare_in_use(const Reach& reach, std::span<const Array> all) {
  std::uint64_t end = 0;
  if (array_named(all, spare_name(0)) == nullptr) return end;
  for (const Array& array : all) {
    const auto heading = find(array.name, all).and_then([&](const Premises& premises) {
      return premises.read_heading(reach);
    });
    if (!heading && heading.error().code == FDSM_INVALID) continue;
    ARRAYS_TRY(heading);
    if (heading->state == Heading::State::staged)
      end = std::max(end, heading->staged_at + Tiles{array, heading->cut}.count() * heading->berth_bytes);
  }
  return end;
}

std::vector<ShardId> Premises::shards(const Layout& layout, bool with_spare) const {
  std::set<ShardId> shards;
  const auto add = [&](const Array& array) {
    const std::uint64_t shard_bytes = layout.shard_pages() * page_size;
    for (std::uint64_t shard = array.offset / shard_bytes; shard * shard_bytes < end_of(array); ++shard)
      shards.insert(static_cast<ShardId>(shard));
  };
  add(array_);
  std::ranges::for_each(annexes_, add);
  if (with_spare) std::ranges::for_each(spares_, add);
  return {shards.begin(), shards.end()};
}

std::vector<Array> Premises::tile_room() const {
  std::vector<Array> room = annexes_;
  if (tiled()) room.insert(room.end(), spares_.begin(), spares_.end());
  return room;
}

std::uint64_t Premises::spare_bytes() const {
  std::uint64_t bytes = 0;
  for (const Array& spare : spares_) bytes += end_of(spare) - spare.offset;
  return bytes;
}

std::uint64_t Premises::in_spare(std::uint64_t offset) const {
  auto spare = spares_.begin();
  for (; spare->offset + offset >= end_of(*spare); ++spare) offset -= end_of(*spare) - spare->offset;
  return spare->offset + offset;
}

std::pair<std::uint64_t, std::uint64_t> Premises::bounds() const {
  if (!tiled()) return {array_.offset, array_.offset + array_.bytes};
  return {std::min(array_.offset, annexes_.front().offset),
          std::max(end_of(array_), end_of(annexes_.back()))};
}

std::vector<std::uint64_t> Premises::berths(std::uint32_t tiles, std::uint64_t berth_bytes) const {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> stretches{{array_.offset, end_of(array_)}};
  for (const Array& annex : annexes_)
    stretches.emplace_back(annex.offset + (stretches.size() == 1 ? page_size : 0), end_of(annex));
  std::ranges::sort(stretches);
  std::vector<std::uint64_t> offsets;
  std::uint64_t next = 0;
  std::uint64_t end = 0;
  for (const auto& stretch : stretches) {
    if (stretch.first != std::exchange(end, stretch.second)) next = stretch.first;
    for (; offsets.size() < tiles && end - next >= berth_bytes; next += berth_bytes) offsets.push_back(next);
  }
  return offsets;
}

Checked<Heading> Premises::read_any_heading(const Reach& reach) const {
  Heading heading;
  if (!tiled()) return heading;
  const auto page = ask(reach.connection, reach.read(PageId{annexes_[0].offset / page_size}), reach.timeout);
  if (!page) return tl::unexpected{page.error()};
  if (page->bytes) std::memcpy(&heading, page->bytes->data(), sizeof heading);
  return heading;
}

Checked<Heading> Premises::read_heading(const Reach& reach) const {
  const auto read = read_any_heading(reach);
  ARRAYS_TRY(read);
  const Heading& heading = *read;
  if (heading.state <= Heading::State::plain) return heading;
  if (heading.state == Heading::State::moving) {
    return refuse(label_of(array_.name) +
                  " is being cut for other ranks by a job that restores, or the job " +
                  "ended while doing that. Then go back to the last checkpoint");
  }
  std::uint64_t count = 1;
  const bool staged = heading.state == Heading::State::staged;
  bool sound = (staged || heading.state == Heading::State::tiled) && heading.berth_bytes != 0;
  for (std::size_t axis = 0; axis < shape_of(array_).size(); ++axis) {
    count *= heading.cut.parts[axis];
    sound = sound && count != 0 && count <= UINT32_MAX && heading.cut.halo[axis] <= array_.shape[axis];
  }
  const Tiles tiles{array_, heading.cut};
  if (sound && tiles.most_cells() * element_type(array_.type)->bytes <= heading.berth_bytes &&
      (staged ? heading.staged_at % page_size == 0 && heading.staged_at <= spare_bytes() &&
                    heading.berth_bytes <= (spare_bytes() - heading.staged_at) / count
              : berths(tiles.count(), heading.berth_bytes).size() == count)) {
    return heading;
  }
  return refuse(label_of(annexes_[0].name) + " has been overwritten, so the tiles cannot be found");
}

Checked<void> Premises::check_plain(const Reach& reach) const {
  const auto heading = read_any_heading(reach);
  ARRAYS_TRY(heading);
  if (is_plain(*heading)) return {};
  return refuse(label_of(array_.name) + " is tiled; open a tile of it, or copy its cells with get and put");
}

Checked<void> Premises::write_heading(const Reach& reach, const Heading& heading) const {
  const auto bytes = std::as_bytes(std::span{&heading, 1});
  const call::Modify write{
      PageId{annexes_.at(0).offset / page_size}, {.data = {bytes.begin(), bytes.end()}}, reach.arrangement};
  // Before, for a reader that may see the new heading with older cells. After, for one that has just seen
  // the old heading.
  ARRAYS_TRY(Stamp::change(reach));
  ARRAYS_TRY(ask(reach.connection, write, reach.timeout));
  return Stamp::change(reach);
}

}  // namespace fdsm::arrays
