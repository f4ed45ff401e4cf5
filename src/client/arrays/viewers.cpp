#include "client/arrays/viewers.h"

#include <numeric>

#include "arrays/connected.h"
#include "client/arrays/array_locks.h"
#include "job/presence.h"

namespace fdsm {
namespace {

using arrays::Checked;

/// Each is one more than an array's number, or zero.
using Seats = std::array<std::uint16_t, page_size / sizeof(std::uint16_t)>;

constexpr std::uint32_t first_seat_lock = 4096;
static_assert(first_seat_lock + Seats{}.size() <= job::most_nodes, "launchers' locks start there");

PageId page_of(const NodeLink& link) { return link.layout().control_page(arrays::viewers_page); }

Checked<Seats> read_seats(NodeLink& link) {
  return arrays::ask(link, call::Read{page_of(link)}, {}).map([](const Answer& page) {
    return std::bit_cast<Seats>(*page.bytes);
  });
}

Checked<void> write_seats(NodeLink& link, const Seats& seats) {
  return arrays::ask(link, call::Modify{page_of(link), {.data = job::bytes_of(seats)}}, {})
      .map([](const Answer&) {});
}

/// Empties those of the seats whose viewers have gone. Returns how many of them are still taken.
Checked<std::size_t> sweep(NodeLink& link, Seats& seats, std::span<const std::uint32_t> locks,
                           const Viewers::Outlast& outlast) {
  if (locks.empty()) return 0;
  const auto gone = outlast(locks);
  ARRAYS_TRY(gone);
  for (const std::uint32_t lock : *gone) seats[lock - first_seat_lock] = 0;
  return write_seats(link, seats).map([&] { return locks.size() - gone->size(); });
}

}  // namespace

Checked<void> Viewers::join(NodeLink& link, const arrays::Premises& premises, const Outlast& outlast) {
  if (seat_of(premises.number())) return {};
  auto seats = read_seats(link);
  ARRAYS_TRY(seats);
  if (std::ranges::count(*seats, 0) == 0) {
    std::vector<std::uint32_t> all(seats->size());
    std::iota(all.begin(), all.end(), first_seat_lock);
    ARRAYS_TRY(sweep(link, *seats, all, outlast));
  }
  const auto seat = static_cast<std::uint32_t>(std::ranges::find(*seats, 0) - seats->begin());
  if (seat == seats->size())
    return arrays::refuse("processes outside a job have " + std::to_string(seat) + " tiles open already");
  (*seats)[seat] = static_cast<std::uint16_t>(premises.number() + 1);
  ARRAYS_TRY(write_seats(link, *seats));
  return ArrayLocks::take(link, first_seat_lock + seat).map([&] {
    const std::lock_guard guard{mutex_};
    seats_[premises.number()] = seat;
  });
}

void Viewers::leave(NodeLink& link, std::size_t number) {
  const std::lock_guard guard{mutex_};
  if (const auto own = seats_.extract(number))
    link.let_go({LockSpace::control, first_seat_lock + own.mapped()});
}

std::optional<std::uint32_t> Viewers::seat_of(std::size_t number) {
  const std::lock_guard guard{mutex_};
  const auto own = seats_.find(number);
  return own == seats_.end() ? std::nullopt : std::optional{own->second};
}

Checked<void> Viewers::check_alone(NodeLink& link, const arrays::Premises& premises, const Outlast& outlast) {
  auto seats = read_seats(link);
  ARRAYS_TRY(seats);
  const auto own = seat_of(premises.number());
  std::vector<std::uint32_t> others;
  for (std::uint32_t seat = 0; seat < seats->size(); ++seat) {
    if ((*seats)[seat] == premises.number() + 1 && own != seat) others.push_back(first_seat_lock + seat);
  }
  const auto left = sweep(link, *seats, others, outlast);
  ARRAYS_TRY(left);
  if (*left == 0) return {};
  return arrays::refuse(
      "a process outside any job has a tile of " + arrays::label_of(premises.array().name) +
      " open, so it cannot be cut anew until that releases it; it could use fdsm_array_get");
}

}  // namespace fdsm
