#include "client/reserve/vector_watch.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "client/interpose/interposed.h"
#include "system/raw_call.h"

namespace fdsm {

VectorWatch::VectorWatch(const void* vector)
    : vector_(vector), watch_({static_cast<const std::byte*>(vector), sizeof(Bounds)}), first_(read()) {}

// By the kernel, since its memory may no longer be mapped.
VectorWatch::Bounds VectorWatch::read() const {
  Bounds bounds;
  const iovec to{&bounds, sizeof bounds};
  const iovec from{const_cast<void*>(vector_), sizeof bounds};  // NOLINT(*-const-cast)
  return raw_call(SYS_process_vm_readv, ::getpid(), &to, 1, &from, 1, 0) == sizeof bounds ? bounds : Bounds{};
}

bool VectorWatch::has_exchanged(std::span<const std::byte> elements) const {
  const auto has_as_many = [&](Bounds bounds) { return bounds.end - bounds.begin == elements.size(); };
  if (elements.empty() || watch_.freed() || first_.begin != word(elements.data()) || !has_as_many(first_))
    return false;
  const Bounds now = read();
  return now.begin != first_.begin && has_as_many(now);
}

}  // namespace fdsm
