// A second mapping of the block's file, through which a rank fills the frames of its imports with plain
// stores. A frame appears only by reach(). Any other access waits for a thread of the library, which puts a
// page of no account in its place. So the node's hole ends a copy at whatever byte it has got to.
#pragma once

#include <mutex>

#include "client/connection/file_mark.h"
#include "client/connection/process.h"
#include "paging/userfault.h"

namespace fdsm {

class Alias {
 public:
  Alias() = default;
  Alias(const Alias&) = delete;
  Alias& operator=(const Alias&) = delete;
  ~Alias();

  /// Before any other call. False if this process cannot have one.
  [[nodiscard]] bool open(int file, std::uint64_t pages);
  /// False once the program has closed a descriptor. Nothing may be stored then.
  [[nodiscard]] bool intact() const { return !broken_ && watch_mark_.intact(); }
  [[nodiscard]] bool reach(PageRun run);
  /// False if some bytes have not got to a frame that was reached.
  [[nodiscard]] bool fill(PageRun run, std::span<const std::byte> bytes);

 private:
  [[nodiscard]] std::byte* place_of(PageId page) const { return region_.data() + raw(page) * page_size; }
  void serve();
  void remove_stand_ins();

  int file_ = -1;
  unsigned fork_depth_ = fork_depth();
  Region region_;
  Userfault watch_;
  FileMark watch_mark_;
  Fd stop_;
  FileMark stop_mark_;
  LibraryThread thread_;
  std::mutex mutex_;
  std::vector<PageId> stand_ins_;
  std::atomic<bool> has_stand_ins_{false};
  bool broken_ = false;
};

}  // namespace fdsm
