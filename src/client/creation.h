// Keeps a program from naming arrays during a load, which has planned where its own go, and may take names
// away.
#pragma once

#include "arrays/tiled.h"

namespace fdsm {

using Creation = std::function<arrays::Checked<arrays::Premises>(arrays::Directory&)>;

/// Gives `create` a directory that refuses new names while the block is being loaded or erased. It is called
/// again if the names that it has read may have changed.
[[nodiscard]] arrays::Checked<arrays::Premises> create_between_loads(Connection& connection, bool in_job,
                                                                     const Creation& create);

}  // namespace fdsm
