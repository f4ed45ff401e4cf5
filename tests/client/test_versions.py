"""A model gets libc's present conditions and timers, however it is linked and loaded."""

import sys

from user import BUILD, FDSM, SOURCE, UserTest, run

MODEL = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fdsm.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#define CHECK(holds) if (!(holds)) return printf("failed: %s\n", #holds), 1
static int timer_works(void) {
  timer_t timer = (timer_t)-1;
  struct itimerspec left = {.it_value.tv_sec = 1000};
  return !timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer) &&
         (long)timer >= 0 && !timer_settime(timer, 0, &left, NULL) && !timer_delete(timer);
}
int model(void) {
  pthread_cond_t own;
  pthread_condattr_t kind;
  pthread_condattr_init(&kind);
  pthread_condattr_setclock(&kind, CLOCK_MONOTONIC);
  CHECK(pthread_cond_init(&own, &kind) == 0 && timer_works());

  fdsm_t* dsm;
  struct { pthread_mutex_t mutex; pthread_cond_t changed; int turns; }* shared;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&shared) && timer_works());
  for (int round = 0; round < 10; ++round) {
    pthread_mutex_lock(&shared->mutex);
    pthread_cond_timedwait(&own, &shared->mutex, &(struct timespec){0});
    CHECK(pthread_mutex_trylock(&shared->mutex) != 0);
    while (shared->turns % 2 != fdsm_rank(dsm)) pthread_cond_wait(&shared->changed, &shared->mutex);
    ++shared->turns;
    pthread_cond_broadcast(&shared->changed);
    pthread_mutex_unlock(&shared->mutex);
  }
  CHECK(!fdsm_barrier(dsm) && shared->turns == 20);
  return fdsm_detach(dsm);
}
"""
MAIN = "int model(void); int main(void) { return model(); }"
LIBRARY = BUILD / "lib" / "libfdsm.so"


def functions_of(library):
    """Each name that it defines, with the addresses of its versions."""
    functions = {}
    for line in run("nm", "-D", "--defined-only", library).splitlines():
        address, kind, name = line.split()
        if kind in "TWi":
            functions.setdefault(name.split("@")[0], set()).add(address)
    return functions


class Versions(UserTest):
    def build(self, name, source, *options):
        (self.folder / "source.c").write_text(source)
        run("cc", "-w", f"-I{SOURCE}/include", "source.c", "-o", name, *options, f"-Wl,-rpath,{BUILD}/lib",
            cwd=self.folder)
        return self.folder / name

    def check(self, library):
        model = self.build("libmodel.so", MODEL, "-shared", "-fPIC", library)
        loads = f"import ctypes; exit(ctypes.CDLL('{model}').model())"
        for program in (
            [self.build("whole", MODEL + MAIN, library)],
            [self.build("main", MAIN, model)],
            [sys.executable, "-c", loads],
            [sys.executable, "-c", "import fdsm; " + loads],
        ):
            with self.subTest(program):
                run(FDSM, "run", "-n", 2, "--size", "16M", "--", *program)

    def test_from_a_program_a_shared_library_and_a_plugin(self):
        self.check(LIBRARY)

    def test_the_same_if_it_was_linked_against_a_release_whose_names_had_no_versions(self):
        names = [name for name in functions_of(LIBRARY) if name.startswith(("fdsm_", "pthread_", "timer_"))]
        stubs = "".join(f"void {name}(void) {{}}\n" for name in names)
        self.check(self.build("libreleased.so", stubs, "-shared", "-Wl,-soname,libfdsm.so.0"))

    def test_the_table_has_every_name_for_which_libc_has_two_functions(self):
        libc = functions_of(run("cc", "-print-file-name=libc.so.6").strip())
        twofold = [name for name in functions_of(LIBRARY) if len(libc.get(name, ())) > 1]
        self.assertIn("timer_create", twofold)
        for name in twofold:
            self.assertIn(f'"{name}"', (SOURCE / "src/client/interpose/versions.cpp").read_text())
