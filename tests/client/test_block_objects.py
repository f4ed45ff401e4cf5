"""Barriers, conditions and OpenMP's locks and atomics, in the block."""

from c_program import c_program
from known_issue import known_issue
from user import FDSM, UserTest, attempt, run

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

# This is what GCC makes of an atomic on a complex number, with a wait that shows whether both ranks get in.
WIDE_ATOMIC = r"""
void GOMP_atomic_start(void), GOMP_atomic_end(void);
int main(void) {
  fdsm_t* dsm;
  volatile long* words;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&words) && !fdsm_barrier(dsm));
  GOMP_atomic_start();
  const long before = words[2];
  words[fdsm_rank(dsm)] = 1;
  for (int naps = 0; naps < 3000 && !words[!fdsm_rank(dsm)]; ++naps) usleep(10000);
  words[2] = before + 1;
  GOMP_atomic_end();
  CHECK(!fdsm_barrier(dsm));
  printf("sum %ld\n", words[2]);
}
"""

COMPLEX = r"""
int main(int count, char** words) {
  fdsm_t* dsm;
  double _Complex *block, own = 0;
  double first = 0, second = 0;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&block));
  block[fdsm_rank(dsm)] = 1;
  double _Complex* const sum = count > 1 ? block : &own;
#pragma omp parallel for num_threads(4) reduction(+ : first, second) reduction(+ : sum[:1])
  for (int index = 0; index < 4000; ++index) {
    if (count == 1) block[64 + fdsm_rank(dsm) * 4000 + index] = 1;
    first += 1, second += 1, sum[0] += 1;
  }
  printf("sums %.0f %.0f\n", first, __real__ own);
}
"""

# One place in the code adds to a private sum, and then to one on a page that is writable.
LATER = r"""
#include <sys/wait.h>
__attribute__((noinline)) static void add(double _Complex* sum) {
  void GOMP_atomic_start(void), GOMP_atomic_end(void);
  GOMP_atomic_start();
  *sum += 1;
  GOMP_atomic_end();
}
int main(int count, char** words) {
  fdsm_t* dsm;
  double _Complex *block, own = 0;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&block));
  if (count > 3) {
    add(&own);
    int status;
    if (fork() != 0) return wait(&status), status != 0;
  }
  for (int uses = atoi(words[1]); uses > 0; --uses) add(&own);
  for (int uses = atoi(words[2]); uses > 0; --uses) block[1] = uses, add(block);
}
"""

# The ranks come to pass their strips to each other, while the block is write-protected now and then.
HALOS = r"""
int main(void) {
  fdsm_t* dsm;
  long (*strips)[1024];
  uint64_t step;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&strips) && !fdsm_restore(dsm, &step));
  const int rank = fdsm_rank(dsm), next = (rank + 1) % fdsm_ranks(dsm);
  while (++step <= 1100) {
    for (int index = 0; index < 1024; ++index) strips[2 * rank + step % 2][index] = step + rank;
    CHECK(!fdsm_barrier(dsm));
    long sum = 0, cells = 0;
#pragma omp parallel for num_threads(1) reduction(+ : sum, cells)
    for (int index = 0; index < 1024; ++index) sum += strips[2 * next + step % 2][index], ++cells;
    CHECK(sum == cells * (step + next) && cells == 1024);
  }
}
"""

