// A process may close its family's file and call exec, and then meet a node that has never heard of it. So
// while it may have stores to answer for, it has a stake, in three places that outlast both. A link in
// /dev/shm outlasts whatever it does to itself. Its soft limit on file locks, of which Linux makes no use,
// goes with it to another root or container. So does the interval of its idle ITIMER_VIRTUAL, which a script
// that resets limits leaves alone.
#pragma once

#include <cstdint>
#include <optional>

namespace fdsm::stake {

/// One process since the machine started, through any exec. Without /proc, only the pid is known.
struct Holder {
  std::uint64_t pid_namespace = 0;
  std::uint64_t start = 0;
  int pid = 0;  ///< In that namespace.

  [[nodiscard]] static Holder self();
};

/// `process` is the holder's pid as the caller sees it, or zero if it sees none.
void put(int process, const Holder& holder, std::uint64_t family);
/// The part that only the holder itself can put. Safe in a signal handler.
void carry(std::uint64_t family);
void withdraw(const Holder& self);
/// Whether the caller has one in that family, or else in any.
[[nodiscard]] bool held(const Holder& self, std::optional<std::uint64_t> family = {});
/// The same by the limit alone. Safe in a signal handler.
[[nodiscard]] bool is_in_limit(const Holder& self, std::optional<std::uint64_t> family);

/// Removes the link of a holder that has exited.
void clear(const Holder& holder);
/// The same for all whose exit nobody has seen.
void sweep();

}  // namespace fdsm::stake
