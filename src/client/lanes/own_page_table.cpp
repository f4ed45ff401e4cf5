#include "client/lanes/own_page_table.h"

#include <sys/mman.h>
#include <sys/uio.h>

#include <csignal>

#include "system/raw_call.h"

namespace fdsm {
namespace {

/// The kernel makes the copy, so that a fault is an error and no signal. Returns how many bytes it copied.
long copy_within(std::span<const iovec> to, std::span<const iovec> from) {
  // The process's first thread may have ended.
  static thread_local std::pair<unsigned, long> self{};
  if (self.second == 0 || self.first != fork_depth()) self = {fork_depth(), ::gettid()};
  return raw_call(SYS_process_vm_readv, self.second, to.data(), to.size(), from.data(), from.size(), 0);
}

}  // namespace

bool OwnPageTable::open() {
  std::array<char, 2> trial{};
  if (copy_within(std::array{iovec{trial.data(), 1}}, std::array{iovec{&trial[1], 1}}) != 1) return false;
  auto alias = Region::map(link_.block_file(), link_.layout().block_pages() * page_size, PROT_NONE);
  auto watch = alias.and_then(Userfault::forbid_faults);
  if (!watch) return false;
  alias_ = std::move(*alias);
  alias_watch_ = std::move(*watch);
  alias_mark_ = FileMark{alias_watch_.fd()};
  return alias_.set_protection(PROT_READ | PROT_WRITE).has_value();
}

std::span<const std::byte> OwnPageTable::held(PageRun run) {
  if (link_.channel().roster.shut_out) return {};
  const auto is_held = [&](PageId page) {
    return link_.layout().in_block(page) && link_.table().state(page) != PageState::absent;
  };
  return std::ranges::all_of(run.pages(), is_held) ? place_of(run) : std::span<const std::byte>{};
}

std::span<const std::byte> OwnPageTable::place_of(PageRun run) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return {reinterpret_cast<const std::byte*>(block_address + raw(run.first) * page_size),
          run.count * page_size};
}

void OwnPageTable::hold_signals(bool held) {
  const std::uint64_t wanted = held ? UINT64_MAX : signals_;
  raw_call(SYS_rt_sigprocmask, SIG_SETMASK, &wanted, &signals_, sizeof wanted);
}

bool OwnPageTable::reach(PageRun run) {
  raw_call(SYS_madvise, alias_.data() + raw(run.first) * page_size, run.count * page_size, unmap_advice);
  return alias_watch_.map_all(run, Access::write);
}

std::size_t OwnPageTable::fill(std::span<const Filling> fillings) {
  if (!alias_mark_.intact()) return 0;
  for (std::size_t done = 0; done < fillings.size();) {
    std::array<iovec, 32> to, from;  // NOLINT(*-member-init): filled next.
    const std::size_t count = std::min(to.size(), fillings.size() - done);
    for (std::size_t i = 0; i < count; ++i) {
      const auto& [run, bytes] = fillings[done + i];
      to[i] = {alias_.data() + raw(run.first) * page_size, bytes.size()};
      from[i] = {const_cast<std::byte*>(bytes.data()), bytes.size()};  // NOLINT(*-const-cast)
    }
    long left = copy_within({to.data(), count}, {from.data(), count});
    for (const std::size_t end = done + count; done < end; ++done) {
      left -= std::ssize(fillings[done].bytes);
      if (left < 0) return done;
    }
  }
  return fillings.size();
}

}  // namespace fdsm
