// A compiler emulates some atomics with a lock of its own process, and does not say on which address. All
// processes of a node take this lock as well, and the node watches the pages of the thread that has it.
#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>

namespace fdsm {

struct Emulation {
  /// One emulated atomic.
  struct Section {
    int thread = 0;  ///< Zero once it has ended.
    std::uint32_t number = 0;
    bool operator==(const Section&) const = default;
  };

  pthread_mutex_t turn;
  std::atomic<Section> section;
};

}  // namespace fdsm
