"""A rank that closes what the library has opened since its set-up is ended, or keeps its own files whole."""

import unittest

from c_program import c_program
from user import FDSM, UserTest, attempt

PROGRAM = r"""
#include <fcntl.h>
#include <netcdf.h>
#include <string.h>

enum { results = 8, room = 100 };

int main(int count, char** words) {
  fdsm_t* dsm;
  fdsm_tile_t tile;
  uint64_t step;
  int file, row, variable, mark = room;
  static int field[1 << 16];
  FILE* out[results] = {0};
  CHECK(fdsm_attach(NULL, &dsm) == FDSM_OK && fdsm_restore(dsm, &step) == FDSM_OK);
  const int has_tiles = strcmp(words[1], "tiles") == 0, is_first = fdsm_rank(dsm) == 0;
  const fdsm_tiling_t tiling = {.type = FDSM_UINT64, .dimensions = 1, .shape = {8}, .halo = {1}};
  CHECK(fdsm_tile_open(dsm, "ice", &tiling, &tile) == FDSM_OK);
  if (!has_tiles && is_first) {
    CHECK(!nc_create("ice.nc", NC_NETCDF4, &file) && !nc_def_dim(file, "x", 1 << 16, &row));
    CHECK(!nc_def_var(file, "ice", NC_INT, 1, &row, &variable) && !nc_put_var_int(file, variable, field));
    CHECK(!nc_close(file) && !nc_open("ice.nc", NC_WRITE, &file));
  }
  while (fcntl(mark - 1, F_GETFD) < 0) --mark;
  if (!has_tiles) --mark;  // The undo file has come last.
  for (int turn = 1; turn <= 100; ++turn) {
    ((uint64_t*)tile.data)[1] = ((uint64_t*)tile.data)[tile.count[0]] = field[0] = turn;
    if (has_tiles) CHECK(fdsm_tile_refresh(dsm, &tile) == FDSM_OK);
    if (!has_tiles && is_first) CHECK(!nc_put_var_int(file, variable, field) && !nc_sync(file));
    if (is_first && turn == 50) {
      close_range(mark, room - 1, 0);
      for (char name[] = "result0"; name[6] < '0' + results; ++name[6])
        out[name[6] - '0'] = fopen(name, "w+");
    }
    for (int index = 0; index < results && out[index]; ++index) fprintf(out[index], "%d\n", turn);
    if (turn % 20 == 0 && turn < 100) CHECK(fdsm_checkpoint(dsm, turn) == FDSM_OK);
  }
  if (!has_tiles && is_first) CHECK(!nc_close(file));
  return fdsm_detach(dsm);
}
"""


class LaterDescriptors(UserTest):
    def expect_whole_results(self, work: str) -> None:
        program = c_program(self.folder, PROGRAM, "-lnetcdf")
        options = "-n", 2, "--size", "4M", "--no-bind", "--max-restarts", 0, "--dir", "cluster"
        status, output = attempt(FDSM, "run", *options, "--", program, work, cwd=self.folder)
        if status != 0:
            return self.assertIn("closed the library's descriptors", output)
        lines = "".join(f"{turn}\n" for turn in range(50, 101)).encode()
        self.assertEqual([path.read_bytes() for path in self.folder.glob("result?")], [lines] * 8)

    def test_between_refreshes(self):
        self.expect_whole_results("tiles")

    def test_between_changes_to_a_netcdf_file(self):
        self.expect_whole_results("netcdf")


if __name__ == "__main__":
    unittest.main()
