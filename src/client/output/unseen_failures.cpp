#include "client/output/unseen_failures.h"

#include <stdio_ext.h>
#include <sys/uio.h>

#include <cstdarg>

#include "client/interpose/interposed.h"
#include "client/output/flushing.h"
#include "client/output/kept_paths.h"

namespace fdsm {
namespace {

/// These calls have other failures too, after which a program tries another way.
long noted(int descriptor, long result) {
  const bool is_lost = result < 0 && (errno == ENOSPC || errno == EDQUOT || errno == EFBIG || errno == EIO);
  return is_lost ? KeptPath::note_write(descriptor, result) : result;
}

/// One for each function that it hides. None of those has over six arguments.
template <int number>
struct Hidden {
  using Plain = long(long, long, long, long, long, long);
  static constinit inline Plain* plain = nullptr;

  template <std::size_t place_of_descriptor>
  static long write(long a, long b, long c, long d, long e, long f) {
    return noted(static_cast<int>(std::array{a, b, c}[place_of_descriptor]), plain(a, b, c, d, e, f));
  }

  static int sync(int descriptor) {
    return static_cast<int>(noted(descriptor, static_cast<int>(plain(descriptor, 0, 0, 0, 0, 0))));
  }

  template <std::size_t place_of_file, bool flushes>
  static long forget(long a, long b, long c) {
    auto* const file = at<FILE>(static_cast<std::uintptr_t>(std::array{a, b, c}[place_of_file]));
    const int before = errno;
    if (::__fwritable(file) != 0) {
      errno = EIO;
      if ((flushes && ::__fpending(file) != 0 && std::fflush(file) != 0) || ::ferror_unlocked(file) != 0)
        KeptPath::note_write(::fileno_unlocked(file), -1);
    }
    errno = before;
    return plain(a, b, c, 0, 0, 0);
  }

  static Route route(const char* name, auto* ours) {
    plain = flushing::libc().find<Plain>(name);
    return {at<void>(word(plain)), at<void>(word(ours))};
  }
};

using Print = int(int descriptor, int checks, const char* format, va_list);
constinit Print* plain_print = nullptr;

int print_list_checked(int descriptor, int checks, const char* format, va_list values) {
  return static_cast<int>(noted(descriptor, plain_print(descriptor, checks, format, values)));
}

int print_list(int descriptor, const char* format, va_list values) {
  return print_list_checked(descriptor, 0, format, values);
}

template <class... Checks>
int print(int descriptor, Checks... checks, const char* format, ...) {  // NOLINT(cert-dcl50-cpp)
  va_list values;
  va_start(values, format);
  const int count = print_list_checked(descriptor, (0 + ... + checks), format, values);
  va_end(values);
  return count;
}

}  // namespace

void watch_unseen_failures() {
  [[maybe_unused]] static const bool done = [] {
    const flushing::Runtime libc = flushing::libc();
    plain_print = libc.find<Print>("__vdprintf_chk");
    int (*const unchecked)(int, const char*, ...) = print<>;
    int (*const checked)(int, int, const char*, ...) = print<int>;
    return divert(std::to_array<Route>({
        {libc.find<void>("dprintf"), at<void>(word(unchecked))},
        {libc.find<void>("__dprintf_chk"), at<void>(word(checked))},
        {libc.find<void>("vdprintf"), at<void>(word(print_list))},
        {libc.find<void>("__vdprintf_chk"), at<void>(word(print_list_checked))},
        Hidden<0>::route("sendfile", Hidden<0>::write<0>),
        Hidden<1>::route("copy_file_range", Hidden<1>::write<2>),
        Hidden<2>::route("splice", Hidden<2>::write<2>),
        Hidden<3>::route("fsync", Hidden<3>::sync),
        Hidden<4>::route("fdatasync", Hidden<4>::sync),
        Hidden<5>::route("clearerr", Hidden<5>::forget<0, false>),
        Hidden<6>::route("clearerr_unlocked", Hidden<6>::forget<0, false>),
        Hidden<7>::route("rewind", Hidden<7>::forget<0, true>),
        Hidden<8>::route("freopen", Hidden<8>::forget<2, true>),
        Hidden<9>::route("freopen64", Hidden<9>::forget<2, true>),
    }));
  }();
}

}  // namespace fdsm
