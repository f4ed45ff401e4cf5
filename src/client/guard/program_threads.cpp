#include "client/guard/program_threads.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"

namespace fdsm {
namespace {

struct Origin {
  std::atomic<std::uintptr_t> body{0};
  std::atomic<int> threads{0};
};

/// The last has no body, and counts the threads for which there was no room.
constinit std::array<Origin, 64> origins{};
constinit thread_local Origin* own_origin = nullptr;

[[maybe_unused]] const bool forgets_origins = run_in_children([] {
  for (Origin& origin : origins) origin.threads = &origin == own_origin ? 1 : 0;
});

bool has_others(const Origin& origin) { return origin.threads > (&origin == own_origin ? 1 : 0); }

}  // namespace

CountedThread::CountedThread(std::uintptr_t body) {
  own_origin = std::find_if(origins.begin(), origins.end() - 1, [&](Origin& origin) {
    std::uintptr_t found = 0;
    return origin.body.compare_exchange_strong(found, body) || found == body;
  });
  ++own_origin->threads;
}

CountedThread::~CountedThread() { --own_origin->threads; }

bool other_threads_may_run(std::uintptr_t address) {
  return has_others(origins.back()) || any_loaded_object([&](const LoadedObject& object) {
           void* const in_parallel = object.function("omp_in_parallel");
           if (in_parallel != nullptr && at<int()>(word(in_parallel))() != 0) return true;
           // A std::thread begins in libstdc++, and a task in TBB.
           const bool runs_program = object.path().empty() || object.contains(address) ||
                                     object.function("_ZNSt6thread4joinEv") != nullptr ||
                                     object.function("TBB_runtime_interface_version") != nullptr;
           return runs_program && std::ranges::any_of(origins, [&](const Origin& origin) {
                    return has_others(origin) && object.contains(origin.body);
                  });
         });
}

}  // namespace fdsm
