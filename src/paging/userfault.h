// One process's userfaultfd for the block. The process makes it; its node does everything else.
#pragma once

#include <span>
#include <vector>

#include "channel/region.h"
#include "channel/unmaps.h"
#include "core/types.h"

namespace fdsm {

/// Where every process maps the block: far from what the loader, malloc and AddressSanitizer use.
inline constexpr std::uintptr_t block_address = 0x3000'0000'0000;

struct Fault {
  PageId page{};
  Access access = Access::read;
  bool was_mapped = false;  ///< The process had the page, write-protected.
  int thread = 0;
};

/// What a userfaultfd has to say besides faults.
enum class Tampering : std::uint8_t {
  none,
  broken,    ///< This is not a working userfaultfd.
  remapped,  ///< Some of the mapping has been moved, unmapped or replaced.
  emptying,  ///< madvise is about to drop pages, perhaps from the file itself.
};

/// The error for a kernel that lacks something.
[[nodiscard]] tl::unexpected<Error> cannot_map(const std::string& why);

/// Where the first `pages` of a memory file have no holes. Protecting those too would build page tables for
/// all.
[[nodiscard]] std::vector<PageRun> filled_runs(int file, std::uint64_t pages);

/// Most changes return zero or an errno. All wake the threads that wait in what they mapped or made writable.
/// ESRCH means that the process has exited, called exec or given up the mapping, and EAGAIN that read_faults
/// has tampering to report.
class Userfault {
 public:
  enum class Mode : std::uint8_t {
    plain,      ///< Accesses that are not allowed wait, and so does madvise.
    unmapping,  ///< The process may unmap pages at will. Its node must have a HoleAlarm.
    probing,    ///< Accesses that are not allowed fail.
  };

  Userfault() = default;
  Userfault(Fd fd, std::uintptr_t base, bool kernel_faults = false)
      : fd_(std::move(fd)), base_(base), kernel_faults_(kernel_faults) {}
  Userfault(Userfault&&) = default;
  Userfault& operator=(Userfault&&) = default;
  ~Userfault();

  /// Makes every access to `region`, a mapping of a memory file, wait unless the node has allowed it.
  /// Failures say what the kernel lacks.
  [[nodiscard]] static Result<Userfault> watch(const Region& region, Mode mode = Mode::plain);
  /// Makes any access to a hole in `region` raise SIGBUS, where it would have filled the hole with zeros.
  [[nodiscard]] static Result<Userfault> forbid_holes(const Region& region);
  /// The same, but the access waits.
  [[nodiscard]] static Result<Userfault> catch_holes(const Region& region);
  /// Makes any access to `region` wait, unless map() has put the page there.
  [[nodiscard]] static Result<Userfault> catch_faults(const Region& region);
  /// For a part of that which has been mapped anew.
  [[nodiscard]] bool catch_faults_again(PageRun run) const;

  /// Call it before unmapping the region, which would otherwise wait for the node.
  void stop_watching(const Region& region) const;

  /// For the node. It then changes nothing once the process has revoked `reach`, which must outlast it.
  void confine_to(Reach& reach);
  /// For the node, whose deputy then sees whether a process that holds up a change is getting on.
  void observe_through(Fd statm) { statm_ = std::move(statm); }

  [[nodiscard]] int fd() const { return fd_.get(); }
  [[nodiscard]] bool serves_kernel_faults() const { return kernel_faults_; }

  /// Puts bytes into holes of the file and maps them, protected in the same step unless `access` is write.
  /// Returns how many pages it did, from the first on.
  [[nodiscard]] std::uint64_t copy(PageRun run, const std::byte* bytes, Access access) const;
  /// Maps pages that are in the file. For read access it needs Linux 6.4. Zero if the first page was mapped,
  /// whatever became of the rest.
  [[nodiscard]] int map(PageRun run, Access access) const;
  /// The same, but true only if all were mapped.
  [[nodiscard]] bool map_all(PageRun run, Access access) const;
  [[nodiscard]] int protect(PageRun run) const;
  [[nodiscard]] int unprotect(PageRun run) const;
  void wake(PageRun run) const;

  /// Whether a call of the process waits until read_faults has reported it as tampering.
  [[nodiscard]] bool tampering_waits() const { return tampering_waits(fd()); }
  [[nodiscard]] static bool tampering_waits(int userfault);
  /// Fills `faults` with some of those that wait. Never blocks.
  [[nodiscard]] Tampering read_faults(std::vector<Fault>& faults) const;

 private:
  [[nodiscard]] static Result<Userfault> watch_holes(const Region& region, std::uint64_t features,
                                                     std::uint64_t modes = 0);
  int change(unsigned long request, void* argument) const;

  Fd fd_;
  Fd statm_;
  Reach* reach_ = nullptr;
  std::uint64_t name_ = 0;
  std::uintptr_t base_ = 0;
  bool kernel_faults_ = false;
};

}  // namespace fdsm
