// C's FILEs, and C++'s standard streams.
#include <stdio_ext.h>

#include <ostream>
#include <thread>

#include "client/flushing.h"
#include "client/interposed.h"

// NOLINTBEGIN(*-reserved-identifier,*-identifier-naming,cert-dcl*): glibc exports these, with no header.
extern "C" {
extern FILE _IO_2_1_stdout_;
extern FILE* _IO_iter_begin();
extern FILE* _IO_iter_next(FILE* file);
extern void _IO_list_lock();
extern void _IO_list_unlock();
}
// NOLINTEND(*-reserved-identifier,*-identifier-naming,cert-dcl*)

namespace fdsm::flushing {
namespace {

template <class Letter>
struct Buffer : std::basic_streambuf<Letter> {
  static bool has_output(std::basic_streambuf<Letter>& buffer) {
    return (buffer.*&Buffer::pptr)() != (buffer.*&Buffer::pbase)();
  }
};

/// One that is in step with stdio buffers nothing itself. Its own flush() could throw.
template <class Letter>
Result<> flush_stream(const char* name, std::basic_ostream<Letter>* stream) {
  if (stream == nullptr || *at<std::uintptr_t>(word(stream)) == 0) return {};  // It was never constructed.
  auto* const buffer = stream->rdbuf();
  errno = 0;
  if (buffer == nullptr || !Buffer<Letter>::has_output(*buffer) || buffer->pubsync() == 0) return {};
  return outcome_for(name, errno);
}

}  // namespace

Flush cxx_streams(Runtime runtime) {
  std::vector<Flush> streams;
  // A program that names a stream has it in its own data, and the runtime's is then never constructed.
  for (const Runtime home : {Runtime{RTLD_DEFAULT}, runtime}) {
    const auto add = [&]<class Stream>(const char* name, Stream* stream) {
      streams.emplace_back([=] { return flush_stream(name, stream); });
    };
    add("std::cout", home.find<std::ostream>("_ZSt4cout"));
    add("std::cerr", home.find<std::ostream>("_ZSt4cerr"));
    add("std::clog", home.find<std::ostream>("_ZSt4clog"));
    add("std::wcout", home.find<std::wostream>("_ZSt5wcout"));
    add("std::wcerr", home.find<std::wostream>("_ZSt5wcerr"));
    add("std::wclog", home.find<std::wostream>("_ZSt5wclog"));
  }
  return [streams] { return flush_each(streams); };
}

// fflush(NULL) locks every FILE, and so would wait for a thread that reads standard input.
Result<> flush_c_files() {
  int descriptor = 0;
  int error = 0;
  const auto flush = [&](FILE* file) {
    errno = 0;
    if (::__fpending(file) == 0 || std::fflush(file) == 0 || !is_loss(errno)) return;
    error = errno;
    descriptor = ::fileno(file);
  };
  // A thread that floods a slow pipe is hardly ever without its lock, so this one queues for it.
  FILE* const output = &_IO_2_1_stdout_;  // `stdout` may be another, and closed.
  flush(output);
  for (bool busy = true; busy;) {
    busy = false;
    _IO_list_lock();
    for (FILE* file = _IO_iter_begin(); file != nullptr; file = _IO_iter_next(file)) {
      if (file == output || ::__fpending(file) == 0) continue;
      // Its holder may be waiting for the list.
      if (::ftrylockfile(file) != 0) {
        busy = true;
        continue;
      }
      flush(file);
      ::funlockfile(file);
    }
    _IO_list_unlock();
    if (busy) std::this_thread::sleep_for(busy_stream_nap);
  }
  return error == 0 ? Result<>{} : outcome_for("the FILE of descriptor " + std::to_string(descriptor), error);
}

}  // namespace fdsm::flushing
