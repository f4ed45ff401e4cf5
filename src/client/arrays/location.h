// Where an array's cells lie, for a process that holds no lock.
//
// Whatever moves cells first raises the Arrangement in every node's era. So what was found stays true for a
// write or a view until its node has a later one, and the node sees to that.
#pragma once

#include "arrays/stamp.h"
#include "client/connection/node_link.h"

namespace fdsm {

struct Location {
  arrays::Premises premises;
  arrays::Checked<arrays::Heading> heading;  ///< Or why the cells cannot be found by it.
  arrays::Stamp stamp;
};

/// Waits while an opening changes the array, and outside a job also while a job's restore may.
[[nodiscard]] arrays::Checked<Location> locate(NodeLink& link, std::string_view name, bool in_job);

/// These two return true if they have waited, and the stamp is then out of date.
[[nodiscard]] arrays::Checked<bool> waited_for_opening(NodeLink& link, const arrays::Premises& premises,
                                                       const arrays::Stamp& stamp);
/// For a process outside any job. Refuses if no job will finish the restore.
[[nodiscard]] arrays::Checked<bool> waited_for_restore(const arrays::Premises& premises,
                                                       const arrays::Stamp& stamp);

}  // namespace fdsm
