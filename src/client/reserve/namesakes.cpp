#include "client/reserve/namesakes.h"

#include <strings.h>

#include <fstream>
#include <thread>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/mpi_progress.h"
#include "system/clock.h"

namespace fdsm {
namespace {

using arrays::Checked;
using Return = RankStore::Return;

constexpr auto patience = std::chrono::seconds{10};

bool opens_windows(const LoadedObject& object) {
  const auto* const symbols = object.table<ElfW(Sym)>(DT_SYMTAB);
  const auto* const names = object.table<char>(DT_STRTAB);
  const auto opens_one = [&](const ElfW(Rela) & row) {
    const auto& symbol = symbols[ELF64_R_SYM(row.r_info)];
    constexpr auto calls =
        std::to_array<std::string_view>({"mpi_win_create", "mpi_win_allocate", "_gfortran_caf_register"});
    return symbol.st_shndx == SHN_UNDEF && std::ranges::any_of(calls, [&](std::string_view call) {
             // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage)
             return ::strncasecmp(names + symbol.st_name, call.data(), call.size()) == 0;
           });
  };
  return std::ranges::any_of(object.relocations(),
                             [&](auto rows) { return std::ranges::any_of(rows, opens_one); });
}

bool makes_one_sided_calls() {
  static constinit std::atomic<int> objects_seen{0};
  static constinit std::atomic<bool> found{false};
  // A child of fork must keep out of the loader.
  if (found || fork_depth() != 0) return found;
  if (const int loaded = objects_ever_loaded(); objects_seen.exchange(loaded) != loaded)
    found = any_loaded_object([](const LoadedObject& object) { return opens_windows(object); });
  return found;
}

bool is_shared(std::uintptr_t address) {
  std::ifstream maps{"/proc/self/maps"};
  std::uintptr_t start = 0, end = 0;
  char dash = 0;
  for (std::string rights, rest; std::getline(maps >> std::hex >> start >> dash >> end >> rights, rest);) {
    if (address < end) return start <= address && rights.ends_with('s');
  }
  return false;
}

enum class Sight : std::uint8_t {
  not_yet,
  nothing_to_await,
  all_are_back,
  in_next_meeting,   ///< So that rank cannot protect the name before this one has gone on.
  other_name_first,  ///< That rank waits for one which this rank has yet to protect.
};

Return namesake(const RankStore& in, const RankStore::Entry& of) {
  const RankStore::Entry* entry = in.value_of(of.name.data());
  return entry != nullptr && entry->step == of.step && entry->begun_at == of.begun_at
             ? Return{entry->returned}
             : Return::restored;
}

bool is_meeting(Return state) { return state == Return::meets_even || state == Return::meets_odd; }

/// Enough for each rank to have a few turns.
std::uint64_t marks_between_names(const RankStore& store) {
  constexpr std::uint64_t at_least = 64;
  constexpr std::uint64_t for_each_rank = 4;
  return at_least + for_each_rank * store.reserve().all_ranks().value_or(std::vector<std::uint32_t>{}).size();
}

bool is_announced(const RankStore& store, const std::string& name) {
  const RankStore::Entry* entry = store.value_of(name);
  return entry != nullptr && entry->returned == Return::coming;
}

void pause_briefly() {
  drive_mpi();
  std::this_thread::sleep_for(std::chrono::milliseconds{1});
}

/// Empty if that rank's table stays half written.
std::optional<Return> namesake_of(std::uint32_t rank, const RankStore& store, const RankStore::Entry& own) {
  for (const Time until = boot_time() + patience; boot_time() < until; pause_briefly()) {
    if (const auto other = RankStore::open(store.reserve(), rank)) return namesake(*other, own);
  }
  return std::nullopt;
}

/// The lowest rank looks at all others, and those only at the lowest.
Sight look_at(std::uint32_t rank, const RankStore& store, const RankStore::Entry& own, Return next_meeting) {
  const auto other = RankStore::open(store.reserve(), rank);
  if (!other) return Sight::not_yet;  // It is writing its table.
  const Return theirs = namesake(*other, own);
  if (theirs == Return::gone_on) return Sight::all_are_back;
  if (is_meeting(theirs) && theirs == next_meeting) return Sight::in_next_meeting;
  if (theirs == Return::restored || theirs == Return::gone_ahead ||
      (rank > store.rank() && theirs == Return::waits))
    return Sight::nothing_to_await;
  const bool awaits_us = std::ranges::any_of(other->entries(), [&](const RankStore::Entry& entry) {
    return entry.returned == Return::waits && namesake(store, entry) == Return::awaited;
  });
  return awaits_us ? Sight::other_name_first : Sight::not_yet;
}

Sight await_others(const RankStore& store, std::span<const std::uint32_t> ranks, const RankStore::Entry& own,
                   Return next_meeting) {
  const Time until = boot_time() + patience;
  Sight whole = Sight::all_are_back;
  for (const std::uint32_t rank : ranks) {
    while (rank != store.rank()) {
      const Sight sight = look_at(rank, store, own, next_meeting);
      if (sight == Sight::in_next_meeting) whole = sight;
      if (sight == Sight::nothing_to_await || sight == Sight::in_next_meeting) break;
      if (sight != Sight::not_yet) return sight;
      if (boot_time() >= until) {
        say("rank " + std::to_string(store.rank()) + " goes on, though rank " + std::to_string(rank),
            " has yet to protect variable '" + std::string{own.name.data()},
            "' again; put nothing there until it has");
        return sight;
      }
      pause_briefly();
    }
  }
  return whole;
}

}  // namespace

Return Namesakes::next_meeting() {
  return std::atomic_ref{meetings_} % 2 == 0 ? Return::meets_odd : Return::meets_even;
}

bool Namesakes::marks_meetings() const { return marks_left_ != 0 && std::this_thread::get_id() == restorer_; }

void Namesakes::begin_meeting(RankStore& store) {
  if (!std::exchange(has_looked_, true)) marks_left_ = marks_between_names(store);
  bool any = false;
  for (const RankStore::Entry& entry : store.entries()) {
    if (entry.has_value == 0 || entry.returned != Return::awaited || !arrays::check_name(entry.name.data()))
      continue;
    store.entry(entry.name.data()).returned = next_meeting();
    any = true;
  }
  marks_left_ = any ? marks_left_ - 1 : 0;
}

void Namesakes::end_meeting(RankStore& store) {
  for (const RankStore::Entry& entry : store.entries()) {
    if (is_meeting(entry.returned)) store.entry(entry.name.data()).returned = Return::awaited;
  }
}

Checked<void> Namesakes::announce(RankStore& store, const std::string& name,
                                  std::span<const std::byte> memory) {
  if (store.value_of(name) == nullptr) return {};
  if (!(makes_one_sided_calls() && mpi_may_have_windows()) && !is_shared(word(memory.data()))) return {};
  store.entry(name).returned = Return::coming;
  return store.write_table();
}

void Namesakes::withdraw(RankStore& store, const std::string& name) {
  if (is_announced(store, name)) store.entry(name).returned = Return::awaited;
}

Checked<bool> Namesakes::any_is_ahead(const RankStore& store, const std::string& name) {
  if (!is_announced(store, name)) return false;
  return store.reserve().all_ranks().map([&](const std::vector<std::uint32_t>& ranks) {
    return std::ranges::any_of(ranks, [&](std::uint32_t rank) {
      return namesake_of(rank, store, *store.value_of(name)).value_or(Return::gone_ahead) ==
             Return::gone_ahead;
    });
  });
}

Checked<void> Namesakes::await(RankStore& store, const std::string& name) {
  store.entry(name).returned = is_announced(store, name) ? Return::waits : Return::restored;
  marks_left_ = 1;
  has_looked_ = false;
  const Return next = std::this_thread::get_id() == restorer_ ? next_meeting() : Return::awaited;
  for (const RankStore::Entry& entry : store.entries()) {
    if (entry.returned != Return::waits) continue;
    const auto ranks = store.write_table().and_then([&] { return store.reserve().all_ranks(); });
    ARRAYS_TRY(ranks);
    const auto is_still_away = [&](std::uint32_t rank) {
      const auto theirs = given_up_ ? namesake_of(rank, store, *given_up_) : std::nullopt;
      return theirs && (*theirs == Return::awaited || is_meeting(*theirs));
    };
    if (std::ranges::none_of(*ranks, is_still_away)) given_up_.reset();
    const Sight sight = given_up_ ? Sight::not_yet : await_others(store, *ranks, entry, next);
    if (sight == Sight::not_yet && !given_up_) given_up_ = entry;
    if (sight == Sight::other_name_first) continue;
    const bool is_ahead = sight != Sight::all_are_back;
    store.entry(entry.name.data()).returned = is_ahead ? Return::gone_ahead : Return::gone_on;
    if (!is_ahead) continue;
    // Each writes before it reads. So a rank that comes just now either finds the mark, or is found here.
    ARRAYS_TRY(store.write_table());
    for (const std::uint32_t rank : *ranks) {
      while (namesake_of(rank, store, entry) == Return::coming) pause_briefly();
    }
  }
  return {};
}

}  // namespace fdsm
