#include "paging/frame_holder.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "channel/region.h"

namespace fdsm {

Result<FrameHolder> FrameHolder::create() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return fail_errno("cannot create a pipe");
  FrameHolder holder;
  holder.out_.reset(ends[0]);
  holder.in_.reset(ends[1]);
  const auto file = create_memory_file("fdsm-trial", page_size);
  FDSM_TRY(file);
  const auto region = Region::map(file->get(), page_size, PROT_READ | PROT_WRITE);
  FDSM_TRY(region);
  *region->data() = std::byte{1};
  const auto punch = [&] {
    *region->data() = std::byte{2};
    ::fallocate(file->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, page_size);
  };
  if (PageBytes bytes{}; !holder.read_after(file->get(), {}, punch, bytes) || bytes[0] != std::byte{2})
    return fail("the kernel does not splice the pages of a memory file");
  return holder;
}

bool FrameHolder::read_after(int file, PageId page, const std::function<void()>& punch,
                             PageBytes& bytes) const {
  auto offset = static_cast<off64_t>(raw(page) * page_size);
  if (::splice(file, &offset, in_.get(), nullptr, page_size, 0) != std::ssize(bytes)) return false;
  punch();
  return ::read(out_.get(), bytes.data(), page_size) == std::ssize(bytes);
}

}  // namespace fdsm
