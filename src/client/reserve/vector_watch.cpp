#include "client/reserve/vector_watch.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "client/interpose/interposed.h"
#include "system/raw_call.h"

namespace fdsm {
namespace {

/// By the kernel, since that memory may not be mapped. What it cannot read is left alone.
void peek(std::uintptr_t address, void* to, std::size_t bytes) {
  const iovec local{to, bytes};
  const iovec remote{reinterpret_cast<void*>(address), bytes};  // NOLINT(performance-no-int-to-ptr)
  raw_call(SYS_process_vm_readv, ::getpid(), &local, 1, &remote, 1, 0);
}

}  // namespace

VectorWatch::VectorWatch(const void* vector)
    : vector_(vector),
      watch_({static_cast<const std::byte*>(vector), sizeof(Bounds)}),
      first_(read()),
      first_surroundings_(look_around()) {}

VectorWatch::Bounds VectorWatch::read() const {
  Bounds bounds;
  peek(word(vector_), &bounds, sizeof bounds);
  return bounds;
}

VectorWatch::Surroundings VectorWatch::look_around() const {
  Surroundings words{};
  peek(word(vector_) - sizeof words / 2, words.data(), sizeof words);
  return words;
}

bool VectorWatch::has_exchanged(std::span<const std::byte> elements) const {
  const auto has_as_many = [&](Bounds bounds) { return bounds.end - bounds.begin == elements.size(); };
  if (elements.empty() || watch_.freed() || first_.begin != word(elements.data()) || !has_as_many(first_))
    return false;
  const Bounds now = read();
  if (now.begin == first_.begin || !has_as_many(now)) return false;
  // Or it has been moved from, and used again. A vector that it was moved into was empty.
  const Surroundings words = look_around();
  for (std::size_t at = 0; at + 1 < words.size(); ++at) {
    const bool was_empty = first_surroundings_[at] == 0 && first_surroundings_[at + 1] == 0;
    if (words[at] == first_.begin && words[at + 1] == first_.end && first_surroundings_[at] != first_.begin &&
        !was_empty)
      return true;
  }
  return false;
}

}  // namespace fdsm
