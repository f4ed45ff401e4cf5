#include "client/output/fortran_runtime.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "client/guard/thread_list.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/output/kept_paths.h"
#include "client/output/shut_sections.h"
#include "client/output/sole_appender.h"
#include "system/clock.h"

namespace fdsm::flushing {

/// What gfortran 8 and later make of an INQUIRE statement.
struct FortranRuntime::Inquiry {
  static constexpr std::uint32_t iostat = 1U << 5, by_file = 1U << 14, more = 1U << 31;
  static constexpr std::uint32_t asks_number = 1U << 9, asks_access = 1U << 15, asks_form = 1U << 16,
                                 asks_position = 1U << 18;
  static constexpr std::uint32_t asks_asynchronous = 1U << 0, asks_pending = 1U << 5;

  std::uint32_t given = iostat;
  int unit = 0;
  std::array<std::uintptr_t, 4> source_and_message{};
  int* status_at = &status;
  std::array<std::uintptr_t, 2> first_unused{};
  int* number_at = &number;
  std::array<std::uintptr_t, 4> second_unused{};
  const char* file = nullptr;
  std::size_t file_length = 0;
  std::size_t access_length = sizeof access;
  void* access_at = &access;
  char* form_at = &form;
  std::size_t form_length = 1;
  std::array<std::uintptr_t, 2> third_unused{};
  void* position_at = &position;
  std::size_t position_length = sizeof position;
  std::array<std::uintptr_t, 24> fourth_unused{};
  std::uint32_t more_given = 0;
  char* asynchronous_at = &asynchronous;
  std::size_t asynchronous_length = 1;
  std::array<std::uintptr_t, 8> fifth_unused{};
  int* pending_at = &pending;
  std::array<std::uintptr_t, 10> last_unused{};

