// What the Fortran module needs beyond fdsm.h. These are not for programs.
#include <dlfcn.h>
#include <link.h>

#include <charconv>

#include "client/connection/connection.h"
#include "client/interpose/interposed.h"
#include "client/output/file_bytes.h"
#include "system/files.h"

namespace fdsm {
namespace {

std::uintptr_t find_top_of_stack() {
  pthread_attr_t attributes;
  if (::pthread_getattr_np(::pthread_self(), &attributes) != 0) return UINTPTR_MAX;
  void* lowest = nullptr;
  std::size_t bytes = 0;
  ::pthread_attr_getstack(&attributes, &lowest, &bytes);
  ::pthread_attr_destroy(&attributes);
  return word(lowest) + bytes;
}

bool is_in_callers_frame(const void* address) {
  // For the main thread, that reads all of /proc/self/maps.
  thread_local const std::uintptr_t top = find_top_of_stack();
  return word(__builtin_frame_address(0)) < word(address) && word(address) < top;
}

/// The section .comment of the object at `address`, in which each of its compilers has signed.
std::string signatures_in(const void* address) {
  Dl_info symbol{};
  void* object = nullptr;
  if (::dladdr1(address, &symbol, &object, RTLD_DL_LINKMAP) == 0) return {};
  const char* const path = static_cast<const link_map*>(object)->l_name;
  const Fd file{::open(*path != '\0' ? path : "/proc/self/exe", O_RDONLY | O_CLOEXEC)};
  const auto read = [&](std::uint64_t at, std::uint64_t bytes) {
    return read_at(file.get(), at, bytes).value_or("");
  };
  const auto head = from_stored<ElfW(Ehdr)>(read(0, sizeof(ElfW(Ehdr)))).value_or(ElfW(Ehdr){});
  const auto section = [&](std::size_t index) {
    return from_stored<ElfW(Shdr)>(read(head.e_shoff + index * sizeof(ElfW(Shdr)), sizeof(ElfW(Shdr))))
        .value_or(ElfW(Shdr){});
  };
  constexpr std::string_view wanted{".comment", sizeof ".comment"};
  const std::uint64_t names = section(head.e_shstrndx).sh_offset;
  for (std::size_t index = head.e_shnum; index-- > 0;) {
    const ElfW(Shdr) one = section(index);
    if (read(names + one.sh_name, wanted.size()) == wanted) return read(one.sh_offset, one.sh_size);
  }
  return {};
}

/// GCC signs as "GCC: (Debian 12.2.0-14) 12.2.0". Zero if none has.
int newest_gcc_in(std::string_view signatures) {
  int newest = 0;
  for (std::size_t at = signatures.find("GCC: "); at != std::string_view::npos;
       at = signatures.find("GCC: ", at + 1)) {
    const std::size_t end_of_vendor = signatures.find(") ", at);
    if (end_of_vendor == std::string_view::npos) return 0;
    const std::string_view version = signatures.substr(end_of_vendor + 2);
    int major = 0;
    if (std::from_chars(version.data(), version.data() + version.size(), major).ec != std::errc{}) return 0;
    newest = std::max(newest, major);
  }
  return newest;
}

}  // namespace
}  // namespace fdsm

extern "C" {

/// Makes `cause` this thread's last error.
void fdsm_fortran_refuse(const char* cause) { std::ignore = fdsm::fail(fdsm::Outcome::invalid, cause); }

/// For an array that came as class(*) with all its bounds from 0, from the code whose data include `caller`.
/// From gfortran 14 on, that is also how a copy of p%x comes. One on the heap is refused once it is freed.
bool fdsm_fortran_may_be_copy(const void* first, const void* caller) {
  constexpr int first_that_copies = 14;
  if (!fdsm::is_in_callers_frame(first)) return false;
  const int newest = fdsm::newest_gcc_in(fdsm::signatures_in(caller));
  return newest == 0 || newest >= first_that_copies;
}
}
