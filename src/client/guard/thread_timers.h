// One CLOCK_BOOTTIME timer for each thread of the process, whose signal parks that thread until its time is
// moved on. Nothing here allocates or takes a lock of libc, because a parked thread may be holding it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "core/types.h"

namespace fdsm::thread_timers {

/// glibc keeps this signal for setuid, and leaves it out of every mask that a program builds. So no
/// pthread_sigmask, sigwait or handler's mask can hold it back.
inline constexpr int park_signal = 33;

/// So many threads that have no timer yet are parked by spare ones. One more ends the process.
inline constexpr std::size_t most_unseen_threads = 64;

using SignalMask = std::uint64_t;
constexpr SignalMask bit(int signal) { return SignalMask{1} << (signal - 1); }

/// As the system call, for the calling thread. Returns the mask that it had.
SignalMask change_mask(int how, SignalMask mask);

/// Keeps the program's handlers off the calling thread while it lives. Faults, and a Ctrl-C that has no
/// handler, still come through.
class HeldSignals {
 public:
  HeldSignals();
  HeldSignals(const HeldSignals&) = delete;
  HeldSignals& operator=(const HeldSignals&) = delete;
  ~HeldSignals();

 private:
  SignalMask added_;
};

/// Call it on the thread that will move the timers, which gets none. False if threads cannot be parked.
bool open();
/// Deletes all timers and lets parked threads go.
void close();

/// Runs `body` alone, and so that the caller is not parked meanwhile. For what the guard shares with others.
void exclusively(const std::function<void()>& body);

/// Does nothing unless open. May park the caller.
void cover_this_thread();
void cover_new_thread(int thread);
/// For a thread whose timer is new: one that is set in the past takes a moment to fire.
void wait_while_expired();
/// For the moving thread, before it moves timers that have fired: whether some thread may have missed that.
void set_doubt(bool in_doubt);
/// As wait_while_expired, and then until there is no such doubt.
void wait_until_all_are_heard();
/// Gives a timer to each thread that has none. Returns how many threads should have one, if they can be
/// listed. For the moving thread.
std::optional<std::size_t> cover_all();
/// False once a raw system call has changed what the signal does.
[[nodiscard]] bool has_handler();
/// Whether some thread has ever had to go without, since open().
[[nodiscard]] bool missed_a_thread();

/// Sends the signal early. The thread only loads from `fetch`, if that is in the block, and goes on.
void nudge(int thread, void* fetch = nullptr);

/// Threads may run until this time. It never falls.
void run_until(Time time);
[[nodiscard]] std::size_t parked();

/// Sets the timer that kills the process, or with `never` calls it off. False if there can be none.
bool kill_at(Time time);

/// So that a child of fork gives none of the guard's timers that number.
void note_programs_timer(timer_t timer);

}  // namespace fdsm::thread_timers
