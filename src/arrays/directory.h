// The list of named arrays, kept in control pages.
//
// It is a row of slots that fill in order and never change. A slot is claimed and written by one
// compare-and-write, and its array starts where the one before it ends, unless the reserve is in the way. So
// creation needs no lock, a creator may die at any moment, and whatever a reader sees is a true beginning of
// the list.
#pragma once

#include <cstring>
#include <functional>
#include <vector>

#include "arrays/array.h"

namespace fdsm::arrays {

/// Indices for Layout::control_page.
inline constexpr std::uint64_t viewers_page = 62;
inline constexpr std::uint64_t stamp_page = 63;
inline constexpr std::uint64_t first_directory_page = 64;
inline constexpr std::uint64_t directory_pages = 192;
/// As many pages again hold the old names while a load replaces them.
inline constexpr std::uint64_t first_aside_page = first_directory_page + directory_pages;
static_assert(first_aside_page + directory_pages <= Layout::control_pages);

/// The stored form. A slot whose mark is zero is free, and so are all after it.
struct Slot {
  static constexpr std::uint64_t format = 0x3179'6172'7261'6466;  // "fdarray1"
  std::uint64_t mark = 0;
  Array array{};
};
static_assert(sizeof(Slot) == 152 && std::has_unique_object_representations_v<Slot>);

inline constexpr std::size_t slots_per_page = page_size / sizeof(Slot);
inline constexpr std::size_t most_arrays = slots_per_page * directory_pages;

/// Access to control pages, by their index for Layout::control_page.
struct ControlPages {
  std::function<Checked<PageBytes>(std::uint64_t index)> read;
  /// Gives the operation's result. Only create() and clear() need it.
  std::function<Checked<std::uint64_t>(std::uint64_t index, Operation operation)> modify;
};

[[nodiscard]] inline const Array* array_named(std::span<const Array> all, std::string_view name) {
  const auto found = std::ranges::find(all, name, name_of);
  return found == all.end() ? nullptr : &*found;
}

/// The first stretch with that many free bytes after the program's last array, or else the longest. It is an
/// offset and a length.
[[nodiscard]] inline std::pair<std::uint64_t, std::uint64_t> free_stretch(std::span<const Array> all,
                                                                          std::uint64_t bytes,
                                                                          std::uint64_t block_bytes) {
  std::uint64_t offset = 0;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> obstacles{{block_bytes, block_bytes}};
  for (const Array& array : all) {
    if (in_reserve(array)) {
      obstacles.emplace_back(array.offset, end_of(array));
    } else {
      offset = end_of(array);
    }
  }
  std::ranges::sort(obstacles);
  std::pair<std::uint64_t, std::uint64_t> best{offset, 0};
  for (const auto& [first, end] : obstacles) {
    if (best.second < bytes && first > offset + best.second) best = {offset, first - offset};
    offset = std::max(offset, end);
  }
  return best;
}

/// What creating `wanted` gives when the directory holds `all`: the array of that name, or the next free
/// place.
[[nodiscard]] inline Checked<Array> place(Array wanted, std::span<const Array> all,
                                          std::uint64_t block_bytes) {
  const std::string label = label_of(wanted.name);
  if (const Array* existing = array_named(all, wanted.name)) {
    if (existing->type == wanted.type && std::ranges::equal(shape_of(*existing), shape_of(wanted))) {
      return *existing;
    }
    return refuse(label + " exists as " + form_of(*existing) + ", not " + form_of(wanted));
  }
  if (all.size() == most_arrays) {
    return refuse("no room for " + label + ": a block has at most " + std::to_string(most_arrays) +
                  " arrays");
  }
  if (in_reserve(wanted)) {
    wanted.offset = std::strtoull(wanted.name + reserve_stem.size(), nullptr, 10);
    const auto overlaps = [&](const Array& other) {
      return other.offset < end_of(wanted) && wanted.offset < end_of(other);
    };
    if (wanted.offset % page_size != 0 || wanted.offset > block_bytes || end_of(wanted) > block_bytes ||
        std::ranges::any_of(all, overlaps))
      return refuse("no room for " + label + "; use a cluster with a larger --size");
    return wanted;
  }
  const auto [offset, free] = free_stretch(all, wanted.bytes, block_bytes);
  wanted.offset = offset;
  if (wanted.bytes > free) {
    return refuse("no room for " + label + ": " + form_of(wanted) + " takes " + std::to_string(wanted.bytes) +
                  " bytes, and " + std::to_string(free) + " of the block's " + std::to_string(block_bytes) +
                  " are free; use a cluster with a larger --size");
  }
  return wanted;
}

/// One thread at a time may use it. It remembers what it has read, so make a new one after anyone's clear().
class Directory {
 public:
  explicit Directory(ControlPages pages) : pages_(std::move(pages)) {}

  /// Every array, in the order in which they were made.
  [[nodiscard]] Checked<std::vector<Array>> list() {
    return catch_up().map([&] { return known_; });
  }

