#include "node/heap.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <memory>
#include <utility>

namespace fdsm {
namespace {

/// Address space only. With memory durability the heap holds the keeper's pages.
constexpr std::size_t heap_bytes = std::size_t{1} << 42;
constexpr std::size_t heap_alignment = 64 << 20;
constexpr std::uint64_t busy_turns = 30;
constexpr int collapse = 25;  ///< MADV_COLLAPSE, from Linux 6.1. Older kernels get round to it later.

}  // namespace

Heap::Heap() {
  std::size_t room = heap_bytes + heap_alignment;
  void* start =
      ::mmap(nullptr, room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return;
  std::align(heap_alignment, heap_bytes, start, room);
  mi_arena_id_t arena{};
  if (!mi_manage_os_memory_ex(start, heap_bytes, true, true, true, -1, true, &arena)) return;
  mi_heap_set_default(mi_heap_new_in_arena(arena));
  small_pages_ = static_cast<std::byte*>(start);
}

void Heap::tend(std::uint64_t turns) {
  if (turns - std::exchange(turns_, turns) < busy_turns || small_pages_ == nullptr) return;
  ::madvise(small_pages_, heap_bytes, MADV_HUGEPAGE);
  ::madvise(std::exchange(small_pages_, nullptr), heap_alignment, collapse);
}

}  // namespace fdsm