# Each rank waits in the section for the other, until it is plain that this is kept out.
CRITICAL = r"""
#include <omp.h>
int main(void) {
  fdsm_t* dsm;
  struct { omp_lock_t lock; volatile long came[2], sum; }* state;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&state));
  if (fdsm_rank(dsm) == 0) omp_init_lock(&state->lock);
  CHECK(!fdsm_barrier(dsm));
  ENTER {
    const long before = state->sum;
    state->came[fdsm_rank(dsm)] = 1;
    for (int naps = 0; naps < NAPS && !state->came[!fdsm_rank(dsm)]; ++naps) usleep(10000);
    state->sum = before + 1;
  }
  LEAVE;
  CHECK(!fdsm_barrier(dsm));
  printf("sum %ld\n", state->sum);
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

    def test_libatomic_takes_no_lock_for_an_object_in_the_block(self):
        self.job(OBJECT)
        self.assertRaisesRegex(AssertionError, "16 aligned bytes", self.job, OBJECT, "large")

    def test_an_emulated_atomic_in_the_block_is_refused(self):
        self.assertRaisesRegex(AssertionError, "emulates with a lock", self.job, WIDE_ATOMIC, ranks=2)

    def test_at_its_first_use_even_if_the_page_is_writable(self):
        self.assertRaisesRegex(AssertionError, "emulates with a lock", self.job, COMPLEX, "in-block")

    def test_one_on_private_variables_is_not(self):
        self.assertIn("sums 4000 4000", self.job(COMPLEX, ranks=3))

    def test_nor_does_it_harm_an_exchange_of_halos(self):
        self.assertNotIn("restart", self.job(HALOS, ranks=3).replace("0 restarts", ""))

    def test_one_that_was_private_is_refused_before_its_uses_have_doubled(self):
        for uses in 1, 5, 1000:
            self.assertRaisesRegex(AssertionError, "emulates with a lock", self.job, LATER, uses, uses)

    def test_also_in_a_child_of_fork(self):
        self.assertRaisesRegex(AssertionError, "emulates with a lock", self.job, LATER, 0, 1, "child")

    def is_refused_at_once(self, source, *options):
        program = c_program(self.folder, source, "-fopenmp", *options)
        # A save may protect the page at any time.
        outputs = [attempt(FDSM, "run", "-n", 1, "--size", "16M", "--", program, 2, 1, cwd=self.folder)[1]
                   for _ in range(3)]
        return all("emulates with a lock" in output for output in outputs)

    def test_and_at_once_as_the_compiler_makes_it(self):
        source = LATER.replace("double _Complex", "long double").replace("  GOMP_atomic_end();", "")
        source = source.replace("  GOMP_atomic_start();", "#pragma omp atomic")
        for level in "-O0", "-O2":
            self.assertTrue(self.is_refused_at_once(source, level), level)

    def test_also_if_its_address_has_been_spilled(self):
        is_refused = self.is_refused_at_once(LATER.replace("* sum)", "* volatile sum)"), "-O0")
        with known_issue("emulated-atomics"):
            self.assertTrue(is_refused)

    def test_its_sound_twin_makes_the_same_calls_and_stores_to_the_same_page(self):
        twin = LATER.replace("* sum)", "* volatile sum)").replace("add(block)", "add(&own)")
        program = c_program(self.folder, twin, "-fopenmp", "-O0")
        run(FDSM, "run", "-n", 1, "--size", "16M", "--", program, 2, 1, cwd=self.folder)

    def test_a_critical_section_excludes_other_ranks(self):
        section = '#define ENTER _Pragma("omp critical")\n#define LEAVE\n'
        output = self.job(f"{section}#define NAPS 3000{CRITICAL}", ranks=2)
        self.assertRegex(output, "sum [12]")
        with known_issue("omp-critical"):
            self.assertIn("sum 2", output)

    def test_its_sound_twin_needs_the_ranks_not_to_exclude_each_other(self):
        """The same calls and pages, but a sum for each rank. Each must be inside before the other leaves."""
        section = '#define ENTER _Pragma("omp critical")\n#define LEAVE CHECK(state->came[!fdsm_rank(dsm)])\n'
        own_sums = CRITICAL.replace("state->sum", "state->sum[fdsm_rank(dsm)]").replace("sum; }", "sum[2]; }")
        self.assertEqual(self.job(f"{section}#define NAPS 3000{own_sums}", ranks=2).count("sum 1"), 2)

    def test_a_lock_in_the_block_does(self):
        lock = "#define ENTER omp_set_lock(&state->lock);\n#define LEAVE omp_unset_lock(&state->lock)\n"
        self.assertIn("sum 2", self.job(f"{lock}#define NAPS 30{CRITICAL}", ranks=2))
