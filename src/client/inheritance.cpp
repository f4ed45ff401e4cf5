#include "client/inheritance.h"

#include <pthread.h>
#include <sys/syscall.h>

#include "channel/futex.h"
#include "client/attachment.h"
#include "client/guard/thread_timers.h"
#include "client/interpose/interposed.h"
#include "client/mapped_range.h"
#include "client/nameplate.h"

namespace fdsm::inheritance {
namespace {

using namespace std::chrono_literals;

struct Estate {
  Nameplate plate;
  NodeId node{};
  std::uint64_t node_start = 0;
  Time stores_safe_since{};
  bool of_rank = false;
};

constinit Estate estate;     ///< Of the last mapping, here or in a parent.
constinit bool due = false;  ///< The parent had it when it forked.
constinit bool heir = false;
constinit bool unclaimed = false;  ///< The estate is a parent's, which had it mapped when it forked.
constinit std::atomic<Attachment*> claimed{nullptr};
/// Until the child has the block, no handler of the program's may use it.
thread_local std::optional<thread_timers::HeldSignals> signals;

// After MADV_DOFORK it would have the pages, and no userfaultfd to protect them.
[[maybe_unused]] const bool drops_mapping = run_in_children([] {
  claimed = nullptr;
  const std::uint64_t bytes = mapped_bytes.exchange(0);
  due = bytes != 0;
  heir = heir || due;
  unclaimed = unclaimed || due;
  if (due) unchecked_syscall(SYS_munmap, {block_address, bytes});
});

// Its parent has been ended for that, and so would it have been a moment later.
void end_after_a_loss(NodeLink& link) {
  if (link.member().fence_if_behind() || link.node_start() != estate.node_start ||
      link.channel().stores_safe_since.load() != estate.stores_safe_since)
    end_process(
        "it is a child of fork, and its parent's node has restarted or lost stores, or a restore has undone "
        "them");
}

/// Null on failure, with the cause in last_error().
Attachment* claim(NodeLink::Role role) {
  Outcome outcome{};
  auto link = NodeLink::open(estate.plate.socket.data(), outcome, Timeout{}, role);
  if (!link) return nullptr;
  end_after_a_loss(*link);
  auto attachment = std::make_unique<Attachment>(std::move(link));
  // The child of a rank is a part of that rank, so it may store, and it ends with the attempt.
  attachment->place = std::make_unique<Place>();
  if (!estate.of_rank || join_parents_job(*attachment) == FDSM_OK)
    attachment->mapping = Mapping::create(*attachment->link, attachment->views, {}, outcome);
  // It has its parent's pointers, and makes no call that could tell it.
  if (attachment->link->channel().fenced) attachment->link->end();
  return attachment->mapping ? attachment.release() : nullptr;
}

void warn(std::string_view why) {
  say("this child of fork cannot use its parent's pointers into the block: ", why);
}

void map_in_child() {
  const Uncancellable whole;
  // Never freed, since they last as long as the process.
  auto& claimant = *new LibraryThread;
  auto& ender = *new LibraryThread;
  const auto done = std::make_shared<std::atomic<std::uint32_t>>(0);
  const auto started = claimant.start("fdsm-heir", [done] {
    // Many children close every descriptor.
    const bool apart = leave_descriptors({family::descriptor()});
    const auto work = [&] {
      claimed = claim(apart ? NodeLink::Role::heir : NodeLink::Role::member);
      return claimed != nullptr ? FDSM_OK : FDSM_UNAVAILABLE;
    };
    // The child may never use the block, and only call exec.
    if (without_exceptions(work) != FDSM_OK) warn(last_error());
    const auto tell = [&] {
      *done = 1;
      futex_wake(*done);
    };
    apart&& claimed != nullptr ? claimed.load()->link->relay_rings(tell) : tell();
  });
  if (!started) return warn(started.error().message);
  while (*done == 0) futex_wait(*done, 0);
  // Exit handlers need the program's descriptors.
  if (claimed == nullptr) return;
  std::ignore = ender.start("fdsm-exit", [] {
    for (;; std::this_thread::sleep_for(500ms)) exit_if_the_program_has_ended();
  });
}

// libc runs the handler of process.cpp first, which is registered first.
[[maybe_unused]] const int sees_forks = ::pthread_atfork(
    [] {
      if (mapped_bytes != 0) signals.emplace();
    },
    [] { signals.reset(); },
    [] {
      const int before = errno;
      if (std::exchange(due, false)) map_in_child();
      signals.reset();
      errno = before;
    });

}  // namespace

Attachment* handle() { return claimed; }

bool is_heir() { return heir; }

void check_estate(NodeLink& link) {
  if (unclaimed && link.node() == estate.node && link.cluster_name() == estate.plate.cluster)
    end_after_a_loss(link);
}

void bequeath(const NodeLink& link) {
  unclaimed = false;
  estate = {Nameplate::of(link), link.node(), link.node_start(), link.channel().stores_safe_since,
            link.is_rank()};
  mapped_bytes = estate.plate.block_bytes;
}

}  // namespace fdsm::inheritance
