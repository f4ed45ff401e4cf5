// The standard input of `fdsm batch`. Rank 0 may run on any host, so each host gets all of it.
#pragma once

#include <cstdint>

#include "system/fd.h"
#include "system/result.h"

namespace fdsm::launch {

/// Waits for the end of a pipe or socket on standard input, and puts a file with its bytes in its place.
[[nodiscard]] Result<> settle_batch_input();
/// Zero if there is none.
[[nodiscard]] std::uint64_t digest_of_batch_input();
/// For one host: at this process's offset, but with an offset of its own.
[[nodiscard]] Fd open_batch_input();
/// For the environment of a host's launcher.
[[nodiscard]] std::string announce_batch_input();
/// srun gives that launcher a pipe. This makes it a file again, which a restart can give a second time.
[[nodiscard]] Result<> receive_batch_input();

}  // namespace fdsm::launch
