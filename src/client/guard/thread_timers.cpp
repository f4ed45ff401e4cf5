#include "client/guard/thread_timers.h"

#include <pthread.h>
#include <ucontext.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <mutex>
#include <ranges>
#include <span>

#include "channel/futex.h"
#include "client/connection/process.h"
#include "client/guard/hearing.h"
#include "client/guard/thread_list.h"
#include "client/interpose/interposed.h"
#include "client/mapped_range.h"

namespace fdsm::thread_timers {
namespace {

constexpr std::size_t most_threads = 32768;
constexpr int no_timer = -1;
constexpr int cancel_signal = 32;
constexpr SignalMask never_held = bit(SIGSEGV) | bit(SIGBUS) | bit(SIGILL) | bit(SIGFPE) | bit(SIGTRAP) |
                                  bit(SIGSYS) | bit(cancel_signal) | bit(park_signal);

using Handler = void (*)(int, siginfo_t*, void*);

struct KernelAction {
  Handler handler = nullptr;
  unsigned long flags = 0;
  void (*restorer)() = nullptr;
  SignalMask mask = 0;
};

/// They take turns, because setting a timer withdraws the signal that it has pending. With only one, a mover
/// that was paused part way would take back a thread's signal just as the process resumed.
using Pair = std::array<int, 2>;

struct Cover {
  int thread;
  Pair timers;
};

struct State {
  std::mutex mutex;  ///< For all but the atomics.
  std::atomic<bool> is_open{false};
  int mover = 0;
  int kill_timer = no_timer;
  std::size_t spare_count = 0;
  std::size_t side = 0;  ///< Which of each thread's timers is set.
  std::size_t count = 0;
  std::size_t sweep_at = 0;
  std::atomic<bool> missed{false};
  std::atomic<std::uint32_t> in_doubt{0};
  std::atomic<Time> until{never};
  std::atomic<std::uint32_t> moves{0};
  std::atomic<std::size_t> parked{0};
  std::atomic<std::size_t> spares_taken{0};
};

constinit State state;
constinit std::array<Cover, most_threads> covers{};
/// They signal the process. A thread that is continued takes such a signal before its first instruction, and
/// no second one while it is parked. The mover may take one too. The second half hold threads back while the
/// process is being killed for having too many.
constinit std::array<Pair, 2 * most_unseen_threads + 1> spares{};
constinit std::atomic<Handler> libc_handler{nullptr};

/// The first timers of the program's own. A child of fork keeps their handles, while the kernel numbers its
/// timers anew. So the guard passes over these numbers, or a timer_delete there would disarm it.
constinit std::array<std::atomic<bool>, 4096> programs_timers{};
constinit std::atomic<bool> has_made_a_timer{false};

// A child of fork has neither the timers nor the block.
[[maybe_unused]] const bool resets_in_child = run_in_children([] { new (&state) State; });

// glibc installs its handler for the signal once, with the first thread, and refuses to change it.
bool change_action(int signal, const KernelAction* next, KernelAction* before) {
  return unchecked_syscall(SYS_rt_sigaction, {static_cast<unsigned>(signal), word(next), word(before),
                                              sizeof(SignalMask)}) == 0;
}

/// Holds the mutex. A thread must not be parked meanwhile, or nobody could move the timers.
class Locked {
 public:
  Locked() : before_(change_mask(SIG_BLOCK, ~SignalMask{0})) { state.mutex.lock(); }
  Locked(const Locked&) = delete;
  Locked& operator=(const Locked&) = delete;
  ~Locked() {
    const bool leaves_spares = ::gettid() == state.mover && boot_time() >= state.until.load();
    state.mutex.unlock();
    change_mask(SIG_SETMASK, leaves_spares ? before_ | bit(park_signal) : before_ & ~bit(park_signal));
  }

