// Threads that sleep on a futex in the block by a system call of their own, where no other node could wake
// them. A futex wait may end for no reason, so they are woken again and again to look at their words.
#pragma once

#include <boost/container/static_vector.hpp>

#include "client/guard/thread_list.h"
#include "core/types.h"

namespace fdsm {

/// For the guard's thread. It allocates nothing, and never touches the block.
class Sleepers {
 public:
  /// Wakes the thread if it is one, and then keeps an eye on it.
  void consider(ListedThread thread);
  /// Wakes those again. False if there are none.
  bool wake();

 private:
  struct Sleeper {
    ListedThread thread;
    Time last_asleep{};
  };

  boost::container::static_vector<Sleeper, 256> known_;
};

}  // namespace fdsm
