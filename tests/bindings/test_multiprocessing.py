"""No store of a worker of Python's multiprocessing is lost in silence, however the worker was started."""

import multiprocessing
import pickle
import sys
from multiprocessing.reduction import ForkingPickler

import fdsm
import numpy as np
from user import UserTest, cluster, run, socket_of

PROGRAM = """
import fdsm, multiprocessing, os, subprocess, sys
method, here, there = sys.argv[1:]
def fill(socket):
    global cells
    cells = fdsm.attach(socket).array("cells", 1)
    cells[0] = 1
def visit(socket):
    with fdsm.attach(socket) as block:
        block.array("cells", 1)[0] += 1
        os.spawnlp(os.P_WAIT, "true", "true")
if __name__ == "__main__":
    with multiprocessing.get_context(method).Pool(1) as pool:
        block = fdsm.attach(here)
%s
"""
UNDONE = """
        block.checkpoint(0)
        pool.apply(fill, [here])
    subprocess.run([sys.executable, "-c", f"import fdsm; fdsm.attach({here!r}).restore()"], check=True)
"""
TOOL = """
        block.checkpoint(0)
        pool.apply(fill, [here])
    tool = "import fdsm, multiprocessing as m; "
    tool += f"m.Process(None, lambda: fdsm.attach({here!r}).restore()).start()"
    subprocess.run([sys.executable, "-c", tool], check=True)
"""
SYNC = """
    try:
        block.sync()
    except fdsm.Fenced:
        print("fenced")
"""
TRAVELS = """
        cells = block.array("cells", 1)
        cells[0] = 1
        pool.map(visit, [there, here, there, here])
        print(int(cells[0]))
"""


class Field(np.ndarray):
    pass


class Multiprocessing(UserTest):
    def setUp(self):
        super().setUp()
        self.dir = self.enterContext(cluster(self.folder / "cluster", nodes=5))

    def expect(self, body, output):
        (program := self.folder / "program.py").write_text(PROGRAM % body)
        for method in "spawn", "forkserver", "fork":
            with self.subTest(method):
                sockets = socket_of(self.dir), socket_of(self.dir, 1)
                self.assertEqual(run(sys.executable, program, method, *sockets), output)

    def test_a_sync_answers_for_a_worker_on_its_node(self):
        self.expect(UNDONE + SYNC, "fenced\n")

    def test_another_programs_worker_is_a_stranger(self):
        self.expect(TOOL + SYNC, "fenced\n")

    def test_a_worker_may_go_to_other_nodes(self):
        self.expect(TRAVELS, "5\n")

    def test_a_view_arrives_as_a_copy_that_can_only_be_read(self):
        field = self.enterContext(fdsm.attach(socket_of(self.dir))).array("field", 2)
        field[:] = 3
        queue = multiprocessing.Queue()

        def sent(array):
            queue.put(array)
            return queue.get(timeout=60)

        part = sent(field)
        chosen = part[part > 0]
        chosen -= 1
        self.assertEqual(list(chosen), [2, 2])
        self.assertRaises(fdsm.Invalid, part[:1].__setitem__, 0, 1)

        for view in field.view(Field), np.ma.masked_less(field, 0, copy=False), np.frombuffer(field), field:
            copy = sent(view)
            self.assertIsInstance(copy, type(view))
            self.assertEqual(copy.sum(), 6)
            self.assertRaises(ValueError, copy.__setitem__, 0, 1)
            self.assertRaises(ValueError, copy.__iadd__, 1)
        self.assertRaisesRegex(fdsm.Invalid, "send indices", np.add.at, copy, [0], 1)
        self.assertEqual((type(copy * 2), type(copy.sum())), (np.ndarray, np.float64))
        self.assertEqual((copy * np.matrix([[1], [1]])).tolist(), [[6]])
        self.assertFalse(sent(copy).flags.writeable)
        for own in copy.copy(), sent(field.copy()):
            own[0] = 1

    def test_a_store_to_a_record_that_has_been_sent_is_refused(self):
        block = self.enterContext(fdsm.attach(socket_of(self.dir)))
        records = block.array("records", 4, "int64").view([("x", "i8"), ("y", "i8")])
        records[1] = 3, 4

        def sent(record):
            return pickle.loads(ForkingPickler.dumps(record))

        copy = sent(records[1])
        self.assertEqual(copy.item(), (3, 4))
        self.assertRaises(ValueError, copy.__setitem__, "x", 1)
        self.assertRaises(ValueError, sent(copy).__setitem__, "x", 1)
        self.assertTrue(sent(records[1].copy()).flags.writeable)
        own = copy.copy()
        own["x"] = 1
        self.assertEqual((own.item(), records[1].item()), ((1, 4), (3, 4)))
