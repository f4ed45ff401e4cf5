// A child of fork cannot have its parent's mapping, which no userfaultfd or timer would guard there. But it
// has its parent's pointers. So it attaches to the same node, and maps the block, when it first uses one.
#pragma once

#include "client/nameplate.h"
#include "client/thread_timers.h"

namespace fdsm::inheritance {

/// While a child maps or unmaps the block, its other threads that use a pointer wait. It may be nested.
class Transition {
 public:
  Transition();
  Transition(const Transition&) = delete;
  Transition& operator=(const Transition&) = delete;
  ~Transition();

 private:
  Uncancellable whole_;
  /// A handler on this thread could not wait for the block. But a first mapping may wait long for its node,
  /// and a handler must be able to interrupt that.
  std::optional<thread_timers::HeldSignals> signals_;
  bool outermost_;
};

/// Whether this process has pointers of its parent's, and so needs to take SIGSEGV.
[[nodiscard]] bool is_heir();
/// Unblocks that signal in the calling thread of such a process.
void admit_faults();

// The rest need a Transition.

/// Makes room for a mapping that the program asks for, unless that would turn the parent's pointers to
/// another block.
[[nodiscard]] Result<> make_room(const NodeLink& link);
/// Before the new mapping is opened. Fails, once, if stores from before the fork may have been lost.
[[nodiscard]] Result<> check(const NodeLink& link);
/// This process has mapped that block. Its addresses count as the block's from now on, and it will leave it
/// to its children.
void bequeath(const NodeLink& link);
/// Before a mapping goes. The parent's pointers work again afterwards.
void resume();

}  // namespace fdsm::inheritance
