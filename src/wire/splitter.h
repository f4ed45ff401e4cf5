#pragma once

#include <optional>

#include "system/result.h"
#include "wire/buffer.h"

namespace fdsm::wire {

/// Cuts a stream into units that tell their own size. It copies only a unit that arrives in pieces, and
/// holds no memory between units.
class Splitter {
 public:
  /// Takes the next whole unit off `input`, valid until the next call. Otherwise it keeps all of `input`.
  /// `size_of` gives the size of the unit that some bytes start, or of its header if they are shorter.
  [[nodiscard]] Result<std::optional<Bytes>> next(Bytes& input, Result<std::size_t> (*size_of)(Bytes)) {
    if (std::exchange(given_, false)) pieces_.clear();
    for (;;) {
      const Bytes start = pieces_.empty() ? input : pieces_.bytes();
      const Result<std::size_t> size = size_of(start);
      FDSM_TRY(size);
      if (start.size() >= *size) {
        given_ = !pieces_.empty();
        if (!given_) input = input.subspan(*size);
        return start.first(*size);
      }
      if (input.empty()) return std::nullopt;
      const std::size_t missing = *size - pieces_.size();
      std::ignore = pieces_.room(std::min(missing, most_on_trust));
      const Bytes piece = input.first(std::min(missing, input.size()));
      pieces_.append(piece);
      input = input.subspan(piece.size());
    }
  }

 private:
  /// A size is only a claim until the bytes have come.
  static constexpr std::size_t most_on_trust = 256 << 10;

  Buffer pieces_;
  bool given_ = false;
};

}  // namespace fdsm::wire
