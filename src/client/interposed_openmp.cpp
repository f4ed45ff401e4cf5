// OpenMP's runtimes sleep on a futex, by their own system call, where another node could not wake them. So a
// thread that wants a lock in the block only ever tests it.
#include "client/interposed.h"
#include "client/mapped_range.h"
#include "client/waiter.h"

namespace fdsm {
namespace {

constexpr const char* runtime = "libgomp.so.1";
constinit Next<void(void*)> next_set{"omp_set_lock", runtime}, next_fortran_set{"omp_set_lock_", runtime};
constinit Next<int(void*)> next_test{"omp_test_lock", runtime};

void set(Next<void(void*)>& next, void* lock) {
  if (!in_block(lock)) return next(lock);
  Waiter{lock, {}}.until([&] { return next_test(lock) != 0; });
}

void set_for_c(void* lock) { set(next_set, lock); }
void set_for_fortran(void* lock) { set(next_fortran_set, lock); }

}  // namespace

void step_in_front_of_openmp() {
  // Once the calls are diverted, a search would find these functions. So all are looked up first.
  if (!look_up_early(next_set, next_fortran_set, next_test)) return;
  (void)divert(std::array{
      Route{reinterpret_cast<void*>(next_set.find()), reinterpret_cast<void*>(set_for_c)},
      Route{reinterpret_cast<void*>(next_fortran_set.find()), reinterpret_cast<void*>(set_for_fortran)}});
}

}  // namespace fdsm
