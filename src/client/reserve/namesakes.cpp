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
    constexpr auto calls = std::to_array<std::string_view>(
        {"mpi_win_create", "mpi_win_allocate", "_gfortran_caf_register", "shmem_init"});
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

/// How far that rank is with its value of the same name and step. Empty if it has none to wait for.
std::optional<Return> return_in(Reserve& reserve, std::uint32_t rank, const RankStore::Entry& own) {
  const auto store = RankStore::open(reserve, rank);
  if (!store) return Return::awaited;  // It is writing its table.
  const RankStore::Entry* theirs = store->value_of(own.name.data());
  if (theirs == nullptr || theirs->step != own.step || theirs->returned == Return::restored) return {};
  return Return{theirs->returned};
}

/// The lowest rank looks at all others, and those only at the lowest.
bool await_others(RankStore& store, std::span<const std::uint32_t> ranks, const RankStore::Entry& own) {
  const Time until = boot_time() + patience;
  for (const std::uint32_t rank : ranks) {
    while (rank != store.rank()) {
      const std::optional<Return> theirs = return_in(store.reserve(), rank, own);
      if (theirs == Return::gone_on) return true;
      if (!theirs || (rank > store.rank() && theirs == Return::waits)) break;
      if (boot_time() >= until) {
        say("rank " + std::to_string(store.rank()) + " goes on, though rank " + std::to_string(rank),
            " has yet to protect variable '" + std::string{own.name.data()},
            "' again; that will undo what others have put there");
        return false;
      }
      drive_mpi();
      std::this_thread::sleep_for(std::chrono::milliseconds{1});
    }
  }
  return true;
}

}  // namespace

bool others_may_reach(std::span<const std::byte> memory) {
  return makes_one_sided_calls() || is_shared(word(memory.data()));
}

Checked<bool> await_namesakes(RankStore& store, const std::string& name) {
  const auto ranks = store.reserve().all_ranks();
  ARRAYS_TRY(ranks);
  store.entry(name).returned = Return::waits;
  ARRAYS_TRY(store.write_table());
  const bool all_came = await_others(store, *ranks, store.entry(name));
  store.entry(name).returned = Return::gone_on;
  return all_came;
}

}  // namespace fdsm
