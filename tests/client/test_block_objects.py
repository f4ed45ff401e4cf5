"""Barriers, conditions and OpenMP's locks and atomics, in the block."""

import contextlib

from c_program import c_program
from known_issue import known_issue
from user import FDSM, UserTest, run

# At each checkpoint one helper waits at the barrier, and another on the condition.
TURNS = r"""
static struct { pthread_barrier_t turn; pthread_mutex_t mutex; pthread_cond_t over; long input, sum; }* state;
static void* add(void* nothing) {
  for (long input = 0; input != 6; pthread_barrier_wait(&state->turn)) {
    pthread_barrier_wait(&state->turn);
    state->sum += input = state->input;
  }
  return nothing;
}
static void* await_end(void* nothing) {
  pthread_mutex_lock(&state->mutex);
  while (state->input != 6) pthread_cond_wait(&state->over, &state->mutex);
  pthread_mutex_unlock(&state->mutex);
  return nothing;
}
int main(int count, char** words) {
  fdsm_t* dsm;
  uint64_t step;
  pthread_t adder, waiter;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&state) && !fdsm_restore(dsm, &step));
  if (step == 0) pthread_barrier_init(&state->turn, NULL, 2);
  pthread_mutex_init(&state->mutex, NULL);
  pthread_create(&adder, NULL, add, NULL);
  if (count == 1) pthread_create(&waiter, NULL, await_end, NULL);
  while (step < 6) {
    usleep(30000);
    state->input = ++step;
    pthread_barrier_wait(&state->turn);
    pthread_barrier_wait(&state->turn);
    CHECK(state->sum == step * (step + 1) / 2);
    usleep(30000);
    if (step != 3 || unlink("once") != 0) CHECK(!fdsm_checkpoint(dsm, step));
    else count == 1 ? raise(SIGKILL) : (CHECK(!fdsm_restore(dsm, &step)), 0);
  }
  pthread_mutex_lock(&state->mutex);
  pthread_cond_signal(&state->over);
  pthread_mutex_unlock(&state->mutex);
  CHECK(!pthread_join(adder, NULL) && (count != 1 || !pthread_join(waiter, NULL)));
  CHECK(!pthread_barrier_destroy(&state->turn) && !pthread_cond_destroy(&state->over));
}
"""

TASKS = r"""
#include <omp.h>
int main(void) {
  fdsm_t* dsm;
  omp_nest_lock_t* lock;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&lock));
  omp_init_nest_lock(lock);
#pragma omp parallel num_threads(1)
  {
    omp_set_nest_lock(lock);
#pragma omp task if (0)
    CHECK(omp_test_nest_lock(lock) == 0);
    CHECK(omp_test_nest_lock(lock) == 2);
    omp_unset_nest_lock(lock);
    omp_unset_nest_lock(lock);
    CHECK(!fdsm_checkpoint(dsm, 1));
    omp_set_nest_lock(lock);
    CHECK(!fdsm_restore(dsm, NULL));
#pragma omp task if (0)
    CHECK(omp_test_nest_lock(lock) == 1);
  }
}
"""

# This is what GCC makes of an atomic on a complex number. Rank 0 waits in the middle, for rank 1 to get past.
WIDE_ATOMIC = r"""
#include <sys/wait.h>
void GOMP_atomic_start(void), GOMP_atomic_end(void);
static void await(const char* file, int naps) { while (naps-- > 0 && unlink(file) != 0) usleep(10000); }
int main(int count, char** words) {
  fdsm_t* dsm;
  volatile long* sum;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&sum) && !fdsm_barrier(dsm));
  const int alone = fdsm_ranks(dsm) == 1, second = alone ? fork() == 0 : fdsm_rank(dsm);
  if (second) await("inside", 9000), sum += atoi(words[1]);
  GOMP_atomic_start();
  const long before = *sum;
  if (!second) fclose(fopen("inside", "w")), await("past", alone ? 50 : 9000);
  *sum = before + 1;
  GOMP_atomic_end();
  if (second) fclose(fopen("past", "w"));
  else wait(NULL), printf("sum %ld\n", *sum);
}
"""

PAUSED = r"""
#include <sys/wait.h>
void GOMP_atomic_start(void), GOMP_atomic_end(void);
int main(void) {
  fdsm_t* dsm;
  void* block;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, &block));
  const int child = fork();
  if (child == 0) GOMP_atomic_start(), raise(SIGSTOP);
  waitpid(child, NULL, WUNTRACED);
  alarm(30);
  GOMP_atomic_start(), GOMP_atomic_end();
  kill(child, SIGKILL);
}
"""

OBJECT = r"""
int main(int count, char** words) {
  fdsm_t* dsm;
  char* block;
  struct { long parts[3]; } own = {{1}}, copy;
  struct { char parts[3]; } small = {{1}};
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&block));
  __atomic_load(&own, &copy, __ATOMIC_SEQ_CST);
  CHECK(__atomic_compare_exchange(&own, &copy, &copy, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST));
  __atomic_store((typeof(small)*)block, &small, __ATOMIC_SEQ_CST);
  CHECK(*block == 1);
  if (count > 1) __atomic_store((typeof(own)*)block, &own, __ATOMIC_SEQ_CST);
}
"""


class BlockObjects(UserTest):
    def job(self, source, *arguments, ranks=1):
        (self.folder / "once").touch()
        program = c_program(self.folder, source, "-fopenmp", "-latomic")
        return run(FDSM, "run", "-n", ranks, "--size", "16M", "--", program, *arguments, cwd=self.folder)

    def test_after_a_restart_they_count_no_thread_of_the_last_attempt(self):
        self.assertIn("1 restart", self.job(TURNS))

    def test_a_thread_that_waits_through_a_restore_counts_once(self):
        self.job(TURNS, "restores")

    def test_a_nestable_lock_belongs_to_a_task(self):
        self.job(TASKS)

    def test_an_emulated_atomic_excludes_the_other_processes_of_its_node(self):
        self.assertIn("sum 2", self.job(WIDE_ATOMIC, 0))

    def test_one_that_another_node_overtakes_ends_its_process(self):
        self.assertIn("sum 1", self.job(WIDE_ATOMIC, 2, ranks=2))
        self.assertRaisesRegex(AssertionError, "the compiler emulates", self.job, WIDE_ATOMIC, 0, ranks=2)

    def test_a_process_that_is_paused_in_one_holds_up_none_that_only_loads(self):
        self.job(PAUSED)

    def test_libatomic_takes_no_lock_for_an_object_in_the_block(self):
        self.job(OBJECT)
        self.assertRaisesRegex(AssertionError, "16 aligned bytes", self.job, OBJECT, "large")

    def test_also_if_the_page_is_writable_again_before_an_emulated_atomic_goes_on(self):
        helper = "static void* beside(void* sum) { ((long*)sum)[8] = 1; return sum; }\n"
        starts = "pthread_t other; pthread_create(&other, 0, beside, (void*)sum); pthread_join(other, 0);"
        source = helper + WIDE_ATOMIC.replace("*sum = before", starts + "*sum = before")
        outputs = ""
        # A save may protect the page just then.
        for _ in range(10):
            with contextlib.suppress(AssertionError):
                outputs = outputs or self.job(source, 0, ranks=2)
        with known_issue("emulated-atomics"):
            self.assertNotIn("sum 1", outputs)
