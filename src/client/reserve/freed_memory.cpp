// The library does not export `free`, which would come between a program and an allocator of its own choice.
// It rebinds the calls of loaded objects, and only in a process that protects something.
#include "client/reserve/freed_memory.h"

#include <map>
#include <mutex>

#include "client/connection/process.h"
#include "client/inheritance.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"

namespace fdsm {
namespace {

struct Watches {
  std::recursive_mutex mutex;  ///< A change of the map may itself free.
  std::multimap<std::uintptr_t, bool*> freed;
};
// Never destroyed, since the program frees while it exits.
Watches* watches = new Watches;
[[maybe_unused]] const bool unlocks_in_child =
    run_in_children([] { new (&watches->mutex) std::recursive_mutex; });

/// By a hash of the page where they start. Most calls go no further than this.
constinit std::array<std::atomic<std::uint32_t>, 4096> watch_counts{};

std::atomic<std::uint32_t>& count_at(std::uintptr_t address) {
  return watch_counts[address / page_size % watch_counts.size()];
}

struct Allocator {
  void (*free)(void*) = nullptr;
  void* (*realloc)(void*, std::size_t) = nullptr;
  std::size_t (*usable_size)(void*) = nullptr;
};
constinit Allocator allocator;

void note_freed(std::uintptr_t start, std::size_t bytes) {
  if (bytes == 0 || (bytes <= page_size && count_at(start) == 0 && count_at(start + bytes - 1) == 0)) return;
  const std::lock_guard lock{watches->mutex};
  for (auto watch = watches->freed.lower_bound(start);
       watch != watches->freed.end() && watch->first < start + bytes; ++watch)
    *watch->second = true;
}

void watched_free(void* memory) {
  if (memory != nullptr) note_freed(word(memory), allocator.usable_size(memory));
  allocator.free(memory);
}

void* watched_realloc(void* memory, std::size_t bytes) {
  const std::size_t before = memory != nullptr ? allocator.usable_size(memory) : 0;
  void* const moved = allocator.realloc(memory, bytes);
  if (moved != memory && (moved != nullptr || bytes == 0)) note_freed(word(memory), before);
  return moved;
}

// dlsym may give the program's own stub, which would lead back here.
bool find_allocator(const LoadedObject& object) {
  allocator = {reinterpret_cast<decltype(Allocator::free)>(object.function("free")),
               reinterpret_cast<decltype(Allocator::realloc)>(object.function("realloc")),
               reinterpret_cast<decltype(Allocator::usable_size)>(object.function("malloc_usable_size"))};
  return allocator.free != nullptr;
}

template <class Function>
void rebind(const LoadedObject& object, std::string_view name, Function* from, Function* to) {
  for (const std::uintptr_t* slot : object.slots_for(name)) {
    // One that leads into its own object has yet to be bound.
    if (*slot == word(from) || object.contains(*slot))
      std::ignore = bind_slot(slot, reinterpret_cast<void*>(to));
  }
}

void step_in_front_of_free() {
  [[maybe_unused]] static const bool found =
      any_loaded_object([](const LoadedObject& object) { return find_allocator(object); });
  static constinit std::atomic<int> objects_seen{0};
  if (allocator.realloc == nullptr || allocator.usable_size == nullptr) return;
  if (const int loaded = objects_ever_loaded(); objects_seen.exchange(loaded) == loaded) return;
  wait_for_loader();
  any_loaded_object([](const LoadedObject& object) {
    if (object.contains(word(&allocator)) || object.function("free") != nullptr) return false;
    rebind(object, "free", allocator.free, watched_free);
    rebind(object, "realloc", allocator.realloc, watched_realloc);
    return false;
  });
}

}  // namespace

FreeWatch::FreeWatch(std::span<const std::byte> memory) : start_(memory.empty() ? 0 : word(memory.data())) {
  // A child of fork must keep out of the loader, and has what its parent did.
  if (!inheritance::is_heir()) step_in_front_of_free();
  const std::lock_guard lock{watches->mutex};
  watches->freed.emplace(start_, &freed_);
  ++count_at(start_);
}

FreeWatch::~FreeWatch() {
  const std::lock_guard lock{watches->mutex};
  auto own = watches->freed.lower_bound(start_);
  while (own->second != &freed_) ++own;
  watches->freed.erase(own);
  --count_at(start_);
}

bool FreeWatch::freed() const {
  const std::lock_guard lock{watches->mutex};
  return freed_;
}

}  // namespace fdsm
