#include "client/interpose/emulated_atomics.h"

#include <unistd.h>

#include <utility>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/mapped_range.h"

namespace fdsm::emulated_atomics {
namespace {

constinit std::atomic<Emulation*> shared{nullptr};
constinit std::atomic<unsigned> users{0};
thread_local Emulation* entered = nullptr;
thread_local int thread = 0;

[[maybe_unused]] const bool resets_in_child = run_in_children([] {
  shared = entered = nullptr;
  users = 0;
  thread = 0;
});

}  // namespace

void share(Emulation& with_node) { shared = &with_node; }

void stop_sharing() {
  shared = nullptr;
  while (users != 0) std::this_thread::sleep_for(std::chrono::microseconds{100});
}

void begin_section() {
  if (shared == nullptr) return;
  ++users;
  entered = shared;
  if (entered == nullptr) return void(--users);
  if (thread == 0) thread = ::gettid();
  if (::pthread_mutex_lock(&entered->turn) == EOWNERDEAD) ::pthread_mutex_consistent(&entered->turn);
  entered->section = {thread, entered->section.load().number + 1};
}

void end_section() {
  if (entered == nullptr) return;
  entered->section.store({0, entered->section.load().number}, std::memory_order_release);
  ::pthread_mutex_unlock(&std::exchange(entered, nullptr)->turn);
  --users;
}

void check_object(const void* object, std::size_t bytes) {
  constexpr std::size_t widest = 16;
  if (!in_block(object) || word(object) % widest + bytes <= widest) return;
  end_process(
      "an atomic object in the block does not fit in 16 aligned bytes, so libatomic would not keep other "
      "processes out. Use a plain object and a mutex");
}

}  // namespace fdsm::emulated_atomics
