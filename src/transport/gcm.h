// AES-128-GCM, from whichever library is fastest on this processor.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <span>

namespace fdsm::net {

/// One key. For one thread.
class Gcm {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  using Tag = std::array<std::byte, 16>;
  using Bytes = std::span<const std::byte>;
  /// Intel's Multi-Buffer Crypto library is the fastest where it is built in and the processor suits it.
  enum class Library : bool { fastest, openssl };

  [[nodiscard]] static std::unique_ptr<Gcm> create(const Key& key, Library library = Library::fastest);
  virtual ~Gcm() = default;

  /// Encrypts `text` where it lies. The tag covers `header` too.
  [[nodiscard]] virtual Tag seal(const Nonce& nonce, Bytes header, std::span<std::byte> text) = 0;
  /// False if anything was changed on the way. The `text.size()` bytes at `plain` are then worthless.
  [[nodiscard]] virtual bool open(const Nonce& nonce, Bytes header, Bytes text, const Tag& tag,
                                  std::byte* plain) = 0;
};

}  // namespace fdsm::net
