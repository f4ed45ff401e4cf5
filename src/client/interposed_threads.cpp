// Gives each new thread its guard timer before it runs any of the program.
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <threads.h>

#include <bit>
#include <cerrno>
#include <cstring>
#include <new>

#include "client/hearing.h"
#include "client/inheritance.h"
#include "client/interposed.h"
#include "client/mapped_range.h"
#include "client/process.h"
#include "client/thread_timers.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif

namespace fdsm {
namespace {

using PthreadCreate = int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);
constinit Next<PthreadCreate> next_pthread_create{"pthread_create"};
constinit Next<int(thrd_t*, thrd_start_t, void*)> next_thrd_create{"thrd_create"};

thread_local bool came_through = false;

using thread_timers::SignalMask;

/// The mask that a thread starts with, unless that is its creator's. Null stands for the default attributes.
std::optional<SignalMask> mask_in(const pthread_attr_t* attributes) {
  pthread_attr_t usual{};
  if (attributes == nullptr && ::pthread_getattr_default_np(&usual) != 0) return std::nullopt;
  sigset_t set{};
  const bool has_one = ::pthread_attr_getsigmask_np(attributes == nullptr ? &usual : attributes, &set) == 0;
  if (attributes == nullptr) ::pthread_attr_destroy(&usual);
  SignalMask mask = 0;
  std::memcpy(&mask, &set, sizeof mask);
  return has_one ? std::optional{mask} : std::nullopt;
}

/// Calls `create` with attributes that differ only in blocking all signals. Other threads may be using the
/// caller's, and libc has no call that copies them. It keeps the mask and the processors behind a pointer,
/// and all else in place.
template <class Create>
int with_all_blocked(const pthread_attr_t& attributes, Create&& create) {
  using Words = std::array<std::uintptr_t, sizeof(pthread_attr_t) / sizeof(std::uintptr_t)>;
  pthread_attr_t own{};
  ::pthread_attr_init(&own);
  const auto blank = std::bit_cast<Words>(own);
  sigset_t all{};
  ::sigfillset(&all);
  int error = ::pthread_attr_setsigmask_np(&own, &all);
  // Only attributes that name no processor fit into no bytes.
  if (std::array<cpu_set_t, 8> set{};
      error == 0 && ::pthread_attr_getaffinity_np(&attributes, 0, set.data()) != 0) {
    error = ::pthread_attr_getaffinity_np(&attributes, sizeof set, set.data());
    if (error == 0) error = ::pthread_attr_setaffinity_np(&own, sizeof set, set.data());
  }
  const auto with_pointer = std::bit_cast<Words>(own);
  auto words = std::bit_cast<Words>(attributes);
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (with_pointer[index] != blank[index]) words[index] = with_pointer[index];
  }
  auto copy = std::bit_cast<pthread_attr_t>(words);
  error = error == 0 ? create(&copy) : EAGAIN;
  ::pthread_attr_destroy(&own);
  return error;
}

template <class Value>
struct Start {
  Value (*body)(void*);
  void* argument;
  /// The thread that claims a child's inheritance is started from a signal handler, which may have
  /// interrupted malloc.
  bool spares_heap = inherited_bytes != 0;
  /// The thread starts with signals held, so that no handler runs before it has its timer. Then it
  /// takes the mask of its attributes, or else lets those in.
  SignalMask held = 0;
  std::optional<SignalMask> own_mask{};

  /// Null if there is no memory.
  [[nodiscard]] Start* duplicate() const {
    if (!spares_heap) return new (std::nothrow) Start{*this};
    const long page =
        unchecked_syscall(SYS_mmap, {0, sizeof(Start), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS});
    return page == -1 ? nullptr : new (at<void>(page)) Start{*this};
  }

  static void discard(Start* copy) {
    if (copy->spares_heap) {
      unchecked_syscall(SYS_munmap, {word(copy), sizeof(Start)});
    } else {
      delete copy;
    }
  }

  static Value run(void* self) {
#ifdef __SANITIZE_ADDRESS__
    // The sanitizer clears a new stack only after this. In a child of fork, a thread of the parent has marked
    // it.
    constexpr std::size_t depth = 32 << 10;
    ASAN_UNPOISON_MEMORY_REGION(static_cast<char*>(__builtin_frame_address(0)) - depth, depth);
#endif
    const Start start = *static_cast<Start*>(self);
    discard(static_cast<Start*>(self));
    thread_timers::cover_this_thread();
    inheritance::admit_faults();
    if (start.own_mask) {
      const SignalMask faults = inheritance::is_heir() ? thread_timers::bit(SIGSEGV) : 0;
      thread_timers::change_mask(SIG_SETMASK, *start.own_mask & ~faults);
    } else {
      thread_timers::change_mask(SIG_UNBLOCK, start.held);
    }
    return start.body(start.argument);
  }

  /// `create(run, start)` returns zero on success, as both kinds of thread do.
  template <class Create>
  int launch(const pthread_attr_t* attributes, int no_memory, Create&& create) {
    const thread_timers::HeldSignals signals;
    held = signals.added();
    own_mask = mask_in(attributes);
    auto* const copy = duplicate();
    if (copy == nullptr) return no_memory;
    const Excuse blocks_all_signals{true};
    const int error = create(run, copy);
    if (error != 0) discard(copy);
    return error;
  }
};

[[maybe_unused]] const bool looked_up_early = look_up_early(next_pthread_create, next_thrd_create);

bool a_new_thread_comes_through() {
  // Others, such as a sanitizer, may stand in front of the library and still pass the call on. So try it.
  void* const program = ::dlopen(nullptr, RTLD_LAZY);
  auto* const create = reinterpret_cast<decltype(&::pthread_create)>(::dlsym(program, "pthread_create"));
  ::dlclose(program);
  came_through = false;
  pthread_t thread{};
  if (create == nullptr || create_thread(create, thread, [](void* same) { return same; }, nullptr) != 0)
    return false;
  ::pthread_join(thread, nullptr);
  return came_through;
}

}  // namespace

std::optional<bool> sees_new_threads() {
  static const bool from_the_start = a_new_thread_comes_through();
  // Even then a plugin that is loaded with RTLD_DEEPBIND finds libc first.
  const bool in_front = step_in_front_of_libc();
  if (!from_the_start && !in_front) return std::nullopt;
  return from_the_start || a_new_thread_comes_through();
}

}  // namespace fdsm

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*),
                   void* argument) noexcept {
  fdsm::came_through = true;
  return fdsm::Start<void*>{body, argument}.launch(attributes, EAGAIN, [&](auto run, auto* start) {
    const auto create = [&](const pthread_attr_t* with) {
      return fdsm::next_pthread_create(thread, with, run, start);
    };
    return attributes != nullptr && start->own_mask ? fdsm::with_all_blocked(*attributes, create)
                                                    : create(attributes);
  });
}

int thrd_create(thrd_t* thread, thrd_start_t body, void* argument) {
  return fdsm::Start<int>{body, argument}.launch(
      nullptr, thrd_nomem, [&](auto run, void* start) { return fdsm::next_thrd_create(thread, run, start); });
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
