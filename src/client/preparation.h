// What a process does before it takes part in a checkpoint.
#pragma once

#include <mutex>
#include <vector>

namespace fdsm {

/// Those that fdsm_before_checkpoint has given one handle.
struct Preparations {
  struct Callback {
    int (*function)(void*);
    void* argument;
  };
  std::mutex mutex;
  std::vector<Callback> callbacks;
};

/// Calls the functions of all the process's handles, and flushes its output. Those may call
/// the library, so hold nothing. Do not repeat it for a checkpoint that has timed out, which holds back their
/// stores. Returns a code of the C API.
[[nodiscard]] int prepare_checkpoint(std::size_t processes);
/// Whether this thread is in the middle of that.
[[nodiscard]] bool is_preparing();

}  // namespace fdsm
