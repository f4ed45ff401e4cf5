// C's FILEs, and C++'s standard streams.
#include <poll.h>
#include <stdio_ext.h>

#include <ostream>
#include <set>
#include <thread>

#include "client/guard/program_threads.h"
#include "client/guard/thread_timers.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/output/flushing.h"
#include "client/output/kept_paths.h"
#include "client/output/shut_sections.h"

// NOLINTBEGIN(*-reserved-identifier,*-identifier-naming,cert-dcl*): glibc exports these, with no header.
extern "C" {
extern FILE* _IO_iter_begin();
extern FILE* _IO_iter_next(FILE* file);
extern void _IO_list_lock();
extern void _IO_list_unlock();
}
// NOLINTEND(*-reserved-identifier,*-identifier-naming,cert-dcl*)

namespace fdsm::flushing {
namespace {

constexpr int rounds_before_queueing = 20;

template <class Letter>
struct Buffer : std::basic_streambuf<Letter> {
  static bool has_output(std::basic_streambuf<Letter>& buffer) {
    return (buffer.*&Buffer::pptr)() != (buffer.*&Buffer::pbase)();
  }
};

/// Either library's. A program may have its own copy of a template's function.
bool is_standard(std::uintptr_t function) {
  Dl_info symbol{};
  if (::dladdr(at<void>(function), &symbol) == 0 || symbol.dli_sname == nullptr) return false;
  return std::string_view{symbol.dli_sname}.starts_with("_ZNSt");
}

/// One of the program's own may pass its letters on to a buffer that only its sync() knows of.
bool has_own_sync(const void* buffer) {
  const std::uintptr_t sync = (*static_cast<const std::uintptr_t* const*>(buffer))[place_of_sync];
  return !any_loaded_object([&](const LoadedObject& object) {
    return object.contains(sync) && object.function("_ZNSo5flushEv") != nullptr;
  }) && !is_standard(sync);
}

/// One that is in step with stdio buffers nothing itself. Its own flush() could throw.
template <class Letter>
Result<> flush_stream(const char* name, std::basic_ostream<Letter>* stream) {
  if (stream == nullptr || *at<std::uintptr_t>(word(stream)) == 0) return {};  // It was never constructed.
  auto* const buffer = stream->rdbuf();
  if (buffer == nullptr || !(Buffer<Letter>::has_output(*buffer) || has_own_sync(buffer))) return {};
  if (other_threads_may_run(0)) {
    const Result<bool> may = may_flush_unguarded(std::string{"the buffer of "} + name);
    if (!may || !*may) return may.map([](bool) {});
  }
  errno = 0;
  if (buffer->pubsync() == 0) return {};
  return outcome_for(name, errno);
}

/// libc's own writes do not pass through the library.
void note_loss(FILE* file, int error) {
  if (KeptPath* const kept = KeptPath::of(::fileno_unlocked(file))) kept->note_failure(error);
}

/// One that has been told to seek remembers it. A section may ask for it before a restore's reset has come.
void forget_offset_if_kept(FILE* file) {
  if (::__fwritable(file) == 0 || file->_offset < 0 || KeptPath::of(::fileno_unlocked(file)) == nullptr ||
      ::ftrylockfile(file) != 0)
    return;
  if (::__fpending(file) == 0) std::ignore = ::fflush_unlocked(file);
  ::funlockfile(file);
}

}  // namespace

Flush cxx_streams(Runtime runtime) {
  std::vector<Flush> streams;
  // A program that names a stream has it in its own data, and the runtime's is then never constructed.
  for (const Runtime home : {Runtime{RTLD_DEFAULT}, runtime}) {
    const auto add = [&]<class Stream>(const char* name, Stream* stream) {
      streams.emplace_back([=](std::size_t) { return flush_stream(name, stream); });
    };
    add("std::cout", home.find<std::ostream>("_ZSt4cout"));
    add("std::cerr", home.find<std::ostream>("_ZSt4cerr"));
    add("std::clog", home.find<std::ostream>("_ZSt4clog"));
    add("std::wcout", home.find<std::wostream>("_ZSt5wcout"));
    add("std::wcerr", home.find<std::wostream>("_ZSt5wcerr"));
    add("std::wclog", home.find<std::wostream>("_ZSt5wclog"));
  }
  return [streams](std::size_t processes) { return flush_each(streams, processes); };
}

// fflush(NULL) locks every FILE, and so would wait for a thread that reads standard input.
Result<> flush_c_files() {
  // A write that is interrupted, or finds no room, makes libc drop the buffer.
  const thread_timers::HeldSignals uninterrupted;
  Result<> result;
  std::set<FILE*> flushed;
  ShutSections* const shut = ShutSections::current();
  for (int round = 0;; ++round) {
    bool busy = false;
    _IO_list_lock();
    for (FILE* file = _IO_iter_begin(); file != nullptr; file = _IO_iter_next(file)) {
      if (::ferror_unlocked(file) != 0 && ::__fwritable(file) != 0) note_loss(file, EIO);
      if (::__fpending(file) == 0) forget_offset_if_kept(file);
      if (::__fpending(file) == 0 || flushed.contains(file)) continue;
      const bool is_borrowed = shut != nullptr && shut->borrow(*file);
      // Its holder may be waiting for the list. But one that floods a slow pipe is hardly ever without it.
      if (round >= rounds_before_queueing && shut == nullptr) {
        ::flockfile(file);
      } else if (!is_borrowed && ::ftrylockfile(file) != 0) {
        busy = true;
        continue;
      }
      pollfd room{.fd = ::fileno(file), .events = POLLOUT};
      if (room.fd >= 0) ::poll(&room, 1, -1);
      errno = 0;
      if (const int error = ::fflush_unlocked(file) == 0 ? 0 : errno; is_loss(error)) {
        note_loss(file, error);
        result = outcome_for("the FILE of descriptor " + std::to_string(room.fd), error);
      }
      if (!is_borrowed) ::funlockfile(file);
      flushed.insert(file);
    }
    _IO_list_unlock();
    if (!busy) return result;
    std::this_thread::sleep_for(busy_stream_nap);
  }
}

// A stream's holder may be waiting for the list, so this never waits with that.
void reset_c_files(MovedDescriptor moved) {
  for (std::set<FILE*> reset;; std::this_thread::sleep_for(busy_stream_nap)) {
    bool busy = false;
    _IO_list_lock();
    ShutSections shut;
    for (FILE* file = _IO_iter_begin(); file != nullptr; file = _IO_iter_next(file)) {
      if (::fileno_unlocked(file) != moved.descriptor || reset.contains(file)) continue;
      const bool is_borrowed = shut.borrow(*file);
      if (!is_borrowed && ::ftrylockfile(file) != 0) {
        busy = true;
        continue;
      }
      // Not by clearerr, which would note the failure again.
      file->_flags &= ~(_IO_EOF_SEEN | (moved.had_failed ? _IO_ERR_SEEN : 0));
      std::ignore = ::fflush_unlocked(file);  // It forgets its offset.
      if (!is_borrowed) ::funlockfile(file);
      reset.insert(file);
    }
    _IO_list_unlock();
    if (!busy) return;
  }
}

}  // namespace fdsm::flushing
