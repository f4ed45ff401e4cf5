// A protection that begins after the restore puts its variable back over whatever other ranks have put there.
// It is not collective, so there is no meeting. Instead a rank that has its own back looks at the others'
// tables, and stays until those with the same name have theirs. One of those may be waiting for it, so in
// time it goes ahead, and leaves a mark for those that come later.
#pragma once

#include <optional>

#include "client/reserve/rank_store.h"

namespace fdsm {

/// For one restore.
class Namesakes {
 public:
  /// Before the value of `name` is put back, if other processes could reach that memory. No namesake goes on
  /// from now until await() or withdraw().
  [[nodiscard]] static arrays::Checked<void> announce(RankStore& store, const std::string& name,
                                                      std::span<const std::byte> memory);
  static void withdraw(RankStore& store, const std::string& name);
  /// Whether one had gone on before that. It reads every rank's table.
  [[nodiscard]] static arrays::Checked<bool> any_is_ahead(const RankStore& store, const std::string& name);
  /// Once it is back.
  [[nodiscard]] arrays::Checked<void> await(RankStore& store, const std::string& name);

 private:
  /// Some rank protects that name only later, or waits for this one first. None is awaited until it has.
  std::optional<RankStore::Entry> given_up_;
};

}  // namespace fdsm
