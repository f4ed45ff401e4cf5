#include "client/lanes/alias.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <cstring>
#include <future>

#include "paging/unmapper.h"
#include "system/raw_call.h"

namespace fdsm {

bool Alias::open(int file, std::uint64_t pages) {
  auto region = Region::map(file, pages * page_size, PROT_NONE);
  auto watch = region.and_then(Userfault::catch_faults);
  stop_ = Fd{::eventfd(0, EFD_CLOEXEC)};
  if (!watch || !stop_) return false;
  file_ = file;
  region_ = std::move(*region);
  watch_ = std::move(*watch);
  watch_mark_ = FileMark{watch_.fd()};
  stop_mark_ = FileMark{stop_.get()};
  // The last close of the userfaultfd would open every frame to a copy, so the thread holds one of its own.
  const auto apart = std::make_shared<std::promise<bool>>();
  const auto body = [this, apart] {
    const bool has_left = leave_descriptors({stop_.get(), watch_.fd()});
    apart->set_value(has_left);
    if (has_left) serve();
  };
  auto is_apart = apart->get_future();
  return thread_.start("fdsm-alias", body) && is_apart.get() &&
         region_.set_protection(PROT_READ | PROT_WRITE);
}

Alias::~Alias() {
  if (!thread_.joinable() || fork_depth() != fork_depth_) return;
  if (!stop_mark_.intact() || !watch_mark_.intact()) end_process(closed_files);
  ::eventfd_write(stop_.get(), 1);
  thread_.join();
}

void Alias::serve() {
  std::array wanted{pollfd{.fd = stop_.get(), .events = POLLIN}, pollfd{.fd = watch_.fd(), .events = POLLIN}};
  for (std::vector<Fault> faults;;) {
    if (::poll(wanted.data(), wanted.size(), -1) <= 0) continue;
    if (wanted[0].revents != 0) return;
    std::ignore = watch_.read_faults(faults);
    const std::scoped_lock lock{mutex_};
    for (const Fault& fault : faults) {
      // The flag comes first, since the copy may go on as soon as the page is there.
      has_stand_ins_ = true;
      stand_ins_.push_back(fault.page);
      if (raw_call(SYS_mmap, place_of(fault.page), page_size, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) < 0)
        end_process("it has no memory left");
      watch_.wake({fault.page});
    }
  }
}

// Each is closed to all access until it is watched again.
void Alias::remove_stand_ins() {
  const std::scoped_lock lock{mutex_};
  broken_ = !intact();
  for (const PageId page : std::exchange(stand_ins_, {})) {
    std::byte* const place = place_of(page);
    broken_ = broken_ || raw_call(SYS_mmap, place, page_size, PROT_NONE,
                                  MAP_SHARED | MAP_FIXED | MAP_NORESERVE, file_, raw(page) * page_size) < 0;
    // With the flags of its neighbours, it joins them again. One call cannot map across a seam.
    raw_call(SYS_madvise, place, page_size, MADV_NOHUGEPAGE);
    broken_ = broken_ || raw_call(SYS_madvise, place, page_size, MADV_DONTFORK) != 0 ||
              raw_call(SYS_madvise, place, page_size, MADV_DONTDUMP) != 0 ||
              raw_call(SYS_munlock, place, page_size) != 0 || !watch_.catch_faults_again({page}) ||
              raw_call(SYS_mprotect, place, page_size, PROT_READ | PROT_WRITE) != 0;
  }
  has_stand_ins_ = false;
}

bool Alias::reach(PageRun run) {
  if (has_stand_ins_) remove_stand_ins();
  raw_call(SYS_madvise, place_of(run.first), run.count * page_size, unmap_advice);
  const auto maps = [&](PageId page) { return watch_.map_all({page}, Access::write); };
  return !broken_ && (watch_.map_all(run, Access::write) || std::ranges::all_of(run.pages(), maps));
}

bool Alias::fill(PageRun run, std::span<const std::byte> bytes) {
  if (broken_) return false;
  std::memcpy(place_of(run.first), bytes.data(), bytes.size());
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!has_stand_ins_) return true;
  remove_stand_ins();
  return false;
}

}  // namespace fdsm
