#include "client/mapped_range.h"

#include <pthread.h>
#include <sys/mman.h>

#include "client/process.h"

namespace fdsm {
namespace {

constexpr unsigned most_refusals_told = 10;

// After MADV_DOFORK a child would have the pages, and no userfaultfd to protect them.
[[maybe_unused]] const int leaves_child_nothing = ::pthread_atfork(nullptr, nullptr, [] {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (const std::uint64_t bytes = mapped_bytes.exchange(0))
    ::munmap(reinterpret_cast<void*>(block_address), bytes);
});

}  // namespace

bool refuse(int code, std::string_view what, std::string_view why) {
  static std::atomic<std::uint64_t> refusals{0};
  if (refusals++ < most_refusals_told) say("refusing ", what, why);
  errno = code;
  return false;
}

}  // namespace fdsm
