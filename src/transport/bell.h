// How nodes of one machine tell a node which of its rings to look at. It costs a system call only if that
// node is asleep.
#pragma once

#include <vector>

#include "channel/region.h"
#include "system/flags.h"

namespace fdsm::net {

/// A node's own end.
class Bell {
 public:
  static constexpr std::size_t ropes = 4096;

  struct Shared {
    std::atomic<bool> asleep;
    Flags<ropes> pulled;
  };

  class Listener {
   public:
    virtual ~Listener() = default;
    /// It may come without cause.
    virtual void on_bell() = 0;
  };

  [[nodiscard]] static Result<Bell> create();

  /// These two go to peers. The node sleeps on the second, edge-triggered, and need not read it.
  [[nodiscard]] int file() const { return file_.get(); }
  [[nodiscard]] int event() const { return event_.get(); }

  /// Returns the number of the listener's rope.
  [[nodiscard]] Result<std::uint32_t> add(Listener& listener);
  void remove(std::uint32_t rope) { listeners_[rope] = nullptr; }

  /// Calls the listeners whose ropes were pulled. True if any were.
  bool collect();
  /// If this returns true, the next pull makes event() ready. Call woke() after the sleep.
  [[nodiscard]] bool may_sleep();
  void woke() { shared().asleep.store(false, std::memory_order_relaxed); }

 private:
  [[nodiscard]] Shared& shared() const { return *reinterpret_cast<Shared*>(region_.data()); }

  Fd file_;
  Fd event_;
  Region region_;
  std::vector<Listener*> listeners_;
};

/// A peer's end.
class Rope {
 public:
  [[nodiscard]] static Result<Rope> tie(int file, Fd event, std::uint32_t number);
  void pull() const;
  void warm() const { asm volatile("prefetchw %0" :: "m"(*region_.data())); }

 private:
  Region region_;
  Fd event_;
  std::uint32_t number_ = 0;
};

}  // namespace fdsm::net
