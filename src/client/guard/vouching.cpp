#include "client/guard/vouching.h"

#include <unistd.h>

#include "client/connection/file_mark.h"
#include "client/connection/process.h"
#include "client/guard/thread_list.h"
#include "client/guard/thread_timers.h"
#include "client/mapped_range.h"
#include "system/clock.h"

namespace fdsm::vouching {
namespace {

/// A child of vfork shares these.
constinit std::atomic<int> mapper{0};
constinit FileMark mappers_userfault;
/// A look takes a system call for each descriptor. While it finds no ring, it gets only this part of the
/// time.
constexpr int looks_share = 50;
constinit std::atomic<Time> next_look{Time{}};

void look_for_pins() {
  const Time began = boot_time();
  const Rings rings = look_at_rings(overlaps_block);
  if (rings.match) end_process("it registered a part of the block with io_uring, whose stores would be lost");
  next_look = rings.exist ? Time{} : began + looks_share * (boot_time() - began);
}

}  // namespace

void begin(int userfault) {
  mappers_userfault = FileMark{userfault};
  mapper = ::getpid();
}

void vouch(Occasion occasion) {
  if (mapped_bytes == 0 || mapper != ::getpid()) return;
  thread_timers::wait_until_all_are_heard();
  // Its node would kill it for that, but may be slow to.
  if (mappers_userfault.intact() && Userfault::tampering_waits(mappers_userfault.fd()))
    end_process("it changed the mapping of the block by a system call of its own");
  if (occasion == Occasion::end || boot_time() >= next_look.load()) look_for_pins();
}

}  // namespace fdsm::vouching
