#include "client/reserve/reach.h"

#include <strings.h>

#include <algorithm>
#include <fstream>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/mpi_progress.h"

namespace fdsm {
namespace {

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

}  // namespace

bool others_can_reach(std::span<const std::byte> memory) {
  return (makes_one_sided_calls() && mpi_may_have_windows()) || is_shared(word(memory.data()));
}

}  // namespace fdsm
