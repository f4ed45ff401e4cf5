// The event loop's waiting half.
#pragma once

#include <sys/epoll.h>
#include <sys/syscall.h>

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "system/clock.h"
#include "system/fd.h"
#include "system/result.h"

namespace fdsm {

/// Calls a handler while its descriptor is ready (level-triggered). For one thread. A handler may watch and
/// forget any descriptor, its own included.
class Poller {
 public:
  using Handler = std::function<void(std::uint32_t events)>;

  [[nodiscard]] static Result<Poller> create() {
    Poller poller;
    poller.epoll_.reset(::epoll_create1(EPOLL_CLOEXEC));
    if (!poller.epoll_) return fail_errno("cannot create an epoll set");
    return poller;
  }

  [[nodiscard]] Result<> watch(int fd, std::uint32_t events, Handler handler) {
    auto owned = std::make_unique<Watch>(Watch{std::move(handler)});
    epoll_event event{.events = events, .data = {.ptr = owned.get()}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0)
      return fail_errno("cannot watch a descriptor");
    const auto index = static_cast<std::size_t>(fd);
    if (index >= watches_.size()) watches_.resize(index + 1);
    retire(index);
    watches_[index] = std::move(owned);
    return {};
  }

  /// Readable while poll() has work, so that one poller can watch another.
  [[nodiscard]] int fd() const { return epoll_.get(); }

  /// For a watched descriptor.
  void change(int fd, std::uint32_t events) {
    epoll_event event{.events = events, .data = {.ptr = watches_[static_cast<std::size_t>(fd)].get()}};
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &event);
  }

  /// Call it before closing a watched descriptor. The handler is not called again.
  void forget(int fd) {
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
    retire(static_cast<std::size_t>(fd));
  }

  /// Waits at most `timeout`, and runs the handlers of what is ready. Returns how many there were.
  int poll(std::chrono::nanoseconds timeout) {
    std::array<epoll_event, 256> events;  // NOLINT(*-member-init): the kernel fills it.
    const int ready = std::max(0, wait(events.data(), events.size(), std::max(timeout, timeout.zero())));
    for (int i = 0; i < ready; ++i) {
      const auto* watch = static_cast<Watch*>(events[i].data.ptr);
      if (watch->live) watch->handler(events[i].events);
    }
    retired_.clear();
    return ready;
  }

 private:
  struct Watch {
    Handler handler;
    bool live = true;
  };

  int wait(epoll_event* events, int room, std::chrono::nanoseconds timeout) {
    if (precise_ && timeout.count() != 0) {
      const timespec limit = to_timespec(timeout);
      // glibc has a function for it only from 2.35.
      const auto ready =
          static_cast<int>(::syscall(SYS_epoll_pwait2, epoll_.get(), events, room, &limit, nullptr, 0));
      if (ready >= 0 || errno == EINTR) return ready;
      precise_ = false;  // Before Linux 5.11, and in some sandboxes, timers have whole milliseconds.
    }
    const auto capped = std::min<std::chrono::nanoseconds>(timeout, std::chrono::hours{1});
    const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(capped).count();
    return ::epoll_wait(epoll_.get(), events, room, static_cast<int>(milliseconds));
  }

  // Events that were already collected may still point at it, so it lives until the end of the poll.
  void retire(std::size_t index) {
    if (index >= watches_.size() || !watches_[index]) return;
    watches_[index]->live = false;
    retired_.push_back(std::move(watches_[index]));
  }

  Fd epoll_;
  bool precise_ = true;
  std::vector<std::unique_ptr<Watch>> watches_;  ///< By descriptor.
  std::vector<std::unique_ptr<Watch>> retired_;
};

}  // namespace fdsm
