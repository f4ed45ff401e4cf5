// Makes pages shorter for saving, and whole again. The result depends on nothing but the extent's pages.
#pragma once

#include <optional>

#include "core/extent.h"

namespace fdsm {

/// Packs pages one after another into an extent.
class Packer {
 public:
  Packer();
  ~Packer();
  Packer(const Packer&) = delete;
  Packer& operator=(const Packer&) = delete;

  /// Null `bytes` are zeros. It fills in the size and the packing.
  void add(ExtentPage page, const PageBytes* bytes, std::span<const Receipt> receipts = {});
  /// What has been added since the last take().
  [[nodiscard]] std::span<const ExtentPage> pages() const { return extent_.pages; }
  [[nodiscard]] std::size_t bytes() const { return used_; }
  [[nodiscard]] Extent take();
  /// One page, while nothing has been added.
  [[nodiscard]] Extent pack(const PageVersion& subject, const Body& body);

 private:
  struct Lz4State;

  void pack(const PageBytes& bytes, ExtentPage& page);

  std::unique_ptr<Lz4State> lz4_;
  Extent extent_;
  std::vector<std::byte> room_;  ///< It stays in the cache, and each extent gets only what it needs.
  std::size_t used_ = 0;
  int lz4_rests_ = 0;
};

/// Accepts any bytes, and is empty if they are no packed page.
[[nodiscard]] std::optional<SharedBytes> unpack(Packing packing, std::span<const std::byte> packed);
[[nodiscard]] std::optional<Body> unpack(Packing packing, std::span<const std::byte> packed,
                                         std::span<const Receipt> receipts);

}  // namespace fdsm
