// Tells the threads that run the program's own code from the helpers of libraries such as MPI and OpenMP.
#pragma once

#include <cstddef>
#include <cstdint>

namespace fdsm {

/// Lives for as long as the thread that began at `body`. Takes no lock.
class CountedThread {
 public:
  explicit CountedThread(std::uintptr_t body);
  CountedThread(const CountedThread&) = delete;
  CountedThread& operator=(const CountedThread&) = delete;
  ~CountedThread();
};

/// Whether another thread can be running the program's code, or that of the object at `address`.
[[nodiscard]] bool other_threads_may_run(std::uintptr_t address);

}  // namespace fdsm
