// Gives each new thread its guard timer before its body runs. A spare one covers it until then.
#include <pthread.h>
#include <threads.h>

#include <cerrno>
#include <new>

#include "client/connection/process.h"
#include "client/guard/hearing.h"
#include "client/guard/program_threads.h"
#include "client/guard/thread_timers.h"
#include "client/interpose/interposed.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif

namespace fdsm {
namespace {

using PthreadCreate = int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);
constinit Next<PthreadCreate> next_pthread_create{"pthread_create"};
constinit Next<int(thrd_t*, thrd_start_t, void*)> next_thrd_create{"thrd_create"};

thread_local bool came_through = false;

template <class Value>
struct Start {
  Value (*body)(void*);
  void* argument;

  static Value run(void* self) {
#ifdef __SANITIZE_ADDRESS__
    // The sanitizer clears a new stack only after this. In a child of fork, a thread of the parent has marked
    // it.
    constexpr std::size_t depth = 32 << 10;
    ASAN_UNPOISON_MEMORY_REGION(static_cast<char*>(__builtin_frame_address(0)) - depth, depth);
#endif
    const Start start = *static_cast<Start*>(self);
    delete static_cast<Start*>(self);
    thread_timers::cover_this_thread();
    const CountedThread counted{word(start.body)};
    return start.body(start.argument);
  }

  /// `create(run, start)` returns zero on success, as both kinds of thread do.
  template <class Create>
  int launch(int no_memory, Create&& create) {
    auto* const copy = new (std::nothrow) Start{*this};
    if (copy == nullptr) return no_memory;
    const Excuse blocks_all_signals{true};
    const int error = create(run, copy);
    if (error != 0) delete copy;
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
  return fdsm::Start<void*>{body, argument}.launch(EAGAIN, [&](auto run, auto* start) {
    return fdsm::next_pthread_create(thread, attributes, run, start);
  });
}

int thrd_create(thrd_t* thread, thrd_start_t body, void* argument) {
  return fdsm::Start<int>{body, argument}.launch(
      thrd_nomem, [&](auto run, void* start) { return fdsm::next_thrd_create(thread, run, start); });
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
