"""A rank's forked child answers for that rank's stores, also once the rank has died."""

import sys
from multiprocessing.connection import Listener

import fdsm
from user import FDSM, Background, UserTest, cluster, run, socket_of

PLACE = 1 << 20
RANK = f"""
import ctypes, os, signal, sys, fdsm
from multiprocessing.connection import Client
address, environment, ending = sys.argv[1:]
block = fdsm.attach()
block.restore()
block.checkpoint(1)
ready, is_ready = os.pipe()
if os.fork() != 0:
    os.read(ready, 1)
    block.map()[{PLACE}] = 42
    if ending == "detaches":
        block.close()
    if "syncs" in ending:
        block.sync()
    if "stores" in ending:
        block.map()[{PLACE}] = 43
    os.kill(os.getpid(), signal.SIGKILL)
os.setsid()
for stream in range(3):
    os.dup2(os.open(os.devnull, os.O_RDWR), stream)
socket = os.environb[b"FDSM_SOCKET"]
if environment == "cleared":
    os.environ.clear()
test = Client(address)
os.write(is_ready, b"!")
test.send(test.recv())
library, handle = ctypes.CDLL("libfdsm.so.0"), ctypes.c_void_p()
test.send(library.fdsm_attach(socket, ctypes.byref(handle)) == 0 and library.fdsm_sync(handle) == 0)
os._exit(0)
"""
RESTORE = "import fdsm; block = fdsm.attach(); block.restore(); block.close()"


class Orphans(UserTest):
    def orphan(self, environment, lending, ending):
        self.dir = self.enterContext(cluster(self.folder / lending.strip("-"), nodes=5))
        self.command = FDSM, "run", "-n", 1, lending, "--max-restarts", 0, "--dir", self.dir
        with Listener(str(self.folder / "test")) as listener:
            program = sys.executable, "-c", RANK, listener.address, environment, ending
            self.job = self.enterContext(Background(*self.command, "--", *program))
            return self.enterContext(listener.accept())

    def confirms_undone_store(self, environment, lending, ending="dies"):
        child = self.orphan(environment, lending, ending)
        status, output = self.job.finish()
        self.assertEqual(status, 137, output)
        run(*self.command, "--resume", "--", sys.executable, "-c", RESTORE)
        with fdsm.attach(socket_of(self.dir, 4)) as outsider:
            self.assertEqual(outsider.map()[PLACE], 0)
        child.send("sync")
        self.assertEqual(child.recv(), "sync")
        try:
            return child.recv()
        except EOFError:
            return False

    def test_a_child_does_not_confirm_a_store_that_the_next_attempt_has_undone(self):
        for lending in "--lending", "--no-lending":
            self.assertFalse(self.confirms_undone_store("kept", lending))

    def test_nor_does_one_that_attaches_outside_the_job(self):
        for lending in "--lending", "--no-lending":
            self.assertFalse(self.confirms_undone_store("cleared", lending))

    def test_a_rank_that_has_detached_leaves_its_child_nothing_to_answer_for(self):
        self.assertTrue(self.confirms_undone_store("cleared", "--lending", "detaches"))

    def test_nor_does_one_that_has_synced(self):
        self.assertTrue(self.confirms_undone_store("cleared", "--lending", "syncs"))

    def test_unless_it_has_stored_again(self):
        self.assertFalse(self.confirms_undone_store("cleared", "--lending", "syncs and stores"))
