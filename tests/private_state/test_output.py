"""The recipes of docs/netcdf.md and docs/output.md."""

import os
import re
import sys
import unittest

import numpy

from user import BUILD, FDSM, SOURCE, Background, UserTest, attempt, cluster, run

# Kills the writer after some records, once each, when they are in the file and in no checkpoint.
KILLS = """
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
int __real_nc_put_vara_double(int, int, const size_t *, const size_t *, const double *);
int __wrap_nc_put_vara_double(int file, int id, const size_t *start, const size_t *count, const double *x) {
  const int code = __real_nc_put_vara_double(file, id, start, count, x);
  char mark[40];
  sprintf(mark, "killed-%zu", start[0]);
  if (start[0] % 100 == 50 && open(mark, O_CREAT | O_EXCL, 0600) >= 0) nc_sync(file), raise(SIGKILL);
  return code;
}
"""
STEPPING = """
import fdsm, os
with fdsm.attach() as block:
    ice, salt = block.array("ice", 50_000, "int64"), block.array("salt", 9, "int32")
    step = block.restore()
    while not os.path.exists("stop"):
        ice[:] = salt[:] = step = step + 1
        block.checkpoint(step)
        if step == 1:
            print("passed", flush=True)
"""


class Output(UserTest):
    def test_the_netcdf_recipe_writes_the_same_file_through_kills(self):
        manual = (SOURCE / "docs/netcdf.md").read_text()
        (recipe,) = re.findall(r"```c\n(#include.*?)```", manual, re.DOTALL)
        (self.folder / "heat.c").write_text(recipe + KILLS)
        libraries = f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib,--wrap=nc_put_vara_double", "-lfdsm"
        run("cc", f"-I{SOURCE}/include", "heat.c", *libraries, "-lnetcdf", "-o", "heat", cwd=self.folder)
        command = FDSM, "run", "-n", 2, "--size", "16M", "--dir", "c", "--fresh", "--", "./heat"
        self.assertIn("3 restarts", run(*command, cwd=self.folder))
        killed = (self.folder / "heat.nc").read_bytes()
        self.assertIn("0 restarts", run(*command, cwd=self.folder))
        self.assertTrue(killed == (self.folder / "heat.nc").read_bytes())
        records = numpy.outer(numpy.arange(10, 3001, 10), numpy.arange(1000))
        self.assertTrue(killed.endswith(records.astype(">f8").tobytes()))

    def test_a_dump_takes_several_arrays_of_one_step(self):
        dump = FDSM, "dump", "--dir", "c", "--array", "ice", "ice.npy", "--array", "salt", "salt"

        def step_of_dump():
            run(*dump, cwd=self.folder)
            ice, salt = numpy.load(self.folder / "ice.npy"), numpy.fromfile(self.folder / "salt", "int32")
            self.assertEqual((ice.size, salt.size), (50_000, 9))
            (step,) = set(ice) | set(salt)
            return step

        self.enterContext(cluster(self.folder / "c", 5))
        command = FDSM, "run", "-n", 1, "--dir", "c", "--", sys.executable, "-c", STEPPING
        with Background(*command, cwd=self.folder) as job:
            job.await_line("passed")
            seen = set()
            while len(seen) < 5:
                seen.add(step_of_dump())
            (self.folder / "stop").touch()
            self.assertEqual(job.finish()[0], 0)
        self.assertGreaterEqual(step_of_dump(), max(seen))

        os.remove(self.folder / "ice.npy")
        for more in ["--array", "ice"], ["third"], ["--array", "none", "none"], ["--array", "ice", "./salt"]:
            self.assertEqual(attempt(*dump, *more, cwd=self.folder)[0], 1, more)
            self.assertEqual(sorted(os.listdir(self.folder)), ["c", "salt", "stop"])


if __name__ == "__main__":
    unittest.main()
