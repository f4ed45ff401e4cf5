#include "client/lanes/own_page_table.h"

#include <csignal>

#include "system/raw_call.h"

namespace fdsm {

bool OwnPageTable::open() { return alias_.open(link_.block_file(), link_.layout().block_pages()); }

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

// The kernel flushes once for each range and each table of 512 pages in which it unmaps any.
bool OwnPageTable::bridges(PageRun gap) {
  constexpr std::uint64_t table_pages = 512;
  static_assert(block_address % (table_pages * page_size) == 0);
  const auto is_absent = [&](PageId page) { return link_.table().state(page) == PageState::absent; };
  return (raw(gap.first) - 1) / table_pages == raw(gap.end()) / table_pages &&
         std::ranges::all_of(gap.pages(), is_absent);
}

void OwnPageTable::hold_signals(bool held) {
  const std::uint64_t wanted = held ? UINT64_MAX : signals_;
  raw_call(SYS_rt_sigprocmask, SIG_SETMASK, &wanted, &signals_, sizeof wanted);
}

std::size_t OwnPageTable::fill(std::span<const Filling> fillings) {
  if (!alias_.intact()) return 0;
  const auto fills = [&](const Filling& one) { return alias_.fill(one.run, one.bytes); };
  return static_cast<std::size_t>(std::ranges::find_if_not(fillings, fills) - fillings.begin());
}

}  // namespace fdsm
