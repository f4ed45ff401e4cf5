// Finds a family's memory file among the descriptors of a process.
#pragma once

#include "system/fd.h"

namespace fdsm::family {

inline constexpr const char* file_name = "fdsm-family";

/// The mark is kept by an exec and by no child. So it tells a member's next program from one that was spawned
/// with the descriptor. Closing any descriptor of the file takes it away.
void mark_as_member(int file);
/// A descriptor that an exec keeps, of the file that this process has marked, or a negative number.
[[nodiscard]] int kept_by_exec();
/// The file that the nearest forebear has marked, up to `eldest`.
[[nodiscard]] Fd parents_file(pid_t eldest);

}  // namespace fdsm::family
