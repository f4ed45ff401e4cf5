// Serves OpenMP's locks in the block. One runtime keeps only an index into a table of its process there, and
// another sleeps where no other node could wake it. A process may have several, each with its own locks.
// libatomic counts as one, since it has locks of its process too.
#include <algorithm>
#include <bit>
#include <string>
#include <tuple>
#include <vector>

#include "client/connection/process.h"
#include "client/interpose/emulated_atomics.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/interpose/task_locks.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

using shared::NestableLock;
using shared::PlainLock;

struct Function {
  const char* name;  ///< Fortran's has an underscore more.
  int (*on_block)(void* lock, const TaskLocks& runtime);
};

PlainLock& plain(void* lock) { return *static_cast<PlainLock*>(lock); }
NestableLock& nestable(void* lock) { return *static_cast<NestableLock*>(lock); }

template <class Lock>
constexpr auto clear = [](void* lock, const TaskLocks&) { return new (lock) Lock, 0; };
// A runtime may have one empty function for destroying both kinds, so that must not depend on the kind.
constexpr auto nothing = [](void*, const TaskLocks&) { return 0; };

constexpr std::array functions{
    Function{"omp_init_lock", clear<PlainLock>},
    Function{"omp_init_lock_with_hint", clear<PlainLock>},
    Function{"omp_set_lock", [](void* lock, const TaskLocks&) { return plain(lock).lock(), 0; }},
    Function{"omp_unset_lock", [](void* lock, const TaskLocks&) { return plain(lock).unlock(), 0; }},
    Function{"omp_test_lock", [](void* lock, const TaskLocks&) { return plain(lock).try_lock() ? 1 : 0; }},
    Function{"omp_destroy_lock", nothing},
    Function{"omp_init_nest_lock", clear<NestableLock>},
    Function{"omp_init_nest_lock_with_hint", clear<NestableLock>},
    Function{"omp_set_nest_lock", [](void* lock, const TaskLocks& by) { return by.lock(nestable(lock)), 0; }},
    Function{"omp_unset_nest_lock",
             [](void* lock, const TaskLocks& by) { return by.unlock(nestable(lock)), 0; }},
    Function{"omp_test_nest_lock",
             [](void* lock, const TaskLocks& by) { return by.try_lock(nestable(lock)); }},
    Function{"omp_destroy_nest_lock", nothing}};

consteval std::size_t entry_of(std::string_view name) {
  return static_cast<std::size_t>(std::ranges::find(functions, name, &Function::name) - functions.begin());
}

/// libatomic's, which take a size and then the object.
constexpr std::array<std::string_view, 4> atomics{"__atomic_load", "__atomic_store", "__atomic_exchange",
                                                  "__atomic_compare_exchange"};

/// GCC puts an atomic that has no instruction between these, and the end of some reductions too.
constexpr std::array<std::string_view, 2> section_ends{"GOMP_atomic_start", "GOMP_atomic_end"};

// Each binary Python package may bring its own.
constexpr std::size_t most_runtimes = 128;
constexpr std::size_t section_start = 2 * functions.size();
constexpr std::size_t first_atomic = section_start + section_ends.size();
constexpr std::size_t entries_a_runtime = first_atomic + atomics.size();
constinit std::array<OpenMpCall*, most_runtimes * entries_a_runtime> originals{};

int serve_lock(void* lock, std::uintptr_t hint, std::size_t entry) {
  if (!in_block(lock)) return originals[entry](lock, hint);
  const auto own = std::span{originals}.subspan(entry - entry % entries_a_runtime);
  const TaskLocks runtime{own[entry_of("omp_init_nest_lock")], own[entry_of("omp_set_nest_lock")],
                          own[entry_of("omp_unset_nest_lock")], own[entry_of("omp_test_nest_lock")],
                          own[entry_of("omp_destroy_nest_lock")]};
  return functions[entry % entries_a_runtime % functions.size()].on_block(lock, runtime);
}

using Word = std::uintptr_t;
using AnyCall = int(Word, Word, Word, Word, Word, Word);

int serve_section(std::size_t entry, bool starts, void* site, const Arguments& registers) {
  if (!starts) emulated_atomics::end_section();
  originals[entry](nullptr, 0);
  if (starts) emulated_atomics::begin_section(site, registers);
  return 0;
}

