#include "launch/input_start.h"

#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <string>

namespace fdsm::launch {

bool InputStart::begins(std::string_view bytes) const {
  return bytes.size() >= length && (length == 0 || XXH3_64bits(bytes.data(), length) == digest);
}

InputDigest::InputDigest() : state_(XXH3_createState(), XXH3_freeState) { XXH3_64bits_reset(state_.get()); }

void InputDigest::add(std::string_view bytes) {
  const std::lock_guard guard{mutex_};
  XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  length_ += bytes.size();
}

void InputDigest::extend(int file, std::int64_t start, std::uint64_t length) {
  constexpr std::uint64_t most_at_once = 1 << 18;
  std::string piece;
  for (std::uint64_t at = so_far().length; at < length; at += piece.size()) {
    piece.resize(std::min(length - at, most_at_once));
    const ssize_t count = ::pread(file, piece.data(), piece.size(), start + static_cast<off_t>(at));
    if (count <= 0) return;
    piece.resize(static_cast<std::size_t>(count));
    add(piece);
  }
}

InputStart InputDigest::so_far() const {
  const std::lock_guard guard{mutex_};
  return {.length = length_, .digest = XXH3_64bits_digest(state_.get())};
}

}  // namespace fdsm::launch
