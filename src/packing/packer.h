// Makes pages shorter for saving, and whole again. The result depends on nothing but the page.
#pragma once

#include <optional>

#include "core/packed.h"

namespace fdsm {

/// Packs pages one after another into slabs, each of which is freed with the last of its pages.
class Packer {
 public:
  Packer();
  ~Packer();
  Packer(const Packer&) = delete;
  Packer& operator=(const Packer&) = delete;

  [[nodiscard]] PackedBody pack(Body body);

 private:
  struct Lz4State;

  [[nodiscard]] PackedBytes pack(const PageBytes& page);

  std::unique_ptr<Lz4State> lz4_;
  std::shared_ptr<std::byte> slab_;
  std::size_t used_ = 0;
};

/// Accepts any bytes, and is empty if they are no packed page.
[[nodiscard]] std::optional<SharedBytes> unpack(Packing packing, std::span<const std::byte> packed);
[[nodiscard]] std::optional<Body> unpack(const PackedBody& body);

}  // namespace fdsm
