// The locks that this process believes it holds. A node fences only the handles that exist when a lock is
// lost, and a node that is gone fences none. So the library keeps this account for the handles that come
// later.
#pragma once

#include "core/calls.h"

namespace fdsm {

class NodeLink;

namespace held_locks {

void taken(const NodeLink& link, std::uint32_t id);
/// Through any handle.
void given_up(std::uint32_t id, Outcome outcome);
/// This thread has ended its own section by an unlock that gave FDSM_UNKNOWN. True only once.
[[nodiscard]] bool is_repeat(std::uint32_t id);
[[nodiscard]] bool any_of_this_thread();
/// Those that it took pass on with it.
void detached(const NodeLink& link);
/// Its own restore has freed them all.
void restored();
/// A call has given it FDSM_FENCED, or said that the node is gone.
void told_of_loss();
/// Some were taken through a link that is fenced, or has lost its node.
[[nodiscard]] bool any_lost();

}  // namespace held_locks
}  // namespace fdsm
