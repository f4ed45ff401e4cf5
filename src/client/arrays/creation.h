// Keeps a program from the directory during a load, which has planned where its own arrays go, and may take
// names away. The names that it has made go too if it is taken back.
#pragma once

#include "arrays/tiled.h"

namespace fdsm {

using Creation = std::function<arrays::Checked<arrays::Premises>(arrays::Directory&)>;

/// Refuses while the block is being loaded.
[[nodiscard]] arrays::Checked<std::vector<arrays::Array>> list_between_loads(Connection& connection,
                                                                             bool in_job);

/// The same, and it gives `create` a directory that also refuses new names while the block is being erased.
/// That is called again if the names that it has read may have changed.
[[nodiscard]] arrays::Checked<arrays::Premises> create_between_loads(Connection& connection, bool in_job,
                                                                     const Creation& create);

}  // namespace fdsm
