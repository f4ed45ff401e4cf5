// Small steps on files that the program has open too.
#pragma once

#include <sys/stat.h>

#include <array>
#include <climits>
#include <cstring>
#include <filesystem>
#include <optional>
#include <string>

#include "system/hidden_files.h"

namespace fdsm {

/// Empty, or all zeros, if the descriptor is closed.
[[nodiscard]] std::filesystem::path path_behind(int descriptor);
[[nodiscard]] struct stat status_behind(int descriptor);
[[nodiscard]] std::uint64_t length_of(int descriptor);

// These two allocate nothing.
using PathRoom = std::array<char, PATH_MAX>;
[[nodiscard]] std::string_view path_behind(int descriptor, PathRoom& room);
[[nodiscard]] std::uint64_t digest_of_path(std::string_view path);

/// Tells this start of this machine's kernel from all others.
[[nodiscard]] std::uint64_t this_boot();

/// As far as it can be read.
void for_each_in(const std::filesystem::path& folder, const auto& visit) {
  std::error_code error;
  for (std::filesystem::directory_iterator next{folder, error}; !error && next != end(next);
       next.increment(error))
    visit(next->path());
}

// These two leave the cause of a failure in errno.
/// Fewer at the file's end.
[[nodiscard]] std::optional<std::string> read_at(int descriptor, std::uint64_t at, std::uint64_t bytes);
[[nodiscard]] bool write_at(int descriptor, std::uint64_t at, std::string_view text);

template <class Form>
[[nodiscard]] std::string_view stored(const Form& form) {
  static_assert(std::has_unique_object_representations_v<Form>);
  return {reinterpret_cast<const char*>(&form), sizeof form};
}

/// From the first bytes, if there are enough.
template <class Form>
[[nodiscard]] std::optional<Form> from_stored(std::string_view text) {
  if (text.size() < sizeof(Form)) return std::nullopt;
  Form form;
  std::memcpy(static_cast<void*>(&form), text.data(), sizeof form);
  return form;
}

}  // namespace fdsm
