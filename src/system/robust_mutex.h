// A mutex that processes share, and that the kernel frees when its holder ends.
#pragma once

#include <pthread.h>

namespace fdsm {

inline void make_robust(pthread_mutex_t& mutex) {
  pthread_mutexattr_t kind{};
  ::pthread_mutexattr_init(&kind);
  ::pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(&mutex, &kind);
}

}  // namespace fdsm
