// Tells the node how this process of a rank ends.
#pragma once

#include "client/connection/node_link.h"
#include "job/participant.h"

namespace fdsm {

/// Null in a process that is no part of a rank. Safe in signal handlers.
[[nodiscard]] Farewell* own_farewell();
/// In a child of vfork, that is its parent's.
[[nodiscard]] Farewell* farewell_in_reach();

/// From now on, this process exits with 1 where it would with 0.
void forbid_success();
/// The same, if that gives true as it exits.
void forbid_success_if(bool (*objects)());
/// Before an exec, whose program would exit as it likes: exits with 1 if that function gives true.
void exit_if_objected_to();

/// One for each handle whose link has joined a job. Destroying the last says that the process has detached.
class RankHandle {
 public:
  RankHandle(NodeLink& link, const job::Ticket& ticket);
  ~RankHandle();
  RankHandle(const RankHandle&) = delete;
  RankHandle& operator=(const RankHandle&) = delete;

 private:
  const NodeLink& link_;
};

}  // namespace fdsm
