// Serves OpenMP's locks in the block. One runtime keeps only an index into a table of its process there, and
// another sleeps where no other node could wake it. A process may have several, each with its own locks.
#include <link.h>

#include <string>
#include <vector>

#include "client/interposed.h"
#include "client/mapped_range.h"
#include "client/process.h"
#include "client/shared_objects.h"

namespace fdsm {
namespace {

using shared::NestableLock;
using shared::PlainLock;

/// Each function takes the lock, and perhaps a hint, and returns an int or nothing.
using AnyCall = int(void* lock, std::uintptr_t hint);

struct Function {
  const char* name;  ///< Fortran's has an underscore more.
  int (*on_block)(void* lock);
};

template <class Lock>
constexpr std::array<int (*)(void*), 4> actions{
    [](void* lock) { return new (lock) Lock, 0; },
    [](void* lock) { return static_cast<Lock*>(lock)->lock(), 0; },
    [](void* lock) { return static_cast<Lock*>(lock)->unlock(), 0; },
    [](void* lock) { return static_cast<int>(static_cast<Lock*>(lock)->try_lock()); }};
enum Action : std::uint8_t { clear, set, unset, test };

// A runtime may have one empty function for destroying both kinds, so that must not depend on the kind.
constexpr auto nothing = [](void*) { return 0; };

constexpr std::array functions{Function{"omp_init_lock", actions<PlainLock>[clear]},
                               Function{"omp_init_lock_with_hint", actions<PlainLock>[clear]},
                               Function{"omp_set_lock", actions<PlainLock>[set]},
                               Function{"omp_unset_lock", actions<PlainLock>[unset]},
                               Function{"omp_test_lock", actions<PlainLock>[test]},
                               Function{"omp_destroy_lock", nothing},
                               Function{"omp_init_nest_lock", actions<NestableLock>[clear]},
                               Function{"omp_init_nest_lock_with_hint", actions<NestableLock>[clear]},
                               Function{"omp_set_nest_lock", actions<NestableLock>[set]},
                               Function{"omp_unset_nest_lock", actions<NestableLock>[unset]},
                               Function{"omp_test_nest_lock", actions<NestableLock>[test]},
                               Function{"omp_destroy_nest_lock", nothing}};

constexpr std::size_t most_runtimes = 8;
constexpr std::size_t entries_a_runtime = 2 * functions.size();
constinit std::array<AnyCall*, most_runtimes * entries_a_runtime> originals{};
constinit std::atomic<std::size_t> runtimes{0};

template <std::size_t entry>
int stand_in(void* lock, std::uintptr_t hint) {
  return in_block(lock) ? functions[entry % functions.size()].on_block(lock) : originals[entry](lock, hint);
}

constexpr auto stand_ins = []<std::size_t... entry>(std::index_sequence<entry...>) {
  return std::array<AnyCall*, originals.size()>{stand_in<entry>...};
}(std::make_index_sequence<originals.size()>{});

/// Null unless that very object has it, and it has not been diverted.
void* defined_in(const std::string& path, void* object, const std::string& name) {
  void* const function = ::dlsym(object, name.c_str());
  Dl_info home{};
  return function != nullptr && ::dladdr(function, &home) != 0 && path == home.dli_fname ? function : nullptr;
}

void divert_if_runtime(const std::string& path) {
  void* const object = ::dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
  if (object == nullptr) return;
  if (defined_in(path, object, "omp_set_lock") == nullptr) return void(::dlclose(object));
  const std::size_t runtime = runtimes++;
  if (runtime >= most_runtimes) end_process("it has too many OpenMP runtimes for their locks to be served");
  std::vector<Route> routes;
  for (std::size_t index = 0; index < entries_a_runtime; ++index) {
    const std::string name = functions[index % functions.size()].name;
    void* const original = defined_in(path, object, index < functions.size() ? name : name + "_");
    const std::size_t entry = runtime * entries_a_runtime + index;
    originals[entry] = reinterpret_cast<AnyCall*>(original);
    routes.push_back({original, reinterpret_cast<void*>(stand_ins[entry])});
  }
  if (!divert(routes))
    say("OpenMP's locks will not work in the block, since this system forbids rebinding them");
}

void divert_runtimes() {
  std::vector<std::string> paths;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* found) {
        // libgomp, libomp, libiomp5, libnvomp, and the copies that Python packages bring.
        const std::string_view path = object->dlpi_name;
        if (path.substr(path.rfind('/') + 1).find("omp") != std::string_view::npos)
          static_cast<std::vector<std::string>*>(found)->emplace_back(path);
        return 0;
      },
      &paths);
  std::ranges::for_each(paths, divert_if_runtime);
  ::dlerror();
}

constinit std::atomic<bool> follows_loading{false};

}  // namespace

void step_in_front_of_openmp() {
  // Objects that are loaded from now on must find the function below.
  if (Dl_info self{}; !follows_loading.exchange(true) && ::dladdr(&runtimes, &self) != 0)
    ::dlopen(self.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_GLOBAL);
  divert_runtimes();
}

// Every object calls this, if anyone defines it, once it is bound and before its own code runs. It is meant
// for gprof, whose definition in the program comes first. Standing in front of dlopen would change where it
// searches.
extern "C" void __gmon_start__() {  // NOLINT(*-reserved-identifier,*-identifier-naming,cert-dcl*)
  thread_local bool busy = false;
  if (!follows_loading || std::exchange(busy, true)) return;
  divert_runtimes();
  busy = false;
}

}  // namespace fdsm
