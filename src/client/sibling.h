// A node treats the handles of one process as one. But a process may have handles on several nodes of its
// machine. The library ties those together.
//
// Only a lock's own node can stop a change in time. So while a process has locks through one node, its other
// locks and its changes go through that node too, on a link that the handle opens for this. With no lock, its
// changes go through the mapping's node, which alone knows whether a restore has undone the stores before
// them. If the handle cannot open that link, a write, an atomic or an unlock borrows another handle's.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <shared_mutex>

#include "client/caller.h"

namespace fdsm {

struct Attachment;

/// Each handle has one. Failures are in last_error(). Calls that wait are limited by the Caller::Whole around
/// them.
class Sibling {
 public:
  explicit Sibling(NodeLink& link);
  Sibling(const Sibling&) = delete;
  Sibling& operator=(const Sibling&) = delete;
  ~Sibling();

  /// The link of one change.
  struct Passage {
    NodeLink& link;
    std::shared_lock<std::shared_mutex> loan{};  ///< Keeps the link, if it is another handle's.
  };

  /// Before a call that saves the process's stores, in case another node has them.
  [[nodiscard]] Outcome save_stores() const;
  /// Saves them with no need of this handle's node.
  [[nodiscard]] Outcome save_through_mapping() const;
  /// This handle maps the block, and is being detached with its stores unsaved.
  void leave_stores() const;
  /// Waits for the stores that have been left so, and fences the cluster's handles if they may be gone.
  [[nodiscard]] Outcome settle_left_stores(bool wait = true) const;
  /// Once the stores are saved, and before a lock is released or the mapping goes. The locks' node may not
  /// have heard of a checkpoint that some stores came after, and would then count the release as part of it.
  [[nodiscard]] Outcome pass_on_era() const;
  /// Before a write or an atomic, whose node must know the process's locks and stores. Does as save_stores(),
  /// and gives the link that it must go through.
  [[nodiscard]] tl::expected<Passage, Outcome> prepare_change();
  /// The link for a checkpoint or a restore. It is never another handle's, since a node has room for one such
  /// call on each, and keeps its answer there for a repeat.
  [[nodiscard]] tl::expected<Passage, Outcome> prepare_gathering();
  /// The guard follows the deadline of the lock's node too, for as long as it has a lock.
  [[nodiscard]] Outcome lock(LockName name);
  [[nodiscard]] Outcome unlock(LockName name);
  /// The process is about to restore, which must not fence it for its locks. Or that has come to nothing.
  void set_all_leaving(bool leaving) const;
  /// A restore has freed the process's locks. Those that other threads have got since stay.
  void forget_locks() const;
  /// The handle is being detached, which waits for the calls that have borrowed its links.
  void end_loans_after(Timeout timeout) const;

  /// The process does, through some other handle.
  [[nodiscard]] bool maps_another_cluster() const;
  /// The link leads to the mapping's cluster, by another node.
  [[nodiscard]] static bool maps_elsewhere(const NodeLink& link);
  /// Before each call. Fences the handles of a cluster if a lock was lost on one of them.
  static void share_fencing();
  /// The process maps the block through this link from now on, or with null no longer.
  static void set_mapper(NodeLink* link);
  /// For the guard's thread. Ends the process if it has lost a lock.
  [[nodiscard]] static Time deadline_of_mapping(const NodeLink& link);

 private:
  enum class Need : std::uint8_t { change, gathering, lock };
  struct Grant {
    std::uint64_t number = 0;   ///< A lock can be granted again before its unlock has returned.
    std::uint32_t restore = 0;  ///< The last before it.
    bool leaving = false;       ///< Its unlock is under way.
    int own_restores = 0;       ///< The process's calls to restore that may have freed it.
  };
  using Grants = std::multimap<std::uint32_t, Grant>;  ///< By the lock's id.

  struct Way {
    Sibling& sibling;
    std::shared_lock<std::shared_mutex> loan{};
  };

  /// As maps_elsewhere(), for its own link.
  [[nodiscard]] bool apart() const;
  /// Nothing unless the process maps a block, of whichever cluster.
  [[nodiscard]] static std::optional<Passage> borrow_mapping();
  /// This one, or its detour to the node of leader(), or for a change with no detour that leader. For a lock,
  /// counts the request there.
  [[nodiscard]] tl::expected<Way, Outcome> way(Need need);
  /// Also `ok` if the node has yet to answer.
  [[nodiscard]] Outcome open_detour(const std::filesystem::path& socket);
  [[nodiscard]] Outcome take(LockName name);
  /// Raises the era of the node of the process's locks.
  [[nodiscard]] Outcome tell_holder(const std::function<std::optional<Era>()>& find_era,
                                    std::size_t unless_on) const;

  // These need the family's mutex.
  /// One that has the process's locks, or else, unless for a lock, one on its mapping's node, or null.
  [[nodiscard]] Sibling* leader(Need need) const;
  [[nodiscard]] Sibling* own_way_to(std::size_t node);
  static void fence_losers();
  /// With the handle that has it, which is null if there is none. Those that a restore may have freed come
  /// last.
  [[nodiscard]] std::pair<Sibling*, Grants::iterator> earliest_grant(LockName name, bool leaving) const;
  /// Has the process's other nodes fence it before they serve a page that a restore has put back.
  void show_section() const;

  NodeLink& link_;
  std::size_t node_;
  std::size_t cluster_;
  std::atomic<std::size_t> locks_{0};  ///< Held or asked for.
  Grants held_;
  std::uint32_t own_restore_ =
      0;  ///< It has freed earlier grants, also those whose threads have yet to wake.
  std::vector<std::unique_ptr<Attachment>> detours_;
  std::mutex detour_mutex_;
  std::shared_mutex loans_;  ///< Shared by those that have borrowed its link.
  Sibling* next_ = nullptr;
};

}  // namespace fdsm
