// The mapping of the block's file through which a program makes explicit reads. A load from a hole would
// fill it with zeros, which everyone on the node would then take for the page. Here it gets a private
// stand-in instead, and the read counts as a miss.
#pragma once

#include <atomic>
#include <mutex>

#include "paging/userfault.h"

namespace fdsm {

class BlockView {
 public:
  /// Where the process can have no userfaultfd, holes do get filled. If that is `intolerable`, all reads
  /// miss.
  [[nodiscard]] Result<> open(int file, std::uint64_t bytes, bool intolerable);

  /// Runs `load` on the page's first byte. True if that is true, and it has seen only the file's own bytes.
  template <class Load>
  [[nodiscard]] bool read(PageId page, Load&& load) const {
    const std::uint64_t before = sequence_.load(std::memory_order_acquire);
    if (before % 2 != 0) return drop_stand_ins(), false;
    const bool loaded = load(region_.data() + raw(page) * page_size);
    std::atomic_thread_fence(std::memory_order_acquire);
    return loaded && sequence_.load(std::memory_order_relaxed) == before;
  }

  /// Readable while a read waits at a hole. Another thread must then call serve(). It may be negative.
  [[nodiscard]] int fd() const { return holes_.fd(); }
  void serve();
  /// For when nobody will serve it again. All reads miss from now on.
  void close();

 private:
  void drop_stand_ins() const;

  Region region_;
  Userfault holes_;
  /// Odd while anything in the region may not be the file's.
  mutable std::atomic<std::uint64_t> sequence_{1};
  mutable std::mutex mutex_;
  mutable std::vector<PageId> stand_ins_;
  bool open_ = false;
};

}  // namespace fdsm
