#include "client/connection/held_locks.h"

#include <map>
#include <set>

#include "client/connection/node_link.h"

namespace fdsm::held_locks {
namespace {

struct Holder {
  const NodeLink* link;
  int thread;
};

struct Account {
  std::mutex mutex;
  /// One thread may note its lock before the last holder has noted its unlock.
  std::multimap<std::uint32_t, Holder> locks;
  std::set<std::pair<std::uint32_t, int>> unlocked_in_doubt;  ///< With their threads.
};

// Never destroyed, since a handle may be detached while the process exits.
Account& account() {
  static auto* const only = new Account;
  return *only;
}

[[maybe_unused]] const bool child_has_none = run_in_children([] { new (&account()) Account; });

bool is_lost(const std::pair<const std::uint32_t, Holder>& lock) { return !lock.second.link->usable(); }

}  // namespace

void taken(const NodeLink& link, std::uint32_t id) {
  const std::lock_guard guard{account().mutex};
  account().locks.emplace(id, Holder{&link, ::gettid()});
  account().unlocked_in_doubt.erase({id, ::gettid()});
}

void given_up(std::uint32_t id, Outcome outcome) {
  const std::lock_guard guard{account().mutex};
  const auto [oldest, end] = account().locks.equal_range(id);
  if (oldest == end) return;
  if (outcome == Outcome::unknown && oldest->second.thread == ::gettid())
    account().unlocked_in_doubt.emplace(id, ::gettid());
  account().locks.erase(oldest);
}

bool is_repeat(std::uint32_t id) {
  const std::lock_guard guard{account().mutex};
  return account().unlocked_in_doubt.erase({id, ::gettid()}) != 0;
}

bool any_of_this_thread() {
  const std::lock_guard guard{account().mutex};
  return std::ranges::any_of(account().locks,
                             [](const auto& lock) { return lock.second.thread == ::gettid(); });
}

void detached(const NodeLink& link) {
  const std::lock_guard guard{account().mutex};
  std::erase_if(account().locks, [&](const auto& lock) { return lock.second.link == &link; });
}

void restored() {
  const std::lock_guard guard{account().mutex};
  account().locks.clear();
}

void told_of_loss() {
  const std::lock_guard guard{account().mutex};
  std::erase_if(account().locks, is_lost);
}

bool any_lost() {
  const std::lock_guard guard{account().mutex};
  return std::ranges::any_of(account().locks, is_lost);
}

}  // namespace fdsm::held_locks
