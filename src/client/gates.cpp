#include "client/gates.h"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "client/interposed.h"
#include "client/loaded_object.h"
#include "client/process.h"

namespace fdsm::gates {
namespace {

constexpr std::size_t most_gates = 2048;
constexpr std::size_t gate_bytes = 32;

constexpr pthread_rwlock_t all_open = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
constinit pthread_rwlock_t passage = all_open;
constinit thread_local unsigned depth = 0;
constinit std::atomic<bool> in_use{false};

[[maybe_unused]] const bool resets_in_child = run_in_children([] { passage = all_open; });

void enter(int (*lock)(pthread_rwlock_t*)) {
  if (depth++ == 0) lock(&passage);
}

void leave() {
  if (--depth == 0) ::pthread_rwlock_unlock(&passage);
}

/// The arguments beyond six. None of the functions has more.
struct Stacked {
  std::array<long, 10> words;
};

}  // namespace

extern "C" {
[[gnu::visibility("hidden")]] extern const char fdsm_gates[];
[[gnu::visibility("hidden"), gnu::used]] constinit std::array<std::uintptr_t, most_gates> fdsm_gated{};

/// It hands on whatever arguments there could be. The gate has put its function in a register that none uses.
[[gnu::visibility("hidden"), gnu::used, gnu::no_sanitize_address]] long fdsm_pass_gate(
    long a, long b, long c, long d, long e, long f, const Stacked rest, double x, double y, double z,
    double function) {
  enter(::pthread_rwlock_rdlock);
  const AtExit passed{[] { leave(); }};
  return at<long(long, ...)>(std::bit_cast<std::uintptr_t>(function))(a, b, c, d, e, f, rest, x, y, z);
}
}

static_assert(most_gates == 2048 && gate_bytes == 32);
asm(R"(.pushsection .text
       .balign 32
       .hidden fdsm_gates
     fdsm_gates:
       .set .Lgate, 0
       .rept 2048
         endbr64
         movq fdsm_gated + 8 * .Lgate(%rip), %xmm3
         jmp fdsm_pass_gate
         .balign 32
         .set .Lgate, .Lgate + 1
       .endr
       .popsection)");

namespace {

/// Null if all are taken.
void* gate_to(std::uintptr_t function) {
  auto* const place =
      std::ranges::find_if(fdsm_gated, [&](auto known) { return known == 0 || known == function; });
  if (place == fdsm_gated.end()) return nullptr;
  *place = function;
  return at<void>(word(fdsm_gates) + gate_bytes * static_cast<std::size_t>(place - fdsm_gated.begin()));
}

void set_up_for(const LoadedObject& caller, const LoadedObject& library, std::string_view prefix) {
  for (const auto rows : caller.relocations()) {
    for (const auto& row : rows) {
      const auto kind = ELF64_R_TYPE(row.r_info);
      if (kind != R_X86_64_JUMP_SLOT && kind != R_X86_64_GLOB_DAT) continue;
      const std::string_view name =
          caller.table<char>(DT_STRTAB) + caller.table<ElfW(Sym)>(DT_SYMTAB)[ELF64_R_SYM(row.r_info)].st_name;
      const std::uintptr_t function = name.starts_with(prefix) ? word(library.function(name)) : 0;
      if (function == 0) continue;
      const auto* const slot = at<const std::uintptr_t>(caller.base() + row.r_offset);
      // Until its first call, it leads to the loader. That might find another definition, such as a tracer's.
      const auto rival = [&](const LoadedObject& other) {
        return !other.contains(function) && other.function(name) != nullptr;
      };
      const bool will_lead_there = caller.contains(*slot) && !any_loaded_object(rival);
      void* const gate = *slot == function || will_lead_there ? gate_to(function) : nullptr;
      if (gate != nullptr) std::ignore = bind_slot(slot, gate);
    }
  }
}

}  // namespace

void set_up() {
  in_use = true;
  any_loaded_object([](const LoadedObject& library) {
    for (const auto& [function, prefix] : {std::pair{"nc_sync", "nc_"}, {"H5Fflush", "H5"}}) {
      if (library.function(function) == nullptr) continue;
      any_loaded_object([&](const LoadedObject& caller) {
        if (caller.base() != library.base() && !caller.contains(word(&passage)))
          set_up_for(caller, library, prefix);
        return false;
      });
    }
    return false;
  });
}

void follow_loading() {
  static int loads = 0;  // The loader's lock is held.
  if (!in_use || loads == objects_ever_loaded()) return;
  loads = objects_ever_loaded();
  set_up();
}

Closed::Closed() { enter(::pthread_rwlock_wrlock); }
Closed::~Closed() { leave(); }

}  // namespace fdsm::gates
