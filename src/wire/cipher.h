// One direction of one connection: a series of frames under AES-128-GCM.
#pragma once

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <span>

namespace fdsm::wire {

/// Once a call has returned false it is of no more use, unless that was open().
class Cipher {
 public:
  using Secret = std::array<std::byte, 16>;
  static constexpr std::size_t tag_size = 16;

  /// Loads OpenSSL the first time. False if that has failed, and once the process is exiting.
  [[nodiscard]] static bool available();

  /// No two connections may have the same two secrets. It changes its key after `bytes_per_key`.
  Cipher(const Secret& senders, const Secret& receivers,
         std::uint64_t bytes_per_key = std::uint64_t{1} << 36);
  Cipher(const Cipher&) = delete;
  Cipher& operator=(const Cipher&) = delete;
  ~Cipher();

  /// Adds to a frame, or begins one.
  [[nodiscard]] bool encrypt(std::span<const std::byte> plain, std::byte* to);
  /// Ends it.
  [[nodiscard]] bool seal(std::byte* tag);
  /// Decrypts the next frame, which ends with its tag. `to` may be its start. One that is refused is not
  /// counted.
  [[nodiscard]] bool open(std::span<const std::byte> frame, std::byte* to);

 private:
  [[nodiscard]] bool begin(bool encrypts);
  [[nodiscard]] bool update(std::span<const std::byte> from, std::byte* to);
  [[nodiscard]] bool end();

  EVP_CIPHER_CTX* context_ = nullptr;
  std::array<Secret, 2> source_;  ///< Of the next key.
  std::uint64_t bytes_per_key_;
  std::uint64_t wear_ = bytes_per_key_;
  std::uint64_t frames_ = 0;
  std::size_t in_frame_ = 0;
  bool begun_ = false;
};

}  // namespace fdsm::wire
