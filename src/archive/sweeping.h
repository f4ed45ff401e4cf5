// Removes files from an archive, but only those with names that fdsm gives.
#pragma once

#include "archive/part.h"

namespace fdsm::archive {

/// For something in a writer's folder. What else a copy's folder holds goes to `left-from-copy-*` in the
/// archive.
void remove_own_files(const Path& archive, const Path& path);

}  // namespace fdsm::archive
