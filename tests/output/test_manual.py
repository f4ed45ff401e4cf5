"""The manual's own lines about logs, with a kill, and a job that the last release has left unfinished."""

import gzip
import re
import sys
import unittest

from models import ModelTest, python
from user import SOURCE

sys.path.append(str(SOURCE / "tests" / "job"))
import test_released  # noqa: E402

MODEL = """
    #include <zlib.h>
    %s
    int main(void) {
      fdsm_t *dsm;
      uint64_t step;
      CHECK(fdsm_attach(NULL, &dsm) == 0);
      %s
      while (step++ < 6) {
        if (log) %s;
        if (log && step == 3) die_once();
        if (step %% 2 == 0) CHECK(fdsm_checkpoint(dsm, step) == 0);
      }
      %s
      return fdsm_detach(dsm);
    }"""
# The release ran this with two ranks and --max-restarts 0, in the cluster's own folder.
UNFINISHED = python("""
    import gzip
    for name in "shared", f"own-{block.rank}.gz":
        block.keep_file(name)
    step = block.restore()
    with gzip.open(name, "at") as own:
        count_to_six(step, lambda x: (append("shared", x), own.write(x), own.flush(), block.barrier()))
    """)


def example(page, words):
    (found,) = (x for x in re.findall(r"```c\n(.*?)```", (SOURCE / page).read_text(), re.S) if words in x)
    return found


class Manual(ModelTest):
    def test_the_log(self):
        write = 'fprintf(log, "%d", (int)step), step != 3 || fflush(log)'
        source = MODEL % ("", example("docs/output.md", "model.log"), write, "")
        self.job(self.build("model.c", source), ranks=2)
        self.assertEqual(self.text("model.log"), "123456")

    def test_the_compressed_log(self):
        function, give, remove = example("docs/checkpoints.md", "gzflush").splitlines()
        begin = 'fdsm_keep_file(dsm, "log"), fdsm_restore(dsm, &step); gzFile log = gzopen("log", "a");'
        parts = function, begin + give, 'gzprintf(log, "%d", (int)step)', remove + "gzclose(log);"
        self.job(self.build("model.c", MODEL % parts, "-lz"))
        self.assertEqual(gzip.decompress((self.folder / "log").read_bytes()), b"123456")

    def test_each_loop_of_checkpoints(self):
        head = """
            #define copy_state_to_block() CHECK(fdsm_write(dsm, 0, &step, sizeof step) == 0)
            #define advance() fprintf(log, "%d", (int)step + 1), step == 3 ? fflush(log), die_once() : (void)0
            int main(void) {
              fdsm_t *dsm;
              uint64_t step, last = 6;
              FILE *log = fopen("log", "a");
              CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_keep_file(dsm, "log") && !fdsm_restore(dsm, &step));
            """
        loops = {"fdsm_restore": "%s", "_due": "while (step < last) { advance(); %s }", "_start": "%s"}
        for words, loop in loops.items():
            self.remove("log", "died")
            source = head + loop % example("docs/checkpoints.md", words) + "return fdsm_detach(dsm); }"
            self.assertIn("1 restart", self.job(self.build("model.c", source), "--fresh"))
            self.assertEqual(self.text(), "123456")

    def test_an_unfinished_job_of_the_release_goes_on_with_each_line_once(self):
        folder = test_released.Released.unpack(self, "release-kept-files")
        self.assertEqual((folder / "shared").read_text(), "112233")
        self.job(("env", "-C", folder, *UNFINISHED), "--resume", ranks=2, folder=folder)
        self.assertEqual((folder / "shared").read_text(), "112233445566")
        for name in "own-0.gz", "own-1.gz":
            self.assertEqual(gzip.decompress((folder / name).read_bytes()), b"123456")


if __name__ == "__main__":
    unittest.main()
