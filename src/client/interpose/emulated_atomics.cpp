#include "client/interpose/emulated_atomics.h"

#include <unistd.h>

#include <bit>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/mapped_range.h"
#include "client/mapping.h"

namespace fdsm::emulated_atomics {
namespace {

struct Site {
  std::atomic<std::uintptr_t> code;
  std::atomic<std::uint64_t> uses;
};
constinit std::array<Site, 16384> sites{};

/// A check costs a fault for each page that the process then stores to, so it comes only as often as the
/// site's uses double. A site for which there is no room is checked at every use.
bool is_due_for_check(std::uintptr_t code) {
  for (std::size_t tries = 0; tries < sites.size(); ++tries) {
    Site& site = sites[(code + tries) % sites.size()];
    std::uintptr_t found = site.code;
    if ((found == 0 && site.code.compare_exchange_strong(found, code)) || found == code)
      return std::has_single_bit(++site.uses);
  }
  return true;
}

thread_local int thread_id = 0;
[[maybe_unused]] const bool forgets_thread = run_in_children([] { thread_id = 0; });

}  // namespace

void check_object(std::uintptr_t object, std::uintptr_t bytes) {
  constexpr std::uintptr_t widest = 16;
  if (!in_block(object) || object % widest + bytes <= widest) return;
  end_process(
      "an atomic object in the block does not fit in 16 aligned bytes, so libatomic would not keep other "
      "processes out. Use a plain object and a mutex");
}

// The runtime's calls name no object, so only a fault shows that it is in the block. But GCC has its address
// ready before the call. So a site counts as another one once other registers point into the block.
void begin_section(const void* site, std::span<const std::uintptr_t> registers) {
  const Mapping* const mapping = Mapping::current();
  if (mapping == nullptr) return;
  if (thread_id == 0) thread_id = ::gettid();
  std::uintptr_t code = word(site);
  for (const std::uintptr_t value : registers) code = 2 * code + (in_block(value) ? 1 : 0);
  if (is_due_for_check(code)) mapping->protect();
  mapping->link().channel().unmaps.emulating = thread_id;
}

void end_section() {
  const Mapping* const mapping = Mapping::current();
  if (mapping == nullptr || mapping->link().channel().unmaps.emulating.exchange(0) >= 0) return;
  end_process(
      "an OpenMP atomic or reduction that the compiler emulates with a lock has stored to the block, and "
      "would not keep other processes out. Update a complex number as two reals, and reduce into local "
      "variables");
}

}  // namespace fdsm::emulated_atomics
