"""Processes on drawn graphs load the right words, and the last line names an edge that no plan can serve."""

from user import BUILD, FDSM, UserTest, run

GRAPH = BUILD / "bin" / "test-graph"
JOBS = ("waits", 1), ("barriers", 1), ("waits", 3), ("barriers", 3)


class Graphs(UserTest):
    def last_line(self, name, *arguments):
        output = run(FDSM, "run", "-n", 7, "--nodes", 5, "--dir", self.folder / name, "--", GRAPH, *arguments)
        return output.splitlines()[-1]

    def test_every_word_is_right(self):
        for seed, (mode, threads) in enumerate(JOBS):
            self.assertIn("finished in", self.last_line(str(seed), mode, seed, 200, threads))

    def test_a_flag_that_is_raised_while_it_is_read_is_named(self):
        self.assertRegex(self.last_line("job", "one-flag", 1, 200),
                         r"Rank \d keeps getting strips\[\d+\] to \[\d+\] from rank \d the slow way"
                         r".*, because it is rewritten before")
