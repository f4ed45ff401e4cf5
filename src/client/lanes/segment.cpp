#include "client/lanes/segment.h"

#include <sys/mman.h>
#include <sys/shm.h>

#include "client/connection/process.h"
#include "core/types.h"

namespace fdsm {

void Segment::Detach::operator()(std::uint64_t* start) const { ::shmdt(start); }

std::byte* Segment::data() const { return reinterpret_cast<std::byte*>(start_.get()) + page_size; }

Segment Segment::map(int id, std::size_t bytes) {
  Segment segment;
  void* const start = ::shmat(id, nullptr, 0);
  if (reinterpret_cast<std::intptr_t>(start) == -1) return segment;
  segment.start_.reset(static_cast<std::uint64_t*>(start));
  ::madvise(start, page_size + bytes, MADV_DONTDUMP);
  // A child may become another user's, or outlive the job.
  if (::madvise(start, page_size + bytes, MADV_DONTFORK) != 0) segment.start_.reset();
  return segment;
}

Segment Segment::create(std::size_t bytes) {
  const int id = ::shmget(IPC_PRIVATE, page_size + bytes, SHM_NORESERVE | 0600);
  if (id < 0) return {};
  Segment segment = map(id, bytes);
  ::shmctl(id, IPC_RMID, nullptr);
  if (segment) *segment.start_ = (random_name() | 1) << 32 | static_cast<std::uint32_t>(id);
  return segment;
}

Segment Segment::attach(std::uint64_t name, std::size_t bytes) {
  const auto id = static_cast<int>(name & UINT32_MAX);
  shmid_ds found{};
  if (::shmctl(id, IPC_STAT, &found) != 0 || found.shm_segsz != page_size + bytes) return {};
  Segment segment = map(id, bytes);
  return segment && segment.name() == name ? std::move(segment) : Segment{};
}

}  // namespace fdsm
