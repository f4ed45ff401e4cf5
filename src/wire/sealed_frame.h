// A frame whose payload is encrypted, and ends with its tag.
#pragma once

#include "wire/cipher.h"
#include "wire/frame.h"

namespace fdsm::wire {

/// Adds to the frame at `start`, or begins it if `out` ends there. False as for the cipher.
[[nodiscard]] inline bool add_to_frame(Buffer& out, std::size_t start, Cipher& cipher, Bytes plain) {
  if (out.size() == start) begin_frame(out);
  if (!cipher.encrypt(plain, out.room(plain.size()))) return false;
  out.extend(plain.size());
  return true;
}

[[nodiscard]] inline bool seal_frame(Buffer& out, std::size_t start, Cipher& cipher) {
  if (!cipher.seal(out.room(Cipher::tag_size))) return false;
  out.extend(Cipher::tag_size);
  end_frame(out, start);
  return true;
}

/// Decrypts a whole frame to `to`, which may be where its payload starts. Nothing if the tag is wrong.
[[nodiscard]] inline std::optional<Bytes> open_frame(Bytes frame, Cipher& cipher, std::byte* to) {
  const Bytes sealed = payload_of(frame);
  if (!cipher.open(sealed, to)) return std::nullopt;
  return Bytes{to, sealed.size() - Cipher::tag_size};
}

}  // namespace fdsm::wire
