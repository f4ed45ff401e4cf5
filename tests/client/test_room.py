"""Calls under a limit on address space."""

import sys
import unittest

from user import BUILD, UserTest, cluster, run, socket_of

IN_PLACE = """
import ctypes, resource, sys
library, handle, base = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), ctypes.c_void_p()
assert library.fdsm_attach(sys.argv[2].encode(), ctypes.byref(handle)) == 0
assert library.fdsm_map(handle, ctypes.byref(base)) == 0
def write(count):
    return library.fdsm_write(handle, ctypes.c_uint64(0), base, ctypes.c_size_t(count))
assert write(4096) == 0
used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (used + (24 << 20), resource.RLIM_INFINITY))
library.fdsm_last_error.restype = ctypes.c_char_p
print("written" if write(96 << 20) == 0 else library.fdsm_last_error())
"""


class Room(UserTest):
    def test_a_write_of_a_range_from_itself_needs_no_copy(self) -> None:
        with cluster(self.folder / "cluster", 5, "128M") as folder:
            output = run(sys.executable, "-c", IN_PLACE, BUILD / "lib" / "libfdsm.so", socket_of(folder))
        self.assertIn("written", output)


if __name__ == "__main__":
    unittest.main()
