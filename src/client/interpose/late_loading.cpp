// After dlopen, and for a plugin with RTLD_DEEPBIND, libc comes before the library in the loader's search.
// This puts it in front, as LD_PRELOAD would have: in libc's symbol table for what is bound from now on, and
// in each object's table of addresses for what is bound already.
#include <fcntl.h>
#include <link.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <span>
#include <string_view>
#include <vector>

#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/output/gates.h"
#include "core/types.h"
#include "system/fd.h"

namespace fdsm {
namespace {

using Address = ElfW(Addr);

// The 64-bit twins share their addresses.
// The calls that change mappings are left out, since dlsym would then find them: see interposed_memory.cpp.
constexpr std::array interposed{"pthread_create", "_Fork",          "thrd_create",    "clone",
                                "timer_create",   "mq_notify",      "getaddrinfo_a",  "aio_read",
                                "aio_write",      "aio_fsync",      "lio_listio",     "syscall",
                                "sigaction",      "sigsuspend",     "ppoll",          "pselect",
                                "epoll_pwait",    "epoll_pwait2",   "__ppoll_chk",    "setcontext",
                                "swapcontext",    "mlock",          "mprotect",       "pkey_mprotect",
                                "read",           "write",          "pread",          "pwrite",
                                "readv",          "writev",         "preadv",         "pwritev",
                                "preadv2",        "pwritev2",       "recv",           "send",
                                "fread",          "fwrite",         "fread_unlocked", "fwrite_unlocked",
                                "fclose",         "recvfrom",       "sendto",         "recvmsg",
                                "sendmsg",        "__read_chk",     "__pread_chk",    "__pread64_chk",
                                "__recv_chk",     "__recvfrom_chk", "__fread_chk",    "__fread_unlocked_chk"};

/// What the loader has allowed in the page of `address`. Zero if no object has it.
int protection_at(Address address) {
  int protection = 0;
  any_loaded_object([&](const LoadedObject& object) {
    bool sealed = false;
    for (const auto& segment : object.segments()) {
      const Address start = object.base() + segment.p_vaddr;
      const Address end = start + segment.p_memsz;
      if (segment.p_type == PT_GNU_RELRO)
        sealed = address / page_size >= start / page_size && address / page_size < end / page_size;
      if (segment.p_type != PT_LOAD || address < start || address >= end) continue;
      protection = PROT_READ | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
                   ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
    }
    if (sealed) protection &= ~PROT_WRITE;
    return protection != 0;
  });
  return protection;
}

/// For a process that may not write its own /proc/self/mem, as after setuid.
__attribute__((no_sanitize("address"))) bool overwrite_by_store(const Address* place, Address value) {
  const int protection = protection_at(word(place));
  const auto protect = [&](int wanted) {
    return (protection & PROT_WRITE) != 0 ||
           unchecked_syscall(SYS_mprotect, {word(place) / page_size * page_size, page_size,
                                            static_cast<unsigned>(wanted)}) == 0;
  };
  if (protection == 0 || !protect(protection | PROT_WRITE)) return false;
  __atomic_store_n(const_cast<Address*>(place), value, __ATOMIC_RELEASE);
  return protect(protection);
}

bool nothing_is_swapped_out() {
  const Fd status{::open("/proc/self/status", O_RDONLY | O_CLOEXEC)};
  std::vector<char> text(page_size + 1);
  unchecked_syscall(SYS_read, {static_cast<Address>(status.get()), word(text.data()), page_size});
  return std::string_view{text.data()}.find("VmSwap:\t       0 kB") != std::string_view::npos;
}

/// For each page, an odd number if it may have been written. Unlike pagemap, this works after setuid.
std::vector<unsigned char> pages_in_use(Address first_page, Address end) {
  std::vector<unsigned char> used((end - first_page + page_size - 1) / page_size);
  if (unchecked_syscall(SYS_mincore, {first_page, end - first_page, word(used.data())}) != 0 ||
      !nothing_is_swapped_out())
    std::ranges::fill(used, 1);
  return used;
}

/// Has the kernel load a word, by a call that wakes and moves no waiter.
bool readable(Address page) {
  return unchecked_syscall(SYS_futex, {page, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0, page, 0}) == 0 ||
         errno != EFAULT;
}

/// An entry of a symbol table that has been diverted. dladdr does not find it again.
struct DivertedSymbol {
  const ElfW(Sym) * entry;
  Address base;
  const DivertedSymbol* next;
};
constinit std::atomic<const DivertedSymbol*> diverted_symbols{nullptr};

class Diversion {
 public:
  void add(void* from, void* to) {
    if (from == nullptr || to == nullptr || from == to) return;
    const auto& route = routes_.emplace_back(reinterpret_cast<Address>(from), reinterpret_cast<Address>(to));
    // Two parts of the library may want one function. The later one then stands in front of the earlier.
    for (const DivertedSymbol* one = diverted_symbols; one != nullptr; one = one->next) {
      if (one->base + one->entry->st_value == route.first)
        overwrite(&one->entry->st_value, route.second - one->base);
    }
    // A function has an entry for each of its names and versions, and one that was changed is not found
    // again.
    Dl_info object{};
    void* entry = nullptr;
    while (::dladdr1(from, &object, &entry, RTLD_DL_SYMENT) != 0 && object.dli_saddr == from &&
           overwrite(&static_cast<ElfW(Sym)*>(entry)->st_value,
                     route.second - reinterpret_cast<Address>(object.dli_fbase))) {
      auto* const noted =
          new DivertedSymbol{static_cast<ElfW(Sym)*>(entry), word(object.dli_fbase), diverted_symbols};
      while (!diverted_symbols.compare_exchange_weak(noted->next, noted)) continue;
    }
  }

