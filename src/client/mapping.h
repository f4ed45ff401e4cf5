// The block as this process's memory.
#pragma once

#include "client/arrays/views.h"
#include "client/guard/guard.h"
#include "client/lanes/direct.h"
#include "client/output/writer_guard.h"
#include "paging/userfault.h"

namespace fdsm {

/// Puts the library in front of libc. Says whether it then sees every new thread.
[[nodiscard]] Result<bool> prepare_for_guard();

/// Destroying it unmaps the block. The node keeps, and saves, what was stored.
class Mapping {
 public:
  /// Null on failure, and then `outcome` says which kind, and last_error() why.
  [[nodiscard]] static std::unique_ptr<Mapping> create(NodeLink& link, Views& views, Timeout timeout,
                                                       Outcome& outcome);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  [[nodiscard]] void* base() const { return region_.data(); }
  [[nodiscard]] NodeLink& link() const { return link_; }
  [[nodiscard]] Direct& direct() const { return *direct_; }
  [[nodiscard]] bool serves_kernel_faults() const { return userfault_.serves_kernel_faults(); }

  /// This process's, or null.
  [[nodiscard]] static const Mapping* current();
  /// Makes the next store to each page wait for the node.
  void protect() const;

 private:
  explicit Mapping(NodeLink& link) : link_(link) {}
  [[nodiscard]] Result<> establish(Views& views, Timeout timeout, Outcome& outcome);

  NodeLink& link_;
  // In this order, so that the block is unmapped before it loses either protection.
  /// Kept open, because once the last copy is closed, as by the node's death, absent pages read as zeros.
  Userfault userfault_;
  std::optional<writer_guard::Relief> relief_;
  std::unique_ptr<Guard> guard_;
  Region nameplate_;
  Region region_;
  std::unique_ptr<Direct> direct_ = std::make_unique<Direct>(link_, userfault_);
};

}  // namespace fdsm
