// What a rehearsal compares at a checkpoint.
#pragma once

#include "arrays/array.h"

namespace fdsm {
struct Attachment;
}

namespace fdsm::rehearsal {

/// The entries of job::Rehearsal::digests(): for this rank's variables, and in rank 0 for the block too.
/// What fdsm keeps there for itself is left out. No rank may store meanwhile.
[[nodiscard]] arrays::Checked<std::string> list_digests(Attachment& self);

}  // namespace fdsm::rehearsal
