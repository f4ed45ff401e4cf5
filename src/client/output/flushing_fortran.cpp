// The units of libgfortran.
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "client/guard/thread_list.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/output/flushing.h"
#include "system/clock.h"

namespace fdsm::flushing {
namespace {

/// What gfortran 8 and later make of an INQUIRE statement.
struct Inquiry {
  static constexpr std::uint32_t iostat = 1U << 5, by_file = 1U << 14, more = 1U << 31;
  static constexpr std::uint32_t asks_asynchronous = 1U << 0, asks_pending = 1U << 5;

  std::uint32_t given = iostat;
  int unit = 0;
  std::array<std::uintptr_t, 4> source_and_message{};
  int* status_at = &status;
  std::array<std::uintptr_t, 7> first_unused{};
  const char* file = nullptr;
  std::size_t file_length = 0;
  std::array<std::uintptr_t, 32> second_unused{};
  std::uint32_t more_given = 0;
  char* asynchronous_at = &asynchronous;
  std::size_t asynchronous_length = 1;
  std::array<std::uintptr_t, 8> third_unused{};
  int* pending_at = &pending;
  std::array<std::uintptr_t, 10> last_unused{};

  int status = 0;
  char asynchronous = 'N';
  int pending = 0;
  bool has_stream = false;
  pthread_mutex_t* kept_lock = nullptr;  ///< An asynchronous unit's.
};
static_assert(offsetof(Inquiry, file) == 104 && offsetof(Inquiry, pending_at) == 464);
constinit thread_local Inquiry* under_way = nullptr;

/// How the runtime's record of a unit begins. Its lock comes later.
struct UnitHead {
  int number;
  void* stream;
};

__attribute__((no_sanitize("address"))) bool has_stream(int unit, const pthread_mutex_t* lock) {
  constexpr std::size_t farthest = 512;
  for (std::size_t back = sizeof(UnitHead); back <= farthest; back += alignof(UnitHead)) {
    const auto* const head = at<const UnitHead>(word(lock) - back);
    if (head->number == unit) return head->stream != nullptr;
  }
  return false;
}

// A flush locks each unit, and so would never return beside a thread that waits for input, or inside a
// statement of this thread's. Neither holder is changing the unit, so it is flushed under their lock.
constinit thread_local bool flushes_units = false;
constinit thread_local pthread_mutex_t* borrowed_unit = nullptr;

int lock_unit(pthread_mutex_t* mutex) {
  if (!flushes_units) return ::pthread_mutex_lock(mutex);
  const int error = errno;
  for (timespec until{}; ::pthread_mutex_timedlock(mutex, &until) != 0;) {
    const int holder = __atomic_load_n(&mutex->__data.__owner, __ATOMIC_RELAXED);
    if (holder == ::gettid() || waits_in_read(holder)) {
      borrowed_unit = mutex;
      break;
    }
    until = to_timespec(std::chrono::system_clock::now().time_since_epoch() + busy_stream_nap);
  }
  errno = error;
  return 0;
}

int unlock_unit(pthread_mutex_t* mutex) {
  if (under_way != nullptr && under_way->file == nullptr)
    under_way->has_stream = has_stream(under_way->unit, mutex);
  if (mutex == borrowed_unit) return borrowed_unit = nullptr, 0;
  if (under_way != nullptr && under_way->asynchronous == 'Y') return under_way->kept_lock = mutex, 0;
  return ::pthread_mutex_unlock(mutex);
}

void ask(void (*inquire)(Inquiry*), Inquiry& inquiry) {
  under_way = &inquiry;
  inquire(&inquiry);
  under_way = nullptr;
}

/// The runtime's threads carry out asynchronous statements without the unit's lock. Waits for those, and
/// returns the locks that keep new ones off. A WAIT would take the program's errors from it.
std::vector<pthread_mutex_t*> quiet_asynchronous_units(void (*inquire)(Inquiry*)) {
  std::vector<pthread_mutex_t*> locks;
  for_each_descriptor([&](int descriptor) {
    if (struct stat file{}; ::fstat(descriptor, &file) != 0 || !S_ISREG(file.st_mode)) return;
    const std::string path = "/proc/thread-self/fd/" + std::to_string(descriptor);
    Inquiry inquiry{.given = Inquiry::iostat | Inquiry::by_file | Inquiry::more,
                    .file = path.data(),
                    .file_length = path.size(),
                    .more_given = Inquiry::asks_asynchronous};
    ask(inquire, inquiry);
    if (inquiry.asynchronous != 'Y') return;
    if (inquiry.kept_lock != nullptr) locks.push_back(inquiry.kept_lock);
    inquiry.more_given = Inquiry::asks_pending;
    for (inquire(&inquiry); inquiry.pending != 0; inquire(&inquiry))
      std::this_thread::sleep_for(busy_stream_nap);
  });
  return locks;
}

}  // namespace

Flush fortran_units(Runtime runtime) {
  auto* const flush = runtime.find<void(const int*)>("_gfortran_flush_i4");
  auto* const inquire = runtime.find<void(Inquiry*)>("_gfortran_st_inquire");
  any_loaded_object([&](const LoadedObject& object) {
    // A program's own table may be the way to libc for all.
    if (!object.contains(word(flush)) || object.path().empty()) return false;
    const auto bind = [&](const char* name, int (*function)(pthread_mutex_t*)) {
      return std::ranges::all_of(object.slots_for(name),
                                 [&](const auto* slot) { return bind_slot(slot, at<void>(word(function))); });
    };
    return bind("pthread_mutex_unlock", unlock_unit) && bind("pthread_mutex_lock", lock_unit);
  });
  return [flush, inquire](std::size_t) -> Result<> {
    if (inquire == nullptr) return flush(nullptr), Result<>{};
    // The runtime's own flush of all units leaves out those of NEWUNIT. Each got the first number that was
    // free, and those before it then had a descriptor or were some thread's internal unit.
    constexpr int first_new_unit = -10;
    const int last_new_unit = first_new_unit - most_descriptors_and_threads();
    flushes_units = true;
    const std::vector<pthread_mutex_t*> locks = quiet_asynchronous_units(inquire);
    errno = 0;
    flush(nullptr);
    int error = errno;
    for (int unit = first_new_unit; unit >= last_new_unit; --unit) {
      // An internal unit stays in the table with no stream, and its flush would crash.
      Inquiry inquiry{.unit = unit};
      ask(inquire, inquiry);
      errno = 0;
      if (inquiry.has_stream && inquiry.status == 0) flush(&unit);
      if (errno != 0) error = errno;
    }
    flushes_units = false;
    std::ranges::for_each(locks, ::pthread_mutex_unlock);
    // It reports nothing, and goes on after these two.
    return outcome_for("a Fortran unit", error == EINTR || error == ESPIPE ? 0 : error);
  };
}

}  // namespace fdsm::flushing
