// A disk that has shown some damage may hide more, so none of its copies is sure until all have been read.
#pragma once

#include "storage/log.h"

namespace fdsm::storage {

/// Lasts from any damage until a check of the whole log has found no more.
class Doubt {
 public:
  [[nodiscard]] bool lasts() const { return checks_ != 0; }

  void note_damage(Log& log) {
    found_more_ = lasts();
    if (!lasts()) begin_check(log);
  }

  /// Call it once a period, which gives the keeper time to replace what is lost. Throws Damage once the disk
  /// is given up.
  void review(Log& log) {
    if (log.any_in_doubt()) return;
    if (!std::exchange(found_more_, false)) {
      checks_ = 0;
    } else if (checks_ < most_checks) {
      begin_check(log);
    } else {
      throw Damage("each check of the log finds more that is wrong or cannot be read");
    }
  }

 private:
  static constexpr int most_checks = 3;

  void begin_check(Log& log) {
    ++checks_;
    log.doubt_all();
  }

  int checks_ = 0;  ///< In a row.
  bool found_more_ = false;
};

}  // namespace fdsm::storage
