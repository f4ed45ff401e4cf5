#include "client/interpose/emulated_atomics.h"

#include <unistd.h>

#include <utility>

#include "client/connection/process.h"
#include "client/guard/thread_list.h"
#include "client/interpose/interposed.h"
#include "client/mapped_range.h"

namespace fdsm::emulated_atomics {
namespace {

constinit std::atomic<const NodeLink*> shared{nullptr};
constinit std::atomic<unsigned> users{0};
thread_local const NodeLink* entered = nullptr;
thread_local bool has_turn = false;
thread_local int thread = 0;

[[maybe_unused]] const bool resets_in_child = run_in_children([] {
  shared = entered = nullptr;
  users = 0;
  thread = 0;
});

/// False if the holder is paused, and this process has never stored to the block.
bool take_turn(const NodeLink& link) {
  constexpr Duration look_every = std::chrono::milliseconds{2};
  Emulation& emulation = link.emulation();
  for (;;) {
    const timespec until = to_timespec(std::chrono::steady_clock::now().time_since_epoch() + look_every);
    const int error = ::pthread_mutex_clocklock(&emulation.turn, CLOCK_MONOTONIC, &until);
    if (error == EOWNERDEAD) ::pthread_mutex_consistent(&emulation.turn);
    if (error != ETIMEDOUT) break;
    const Uncancellable whole;
    const AtExit restores{[before = errno] { errno = before; }};
    if (!link.channel().has_stored && is_stopped(emulation.section.load().thread)) return false;
  }
  emulation.section = {thread, emulation.section.load().number + 1};
  return true;
}

}  // namespace

void share(const NodeLink& link) { shared = &link; }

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
  has_turn = take_turn(*entered);
}

void end_section() {
  if (entered == nullptr) return;
  const NodeLink& link = *std::exchange(entered, nullptr);
  if (Emulation& emulation = link.emulation(); has_turn) {
    emulation.section.store({0, emulation.section.load().number}, std::memory_order_release);
    ::pthread_mutex_unlock(&emulation.turn);
  } else if (link.channel().has_stored) {
    end_process(
        "its first store to the block came in an atomic that the compiler emulates, while another process of "
        "its node was paused in one");
  }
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
