// How far a long copy or load has come, as a line now and then.
#pragma once

#include <fmt/format.h>

#include "config/units.h"
#include "system/clock.h"

namespace fdsm::archive {

class Progress {
 public:
  /// True after the first second, and then ever more seldom.
  [[nodiscard]] bool due() {
    using namespace std::chrono_literals;
    const Duration age = boot_time() - began_;
    if (age < next_) return false;
    next_ = age + std::clamp<Duration>(age / 2, 2s, 30s);
    return true;
  }
  /// Such as "1.0 GiB in 2.1 s".
  [[nodiscard]] std::string of(std::uint64_t bytes) const {
    return fmt::format("{} in {:.1f} s", approximate_size(static_cast<double>(bytes)),
                       std::chrono::duration<double>{boot_time() - began_}.count());
  }

 private:
  Time began_ = boot_time();
  Duration next_ = std::chrono::seconds{1};
};

}  // namespace fdsm::archive
