// What a rank can do to its own page table. The library and the simulator each implement it.
#pragma once

#include <coroutine>
#include <optional>
#include <span>

#include "core/page_run.h"

namespace fdsm {

class OwnPages {
 public:
  struct Filling {
    PageRun run;
    std::span<const std::byte> bytes;
  };

  virtual ~OwnPages() = default;
  /// As Memory::gate has left it, for some process.
  [[nodiscard]] virtual bool gated(PageId page) = 0;
  /// Where held() would have them.
  [[nodiscard]] virtual std::span<const std::byte> place_of(PageRun /*run*/) { return {}; }
  /// For ordinary loads. Empty unless the node holds them all.
  [[nodiscard]] virtual std::span<const std::byte> held(PageRun run) = 0;
  /// Unmapping the pages between two runs too would save the other threads an interrupt, and the node holds
  /// none.
  [[nodiscard]] virtual bool bridges(PageRun gap) = 0;
  [[nodiscard]] virtual bool protect(PageRun run) = 0;
  virtual void unprotect(PageRun run) = 0;
  /// While this is set, no other code runs on this thread.
  virtual void hold_signals(bool held) = 0;

  /// Gets a way to write the frames that are there now. It leads nowhere once they have been revoked.
  [[nodiscard]] virtual bool reach(PageRun run) = 0;
  /// By that way. Returns how many it has filled, from the first on.
  [[nodiscard]] virtual std::size_t fill(std::span<const Filling> fillings) = 0;
  /// Maps whatever frames are there, for reading.
  virtual void map(PageRun run) = 0;
  [[nodiscard]] virtual bool unmap(std::span<const PageRun> runs) = 0;
  /// From whatever frame is there. None if there is none, or the process's deadline has passed.
  [[nodiscard]] virtual std::optional<std::uint64_t> word(PageId page, std::size_t offset) = 0;

  /// The simulator stops the rank here, if it likes, and resumes it later.
  [[nodiscard]] virtual bool stops(std::coroutine_handle<> /*rest*/) { return false; }
};

}  // namespace fdsm
