// Small things that the launcher does with its ranks' inputs.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <optional>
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
/// With an offset of its own.
[[nodiscard]] Fd reopen(int fd, int flags = O_RDONLY);
/// A pipe with a name in a folder, which anyone can open at any time.
[[nodiscard]] bool is_named_pipe(int fd);
[[nodiscard]] off_t offset_of(int fd);
/// Has bytes waiting once anyone has read that file or pipe. Empty if the user has no watches left.
[[nodiscard]] Fd watch_for_reads(int fd);
/// As pread(), but where it can, in a way that no watch reports: another launcher may have one on that file.
[[nodiscard]] ssize_t read_unnoticed(int file, std::string& bytes, off_t at);
/// Whether both have one offset. False also if the kernel does not tell.
[[nodiscard]] bool are_twins(int one, int other);
/// Of all of a small file, and of pieces throughout a large one.
[[nodiscard]] std::optional<std::uint64_t> digest_of_pieces(int file);
[[nodiscard]] std::size_t bytes_waiting(int fd);

}  // namespace fdsm::launch
