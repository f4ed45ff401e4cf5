// A child of fork cannot have its parent's mapping, which no userfaultfd or timer would guard there. But it
// has its parent's pointers. So it attaches to the same node, and maps the block, when it first uses one.
#pragma once

#include "client/nameplate.h"

namespace fdsm::inheritance {

/// This process has mapped that block, and will leave it to its children.
void bequeath(const Nameplate& plate);

/// Makes room for a mapping that the program asks for. Does nothing within claim_inheritance().
void renounce();

}  // namespace fdsm::inheritance
