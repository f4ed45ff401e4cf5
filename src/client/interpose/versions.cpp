// libc has an older function too under some of the names that the library exports, for objects of another
// size or meaning. Whoever asks for such a name with no version may get that one.
#include <algorithm>
#include <vector>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"

namespace fdsm {
namespace {

struct Versioned {
  const char* name;
  const char* version;
};

constexpr std::array versioned{
    Versioned{"pthread_cond_init", "GLIBC_2.3.2"},   Versioned{"pthread_cond_destroy", "GLIBC_2.3.2"},
    Versioned{"pthread_cond_wait", "GLIBC_2.3.2"},   Versioned{"pthread_cond_timedwait", "GLIBC_2.3.2"},
    Versioned{"pthread_cond_signal", "GLIBC_2.3.2"}, Versioned{"pthread_cond_broadcast", "GLIBC_2.3.2"},
    Versioned{"timer_create", "GLIBC_2.34"},         Versioned{"lio_listio", "GLIBC_2.34"},
    Versioned{"lio_listio64", "GLIBC_2.34"}};

// These objects were loaded with the library, and have yet to run their constructors.
[[maybe_unused]] const bool bound_at_start = (bind_to_present_versions(), true);

}  // namespace

// Before glibc 2.36, dlsym would find the oldest version here.
void* next_definition(const char* name) {
  const auto* const entry = std::ranges::find(versioned, std::string_view{name}, &Versioned::name);
  return entry == versioned.end() ? ::dlsym(RTLD_NEXT, name) : ::dlvsym(RTLD_NEXT, name, entry->version);
}

void bind_to_present_versions(std::optional<std::uintptr_t> address) {
  std::vector<std::pair<const std::uintptr_t*, const char*>> slots;
  any_loaded_object([&](const LoadedObject& library) {
    if (!library.contains(word(&versioned))) return false;
    any_loaded_object([&](const LoadedObject& user) {
      if ((address && !user.contains(*address)) || !user.needs(library)) return false;
      for (const Versioned& function : versioned) {
        for (const auto* slot : user.slots_for(function.name)) slots.emplace_back(slot, function.name);
      }
      return false;
    });
    return true;
  });
  for (const auto& [slot, name] : slots) {
    // dlsym would give a program's own stub, if that takes the function's address.
    void* first = nullptr;
    bool is_own = false;
    any_loaded_object([&](const LoadedObject& object) {
      is_own = object.contains(word(&versioned));
      return (first = object.function(name)) != nullptr;
    });
    if (!is_own && *slot != word(first) && !bind_slot(slot, first))
      end_process("this system forbids binding a library to libc's present ", name);
  }
}

}  // namespace fdsm
