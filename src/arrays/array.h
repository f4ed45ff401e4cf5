// What a named array is: element types, legal names and shapes, and how to speak of one.
#pragma once

#include <fdsm.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "core/layout.h"

namespace fdsm::arrays {

using Array = fdsm_array_t;

struct Refusal {
  int code = FDSM_INVALID;
  std::string cause;
};
template <class Value>
using Checked = tl::expected<Value, Refusal>;

[[nodiscard]] inline tl::unexpected<Refusal> refuse(std::string cause, int code = FDSM_INVALID) {
  return tl::unexpected{Refusal{code, std::move(cause)}};
}

struct ElementType {
  int code;
  const char* name;
  char kind;  ///< As in NumPy: signed `i`, unsigned `u`, real `f` or complex `c`.
  std::uint64_t bytes;
};

inline constexpr auto element_types = std::to_array<ElementType>({
    {FDSM_INT8, "int8", 'i', 1},
    {FDSM_UINT8, "uint8", 'u', 1},
    {FDSM_INT16, "int16", 'i', 2},
    {FDSM_UINT16, "uint16", 'u', 2},
    {FDSM_INT32, "int32", 'i', 4},
    {FDSM_UINT32, "uint32", 'u', 4},
    {FDSM_INT64, "int64", 'i', 8},
    {FDSM_UINT64, "uint64", 'u', 8},
    {FDSM_FLOAT32, "float32", 'f', 4},
    {FDSM_FLOAT64, "float64", 'f', 8},
    {FDSM_COMPLEX64, "complex64", 'c', 8},
    {FDSM_COMPLEX128, "complex128", 'c', 16},
});

/// Null if there is no such type.
[[nodiscard]] inline const ElementType* element_type(int code) {
  const auto* found = std::ranges::find(element_types, code, &ElementType::code);
  return found == element_types.end() ? nullptr : found;
}

[[nodiscard]] inline std::string_view name_of(const Array& array) { return array.name; }

[[nodiscard]] inline std::span<const std::uint64_t> shape_of(const Array& array) {
  return {array.shape, static_cast<std::size_t>(array.dimensions)};
}

[[nodiscard]] inline bool same(const Array& one, const Array& other) {
  return std::memcmp(&one, &other, sizeof(Array)) == 0;
}

[[nodiscard]] constexpr std::uint64_t whole_pages(std::uint64_t bytes) {
  return (bytes + page_size - 1) / page_size * page_size;
}

/// Where the next array starts.
[[nodiscard]] inline std::uint64_t end_of(const Array& array) {
  return array.offset + whole_pages(array.bytes);
}

/// The smallest block that holds them.
[[nodiscard]] inline std::uint64_t end_of_all(std::span<const Array> all) {
  return all.empty() ? 0 : end_of(std::ranges::max(all, {}, end_of));
}

/// A piece of the reserve (client/reserve/reserve.h) has its offset in its name, so that it gets the same
/// place when a dump or an archive's copy is loaded into a larger block.
inline constexpr std::string_view reserve_stem = "#protected@";
[[nodiscard]] inline std::string reserve_name(std::uint64_t offset) {
  return std::string{reserve_stem} + std::to_string(offset);
}
[[nodiscard]] inline bool in_reserve(const Array& array) { return name_of(array).starts_with(reserve_stem); }

/// Such as "float64[54, 72]".
[[nodiscard]] inline std::string form_of(const Array& array) {
  std::string extents;
  for (const std::uint64_t extent : shape_of(array)) {
    extents += (extents.empty() ? "" : ", ") + std::to_string(extent);
  }
  return std::string{element_type(array.type)->name} + '[' + extents + ']';
}

[[nodiscard]] inline std::string label_of(std::string_view name) {
  return "array '" + std::string{name} + "'";
}

[[nodiscard]] inline Checked<void> check_name(std::string_view name) {
  if (name.empty() || name.size() > FDSM_NAME_MAX) {
    return refuse("an array's name takes 1 to " + std::to_string(FDSM_NAME_MAX) + " bytes, not " +
                  std::to_string(name.size()));
  }
  if (std::ranges::any_of(name, [](unsigned char letter) { return letter < ' ' || letter == 0x7f; })) {
    return refuse("an array's name may not hold control characters");
  }
  return {};
}

/// An array that has no place in the block yet. Every other function takes arrays that passed this check.
[[nodiscard]] inline Checked<Array> specify(std::string_view name, int type,
                                            std::span<const std::uint64_t> shape) {
  if (auto legal = check_name(name); !legal) return tl::unexpected{legal.error()};
  const ElementType* element = element_type(type);
  if (element == nullptr) return refuse(label_of(name) + ": " + std::to_string(type) + " is no element type");
  if (shape.size() > FDSM_DIMENSIONS_MAX) {
    return refuse(label_of(name) + " may have 0 to " + std::to_string(FDSM_DIMENSIONS_MAX) + " dimensions");
  }
  Array array{.type = type, .dimensions = static_cast<std::int32_t>(shape.size()), .bytes = element->bytes};
  std::ranges::copy(name, array.name);
  std::ranges::copy(shape, array.shape);
  for (const std::uint64_t extent : shape) {
    if (extent == 0) return refuse(label_of(name) + " would be empty: " + form_of(array));
    if (extent > Layout::max_block_bytes / array.bytes) {
      return refuse(label_of(name) + " would be larger than any block: " + form_of(array));
    }
    array.bytes *= extent;
  }
  return array;
}

/// The array whose pages include that byte of the block, or null.
[[nodiscard]] inline const Array* array_at(std::span<const Array> all, std::uint64_t offset) {
  const auto found = std::ranges::find_if(
      all, [&](const Array& array) { return array.offset <= offset && offset < end_of(array); });
  return found != all.end() ? &*found : nullptr;
}

}  // namespace fdsm::arrays

/// Returns the refusal of a failed Checked from the enclosing function.
#define ARRAYS_TRY(...)                                                                   \
  do {                                                                                    \
    if (auto&& checked = (__VA_ARGS__); !checked) return tl::unexpected{checked.error()}; \
  } while (false)
