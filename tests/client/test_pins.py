"""A process that has pinned a part of the block with io_uring takes no checkpoint."""

import signal

from c_program import c_program
from user import UserTest, attempt, cluster, socket_of

NO_RING, CHECKPOINTED = 77, 3
PROGRAM = r"""
#include <errno.h>
#include <linux/io_uring.h>
#include <sys/param.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

static long pin(long ring, void* page) {
  struct iovec buffer = {page, 4096};
  long result = SYS_io_uring_register;
  asm volatile("mov $1, %%r10; syscall" : "+a"(result)
               : "D"(ring), "S"(IORING_REGISTER_BUFFERS), "d"(&buffer) : "rcx", "r10", "r11", "memory");
  return result;
}

// However long a look at the descriptors takes, none may be left out.
static void open_many_descriptors(void) {
  struct rlimit limit;
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = MIN(limit.rlim_max, 50000);
  CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
  for (rlim_t count = 200; count < limit.rlim_cur; ++count) CHECK(dup(1) >= 0);
}

int main(int count, char** arguments) {
  fdsm_t* dsm;
  void* block;
  CHECK(fdsm_attach(arguments[1], &dsm) == FDSM_OK && fdsm_map(dsm, &block) == FDSM_OK);
  open_many_descriptors();
  if (count > 2) CHECK(fdsm_checkpoint(dsm, 1) == FDSM_OK);
  long result, ring = syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){0});
  if (ring < 0) return NO_RING;
  do {
    ++*(volatile char*)block;
    result = pin(ring, block);
  } while (result == -EFAULT);  // A save has protected the page again.
  if (result == -ENOMEM) return NO_RING;
  CHECK(result == 0 && fdsm_checkpoint(dsm, 2) == FDSM_OK);
  _exit(CHECKPOINTED);
}
"""


class Pins(UserTest):
    def status(self, *command):
        status, output = attempt(*command)
        if status == NO_RING:
            self.skipTest("io_uring is turned off, or has no memory")
        if status != CHECKPOINTED:
            self.assertIn("with io_uring", output)
        return status

    def test_nor_one_that_closely_follows_another(self):
        program = c_program(self.folder, PROGRAM, f"-D{NO_RING=}", f"-D{CHECKPOINTED=}")
        socket = socket_of(self.enterContext(cluster(self.folder / "cluster", nodes=5)))
        self.assertEqual(self.status(program, socket), -signal.SIGKILL)
        missed = any(self.status(program, socket, "follows") == CHECKPOINTED for _ in range(3))
        self.assertFalse(missed, "it took the checkpoint")
