// Whether a process's forked descendants may have stores that no call has confirmed. A detach that has no
// stores to answer for must not wait for its node, so it cannot ask there.
#pragma once

namespace fdsm::offspring {

/// Before a fork. Async-signal-safe.
void expect();
/// Tells all forebears that this process is about to use its mapping.
void note_mapping();
/// All the stores of that mapping have been confirmed.
void note_confirmed();
/// Some descendant's mapping, of whichever cluster, has not ended that way.
[[nodiscard]] bool any();

}  // namespace fdsm::offspring
