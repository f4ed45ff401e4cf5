#include "launch/processes/trap.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <csignal>

#include "job/refused_inputs.h"
#include "launch/processes/descriptors.h"

namespace fdsm::launch {
namespace {

constexpr const char* failure = "cannot prepare the ranks' input";

bool arm(const Fd& wire) {
  return ::fcntl(wire.get(), F_SETSIG, SIGKILL) == 0 &&
         ::fcntl(wire.get(), F_SETFL, O_NONBLOCK | O_ASYNC) == 0;
}

}  // namespace

Result<Trap> Trap::like_file(std::uint64_t size) {
  const Fd memory{::memfd_create("refused input", MFD_CLOEXEC)};
  constexpr std::array<timespec, 2> never_read{{{}, {.tv_nsec = UTIME_OMIT}}};
  if (!memory || ::ftruncate(memory.get(), static_cast<off_t>(size)) != 0 ||
      ::fchmod(memory.get(), job::stand_in_mode) != 0 || ::futimens(memory.get(), never_read.data()) != 0)
    return fail_errno(failure);
  // Reads through the first descriptor are not reported.
  Fd bait = reopen(memory.get());
  Fd wire = watch_for_reads(bait.get());
  if (!bait || (wire && !arm(wire))) return fail_errno(failure);
  return Trap{std::move(bait), std::move(wire), true};
}

Result<Trap> Trap::like_pipe() {
  Result<Pipe> pipe = make_pipe();
  FDSM_TRY(pipe);
  if (!arm(pipe->inlet) || ::write(pipe->inlet.get(), "", 1) != 1) return fail_errno(failure);
  ::fchmod(pipe->inlet.get(), job::stand_in_mode);
  return Trap{std::move(pipe->outlet), std::move(pipe->inlet), false};
}

bool Trap::touched() const {
  return is_file_ ? bytes_waiting(wire()) != 0 || job::was_used(path_of_descriptor(bait()))
                  : bytes_waiting(bait()) == 0;
}

}  // namespace fdsm::launch
