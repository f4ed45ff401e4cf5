// Which archive --from reads.
#pragma once

#include "launch/archive_order.h"

namespace fdsm::launch {

/// Without another --from-archive it is that of --archive, and the job then makes no copies.
inline void settle_source(ArchiveOptions& archive) {
  if (archive.from && (archive.source.empty() || archive.source == archive.folder))
    archive.source = std::exchange(archive.folder, "");
}

}  // namespace fdsm::launch