  void rebind(const LoadedObject& object) {
    for (const auto relocations : object.relocations()) rebind(object.base(), relocations);
  }

  /// For a wrapper of libc, which keeps what dlsym gave it in its variables.
  void rebind_variables(const LoadedObject& object) {
    for (const auto& segment : object.segments()) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
      const Address start = object.base() + segment.p_vaddr;
      const Address end = start + segment.p_memsz;
      Address page = start - start % page_size;
      for (const unsigned char used : pages_in_use(page, end)) {
        if (used % 2 == 1 && readable(page)) {
          for (Address place = std::max(page, start - start % sizeof(Address));
               place + sizeof(Address) <= std::min(page + page_size, end); place += sizeof(Address))
            rebind(at<Address>(place));
        }
        page += page_size;
      }
    }
  }

  /// Through the kernel, which writes to read-only pages without changing what other threads may do with
  /// them.
  bool overwrite(const Address* word, Address value) {
    const bool done = ::syscall(SYS_pwrite64, memory_.get(), &value, sizeof value, word) == sizeof value ||
                      overwrite_by_store(word, value);
    complete_ = complete_ && done;
    return done;
  }

  /// Nothing that was found still leads the old way.
  [[nodiscard]] bool complete() const { return complete_; }

 private:
  void rebind(Address base, std::span<const ElfW(Rela)> relocations) {
    for (const auto& relocation : relocations) {
      if (ELF64_R_SYM(relocation.r_info) == 0 || relocation.r_offset % sizeof(Address) != 0) continue;
      rebind(at<Address>(base + relocation.r_offset));
    }
  }

  void rebind(const Address* slot) {
    const Address value = read_slot(slot);
    if (value == 0) return;
    const auto route = std::ranges::find(routes_, value, &Change::first);
    if (route != routes_.end()) overwrite(slot, route->second);
  }

  // A relocation may name less than a word.
  __attribute__((no_sanitize("address", "thread"))) static Address read_slot(const Address* slot) {
    return *slot;
  }

