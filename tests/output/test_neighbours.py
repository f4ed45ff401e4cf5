"""No job undoes the output of another, though its prefix covers that."""

import contextlib
import unittest

from models import ModelTest, python
from user import Background

# It is given how it keeps its files, their name, and how it ends.
MEMBER = python("""
    import time
    call, name, ending = sys.argv[1:]
    os.makedirs("out", exist_ok=True), getattr(block, call)(name)
    log = name if call == "keep_file" else name + ".log"
    for step in range(block.restore() + 1, 3):
        append(log, str(step))
        if step == 2 and ending:
            print("at its end", flush=True), time.sleep(999) if ending == "waits" else sys.exit(3)
        block.checkpoint(step)
    """)
WIDE = ("keep_files", "out/member1"), ("keep_files", "out/"), ("keep_files", "o")
NARROW = ("keep_files", "out/member10"), ("keep_file", "out/member10.log")


class Neighbours(ModelTest):
    @contextlib.contextmanager
    def waiting(self, *member, **where):
        with Background(*self.launcher(**where), *MEMBER, *member, "waits", cwd=self.folder) as job:
            job.await_line("at its end")
            yield

    def test_of_two_running_jobs_whose_files_overlap_the_later_is_refused(self):
        pairs = list(zip(WIDE, NARROW * 2))
        for number, (first, later) in enumerate(pairs + [pair[::-1] for pair in pairs[:2]]):
            with self.waiting(*first, folder=f"c{number}"):
                output = self.job((*MEMBER, *later, ""), "--fresh", folder="later", status=1)
                self.assertIn("is kept by another job that is running", output)

    def test_jobs_whose_names_only_begin_alike_run_together(self):
        with self.waiting("keep_files", "out/member10"):
            self.job((*MEMBER, "keep_files", "out/member11", ""), folder="other")
            self.job((*MEMBER, "keep_file", "out/member1", ""), folder="third")

    def test_a_restore_leaves_what_another_job_has_written_since_its_checkpoint(self):
        wide = *MEMBER, *WIDE[0]
        self.job((*wide, "fails"), status=3)
        self.job((*MEMBER, *NARROW[0], ""), folder="other")
        self.assertIn("has been kept by another job since", self.job((*wide, ""), "--resume", status=1))
        self.assertEqual(self.text("out/member10.log"), "12")
        for path in self.folder.glob("out/*member10*"):
            path.rename(self.folder / path.name)
        self.job((*wide, ""), "--resume")
        self.assertEqual(self.text("out/member1.log"), "12")

    def test_a_job_takes_over_the_files_of_one_that_had_ended_before_it_began(self):
        self.job((*MEMBER, "keep_file", "out/member1.log", ""), folder="other")
        self.job((*MEMBER, *WIDE[0], "fails"), status=3), self.job((*MEMBER, *WIDE[0], ""), "--resume")
        self.assertEqual(self.text("out/member1.log"), "1212")


if __name__ == "__main__":
    unittest.main()