 private:
  Excuse excuse_;
  SignalMask before_;
};

/// Those that end or stop a program from outside, if it has no handler for them.
SignalMask plain_signals() {
  SignalMask plain = 0;
  for (const int signal : {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGTSTP}) {
    if (KernelAction action; change_action(signal, nullptr, &action) && action.handler == nullptr)
      plain |= bit(signal);
  }
  return plain;
}

// The program's own handlers must not run in a parked thread, but Ctrl-C should still work.
void admit_plain_signals(const ucontext_t& context) {
  SignalMask blocked = 0;
  std::memcpy(&blocked, &context.uc_sigmask, sizeof blocked);
  change_mask(SIG_UNBLOCK, plain_signals() & ~blocked);
}

/// Neither libc nor the library's clone has started the calling thread, and no scan has found it yet.
bool is_unseen() {
  const int self = ::gettid();
  // This is the one call that tells which thread libc takes the caller for.
  clockid_t clock = 0;
  if (::pthread_getcpuclockid(::pthread_self(), &clock) == 0 && ~clock >> 3 == self) return false;
  const std::span known{covers.data(), std::atomic_ref{state.count}.load()};
  return std::ranges::none_of(known | std::views::reverse,
                              [&](Cover& cover) { return std::atomic_ref{cover.thread}.load() == self; });
}

// A message can take long, and the spares must not run out meanwhile.
void take_spare() {
  const std::size_t taken = ++state.spares_taken;
  if (taken == most_unseen_threads + 1)
    end_process("it had just started over 64 threads by raw system calls when its node's deadline passed");
  if (taken > most_unseen_threads * 3 / 2) ::tgkill(::getpid(), ::gettid(), SIGKILL);
}

void on_signal(int signal, siginfo_t* info, void* context) {
  if (info->si_code != SI_TIMER) return libc_handler.load()(signal, info, context);
  if (::gettid() == state.mover) {
    // It must go on, and leave the other spares to the threads that need them.
    reinterpret_cast<SignalMask&>(static_cast<ucontext_t*>(context)->uc_sigmask) |= bit(park_signal);
    return;
  }
  // Each timer is set before its time is published. If that time passes after the last look at the clock,
  // the signal is pending again, and comes before the thread's next instruction.
  const int before = errno;
  const Excuse excuse;
  const bool is_spare = info->si_value.sival_ptr == &spares;
  const bool by_spare = is_spare && is_unseen();
  if (by_spare) take_spare();
  // Any thread may get one before its own timer fires, or is made. It passes that on.
  if (is_spare && !by_spare && boot_time() >= state.until.load())
    ::syscall(SYS_rt_sigqueueinfo, ::getpid(), park_signal, info);
  admit_plain_signals(*static_cast<ucontext_t*>(context));
  if (void* const fetch = info->si_value.sival_ptr; word(fetch) - block_address < mapped_bytes)
    std::ignore = static_cast<const std::atomic<char>*>(fetch)->load();
  ++state.parked;
  wait_while_expired();
  --state.parked;
  if (by_spare) --state.spares_taken;
  errno = before;
}

bool install_handler() {
  KernelAction action;
  if (!change_action(park_signal, nullptr, &action)) return false;
  if (action.handler == on_signal) return true;
  if ((action.flags & SA_SIGINFO) == 0) return false;  // This is not the libc that we know.
  libc_handler = action.handler;
  action.handler = on_signal;
  action.flags |= SA_RESTART | SA_ONSTACK;
  action.mask = ~SignalMask{0};
  return change_action(park_signal, &action, nullptr);
}

void delete_timer(int timer) { ::syscall(SYS_timer_delete, timer); }

int create_timer(int signal, int thread) {
  sigevent event{};
  event.sigev_signo = signal;
  event.sigev_notify = thread != 0 ? SIGEV_THREAD_ID : SIGEV_SIGNAL;
  event._sigev_un._tid = thread;
  event.sigev_value.sival_ptr = thread != 0 ? nullptr : &spares;
  for (int timer = no_timer; ::syscall(SYS_timer_create, CLOCK_BOOTTIME, &event, &timer) == 0;
       delete_timer(timer)) {
    const auto number = static_cast<std::size_t>(timer);
    // The library may not have seen the earlier ones being made.
    if (!has_made_a_timer.exchange(true))
      std::fill_n(programs_timers.begin(), std::min(number, programs_timers.size()), true);
    if (number >= programs_timers.size() || !programs_timers[number]) return timer;
  }
  return no_timer;
}

void set_timer(int timer, Time time) {
  const itimerspec setting{.it_value = to_timespec(time == never ? Time{} : time)};
  ::syscall(SYS_timer_settime, timer, TIMER_ABSTIME, &setting, nullptr);
}

void delete_pair(const Pair& timers) { std::ranges::for_each(timers, delete_timer); }

/// For the process if `thread` is zero.
std::optional<Pair> create_pair(int thread) {
  if (libc_handler.load() == nullptr) return std::nullopt;
  const Pair timers{create_timer(park_signal, thread), create_timer(park_signal, thread)};
  if (std::ranges::count(timers, no_timer) == 0) return timers;
  delete_pair(timers);
  return std::nullopt;
}

std::span<Pair> spares_in_use() { return std::span{spares}.first(state.spare_count); }

void drop_spares() {
  std::ranges::for_each(spares_in_use(), delete_pair);
  state.spare_count = 0;
}

/// All or none, since the threads' own timers need the room more, also those of processes yet to come.
bool create_spares() {
  if (timers_are_scarce()) return false;
  for (Pair& spare : spares) {
    const auto timers = create_pair(0);
    if (!timers) return drop_spares(), false;
    spare = *timers;
    ++state.spare_count;
  }
  return true;
}

std::span<Cover> in_use() { return std::span{covers}.first(state.count); }

bool has_exited(int thread) { return ::tgkill(::getpid(), thread, 0) != 0; }

template <class Unwanted>
void drop(Unwanted&& unwanted) {
  const auto dropped = std::ranges::remove_if(in_use(), [&](const Cover& cover) {
    if (!unwanted(cover.thread)) return false;
    delete_pair(cover.timers);
    return true;
  });
  state.count -= dropped.size();
}

// A thread keeps its timer to the very end, since destructors of its thread-locals may use the block.
void sweep() {
  drop(has_exited);
  state.sweep_at = 2 * state.count + 64;
}

bool cover(int thread) {
  if (state.count >= state.sweep_at) sweep();
  const auto timers = state.count < most_threads ? create_pair(thread) : std::nullopt;
  if (!timers) {
    if (!has_exited(thread)) state.missed = true;
    return false;
  }
  covers[state.count++] = {thread, *timers};
  set_timer((*timers)[state.side], state.until);
  return true;
}

/// The spares come last, so that no thread with a timer of its own takes one.
void set_side(std::size_t side, Time time) {
  for (const Cover& cover : in_use()) set_timer(cover.timers[side], time);
  for (const Pair& spare : spares_in_use()) set_timer(spare[side], time);
}

/// An exited thread may have had this id, and its timers would signal nobody.
void cover_afresh(int thread) {
  const Locked locked;
  if (!state.is_open || thread == state.mover) return;
  drop([&](int other) { return other == thread; });
  if (!cover(thread) && state.missed) set_timer(state.kill_timer, state.until);
}

void publish(Time until) {
  state.until = until;
  ++state.moves;
  futex_wake(state.moves);
}

}  // namespace

SignalMask change_mask(int how, SignalMask mask) {
  SignalMask before = 0;
  unchecked_syscall(SYS_rt_sigprocmask,
                    {static_cast<unsigned>(how), word(&mask), word(&before), sizeof mask});
  return before;
}

HeldSignals::HeldSignals() : added_(~(never_held | plain_signals())) {
  added_ &= ~change_mask(SIG_BLOCK, added_);
}
HeldSignals::~HeldSignals() { change_mask(SIG_UNBLOCK, added_); }

bool open() {
  const Locked locked;
  state.mover = ::gettid();
  state.missed = false;
  state.is_open = true;
  // Made now, while there is room for it: it is the fallback when there is none for a thread's timer.
  state.kill_timer = create_timer(SIGKILL, 0);
  return install_handler() && create_spares();
}

void close() {
  const Locked locked;
  state.is_open = false;
  drop([](int) { return true; });
  drop_spares();
  set_doubt(false);
  state.mover = 0;
  delete_timer(std::exchange(state.kill_timer, no_timer));
  publish(never);
}

void exclusively(const std::function<void()>& body) {
  const Locked locked;
  body();
}

void cover_this_thread() {
  if (!state.is_open) return;
  const int self = ::gettid();
  cover_afresh(self);
  if (self != state.mover) wait_while_expired();
}

void cover_new_thread(int thread) { cover_afresh(thread); }

void wait_while_expired() {
  for (std::uint32_t moves = state.moves; boot_time() >= state.until.load(); moves = state.moves) {
    futex_wait(state.moves, moves);
  }
}

void set_doubt(bool in_doubt) {
  if (state.in_doubt.exchange(in_doubt ? 1 : 0) != 0) futex_wake(state.in_doubt);
}

void wait_until_all_are_heard() {
  wait_while_expired();
  while (state.in_doubt != 0) futex_wait(state.in_doubt, 1);
}

std::optional<std::size_t> cover_all() {
  const Locked locked;
  std::size_t threads = 0;
  const bool listed = for_each_other_thread([&](ListedThread thread) {
    ++threads;
    if (std::ranges::find(in_use(), thread.id, &Cover::thread) == in_use().end()) cover(thread.id);
  });
  return listed ? std::optional{threads} : std::nullopt;
}

void note_programs_timer(timer_t timer) {
  if (word(timer) < programs_timers.size()) programs_timers[word(timer)] = true;
}

bool has_handler() {
  KernelAction action;
  return change_action(park_signal, nullptr, &action) && action.handler == on_signal;
}

bool missed_a_thread() { return state.missed; }

void nudge(int thread, void* fetch) {
  siginfo_t info{.si_signo = park_signal, .si_code = SI_TIMER};
  info.si_value.sival_ptr = fetch;
  ::syscall(SYS_rt_tgsigqueueinfo, ::getpid(), thread, park_signal, &info);
}

void run_until(Time time) {
  const Locked locked;
  sweep();
  const std::size_t old_side = std::exchange(state.side, 1 - state.side);
  set_side(state.side, time);
  if (boot_time() < time) set_side(old_side, never);
  publish(time);
}

std::size_t parked() { return state.parked; }

bool kill_at(Time time) {
  const Locked locked;
  set_timer(state.kill_timer, time);
  return state.kill_timer != no_timer;
}

}  // namespace fdsm::thread_timers
