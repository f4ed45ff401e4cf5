#pragma once

namespace fdsm {

/// True only if nothing in this process can store to the block while the caller waits in the library: no
/// other thread, no signal handler and no MPI. A memory checkpoint then need not protect its pages.
[[nodiscard]] bool only_caller_runs();

}  // namespace fdsm
