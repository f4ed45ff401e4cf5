// A protection that begins after the restore puts its variable back over whatever other ranks have put there.
// It is not collective, so there is no meeting. Instead a rank that has its own back looks at the others'
// tables, and stays until those with the same name have theirs.
#pragma once

#include "client/reserve/rank_store.h"

namespace fdsm {

/// For one restore.
class Namesakes {
 public:
  /// After the value of `name` has been put back. It waits only if other processes could reach that memory.
  [[nodiscard]] arrays::Checked<void> await(RankStore& store, const std::string& name,
                                            std::span<const std::byte> memory);

 private:
  bool has_given_up_ = false;  ///< Some rank protects a name only later, or waits for this one first.
};

}  // namespace fdsm
