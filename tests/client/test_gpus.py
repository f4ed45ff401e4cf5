"""A GPU's driver is not let pin the block. The driver is a mock, which counts what it is given."""

import sys

from c_program import c_program
from known_issue import known_issue
from user import FDSM, UserTest, cluster, python_on, run

DRIVER = r"""
#include <string.h>
int pinned;
static int pin(void* start, size_t bytes, unsigned flags) { return ++pinned, flags == 7 ? 0 : 1; }
int cuMemHostRegister(void* start, size_t bytes, unsigned flags) { return pin(start, bytes, flags); }
int cuMemHostRegister_v2(void* start, size_t bytes, unsigned flags) { return pin(start, bytes, flags); }
int cudaHostRegister(void* start, size_t bytes, unsigned flags) { return pin(start, bytes, flags); }
int hipHostRegister(void* start, size_t bytes, unsigned flags) { return pin(start, bytes, flags); }
int hsa_amd_memory_lock(void* start, size_t bytes, unsigned flags) { return pin(start, bytes, flags); }
int hsa_amd_memory_lock_to_pool(void* start, size_t bytes, long a, long b, long c, long d, unsigned last) {
  return pin(start, bytes, last);
}
static int import(void* driver, void* start, size_t bytes) { return pin(start, bytes, 7); }
static int other(void) { return 5; }
static int find(const char* name, void** found) {
  *found = other;
  if (!strcmp(name, "cuMemHostRegister")) *found = pin;
  if (!strcmp(name, "cuGetProcAddress")) *found = find;
  return 0;
}
int cuGetProcAddress_v2(const char* name, void** found) { return find(name, found); }
int zeDriverGetExtensionFunctionAddress(void* driver, const char* name, void** found) {
  return *found = import, 0;
}
"""

# Like a static runtime, it finds the functions before the block is mapped, and keeps them.
PROGRAM = r"""
#include <dlfcn.h>
typedef int Pin(void*, size_t, long, long, long, long, long);
typedef int Find(const char*, void*);
int main(int count, char** words) {
  void* const driver = dlopen(words[1], RTLD_NOW);
  const char* names[] = {"cuMemHostRegister", "cuMemHostRegister_v2", "cudaHostRegister", "hipHostRegister",
                         "hsa_amd_memory_lock", "hsa_amd_memory_lock_to_pool"};
  Pin* pins[8];
  for (int index = 0; index < 6; ++index) pins[index] = dlsym(driver, names[index]);
  Find *find = dlsym(driver, "cuGetProcAddress_v2"), *found;
  int (*other)(void), (*import)(void*, void*, size_t);
  int (*extension)(void*, const char*, void*) = dlsym(driver, "zeDriverGetExtensionFunctionAddress");
  CHECK(!find("cuMemHostRegister", &pins[6]) && !find("cuGetProcAddress", &found));
  CHECK(!found("cuMemHostRegister", &pins[7]) && !found("cuInit", &other) && other() == 5);
  CHECK(!extension(NULL, "zexDriverImportExternalPointer", &import));

  fdsm_t* dsm;
  char *block, own[4096];
  const int* const pinned = dlsym(driver, "pinned");
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&block));
  for (int index = 0; index < 8; ++index) {
    CHECK(pins[index](block + 4096, 4096, 7, 0, 0, 0, 7) == (index == 4 || index == 5 ? 0x1000 : 801));
    CHECK(pins[index](block - 4096, 8192, 7, 0, 0, 0, 7) != 0 && *pinned == index);
    CHECK(pins[index](own, sizeof own, 7, 0, 0, 0, 7) == 0 && *pinned == index + 1);
  }
  CHECK(import(NULL, block, 4096) != 0 && import(NULL, own, sizeof own) == 0 && *pinned == 9);
#ifdef LINKED
  Pin cudaHostRegister;
  CHECK(cudaHostRegister(block, 4096, 7, 0, 0, 0, 0) == 801 && *pinned == 9);
#endif
}
"""

IN_PYTHON = """
import ctypes
{}
cells, own = block.array("cells", (512,)), numpy.zeros(512)
{}
print(*(driver.cuMemHostRegister_v2(ctypes.c_void_p(array.ctypes.data), 4096, 7) for array in (cells, own)))
"""


class Gpus(UserTest):
    def setUp(self):
        super().setUp()
        self.driver = self.folder / "libdriver.so"
        (self.folder / "driver.c").write_text(DRIVER)
        run("cc", "-shared", "-fPIC", "-Wl,-Bsymbolic-functions", self.folder / "driver.c", "-o", self.driver)

    def expect_refusals(self, *options):
        program = c_program(self.folder, PROGRAM, *options)
        output = run(FDSM, "run", "-n", 1, "--size", "16M", "--", program, self.driver, cwd=self.folder)
        self.assertIn("to register the block with a GPU", output)

    def test_one_that_the_program_loads(self):
        self.expect_refusals()

    def test_one_that_it_is_linked_with(self):
        self.expect_refusals("-DLINKED", self.driver)

    def test_one_whose_function_was_found_before_the_library_was_loaded(self):
        """The library sees neither call, so it cannot refuse the second and allow the first."""
        code = f"""if True:
            import ctypes, sys
            register = ctypes.CDLL({str(self.driver)!r}).cuMemHostRegister_v2
            import fdsm, numpy
            arrays = numpy.zeros(512), fdsm.attach().array("cells", (512,))
            print("codes", *(register(ctypes.c_void_p(array.ctypes.data), 4096, 7) for array in arrays))"""
        output = run(FDSM, "run", "-n", 1, "--size", "16M", "--", sys.executable, "-c", code)
        self.assertIn("codes 0 ", output)
        with known_issue("pinned-buffer"):
            self.assertIn("codes 0 801", output)

    def test_one_that_python_loads_before_or_after_it_maps(self):
        load = f"driver = ctypes.CDLL({str(self.driver)!r})"
        with cluster(self.folder / "cluster", nodes=5) as nodes:
            for order in (load, ""), ("", load):
                with python_on(nodes, 0, IN_PYTHON.format(*order)) as program:
                    status, output = program.finish()
                self.assertEqual(status, 0, output)
                self.assertIn("801 0\n", output)
