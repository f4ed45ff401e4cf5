// Which of a page's versions its keepers hold: the newest from before the committed checkpoint, the newest of
// each interval since, and the newest from before a checkpoint that is being dumped.
#pragma once

#include "core/types.h"

namespace fdsm {

class Retention {
 public:
  /// An era that is out of date only makes it keep more.
  explicit Retention(const Era& era) : committed_(era.checkpoint), pinned_(era.pin.checkpoint) {}

  /// Of the versions in one span, only the newest is needed. Later versions are never in earlier spans.
  [[nodiscard]] std::uint32_t span_of(Version version) const {
    if (version.interval >= committed_) return version.interval;
    return version.interval >= pinned_ ? pinned_ : 0;
  }

 private:
  std::uint32_t committed_;
  std::uint32_t pinned_;
};

}  // namespace fdsm
