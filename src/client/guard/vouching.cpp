#include "client/guard/vouching.h"

#include <unistd.h>

#include "client/connection/file_mark.h"
#include "client/connection/process.h"
#include "client/guard/thread_list.h"
#include "client/guard/thread_timers.h"
#include "client/mapped_range.h"

namespace fdsm::vouching {
namespace {

/// A child of vfork shares these.
constinit std::atomic<int> mapper{0};
constinit FileMark mappers_userfault;

}  // namespace

void begin(int userfault) {
  mappers_userfault = FileMark{userfault};
  mapper = ::getpid();
}

void vouch() {
  if (mapped_bytes == 0 || mapper != ::getpid()) return;
  thread_timers::wait_until_all_are_heard();
  // Its node would kill it for that, but may be slow to.
  if (mappers_userfault.intact() && Userfault::tampering_waits(mappers_userfault.fd()))
    end_process("it changed the mapping of the block by a system call of its own");
  if (any_buffer_of_a_ring(overlaps_block))
    end_process("it registered a part of the block with io_uring, whose stores would be lost");
}

}  // namespace fdsm::vouching
