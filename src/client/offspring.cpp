#include "client/offspring.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>

#include "client/interposed.h"
#include "client/process.h"
#include "core/forebears.h"

namespace fdsm::offspring {
namespace {

/// Of mappings, in memory that a process shares with its descendants.
using Count = std::atomic<std::uint64_t>;

constinit std::atomic<Count*> own{nullptr};
constinit std::array<Count*, Forebears{}.names.size()> of_forebears{};
constinit std::atomic<bool> counted{false};

[[maybe_unused]] const int sees_forks = ::pthread_atfork(expect, nullptr, nullptr);
[[maybe_unused]] const bool inherits = run_in_children([] {
  of_forebears[fork_depth() % of_forebears.size()] = own.exchange(nullptr);
  counted = false;
});

}  // namespace

void expect() {
  // It may attach only after the fork, and must then have the name that its children know.
  static_cast<void>(process_name());
  if (own != nullptr) return;
  const int before = errno;
  const long address = unchecked_syscall(
      SYS_mmap, {0, sizeof(Count), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, UINTPTR_MAX, 0});
  const auto start = static_cast<std::uintptr_t>(address);
  if (Count* none = nullptr; address != -1 && !own.compare_exchange_strong(none, at<Count>(start)))
    unchecked_syscall(SYS_munmap, {start, sizeof(Count)});
  errno = before;
}

void note_mapping() {
  for (Count* const count : of_forebears) {
    if (count != nullptr) ++*count;
  }
  counted = true;
}

void note_confirmed() {
  if (!counted.exchange(false)) return;
  for (Count* const count : of_forebears) {
    if (count != nullptr) --*count;
  }
}

bool any() {
  const Count* const count = own;
  return count != nullptr && *count != 0;
}

}  // namespace fdsm::offspring
