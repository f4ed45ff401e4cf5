"""Locks in the block exclude across ranks, whichever plugin takes them and whenever it was loaded."""

import unittest

from user import BUILD, FDSM, SOURCE, UserTest, attempt, run

HOST = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fdsm.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
#ifdef LINKED
#define FDSM(name) name
#else
#define FDSM(name) ((__typeof__(&name))dlsym(dlopen(argv[3], RTLD_NOW), #name))
#endif
int main(int argc, char** argv) {
  fdsm_t* dsm;
  long* block;
  const int mode = RTLD_NOW | (strstr(argv[2], "deep") ? RTLD_DEEPBIND : 0);
  if (strstr(argv[2], "early") && !dlopen(argv[1], mode)) return 1;
  if (FDSM(fdsm_attach)(NULL, &dsm)) return 1;
  if (strstr(argv[2], "private") && (getuid() == 0 ? setuid(65534) : prctl(PR_SET_DUMPABLE, 0))) return 1;
  if (FDSM(fdsm_map)(dsm, (void**)&block)) return 1;
  void* plugin = dlopen(argv[1], mode);
  if (FDSM(fdsm_rank)(dsm) == 0) ((void (*)(void*))dlsym(plugin, "prepare"))(block + 8);
  FDSM(fdsm_barrier)(dsm);
  ((void (*)(void*, long*))dlsym(plugin, "count"))(block + 8, block);
  FDSM(fdsm_barrier)(dsm);
  if (FDSM(fdsm_rank)(dsm) == 0) printf("counted %ld\n", *block);
  return FDSM(fdsm_detach)(dsm);
}
"""

COUNT = r"""
#include <stdlib.h>
#include <unistd.h>
void count(void* lock, volatile long* total) {
  for (int round = 0; round < 20; ++round) {
    enter(lock);
    const long before = *total;
    usleep(500);
    *total = before + 1;
    leave(lock);
  }
}
"""

MUTEX = r"""
#include <pthread.h>
void prepare(void* lock) { pthread_mutex_init(lock, NULL); }
static void enter(void* lock) { pthread_mutex_lock(lock); }
static void leave(void* lock) { pthread_mutex_unlock(lock); }
"""

OPENMP = r"""
#include <stdlib.h>
void omp_init_lock(void*), omp_set_lock(void*), omp_unset_lock(void*), omp_destroy_lock(void*);
int omp_test_lock(void*);
void prepare(void* lock) { omp_init_lock(lock); }
static long own[8];
static void enter(void* lock) {
  omp_init_lock(own);
  omp_set_lock(own);
  omp_set_lock(lock);
  if (omp_test_lock(lock) || omp_test_lock(own)) abort();
}
static void leave(void* lock) {
  omp_unset_lock(lock);
  omp_unset_lock(own);
  omp_destroy_lock(own);
}
"""

NESTED_FORTRAN = r"""
#include <stdlib.h>
void omp_init_nest_lock_(void*), omp_set_nest_lock_(void*), omp_unset_nest_lock_(void*);
int omp_test_nest_lock_(void*);
void prepare(void* lock) { omp_init_nest_lock_(lock); }
static void enter(void* lock) {
  omp_set_nest_lock_(lock);
  if (omp_test_nest_lock_(lock) != 2) abort();
  omp_unset_nest_lock_(lock);
}
static void leave(void* lock) { omp_unset_nest_lock_(lock); }
"""

GCC, LLVM = "-l:libgomp.so.1", "-l:libomp.so.5"


class Plugins(UserTest):
    def counts(self, locking, libraries, loading, linked=True):
        plugin, host, library = self.folder / "plugin.so", self.folder / "host", BUILD / "lib"
        (self.folder / "plugin.c").write_text(locking + COUNT)
        (self.folder / "host.c").write_text(HOST)
        shared = ["-shared", "-fPIC", "-o", plugin]
        status, printed = attempt("cc", *shared, self.folder / "plugin.c", *libraries)
        if status != 0 and "cannot find " + LLVM in printed:
            raise unittest.SkipTest("LLVM's OpenMP runtime is not installed")
        self.assertEqual(status, 0, printed)
        link = ["-DLINKED", f"-L{library}", f"-Wl,-rpath,{library}", "-lfdsm"] if linked else []
        run("cc", f"-I{SOURCE}/include", self.folder / "host.c", "-o", host, *link)
        job = ["timeout", 60, host, plugin, loading, library / "libfdsm.so"]
        printed = run(FDSM, "run", "-n", 4, "--size", "4M", "--dir", self.folder / "c", "--", *job)
        self.assertIn("counted 80", printed)

    def test_a_mutex_in_a_plugin_that_prefers_its_own_libraries(self):
        self.counts(MUTEX, [], "early, deep")

    def test_a_mutex_in_a_process_that_may_not_write_its_own_memory_file(self):
        self.counts(MUTEX, ["-Wl,-z,now"], "early, private", linked=False)

    def test_llvm_openmp(self):
        self.counts(OPENMP, [LLVM], "early")

    def test_llvm_openmp_that_is_loaded_after_mapping(self):
        self.counts(OPENMP, [LLVM], "late")

    def test_gcc_openmp_that_is_loaded_after_mapping_by_a_program_that_loaded_the_library(self):
        self.counts(OPENMP, [GCC], "late", linked=False)

    def test_nestable_locks_of_gcc(self):
        self.counts(NESTED_FORTRAN, [GCC], "late", linked=False)

    def test_nestable_locks_of_llvm(self):
        self.counts(NESTED_FORTRAN, [LLVM], "early")
