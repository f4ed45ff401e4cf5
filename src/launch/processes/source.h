// One of the launcher's own inputs, as it stood before any rank had it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "system/fd.h"

namespace fdsm::launch {

/// Tells the input of one host from that of another. Never zero.
enum class InputMark : std::uint32_t {
  empty = 4,
  device = 8,
  /// Nobody can give it a second time.
  unrepeatable = 12,
};
/// Whether a program that has had the one may be given the other in its place.
[[nodiscard]] bool can_stand_for(InputMark offered, InputMark had);
/// It was a file with bytes in it.
[[nodiscard]] bool is_of_file(InputMark mark);

class Source {
 public:
  /// Takes no byte from it, and keeps a descriptor of its own. A terminal counts as no input, since reading
  /// it from another process group would stop the rank.
  explicit Source(int fd);

  /// The input from its beginning, for ranks that are about to start. Nothing if that cannot be had.
  /// `used` says that ranks have had it before. The caller's offset stays where it is.
  [[nodiscard]] Fd from_start(bool used) const;
  [[nodiscard]] InputMark mark() const;
  /// It cannot be given again, and has been read. Also if that cannot be told.
  [[nodiscard]] bool consumed() const;
  /// Zero for anything but a file.
  [[nodiscard]] std::uint64_t size() const;
  /// Whether a read of either moves the other. False also if the kernel does not tell.
  [[nodiscard]] bool is_twin_of(const Source& other) const;

 private:
  enum class Kind : std::uint8_t { none, file, device, stream };

  Fd fd_;
  Kind kind_ = Kind::none;
  off_t start_ = 0;
  std::optional<std::string> copy_;  ///< All bytes of an unnamed pipe that had ended.
  Fd reads_;                         ///< Tells of those of any other stream.
};

}  // namespace fdsm::launch
