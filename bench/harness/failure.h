// A benchmark that cannot go on ends at once, from whichever thread noticed.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>
#include <utility>

namespace fdsm::bench {

constexpr int wrong_answer_status = 3;

template <class... Args>
[[noreturn]] void give_up(fmt::format_string<Args...> why, Args&&... args) {
  fmt::print(stderr, "fdsm bench: {}\n", fmt::format(why, std::forward<Args>(args)...));
  std::_Exit(EXIT_FAILURE);
}

template <class... Args>
[[noreturn]] void wrong_answer(fmt::format_string<Args...> what, Args&&... args) {
  fmt::print(stderr, "fdsm bench: WRONG ANSWER: {}\n", fmt::format(what, std::forward<Args>(args)...));
  std::_Exit(wrong_answer_status);
}

inline void expect_equal(const char* what, std::uint64_t found, std::uint64_t expected) {
  if (found != expected) wrong_answer("{} is {}, and should be {}", what, found, expected);
}

}  // namespace fdsm::bench