  [[nodiscard]] Checked<Array> find(std::string_view name) {
    return check_name(name).and_then([&] { return catch_up(); }).and_then([&]() -> Checked<Array> {
      if (const Array* array = array_named(known_, name)) return *array;
      return refuse("there is no " + label_of(name), FDSM_NOT_FOUND);
    });
  }

  /// Finds or makes it. Each lost race fills a slot, so there are at most `most_arrays` rounds.
  [[nodiscard]] Checked<Array> create(const Array& wanted, std::uint64_t block_bytes) {
    while (true) {
      auto placed = catch_up().and_then([&] { return place(wanted, known_, block_bytes); });
      if (!placed || array_named(known_, wanted.name) != nullptr) return placed;
      const auto before = pages_.modify(next_page(), claim(*placed));
      if (!before) return tl::unexpected{before.error()};
      if (*before == 0) return known_.emplace_back(*placed);
    }
  }

  /// Forgets every name but the first `kept`. Nobody may be creating arrays meanwhile.
  [[nodiscard]] Checked<void> clear(std::size_t kept = 0) {
    if (auto current = catch_up(); !current) return current;
    // Last page first: if this is cut short, no filled slot is left behind a free one.
    while (known_.size() > kept) {
      known_.resize(std::max(kept, (known_.size() - 1) / slots_per_page * slots_per_page));
      const auto done =
          pages_.modify(next_page(), {.offset = static_cast<std::uint16_t>(next_offset()),
                                      .data = std::vector<std::byte>(page_size - next_offset())});
      if (!done) return tl::unexpected{done.error()};
    }
    return {};
  }

  /// Keeps a copy of the list, in place of any earlier one.
  [[nodiscard]] Checked<void> set_aside() {
    if (auto current = catch_up(); !current) return current;
    for (std::size_t first = 0; first < known_.size(); first += slots_per_page) {
      std::vector<std::byte> page(page_size);
      for (std::size_t index = first; index < std::min(first + slots_per_page, known_.size()); ++index) {
        const Slot slot{.array = known_[index]};
        std::memcpy(page.data() + (index - first) * sizeof slot, &slot, sizeof slot);
      }
      if (const auto done = pages_.modify(aside_page(first), {.data = std::move(page)}); !done)
        return tl::unexpected{done.error()};
    }
    return {};
  }

  /// The list as it was at set_aside(), when it had that many names.
  [[nodiscard]] Checked<std::vector<Array>> list_aside(std::size_t count) const {
    std::vector<Array> all;
    while (all.size() < count) {
      const auto page = pages_.read(aside_page(all.size()));
      if (!page) return tl::unexpected{page.error()};
      for (std::size_t index = 0; index < slots_per_page && all.size() < count; ++index) {
        Slot slot;
        std::memcpy(&slot, page->data() + index * sizeof slot, sizeof slot);
        all.push_back(slot.array);
      }
    }
    return all;
  }

  /// Makes that the list again.
  [[nodiscard]] Checked<void> take_back(std::size_t count) {
    const auto all = list_aside(count);
    if (!all) return tl::unexpected{all.error()};
    if (auto cleared = clear(); !cleared) return cleared;
    for (const Array& array : *all) {
      const auto before = pages_.modify(next_page(), claim(array));
      if (!before) return tl::unexpected{before.error()};
      if (*before != 0) return refuse("another program is creating arrays");
      known_.push_back(array);
    }
    return {};
  }

 private:
  [[nodiscard]] static std::uint64_t aside_page(std::size_t index) {
    return first_aside_page + index / slots_per_page;
  }
  [[nodiscard]] std::uint64_t next_page() const {
    return first_directory_page + known_.size() / slots_per_page;
  }
  [[nodiscard]] std::size_t next_offset() const { return known_.size() % slots_per_page * sizeof(Slot); }

  [[nodiscard]] Operation claim(const Array& array) const {
    const Slot slot{Slot::format, array};
    const auto bytes = std::as_bytes(std::span{&slot, 1});
    return {.kind = Operation::Kind::compare_write,
            .offset = static_cast<std::uint16_t>(next_offset()),
            .operand = 0,
            .data = {bytes.begin(), bytes.end()}};
  }

  [[nodiscard]] Checked<void> catch_up() {
    while (known_.size() < most_arrays) {
      const auto page = pages_.read(next_page());
      if (!page) return tl::unexpected{page.error()};
      do {
        Slot slot;
        std::memcpy(&slot, page->data() + next_offset(), sizeof slot);
        if (slot.mark == 0) return {};
        if (slot.mark != Slot::format) return refuse("the arrays were named by another version of fdsm");
        known_.push_back(slot.array);
      } while (next_offset() != 0);
    }
    return {};
  }

  ControlPages pages_;
  std::vector<Array> known_;
};

}  // namespace fdsm::arrays
