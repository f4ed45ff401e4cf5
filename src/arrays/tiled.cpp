#include "arrays/tiled.h"

#include "arrays/connected.h"

namespace fdsm::arrays {
namespace {

constexpr std::size_t word_size = sizeof(std::uint64_t);

constexpr std::uint64_t round_up(std::uint64_t bytes, std::uint64_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

std::string annex_name(std::string_view name, std::size_t number) {
  return std::string{name} + "#tiles" + std::to_string(number);
}

Checked<void> add_annex(Directory& directory, std::string_view name, std::size_t number, std::uint64_t bytes,
                        std::uint64_t block_bytes) {
  return specify(annex_name(name, number), FDSM_UINT8, std::array{bytes})
      .and_then([&](const Array& annex) { return directory.create(annex, block_bytes); })
      .map([](const Array&) {});
}

/// The annex comes first, so that the two form one stretch with the heading at its start.
Checked<void> make_tiled(Directory& directory, std::vector<Array> all, const Array& wanted,
                         std::uint64_t berths_bytes, std::uint64_t block_bytes) {
  if (array_named(all, annex_name(wanted.name, 0)) == nullptr) {
    const std::uint64_t own = round_up(wanted.bytes, page_size);
    const std::uint64_t annex = page_size + berths_bytes - std::min(berths_bytes, own);
    const std::uint64_t free = block_bytes - (all.empty() ? 0 : end_of(all.back()));
    if (own + annex > free) {
      return refuse("no room for " + label_of(wanted.name) + ": " + form_of(wanted) + " takes " +
                    std::to_string(own + annex) + " bytes with its halos, and " + std::to_string(free) +
                    " are free; use a cluster with a larger --size");
    }
    if (auto added = add_annex(directory, wanted.name, 0, annex, block_bytes); !added) return added;
  }
  return directory.create(wanted, block_bytes).map([](const Array&) {});
}

}  // namespace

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
  return premises;
}

Checked<Premises> Premises::reserve(Directory& directory, const Array& wanted, std::uint32_t tiles,
                                    std::uint64_t berth_bytes, std::uint64_t block_bytes) {
  if (name_of(wanted).size() > FDSM_TILED_NAME_MAX)
    return refuse("a tiled array's name takes at most " + std::to_string(FDSM_TILED_NAME_MAX) + " bytes");
  if (berth_bytes > block_bytes / tiles)
    return refuse("no room for " + label_of(wanted.name) +
                  ": with its halos it is larger than the block; use a "
                  "cluster with a larger --size");
  for (;;) {
    const auto all = directory.list();
    if (!all) return tl::unexpected{all.error()};
    auto premises = find(wanted.name, *all);
    Checked<void> grown;
    if (!premises) {
      grown = make_tiled(directory, *all, wanted, tiles * berth_bytes, block_bytes);
    } else if (const auto same = place(wanted, *all, block_bytes); !same) {
      return tl::unexpected{same.error()};
    } else {
      const std::uint64_t missing = tiles - premises->berths(tiles, berth_bytes).size();
      if (missing == 0 && premises->tiled()) return premises;
      grown = add_annex(directory, wanted.name, premises->annexes_.size(),
                        missing * berth_bytes + (premises->tiled() ? 0 : page_size), block_bytes);
    }
    if (!grown) return tl::unexpected{grown.error()};
  }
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

Checked<Heading> Premises::read_heading(const Reach& reach) const {
  Heading heading;
  if (!tiled()) return heading;
  const auto page = ask(reach.connection, reach.read(PageId{annexes_[0].offset / page_size}), reach.timeout);
  if (!page) return tl::unexpected{page.error()};
  if (page->bytes) std::memcpy(&heading, page->bytes->data(), sizeof heading);
  if (heading.state <= Heading::State::plain) return heading;
  if (heading.state == Heading::State::moving) {
    return refuse(label_of(array_.name) + " is being cut for other ranks, or a job ended while doing that. " +
                  "Then go back to the last checkpoint, or load the array again");
  }
  std::uint64_t count = 1;
  bool sound = heading.state == Heading::State::tiled && heading.berth_bytes != 0;
  for (std::size_t axis = 0; axis < shape_of(array_).size(); ++axis) {
    count *= heading.cut.parts[axis];
    sound = sound && count != 0 && count <= UINT32_MAX && heading.cut.halo[axis] <= array_.shape[axis];
  }
  const Tiles tiles{array_, heading.cut};
  if (sound && tiles.most_cells() * element_type(array_.type)->bytes <= heading.berth_bytes &&
      berths(tiles.count(), heading.berth_bytes).size() == count) {
    return heading;
  }
  return refuse(label_of(annexes_[0].name) + " has been overwritten, so the tiles cannot be found");
}

Checked<void> Premises::write_heading(const Reach& reach, const Heading& heading) const {
  const auto bytes = std::as_bytes(std::span{&heading, 1});
  return ask(reach.connection,
             call::Modify{PageId{annexes_.at(0).offset / page_size}, {.data = {bytes.begin(), bytes.end()}}},
             reach.timeout)
      .map([](const Answer&) {});
}

}  // namespace fdsm::arrays
