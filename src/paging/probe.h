// What this kernel lets an ordinary process do with userfaultfd.
#pragma once

#include <functional>
#include <string>

#include "paging/userfault.h"

namespace fdsm {

struct PagingSupport {
  /// Empty if programs can map the block. Otherwise what is missing, and what to do about it.
  std::string problem;
  /// Processes of one node can share a read copy (Linux 6.4). Otherwise they take turns, which is slow.
  bool shared_copies = false;
  /// System calls can wait for absent pages. Otherwise the library makes the usual file calls work.
  bool kernel_faults = false;
};

/// Something that happens to a write-protected page, and must leave it so.
using Disturbance = std::function<Result<>(Region&, const Userfault&)>;
[[nodiscard]] Result<> rebuild_page_table(Region& region, const Userfault& userfault);

/// Tries each feature on a scratch page. The kernel's version is never asked, because vendors backport.
[[nodiscard]] PagingSupport probe_paging(const Disturbance& disturb = rebuild_page_table);

}  // namespace fdsm
