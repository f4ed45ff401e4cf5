"""With no job running, a dump is the block at one moment, or is refused."""

import fdsm
import numpy as np
import test_whole_loads
from user import python_on, socket_of

# More than a dump has in flight, so that it reads the last word well after the first.
WORDS = (11 << 20) // 8
FOR_EVER = """
words = block["words"]
for count in range(2, 1 << 60):
    {}
    if count == 3:
        print("going")
"""


class Moments(test_whole_loads.Loads):
    def setUp(self):
        super().setUp()
        self.block = self.enterContext(fdsm.attach(socket_of(self.cluster, 3)))

    def fill(self):
        np.save(self.folder / "in.npy", np.ones(WORDS, "u8"))
        self.fdsm("load", "--array", "words", "in.npy")

    def dumped_across(self, change, *options):
        """The dump has read its first pages, and not its last, when the change comes."""
        with self.stopped("dump", *options, write=1) as dump:
            change()
            status, output = self.go_on(dump)
        self.assertEqual(status, 0, output)
        return output

    def test_it_reads_again_after_writes_stores_and_a_first_write_to_a_page(self):
        self.fill()
        words = self.block.map().view("u8")

        def write(value, places):
            for place in places:
                self.block.write(8 * place, np.array([value], "u8"))

        def store(value, places):
            words[places] = value

        for value, change, places in (2, write, [0, WORDS - 1]), (3, store, [0, WORDS - 1]), (4, store, [-1]):
            with self.subTest(value=value):
                places = [place % len(words) for place in places]
                output = self.dumped_across(lambda: change(value, places), "--format", "raw", "out")
                self.assertIn("read again", output)
                self.assertEqual(set(np.fromfile(self.folder / "out", "u8")[places]), {value})

    def test_and_after_a_store_that_was_taken_back(self):
        self.fill()
        words = self.block["words"]

        def there_and_back():
            words[0] = 2
            words[0] = 1
            self.block.sync()

        self.assertIn("read again", self.dumped_across(there_and_back, "image"))

    def test_and_after_a_put_to_a_tiled_array(self):
        tile = self.block.tile("ice", (64, 64), halo=1)
        tile.inner[...] = 1
        self.dumped_across(lambda: self.block.put("ice", 2, (0, 0)), "--array", "ice", "ice.npy")
        self.assertEqual(np.load(self.folder / "ice.npy")[0, 0], 2)

    def test_stores_from_before_it_and_writes_to_other_arrays_do_not_disturb_it(self):
        self.fill()
        other = self.block.array("other", (1,), "int64")
        for value in 2, 3, 4:
            self.block.sync()
            self.block["words"][0] = value
        output = self.dumped_across(lambda: other.fill(5), "--array", "words", "out.npy")
        self.assertNotIn("read again", output)
        self.assertEqual(np.load(self.folder / "out.npy")[0], 4)

    def test_beside_a_program_that_never_rests_it_is_one_moment_or_none(self):
        self.fill()
        puts = f"block.put('words', count, (0,)); block.put('words', count, ({WORDS - 1},))"
        for step in puts, "words[0] = count; words[-1] = count":
            with self.subTest(step=step), python_on(self.cluster, 4, FOR_EVER.format(step)) as writer:
                writer.await_line("going")
                (self.folder / "out.npy").write_text("earlier")
                status, output = self.attempt("dump", "--array", "words", "out.npy")
                if status == 0:
                    first, last = np.load(self.folder / "out.npy")[[0, -1]]
                    self.assertIn(int(first) - int(last), (0, 1))
                else:
                    self.assertIn("--as-is", output)
                    self.assertEqual((self.folder / "out.npy").read_text(), "earlier")
                self.fdsm("dump", "--as-is", "--array", "words", "out.npy")
