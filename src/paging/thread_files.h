// What /proc says about programs' threads. Opening a file costs more than reading it, so some stay open.
#pragma once

#include <map>
#include <span>
#include <string_view>
#include <tuple>

#include "system/fd.h"

namespace fdsm {

class ThreadFiles {
 public:
  /// It keeps at most a sixteenth of this process's descriptors, and then closes them all.
  ThreadFiles();

  /// The start of that file, in `buffer`. Empty if it cannot be read. `name` must be a literal.
  [[nodiscard]] std::string_view read(int pid, int thread, std::string_view name, std::span<char> buffer);
  void forget(int pid);

 private:
  std::size_t most_;
  std::map<std::tuple<int, int, std::string_view>, Fd> open_;
};

}  // namespace fdsm
