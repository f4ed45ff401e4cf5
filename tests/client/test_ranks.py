"""What holds for any process holds for a rank."""

from user import BUILD, FDSM, SOURCE, UserTest, run

EXIT_INSIDE_A_LOCK = r"""
#include <fdsm.h>
#include <stdio.h>
int main(void) {
  fdsm_t* dsm;
  if (fdsm_attach(NULL, &dsm)) return 1;
  if (fdsm_rank(dsm) == 1) return fdsm_lock(dsm, 7) || fdsm_barrier(dsm);
  if (fdsm_barrier(dsm) == FDSM_OK && fdsm_lock(dsm, 7) == FDSM_HOLDER_DIED) puts("right");
  return fdsm_unlock(dsm, 7);
}
"""

COPY_WITHOUT_MAPPING = r"""
#define _GNU_SOURCE
#include <fdsm.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>
int main(void) {
  fdsm_t* dsm;
  struct { long pid; long* word; } window = {getpid()};
  long value = 42;
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  if (fdsm_attach(NULL, &dsm) || fdsm_restore(dsm, NULL)) return 1;
  if (fdsm_rank(dsm) == 1 && fdsm_map(dsm, (void**)&window.word)) return 1;
  if (fdsm_broadcast(dsm, &window, sizeof window, 1)) return 1;
  struct iovec here = {&value, 8}, there = {window.word, 8};
  if (fdsm_rank(dsm) == 0 && process_vm_writev(window.pid, &here, 1, &there, 1, 0) != 8) return 1;
  if (fdsm_barrier(dsm)) return 1;
  if (fdsm_rank(dsm) == 1 && *window.word == 42) puts("right");
  return fdsm_detach(dsm);
}
"""

CHILD_WITHOUT_ENVIRONMENT = r"""
#include <fdsm.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  fdsm_t* dsm;
  long* words;
  int status;
  if (fdsm_attach(NULL, &dsm) || fdsm_map(dsm, (void**)&words) || fdsm_restore(dsm, NULL)) return 1;
  if (fork() == 0) {
    clearenv();
    words[fdsm_rank(dsm)] = 21;
    _exit(0);
  }
  if (wait(&status) < 0 || status != 0 || fdsm_barrier(dsm)) return 1;
  if (words[0] + words[1] == 42) puts("right");
  return fdsm_detach(dsm);
}
"""

GIVE_UP_A_LOCK = r"""
#include <fdsm.h>
#include <libgen.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int node;
static void* pause_node(void* none) {
  usleep(150000);
  kill(node, SIGSTOP);
  usleep(650000);
  kill(node, SIGCONT);
  return none;
}
int main(void) {
  fdsm_t* dsm;
  if (fdsm_attach(NULL, &dsm) || chdir(dirname(strdup(getenv("FDSM_SOCKET"))))) return 1;
  if (fscanf(fopen("pid", "r"), "%d", &node) != 1) return 1;
  for (int lock = 1; lock <= 3; ++lock) {
    pthread_t pauser;
    if ((fdsm_rank(dsm) == 0 && fdsm_lock(dsm, lock)) || fdsm_barrier(dsm)) return 1;
    if (fdsm_rank(dsm) == 0) {
      usleep(550000);
      if (fdsm_unlock(dsm, lock)) return 1;
    } else {
      pthread_create(&pauser, NULL, pause_node, NULL);
      fdsm_set_timeout(dsm, 300);
      const int code = fdsm_lock(dsm, lock);
      fdsm_set_timeout(dsm, 0);
      if (code == FDSM_OK) fdsm_unlock(dsm, lock);
    }
    if (fdsm_checkpoint(dsm, lock)) return puts(fdsm_last_error());
    if (fdsm_rank(dsm) == 1) pthread_join(pauser, NULL);
  }
  puts("right");
}
"""

# An add that is applied before a restore, and again after it, leaves a gap in the results.
ADD_BESIDE_RESTORES = r"""
#include <fdsm.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
enum { most = 4096 };
static fdsm_t* dsm;
static _Atomic int stop, unknown;
static int64_t given[most];
static void* add(void* none) {
  for (uint64_t was = 0; !stop && was < most - 100; ++given[was])
    if (fdsm_fetch_add(dsm, 0, 1, &was)) return unknown = 1, none;
  return none;
}
int main(void) {
  if (fdsm_attach(NULL, &dsm) || fdsm_restore(dsm, NULL)) return 1;
  for (int round = 0, top; round < 100; ++round) {
    pthread_t adder;
    stop = unknown = 0;
    memset(given, 0, sizeof given);
    pthread_create(&adder, NULL, add, NULL);
    usleep(20000);
    if (fdsm_restore(dsm, NULL)) return 1;
    stop = 1;
    pthread_join(adder, NULL);
    given[most - 1] = unknown;
    if (fdsm_allreduce(dsm, given, most, FDSM_INT64, FDSM_SUM) || fdsm_restore(dsm, NULL)) return 1;
    for (top = most - 2; top > 0 && given[top] == 0;) --top;
    while (top > 0 && given[most - 1] == 0)
      if (given[--top] == 0) return puts("twice"), 0;
  }
  puts("once");
}
"""


class Ranks(UserTest):
    def output(self, text, ranks=2):
        source, program, library = self.folder / "a.c", self.folder / "a", BUILD / "lib"
        source.write_text(text)
        link = [f"-I{SOURCE}/include", f"-L{library}", f"-Wl,-rpath,{library}", "-lfdsm"]
        run("cc", source, "-o", program, *link)
        cluster = ["--size", "16M", "--lease", "30s", "--dir", self.folder / "c"]
        return run(FDSM, "run", "-n", ranks, *cluster, "--", program)

    def test_a_lock_that_was_given_up_on_a_stalled_node_does_not_spoil_the_next_checkpoint(self):
        self.assertIn("right", self.output(GIVE_UP_A_LOCK))

    def test_its_child_is_a_part_of_it_whatever_the_childs_environment_says(self):
        self.assertIn("right", self.output(CHILD_WITHOUT_ENVIRONMENT))

    def test_an_atomic_of_another_thread_is_applied_once_beside_its_restore(self):
        output = self.output(ADD_BESIDE_RESTORES, ranks=5)
        self.assertIn("once", output)

    def test_one_that_exits_inside_a_lock_passes_it_on(self):
        self.assertIn("right", self.output(EXIT_INSIDE_A_LOCK))

    def test_one_that_has_not_mapped_the_block_may_copy_into_anothers(self):
        self.assertIn("right", self.output(COPY_WITHOUT_MAPPING))
