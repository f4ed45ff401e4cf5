#include "client/guard/guard.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "client/guard/thread_timers.h"
#include "client/guard/vouching.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

// Timers have been seen to fire 130 µs late, and a virtual processor can be held up for longer.
constexpr Duration least_margin = 1ms;
// How often to look for a new deadline while threads are parked: at first, and then as a part of the time
// that they have been.
constexpr Duration parked_poll = 1ms;
constexpr int parked_backoff = 8;
// A program that makes its own system calls can start a thread, or block the signal, unseen.
constexpr Duration scan_every = 1s;
constexpr Duration look_every = 10ms;

}  // namespace

Guard::Guard(const NodeLink& link, int userfault, bool sees_new_threads)
    : link_(link),
      margin_(std::max(least_margin, link.lease() / 100)),
      always_kills_(!sees_new_threads),
      stop_(::eventfd(0, EFD_CLOEXEC)),
      files_{FileMark{stop_.get()}, FileMark{userfault}} {}

Result<std::unique_ptr<Guard>> Guard::start(const NodeLink& link, int userfault, bool sees_new_threads,
                                            const std::function<bool()>& keep_waiting) {
  std::unique_ptr<Guard> guard{new Guard(link, userfault, sees_new_threads)};
  if (!guard->stop_) return fail_errno("cannot create an eventfd");
  while (link.channel().deadline.load() < boot_time() + link.lease() / 8) {
    if (!keep_waiting()) return fail_errno("the node holds no lease yet", ETIMEDOUT);
    std::this_thread::sleep_for(parked_poll);
  }
  vouching::begin(userfault);
  FDSM_TRY(guard->thread_.start("fdsm-guard", [self = guard.get()] { self->run(); }));
  guard->started_.wait(false);
  if (!guard->has_timers_) return fail("cannot create the timers that guard the mapping; raise `ulimit -i`");
  thread_timers::wait_while_expired();
  return guard;
}

Guard::~Guard() {
  if (!thread_.joinable()) return;
  stopping_ = true;
  if (files_[0].intact()) ::eventfd_write(stop_.get(), 1);
  thread_.join();
}

void Guard::run() {
  if (!thread_timers::open() || !thread_timers::cover_all()) always_kills_ = true;
  has_timers_ = thread_timers::kill_at(never);
  Time next = has_timers_ ? follow_deadline() : Time{};
  started_ = true;
  started_.notify_all();
  // The link's own watcher may be parked, so this thread looks out for the node's death too.
  std::array watched{pollfd{.fd = stop_.get(), .events = POLLIN},
                     pollfd{.fd = link_.socket(), .events = POLLIN}};
  while (has_timers_) {
    const timespec wait = to_timespec(std::max(next - boot_time(), Duration{}));
    const bool woken = ::ppoll(watched.data(), watched.size(), &wait, nullptr) > 0;
    if (!link_.has_its_files() || !std::ranges::all_of(files_, &FileMark::intact)) end_process(closed_files);
    if (stopping_) break;
    if (woken) link_.end();
    next = follow_deadline();
  }
  thread_timers::close();
}

Time Guard::follow_deadline() {
  const Time now = boot_time();
  look_for_escapes(now);
  if (running_until_ != Time{} && !kills_ && now >= running_until_ + margin_) hear_stragglers();
  thread_timers::set_doubt(hearing_.in_doubt());
  if (link_.channel().fenced) link_.end();
  const bool handled = thread_timers::has_handler();
  if (!handled && !always_kills_ && !std::exchange(warned_, true)) {
    say("the action of signal 33, which guards the mapping, has been changed. This process is now killed if "
        "it or "
        "its node is paused for a third of a lease");
  }
  if (const bool kills = always_kills_ || deaf_ || !handled || thread_timers::missed_a_thread();
      std::exchange(kills_, kills) != kills) {
    thread_timers::kill_at(kills ? running_until_ : never);
  }
  // Parking comes well before the kill, so that there is time to see that it has worked.
  const Duration park_early = margin_ + (kills_ ? link_.lease() / 12 : Duration{});
  const Time deadline = link_.channel().deadline;
  if (running_until_ == Time{} || deadline - park_early > std::max(now, running_until_)) {
    running_until_ = std::max(deadline - park_early, Time{1});
    if (kills_) thread_timers::kill_at(running_until_ + park_early - margin_);
    thread_timers::run_until(running_until_);
  } else if (kills_ && handled && now >= running_until_ + least_margin) {
    call_off_kill_if_parked();
  }
  const Duration longest =
      std::min(has_sleepers_ || hearing_.in_doubt() ? look_every : scan_every, link_.lease() / 20);
  const Time next =
      std::max(running_until_, now + (now - std::max(running_until_, created_at_)) / parked_backoff);
  return std::clamp(next, now + parked_poll, now + std::max(parked_poll, longest));
}

void Guard::look_for_escapes(Time now) {
  const bool expired = now >= running_until_;
  // Within the margin, a thread that is found only now is still parked in time.
  if (now >= scanned_at_ + scan_every || (expired && scanned_at_ < running_until_ + margin_)) {
    thread_timers::cover_all();
    scanned_at_ = now;
  }
  if (now < next_look_) return;
  next_look_ = now + look_every;
  if (!expired && now >= next_hearing_) {
    next_hearing_ = now + scan_every;
    for_each_other_thread([this](ListedThread thread) {
      hearing_.consider(thread);
      sleepers_.consider(thread);
    });
  }
  has_sleepers_ = !expired && sleepers_.wake();
  deaf_ = hearing_.find_deaf_thread();
  if (deaf_ && !std::exchange(warned_, true)) {
    say("a thread blocks signal 33, which guards the mapping. While it does, this process is killed if it or "
        "its node is paused for a third of a lease");
  }
}

// Once for each stall of the node. Its leases last a good while longer, so a thread that has blocked the
// signal since the last scan is still found in time, unless this process was paused too.
void Guard::hear_stragglers() {
  if (std::exchange(heard_stall_of_, running_until_) == running_until_) return;
  for_each_other_thread([this](ListedThread thread) { hearing_.consider(thread); });
  hearing_.note_lapse();
}

void Guard::call_off_kill_if_parked() {
  // Counted first: parked threads start no others, so if that was all of them, the list cannot grow.
  const std::size_t parked = thread_timers::parked();
  const std::optional<std::size_t> threads = thread_timers::cover_all();
  if (threads == parked) return void(thread_timers::kill_at(never));
  // One that waits for a processor, or in the kernel, parks before its next instruction. libc starts threads
  // with the signal blocked, so it starts none either.
  std::size_t about_to_park = 0;
  for_each_other_thread([&](ListedThread thread) {
    const auto status = status_of(thread);
    if (status && (status->pending & ~status->blocked & thread_timers::bit(thread_timers::park_signal)) != 0)
      ++about_to_park;
  });
  if (thread_timers::cover_all() == parked + about_to_park) thread_timers::kill_at(never);
}

}  // namespace fdsm
