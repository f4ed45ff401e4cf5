// Finds threads that keep the guard's signal blocked. libc and the library block it for moments too, and on a
// crowded machine a moment lasts seconds. So only a thread that has run or slept like that counts.
#pragma once

#include <boost/container/static_vector.hpp>

#include "client/guard/thread_list.h"
#include "core/types.h"

namespace fdsm {

/// While it lives, the calling thread has the signal blocked by the library's own doing. Safe in signal
/// handlers.
class Excuse {
 public:
  /// While one thread starts another, the new one may sleep with the signal blocked.
  explicit Excuse(bool starts_thread = false);
  Excuse(const Excuse&) = delete;
  Excuse& operator=(const Excuse&) = delete;
  ~Excuse();

 private:
  int thread_;
  bool starts_thread_;
};

/// For the guard's thread. It allocates nothing.
class Hearing {
 public:
  /// Keeps an eye on the thread if it has the signal blocked now.
  void consider(ListedThread thread);
  /// The deadline has passed, so those that it has an eye on may have used stale bytes.
  void note_lapse();
  /// Some of those has yet to be cleared.
  [[nodiscard]] bool in_doubt() const;
  /// Looks at all again. True if one of them is deaf. Ends the process if it was so at a lapse.
  [[nodiscard]] bool find_deaf_thread();

 private:
  struct Suspect {
    ListedThread thread;
    std::uint32_t excuses = 0;
    Time since{};
    Duration used{};       ///< Its processor time then.
    bool pending = false;  ///< It had the signal waiting then.
    bool deaf = false;
    bool lapsed = false;
  };

  [[nodiscard]] static bool clears_itself(Suspect& suspect);

  boost::container::static_vector<Suspect, 256> suspects_;
};

}  // namespace fdsm