[[gnu::noinline]] int serve(const Arguments& arguments, std::size_t entry, void* site) {
  const std::size_t index = entry % entries_a_runtime;
  if (index >= section_start && index < first_atomic)
    return serve_section(entry, index == section_start, site, arguments);
  if (index < first_atomic) return serve_lock(at<void>(arguments[0]), arguments[1], entry);
  emulated_atomics::check_object(arguments[1], arguments[0]);
  return std::apply(std::bit_cast<AnyCall*>(originals[entry]), arguments);
}

template <std::size_t entry, class... Words>
int stand_in(Words... arguments) {
  Arguments given{arguments...};
  // That one has no arguments, and gets the registers that outlast a call in their place.
  if constexpr (entry % entries_a_runtime == section_start) {
    asm volatile(
        "movq %%rbx, %0; movq %%rbp, %1; movq %%r12, %2; movq %%r13, %3; movq %%r14, %4; movq %%r15, %5"
        : "=m"(given[0]), "=m"(given[1]), "=m"(given[2]), "=m"(given[3]), "=m"(given[4]), "=m"(given[5]));
  }
  return serve(given, entry, __builtin_return_address(0));
}

constexpr auto stand_ins = []<std::size_t... entry>(std::index_sequence<entry...>) {
  return std::array<AnyCall*, originals.size()>{stand_in<entry>...};
}(std::make_index_sequence<originals.size()>{});

std::string name_of(std::size_t index) {
  if (index >= first_atomic) return std::string{atomics[index - first_atomic]};
  if (index >= section_start) return std::string{section_ends[index - section_start]};
  return std::string{functions[index % functions.size()].name} + (index < functions.size() ? "" : "_");
}

/// The entries of the functions by which a runtime is known.
constexpr std::array telltales{entry_of("omp_set_lock"), entries_a_runtime - 1};

/// Null unless the object is a runtime: libgomp, libomp, libiomp5, libnvomp, libatomic, or a copy of one.
void* telltale_of(const LoadedObject& object) {
  const std::string_view file = object.path().substr(object.path().rfind('/') + 1);
  if (file.starts_with("libatomic")) return object.function(name_of(telltales[1]));
  return file.find("omp") == std::string_view::npos ? nullptr : object.function(name_of(telltales[0]));
}

bool is_stand_in(void* function) {
  return std::ranges::find(stand_ins, reinterpret_cast<AnyCall*>(function)) != stand_ins.end();
}

bool has_entries(void* runtime, std::size_t first) {
  return runtime != nullptr && std::ranges::any_of(telltales, [&](std::size_t index) {
           return word(runtime) == word(originals[first + index]) ||
                  word(runtime) == word(stand_ins[first + index]);
         });
}

/// Those that the runtime has been given, or else those of no runtime that is still loaded.
std::size_t first_entry_for(void* runtime) {
  for (std::size_t first = 0; first < originals.size(); first += entries_a_runtime) {
    if (has_entries(runtime, first)) return first;
  }
  for (std::size_t first = 0; first < originals.size(); first += entries_a_runtime) {
    const auto has_them = [&](const LoadedObject& object) { return has_entries(telltale_of(object), first); };
    if (!any_loaded_object(has_them)) return first;
  }
  end_process("it has too many OpenMP runtimes for their locks to be served");
}

void add_routes(const LoadedObject& object, std::vector<Route>& routes) {
  void* const runtime = telltale_of(object);
  if (runtime == nullptr || is_stand_in(runtime)) return;
  const std::size_t first = first_entry_for(runtime);
  for (std::size_t index = 0; index < entries_a_runtime; ++index) {
    void* const original = object.function(name_of(index));
    if (is_stand_in(original)) continue;  // Another thread is at it too.
    originals[first + index] = reinterpret_cast<OpenMpCall*>(original);
    routes.push_back({original, reinterpret_cast<void*>(stand_ins[first + index])});
  }
}

}  // namespace

// This may run among the constructors of objects that are being loaded. Opening one of those, even with
// RTLD_NOLOAD, would run its own out of turn.
void step_in_front_of_openmp() {
  std::vector<Route> routes;
  any_loaded_object([&](const LoadedObject& object) {
    add_routes(object, routes);
    return false;
  });
  if (!routes.empty() && !divert(routes))
    say("OpenMP's locks will not work in the block, since this system forbids rebinding them");
}

}  // namespace fdsm
