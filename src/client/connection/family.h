// A family is a process with the children that it forks while it is attached. They answer for each other's
// stores, and only one node can know whether those and their locks still stand. So a family that maps or
// locks has all its handles on one node.
//
// What it must know of itself lies in a memory file, which fork shares. An exec keeps it, but a child
// that had neither attached nor stored then starts a family of its own. Nothing that an exec keeps is safe
// from the next program, so the stores are confirmed first. A spawned worker takes the file from its parent,
// and is a guest until it has detached.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>

#include "core/types.h"
#include "system/fd.h"
#include "system/result.h"

namespace fdsm {

class NodeLink;
struct Channel;

namespace family {

struct Entry;

/// A link's place in the family.
class Member {
 public:
  explicit Member(NodeLink& link) : link_(link) {}
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;
  ~Member();

  /// Before the link's first request, and on its own thread: the link counts for as long as that lives.
  /// `offered` is the file that the node has kept for this process, if any.
  [[nodiscard]] Result<> enter(Fd offered);
  /// At the end of an attach. Fences the link for lost stores or locks of which the process has not been
  /// told.
  void catch_up() const;
  /// Fences the link, and returns true, if the family has lost stores and this process has not been told. A
  /// node fences only the links that have made a request, and forgets the loss once any member has been told.
  /// So this comes after a link's first request, and before any answer that confirms stores is believed.
  bool fence_if_behind() const;  // NOLINT(modernize-use-nodiscard)
  /// Before a mapping or a lock. It keeps the family from other nodes for as long as the link counts.
  [[nodiscard]] Result<> tie();
  /// The node notes neither a rank's stores, nor those of a family that could not give it the file. Such a
  /// family then has stores until detached().
  void will_map() const;
  /// Once a detach has saved the family's stores.
  void detached() const;
  /// The family has stores that no call has confirmed, or no call has told this process why the link is
  /// fenced.
  [[nodiscard]] bool owes_answer() const;
  /// It is known already that the next sync will be fenced.
  [[nodiscard]] bool has_lost_stores() const;

 private:
  [[nodiscard]] Result<> check_others();

  NodeLink& link_;
  bool counted_ = false;
  Entry* entry_ = nullptr;
  std::mutex mutex_;
  std::atomic<bool> tied_{false};
  Time stored_before_{};  ///< Names the family's stores when it entered.
};

/// The socket of the node that has yet to confirm stores for which this process answers, or null. A child of
/// fork answers for none until it has attached or stored. `mapper` is the link of its mapping, if any. Safe
/// in a signal handler, and in a child of vfork.
[[nodiscard]] const char* creditor(const NodeLink* mapper);
/// Makes this process such a worker, of a forebear up to `eldest`.
void serve_parent(int eldest);
/// A call on that channel has confirmed the stores of that name, or told of their loss.
void settle(Channel& channel, Time stored);
/// That of the node where the family maps or locks.
[[nodiscard]] std::optional<std::string> home_socket();
/// The memory file. Negative if there is none, or the program has closed it.
[[nodiscard]] int descriptor();

}  // namespace family
}  // namespace fdsm
