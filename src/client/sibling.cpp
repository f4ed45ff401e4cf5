#include "client/sibling.h"

#include <shared_mutex>

#include "client/thread_timers.h"

namespace fdsm {
namespace {

using thread_timers::exclusively;

struct Family {
  // Under exclusively().
  Sibling* first = nullptr;
  Time horizon{};  ///< The latest deadline that the guard has been given.

  std::shared_mutex mapper_mutex;
  NodeLink* mapper = nullptr;
  std::atomic<std::size_t> mapper_node{0};  ///< Zero if there is none.
  std::atomic<std::size_t> mapper_cluster{0};
};

Family family;

[[maybe_unused]] const bool resets_in_child = run_in_children([] { new (&family) Family; });

std::size_t name_of(const std::filesystem::path& path) { return std::filesystem::hash_value(path) | 1; }

}  // namespace

Sibling::Sibling(NodeLink& link)
    : link_(link), node_(name_of(link.socket_path())), cluster_(name_of(link.folder())) {
  exclusively([this] { next_ = std::exchange(family.first, this); });
}

Sibling::~Sibling() {
  exclusively([this] {
    Sibling** place = &family.first;
    while (*place != this) place = &(*place)->next_;
    *place = next_;
  });
}

bool Sibling::apart() const {
  const std::size_t node = family.mapper_node;
  return node != 0 && node != node_ && family.mapper_cluster == cluster_;
}

Outcome Sibling::save_stores(Timeout timeout) const {
  if (!apart() || link_.inherited()) return Outcome::ok;
  const std::shared_lock lock{family.mapper_mutex};
  const Outcome outcome =
      family.mapper == nullptr ? Outcome::ok : Caller{*family.mapper, timeout}.make(call::Sync{});
  return outcome == Outcome::unknown ? Outcome::unavailable : outcome;
}

Outcome Sibling::lock(Caller& caller, LockName name) {
  Outcome outcome = caller.standing();
  if (outcome != Outcome::ok) return outcome;
  ++locks_;
  if (apart()) {
    // The guard's timers cannot be put back, so this node's deadline must first catch up with them.
    Time horizon{};
    exclusively([&] { horizon = family.horizon; });
    while (link_.channel().deadline.load() < horizon && (outcome = caller.standing()) == Outcome::ok)
      std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
  if (outcome == Outcome::ok) outcome = caller.make(call::Lock{name});
  if (outcome != Outcome::ok && outcome != Outcome::holder_died) --locks_;
  return outcome;
}

Outcome Sibling::unlock(Caller& caller, LockName name) {
  const Outcome outcome = caller.make(call::Unlock{name});
  if (outcome != Outcome::ok && outcome != Outcome::unknown) return outcome;
  // Another handle may have taken it.
  for (int locks = locks_; locks > 0 && !locks_.compare_exchange_weak(locks, locks - 1);) {
  }
  return outcome;
}

void Sibling::set_mapper(NodeLink* link) {
  const std::lock_guard lock{family.mapper_mutex};
  exclusively([] {
    // Their locks were lost before there was a mapping to stop.
    for (Sibling* sibling = family.first; sibling != nullptr; sibling = sibling->next_) {
      if (!sibling->link_.usable()) sibling->locks_ = 0;
    }
  });
  family.mapper = link;
  family.mapper_cluster = link == nullptr ? 0 : name_of(link->folder());
  family.mapper_node = link == nullptr ? 0 : name_of(link->socket_path());
}

Time Sibling::deadline_of_mapping(const NodeLink& link) {
  Time deadline = link.channel().deadline;
  exclusively([&] {
    for (const Sibling* sibling = family.first; sibling != nullptr; sibling = sibling->next_) {
      if (sibling->locks_ == 0 || !sibling->apart()) continue;
      if (!sibling->link_.usable()) sibling->link_.end();
      deadline = std::min(deadline, sibling->link_.channel().deadline.load());
    }
    family.horizon = std::max(family.horizon, deadline);
  });
  return deadline;
}

}  // namespace fdsm
