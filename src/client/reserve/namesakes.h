// A protection that begins after the restore puts its variable back over whatever other ranks have put there.
// It is not collective, so there is no meeting. Instead a rank that has its own back looks at the others'
// tables, and stays until those with the same name have theirs. One of those may be waiting for it, so in
// time it goes ahead, and leaves a mark for those that come later. It does so at once if that rank has marked
// a collective call to which this one has yet to come.
#pragma once

#include <atomic>
#include <optional>
#include <thread>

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

  /// Whether begin_meeting() may have anything to mark.
  [[nodiscard]] bool marks_meetings() const;
  /// Before a barrier, a reduction or a broadcast, and after it.
  void begin_meeting(RankStore& store);
  static void end_meeting(RankStore& store);
  /// For each of those that has passed, marked or not. Another thread may be in any other call.
  void count_meeting() { ++std::atomic_ref{meetings_}; }

 private:
  /// What a rank shows in the collective call that is this one's next. None is further ahead.
  [[nodiscard]] RankStore::Return next_meeting();

  /// Another thread could protect a name while this one meets the others, or the reverse.
  std::thread::id restorer_ = std::this_thread::get_id();
  std::uint64_t meetings_ = 0;
  /// A program may never protect a saved name again, and must not pay for that in every barrier.
  std::uint64_t marks_left_ = 1;
  bool has_looked_ = false;
  /// Some rank protects that name only later, or waits for this one first. None is awaited until it has.
  std::optional<RankStore::Entry> given_up_;
};

}  // namespace fdsm