  int status = 0;
  int number = -1;
  std::array<char, 2> access{};
  char form = 0;
  std::array<char, 2> position{};
  char asynchronous = 'N';
  int pending = 0;
  FortranUnit found{};
  std::size_t distance = 0;
  pthread_mutex_t* kept_lock = nullptr;  ///< An asynchronous unit's.
};

namespace {

using Inquiry = FortranRuntime::Inquiry;
static_assert(offsetof(Inquiry, file) == 104 && offsetof(Inquiry, pending_at) == 464);

constinit thread_local Inquiry* under_way = nullptr;
constinit thread_local int visits = 0;
constinit thread_local pthread_mutex_t* borrowed_unit = nullptr;

struct Watched {
  FortranRuntime runtime;
  ElfW(Addr) base;
  const Watched* older;
};
constinit std::atomic<const Watched*> last_watched{nullptr};

/// An OPEN of a kept file, until it lets go of its unit.
struct Opening {
  const FortranRuntime* runtime = nullptr;
  int descriptor = -1;
};
constinit thread_local Opening opening;

// A program's own table may be the way to libc for all, and a static runtime's is that table.
constinit std::atomic<int (*)(pthread_mutex_t*)> plain_lock, plain_unlock;
constinit std::atomic<int (*)(const char*, int, ...)> plain_open;
constinit std::atomic<int (*)(int)> plain_close;
constinit std::atomic<int (*)(int, off_t)> plain_truncate;

/// How the runtime's record of a unit begins. Its lock comes later.
struct UnitHead {
  int number;
  FortranUnit::Stream* stream;
};

/// How much later, which depends on the version. Unit 0 cannot show that, since much else is zero.
constinit thread_local std::size_t known_distance = 0;

// The unit's options, which lie nearer to the lock, are small numbers too.
__attribute__((no_sanitize("address"))) void find_head(Inquiry& inquiry, pthread_mutex_t* lock) {
  constexpr std::size_t nearest = 200;
  constexpr std::size_t farthest = 512;
  inquiry.found = {.number = inquiry.unit, .lock = lock};
  for (std::size_t back = nearest; back <= farthest; back += alignof(UnitHead)) {
    const auto* const head = at<const UnitHead>(word(lock) - back);
    if (head->number != inquiry.unit || (inquiry.unit == 0 && back != known_distance)) continue;
    inquiry.found.stream = head->stream;
    inquiry.distance = back;
    return;
  }
}

int lock_unit(pthread_mutex_t* mutex) {
  if (visits == 0) return plain_lock.load()(mutex);
  const int error = errno;
  for (timespec until{}; ::pthread_mutex_timedlock(mutex, &until) != 0;) {
    const int holder = __atomic_load_n(&mutex->__data.__owner, __ATOMIC_RELAXED);
    ShutSections* const shut = ShutSections::current();
    if (holder == ::gettid() || waits_in_read(holder) || (shut != nullptr && shut->borrow(*mutex))) {
      borrowed_unit = mutex;
      break;
    }
    until = to_timespec(std::chrono::system_clock::now().time_since_epoch() + busy_stream_nap);
  }
  errno = error;
  return 0;
}

int unlock_unit(pthread_mutex_t* mutex) {
  if (under_way != nullptr && under_way->file == nullptr) find_head(*under_way, mutex);
  if (mutex == borrowed_unit) return borrowed_unit = nullptr, 0;
  if (under_way != nullptr && under_way->asynchronous == 'Y') return under_way->kept_lock = mutex, 0;
  const int code = plain_unlock.load()(mutex);
  if (opening.runtime != nullptr) {
    const auto [runtime, descriptor] = std::exchange(opening, {});
    const FortranRuntime::Visit visit;
    if (const auto unit = runtime->unit_on(descriptor)) runtime->follow_appends(*unit);
  }
  return code;
}

int open_file(const char* path, int flags, mode_t mode) {
  const int descriptor = plain_open.load()(path, flags, mode);
  if (descriptor < 0 || (flags & O_ACCMODE) == O_RDONLY || KeptPath::of(descriptor) == nullptr)
    return descriptor;
  any_loaded_object([descriptor, caller = word(__builtin_return_address(0))](const LoadedObject& object) {
    if (!object.contains(caller)) return false;
    for (const Watched* watched = last_watched; watched != nullptr; watched = watched->older) {
      if (watched->base == object.base()) opening = {&watched->runtime, descriptor};
    }
    return true;
  });
  return descriptor;
}

int close_file(int descriptor) {
  if (Appender* const appender = KeptPath::appender_of(descriptor)) appender->stop();
  return plain_close.load()(descriptor);
}

int truncate_file(int descriptor, off_t length) {
  Appender* const appender = KeptPath::appender_of(descriptor);
  if (appender == nullptr) return plain_truncate.load()(descriptor, length);
  return static_cast<int>(KeptPath::note_write(descriptor, appender->truncate(length, plain_truncate)));
}

template <class Function>
bool rebind(const LoadedObject& runtime, const char* name, auto* ours, std::atomic<Function*>& plain) {
  void* const first = first_definition(name);
  plain = reinterpret_cast<Function*>(first);
  return first != nullptr && std::ranges::all_of(runtime.slots_for(name), [&](const auto* slot) {
           return bind_slot(slot, at<void>(word(ours)));
         });
}

std::string path_of(int descriptor) { return "/proc/thread-self/fd/" + std::to_string(descriptor); }

}  // namespace

void FortranUnit::move_to(std::int64_t place) const {
  // Stream access counts from one, in a word of its own.
  constexpr std::size_t words_before_lock = 5;
  auto* const position = at<std::int64_t>(word(lock)) - words_before_lock;
  if (*position == stream->place + 1) *position = place + 1;
  stream->place = place;
}

FortranRuntime::Visit::Visit() { ++visits; }
FortranRuntime::Visit::~Visit() { --visits; }

void FortranRuntime::watch() const {
  any_loaded_object([&](const LoadedObject& object) {
    if (!object.contains(word(flush_))) return false;
    last_watched = new Watched{*this, object.base(), last_watched};
    return rebind(object, "pthread_mutex_unlock", unlock_unit, plain_unlock) &&
           rebind(object, "pthread_mutex_lock", lock_unit, plain_lock) &&
           rebind(object, "ftruncate", truncate_file, plain_truncate) &&
           rebind(object, "close", close_file, plain_close) && rebind(object, "open", open_file, plain_open);
  });
}

void FortranRuntime::ask(Inquiry& inquiry) const {
  under_way = &inquiry;
  inquire_(&inquiry);
  under_way = nullptr;
}

std::optional<FortranUnit> FortranRuntime::unit(int number) const {
  Inquiry inquiry{.given = Inquiry::iostat | Inquiry::asks_number, .unit = number};
  ask(inquiry);
  // An internal unit stays in the table with no stream, and most calls would crash on it.
  if (inquiry.status != 0 || inquiry.number != number || inquiry.found.stream == nullptr) return std::nullopt;
  known_distance = inquiry.distance;
  inquiry.found.descriptor = descriptor_of_(&number);
  return inquiry.found;
}

std::optional<FortranUnit> FortranRuntime::unit_on(int descriptor) const {
  const std::string path = path_of(descriptor);
  Inquiry inquiry{.given = Inquiry::iostat | Inquiry::by_file | Inquiry::asks_number,
                  .file = path.data(),
                  .file_length = path.size()};
  ask(inquiry);
  return inquiry.number == -1 ? std::nullopt : unit(inquiry.number);
}

pthread_mutex_t* FortranRuntime::quiet(int descriptor) const {
  const std::string path = path_of(descriptor);
  Inquiry inquiry{.given = Inquiry::iostat | Inquiry::by_file | Inquiry::more,
                  .file = path.data(),
                  .file_length = path.size(),
                  .more_given = Inquiry::asks_asynchronous};
  ask(inquiry);
  if (inquiry.asynchronous != 'Y') return nullptr;
  inquiry.more_given = Inquiry::asks_pending;
  for (inquire_(&inquiry); inquiry.pending != 0; inquire_(&inquiry))
    std::this_thread::sleep_for(busy_stream_nap);
  return inquiry.kept_lock;
}

bool FortranRuntime::flush_open_record(const FortranUnit& unit) const {
  Inquiry inquiry{.given = Inquiry::iostat | Inquiry::asks_access | Inquiry::asks_form, .unit = unit.number};
  ask(inquiry);
  if (inquiry.access != std::array{'S', 'T'} || inquiry.form != 'F') return true;
  if (flush_statement_ == nullptr) return false;
  // All statements begin alike.
  Inquiry statement{.unit = unit.number};
  flush_statement_(&statement);
  return true;
}

void FortranRuntime::follow_appends(const FortranUnit& unit) const {
  // Other processes share a standard stream's offset, and the runtime never seeks there.
  KeptPath* const kept = unit.descriptor > STDERR_FILENO ? KeptPath::of(unit.descriptor) : nullptr;
  if (kept == nullptr || KeptPath::appender_of(unit.descriptor) != nullptr) return;
  Inquiry inquiry{.given = Inquiry::iostat | Inquiry::asks_position, .unit = unit.number};
  ask(inquiry);
  Appender* const appender = inquiry.position == std::array{'A', 'P'} ? kept->idle_appender() : nullptr;
  if (appender == nullptr) return;
  note_append(unit.descriptor);
  // One with no buffer is where its descriptor is.
  appender->follow(unit.descriptor,
                   std::max(unit.stream->file_length, ::lseek(unit.descriptor, 0, SEEK_CUR)));
}

}  // namespace fdsm::flushing
