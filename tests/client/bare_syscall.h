// A system call that passes through no library, as the runtimes of some languages make them.
#pragma once

#include <dlfcn.h>
#include <sched.h>

#include <array>

namespace fdsm::test {

/// glibc's other name for clone, looked up before the library has stepped in front of it.
inline const auto hidden_clone = reinterpret_cast<decltype(&::clone)>(::dlsym(RTLD_DEFAULT, "__clone"));

/// Returns the kernel's own result, which is minus the errno on failure.
template <class... Argument>
long bare_syscall(long number, Argument... arguments) {
  const std::array<long, 6> words{(long)arguments...};  // NOLINT(*-casting)
  asm volatile("mov %4, %%r10; mov %5, %%r8; mov %6, %%r9; syscall"
               : "+a"(number)
               : "D"(words[0]), "S"(words[1]), "d"(words[2]), "r"(words[3]), "r"(words[4]), "r"(words[5])
               : "rcx", "r8", "r9", "r10", "r11", "memory");
  return number;
}

}  // namespace fdsm::test
