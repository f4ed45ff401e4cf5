// The calls of a static libatomic cannot be rebound. So the flags that link a program with the library have
// the linker send them here, wherever the archive stands in the command.
#include "client/interpose/emulated_atomics.h"
#include "client/interpose/interposed.h"

namespace fdsm {

using AtomicCall = std::uintptr_t(std::uintptr_t, std::uintptr_t, std::uintptr_t, std::uintptr_t,
                                  std::uintptr_t, std::uintptr_t);

namespace {

/// The shared libatomic comes first, since the process's other objects take its locks. The library's own copy
/// is for a host that has none.
AtomicCall* choose(std::atomic<AtomicCall*>& chosen, const char* name, AtomicCall* own_copy) {
  if (AtomicCall* const known = chosen) return known;
  AtomicCall* const shared = Next<AtomicCall>{name, "libatomic.so.1"}.find(RTLD_LAZY);
  return chosen = shared != nullptr ? shared : own_copy;
}

}  // namespace

// NOLINTBEGIN(*-reserved-identifier,*-identifier-naming,cert-dcl*)
#define FDSM_WRAP_ATOMIC(name)                                                                           \
  extern "C" AtomicCall own_##name asm("__atomic_" #name);                                               \
  extern "C" std::uintptr_t __wrap___atomic_##name(std::uintptr_t bytes, std::uintptr_t object,          \
                                                   std::uintptr_t c, std::uintptr_t d, std::uintptr_t e, \
                                                   std::uintptr_t f) {                                   \
    static constinit std::atomic<AtomicCall*> chosen{nullptr};                                           \
    emulated_atomics::check_object(object, bytes);                                                       \
    return choose(chosen, "__atomic_" #name, own_##name)(bytes, object, c, d, e, f);                     \
  }
FDSM_WRAP_ATOMIC(load)
FDSM_WRAP_ATOMIC(store)
FDSM_WRAP_ATOMIC(exchange)
FDSM_WRAP_ATOMIC(compare_exchange)
// NOLINTEND(*-reserved-identifier,*-identifier-naming,cert-dcl*)

}  // namespace fdsm
