// Notices faults that walk through the block at a steady stride, and says how far to run ahead of them.
#pragma once

#include <optional>

#include "core/types.h"

namespace fdsm {

struct Stretch {
  std::int64_t first = 0;
  std::int64_t stride = 1;
  std::uint64_t pages = 0;
  Access access = Access::read;
};

class Streams {
 public:
  /// The pages to ask for now, if this fault continues a stream. They may reach past the block.
  /// `foreseen` says that the page has been asked for. If not, the last stretch was cut short.
  [[nodiscard]] std::optional<Stretch> fault(PageId page, Access access, bool foreseen = true);

 private:
  struct Stream {
    std::int64_t last = 0;    ///< Its latest fault.
    std::int64_t stride = 0;  ///< Zero until a second fault suggests one.
    std::int64_t ahead = 0;   ///< Strides past that fault which have been asked for.
    std::int64_t length = 0;  ///< Strides that it has really gone.
    Access access = Access::none;
    std::uint64_t used = 0;
  };

  [[nodiscard]] static std::optional<Stretch> follow(Stream& stream, std::int64_t page);

  /// Enough for several threads that each walk several arrays.
  std::array<Stream, 64> streams_{};
  std::uint64_t faults_ = 0;
};

}  // namespace fdsm
