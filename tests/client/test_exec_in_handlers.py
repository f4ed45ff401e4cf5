"""A signal's handler may call exec, although that confirms the family's stores."""

from c_program import c_program
from known_issue import known_issue
from user import FDSM, UserTest, run

# The handler's own frame depends on the processor, so it is left out.
STACK = r"""
#include <string.h>
static char stack[1 << 18];
static void stay(int signal) {}
static void leave(int signal) { execl("/", "/", NULL); }
static int bytes_for(void (*handler)(int)) {
  memset(stack, 7, sizeof stack);
  CHECK(!sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL));
  CHECK(!sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handler, .sa_flags = SA_ONSTACK}, NULL));
  raise(SIGUSR1);
  return sizeof stack - strspn(stack, "\7");
}
int main(void) {
  fdsm_t* dsm;
  char* block;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&block));
  block[0] = 1;
  printf("it takes %d\n", bytes_for(leave) - bytes_for(stay));
}
"""

# A handler that has interrupted malloc would wait for ever in another call of it.
ALLOCATIONS = r"""
#include <sys/wait.h>
static _Thread_local int allocations;
void* __libc_malloc(size_t);
void* malloc(size_t bytes) { return ++allocations, __libc_malloc(bytes); }
static void store(void) {
  fdsm_t* dsm;
  char* block;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&block));
  block[0] = 1;
}
int main(int count, char** words) {
  fdsm_t* dsm;
  int status = 0;
  if (count == 1) {
    store();
  } else {
    CHECK(!fdsm_attach(NULL, &dsm));
    if (fork() == 0) store(), _exit(0);
    CHECK(wait(&status) > 0 && status == 0);
  }
  const int before = allocations;
  execl("/", "/", NULL);
  printf("it takes %d\n", allocations - before);
}
"""


class ExecInHandlers(UserTest):
    def measure(self, source, *arguments):
        program = c_program(self.folder, source, "-Wl,-z,now", "-fno-builtin")
        output = run(FDSM, "run", "-n", 1, "--size", "16M", "--", program, *arguments, cwd=self.folder)
        return int(output.partition("it takes ")[2].split()[0])

    def test_it_fits_the_usual_signal_stack_of_8_kib_of_which_the_kernel_may_take_half(self):
        self.assertLess(self.measure(STACK), 4096)

    def test_it_allocates_nothing_in_a_process_that_maps_the_block(self):
        self.assertEqual(self.measure(ALLOCATIONS), 0)

    def test_nor_in_one_whose_child_has_stored(self):
        allocations = self.measure(ALLOCATIONS, "forks")
        with known_issue("exec-in-handler-hangs"):
            self.assertEqual(allocations, 0)
