#pragma once

#include <array>
#include <type_traits>

namespace fdsm {

/// A system call that passes by whatever stands in front of libc, as the library does. A failure is a
/// negative errno.
template <class... Argument>
long raw_call(long number, Argument... arguments) {
  const auto as_word = []<class One>(One one) {
    if constexpr (std::is_pointer_v<One>) {
      return reinterpret_cast<long>(one);
    } else {
      return static_cast<long>(one);
    }
  };
  const std::array<long, 6> words{as_word(arguments)...};
  const auto [first, second, third, fourth, fifth, sixth] = words;
  __asm__ volatile("mov %4, %%r10; mov %5, %%r8; mov %6, %%r9; syscall"
                   : "+a"(number)
                   : "D"(first), "S"(second), "d"(third), "r"(fourth), "r"(fifth), "r"(sixth)
                   : "rcx", "r8", "r9", "r10", "r11", "memory");
  return number;
}

}  // namespace fdsm
