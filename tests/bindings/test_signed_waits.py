"""A wait on a negative word is a wait like any other."""

import sys

from user import FDSM, UserTest, run

START = "import fdsm, os, signal; signal.alarm(100); block = fdsm.attach(); block.restore()\n"
RING = """
strips = block.array("strips", (2, 3, 512), "int64")
strips[:, block.rank, -1] = -1000
block.barrier()
for turn in range(-150, 150):
    own, other = strips[turn % 2, block.rank], strips[turn % 2, block.rank - 1]
    own[0] = turn
    own[-1] = turn
    block.wait_at_least(block.offset_of(other[-1:]), turn)
    assert other[0] == turn
    block.wait_at_least(block.offset_of(strips[turn % 2, block.rank - 2, -1:]), turn)
"""
SECTION = """
word = block.array("word", 1, "int64")
word[0] = -1
inside, is_inside = os.pipe()
if os.fork() == 0:
    with (own := fdsm.attach()).lock(1):
        os.write(is_inside, b"!")
        own.wait_at_least(own.offset_of(own.array("word", 1, "int64")), 1)
    os._exit(0)
os.read(inside, 1)
try:
    block.checkpoint(1)
except fdsm.Invalid:
    print("refused")
word[0] = 1
os.wait()
"""


class SignedWaits(UserTest):
    def job(self, ranks, code):
        options = "-n", ranks, "--size", "16M", "--dir", self.folder / "cluster"
        return run(FDSM, "run", *options, "--", sys.executable, "-c", START + code)

    def test_an_exchange_may_count_up_through_zero(self):
        self.job(3, RING)

    def test_one_in_a_section_has_a_checkpoint_refused(self):
        self.assertIn("refused", self.job(1, SECTION))
