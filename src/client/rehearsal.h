// A rank's part in `fdsm rehearse`: a checkpoint at each chosen step, digests of what it has, and one kill
// after it. The checkpoint after those plays a clean stop. Outside a rehearsal these do nothing. Those that
// return an int give a code of the C API.
#pragma once

#include <cstdint>
#include <optional>

namespace fdsm {
struct Attachment;
}

namespace fdsm::rehearsal {

/// Refuses any cluster but the rehearsal's own.
[[nodiscard]] int check_socket(const char* socket);
/// Whether fdsm_step takes a checkpoint there. Empty outside a rehearsal.
[[nodiscard]] std::optional<bool> is_due(const Attachment& self, std::uint64_t step);
/// At each step, checkpoint and detach. Kills rank 0 if its last checkpoint has yet to be restarted from.
void fail_once(const Attachment& self);
/// Whether this checkpoint gives up the kept files, and is followed by a kill at once.
[[nodiscard]] bool plays_stop(const Attachment& self, std::uint64_t step);
/// It is collective.
[[nodiscard]] int note_checkpoint(Attachment& self, std::uint64_t step);
void note_restore(const Attachment& self, std::uint64_t step);

}  // namespace fdsm::rehearsal
