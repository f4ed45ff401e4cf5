// A child of fork cannot have its parent's mapping, which no userfaultfd or timer would guard there. But it
// has its parent's pointers. So before fork returns, it maps the block through a handle that the program
// never sees, and keeps that to its end.
#pragma once

#include "client/connection/node_link.h"

namespace fdsm {

struct Attachment;

namespace inheritance {

/// Null unless this process is such a child.
[[nodiscard]] Attachment* handle();
/// This process has mapped that block, and its children will.
void bequeath(const NodeLink& link);
/// Ends a child of fork if its first mapping, in `fork` or later, may lack its parent's stores. Call it once
/// the node knows of the mapping, and so fences the process for any later loss.
void check_estate(NodeLink& link);
/// A parent of this process had the block mapped when it forked.
[[nodiscard]] bool is_heir();

}  // namespace inheritance
}  // namespace fdsm