  using Change = std::pair<Address, Address>;
  Fd memory_{::open("/proc/self/mem", O_WRONLY | O_CLOEXEC)};
  std::vector<Change> routes_;
  bool complete_ = true;
};

bool divert(std::span<const Route> routes, std::span<const char* const> wrapped) {
  Diversion diversion;
  for (const Route& route : routes) diversion.add(route.from, route.to);
  wait_for_loader();
  any_loaded_object([&](const LoadedObject& object) {
    diversion.rebind(object);
    const auto wraps = [&](const char* name) { return object.function(name) != nullptr; };
    const auto is_an_end = [&](const Route& route) {
      return object.contains(word(route.from)) || object.contains(word(route.to));
    };
    if (std::ranges::any_of(wrapped, wraps) && std::ranges::none_of(routes, is_an_end))
      diversion.rebind_variables(object);
    return false;
  });
  return diversion.complete();
}

bool divert_libc(std::span<const char* const> names) {
  Dl_info self{};
  if (::dladdr(&interposed, &self) == 0) return false;
  void* const library = ::dlopen(self.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
  void* const libc = ::dlopen("libc.so.6", RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr || libc == nullptr) return false;
  std::vector<Route> routes(names.size());
  std::ranges::transform(names, routes.begin(), [&](const char* name) {
    // A library that stands between this one and libc would be sent back here, for ever.
    void* const original = ::dlsym(libc, name);
    void* const next = next_definition(name);
    return Route{next == nullptr || next == original ? original : nullptr, ::dlsym(library, name)};
  });
  return divert(routes, names);
}

// These reach the blocks of other processes, so they cannot wait until this one maps its own.
[[maybe_unused]] const bool sees_copies_between_processes = [] {
  constexpr std::array names{"process_vm_readv", "process_vm_writev"};
  const Address first = word(::dlsym(RTLD_DEFAULT, names[0]));
  const auto is_own = [&](const LoadedObject& object) {
    return object.contains(first) && object.contains(word(&interposed));
  };
  return any_loaded_object(is_own) || divert_libc(names);
}();

constinit std::atomic<bool> follows_loading{false};
/// An object whose constructors come before the library's was loaded with it.
constinit bool constructed = false;
[[gnu::constructor]] void note_construction() { constructed = true; }

}  // namespace

void follow_loading() {
  // Objects that are loaded from now on must find the function below.
  if (Dl_info self{}; !follows_loading.exchange(true) && ::dladdr(&interposed, &self) != 0)
    ::dlopen(self.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_GLOBAL);
  step_in_front_of_pinners();
  step_in_front_of_openmp();
  step_in_front_of_gpus();
  step_in_front_of_mpi();
  wait_for_loader();  // A thread that is loading may have come first to a runtime.
}

// Every object calls this, if anyone defines it, once it is bound and before its own code runs. It is meant
// for gprof, whose definition in the program comes first. Standing in front of dlopen would change where it
// searches.
extern "C" void __gmon_start__() {  // NOLINT(*-reserved-identifier,*-identifier-naming,cert-dcl*)
  const std::uintptr_t caller = word(__builtin_return_address(0));
  if (constructed) bind_to_present_versions(caller);
  if (constructed) bind_to_own_pinners(caller);
  if (constructed) gates::set_up();
  if (constructed) note_module(caller);
  if (constructed) step_in_front_of_gpus(caller);
  if (constructed) step_in_front_of_mpi_abort(caller);
  if (follows_loading) step_in_front_of_openmp();
  if (follows_loading) step_in_front_of_mpi(caller);
}

bool bind_slot(const Address* slot, void* function) { return Diversion{}.overwrite(slot, word(function)); }

void wait_for_loader() { ::dlclose(::dlopen(nullptr, RTLD_LAZY)); }

bool divert(std::span<const Route> routes) { return divert(routes, {}); }

void step_in_front_of_exec() {
  [[maybe_unused]] static const bool done = divert_libc(
      std::array{"execve", "execveat", "fexecve", "execv", "execvp", "execvpe", "execl", "execle", "execlp"});
}

void step_in_front_of_exits() {
  [[maybe_unused]] static const bool done = divert_libc(std::array{"_exit", "kill", "killpg", "raise"});
  step_in_front_of_exec();
}

bool step_in_front_of_libc() {
  static const bool done = divert_libc(interposed) && divert_libc(calls_on_locks());
  admit_parking_in_handlers();
  return done;
}

}  // namespace fdsm
