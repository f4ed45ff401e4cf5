// Small things that the launcher does with its ranks' inputs.
#pragma once

#include <fcntl.h>

#include <string>

#include "system/fd.h"
#include "system/result.h"

namespace fdsm::launch {

struct Pipe {
  Fd outlet;
  Fd inlet;  ///< It does not block.
};
[[nodiscard]] Result<Pipe> make_pipe();

/// As a command names it.
[[nodiscard]] std::string path_of_descriptor(int fd);
/// For reading, with an offset of its own.
[[nodiscard]] Fd reopen(int fd);
/// Has bytes waiting once anyone has read that file. Empty if the user has no watches left.
[[nodiscard]] Fd watch_for_reads(int fd);
[[nodiscard]] std::size_t bytes_waiting(int fd);

}  // namespace fdsm::launch
