"""What a job that lends lets others see, and what it acknowledges, must outlast the node that stored it.

Rank 0 stores on node 0 and rank 1 loads on node 1. Node 4 has no rank.
"""

import itertools
import os
import signal
import sys
import time
from multiprocessing.connection import Listener
from pathlib import Path
from unittest import mock

import numpy as np
from user import BUILD, FDSM, Background, UserTest, attempt, cluster, run, socket_of

PUPPET = sys.executable, Path(__file__).parent / "puppet.py"
# Each is in a shard of its own, so no save of one takes another along.
PLACES = range(1 << 20, 16 << 20, 1 << 18)
NODES = 0, 1, 4
# Each gives the word at a place, which is 7. A wait for less than that may be answered inside the process.
LOOKS = "load({})", "read({})", "block.wait_at_least({}, 6) or 7"


class Puppet:
    def __init__(self, connection):
        self.connection = connection
        self.rank = connection.recv()

    def start(self, line):
        self.connection.send(line)

    def answer(self):
        answer = self.connection.recv()
        if isinstance(answer, Exception):
            raise answer
        return answer

    def __call__(self, line):
        self.start(line)
        return self.answer()


def together(ranks, line):
    for rank in ranks:
        rank.start(line)
    return [rank.answer() for rank in ranks]


class LendingTest(UserTest):
    def setUp(self):
        super().setUp()
        self.dir = self.enterContext(cluster(self.folder / "cluster", nodes=5))
        self.listener = self.enterContext(Listener(str(self.folder / "test"), backlog=16))

    def next_puppet(self):
        return Puppet(self.enterContext(self.listener.accept()))

    def next_ranks(self, count=2):
        return sorted((self.next_puppet() for _ in range(count)), key=lambda puppet: puppet.rank)

    def start_job(self, *options, restarts=0, maps=True):
        command = FDSM, "run", "-n", 2, "--max-restarts", restarts, "--no-node-restart", "--dir", self.dir
        self.job = self.enterContext(Background(*command, *options, "--", *PUPPET, self.listener.address))
        self.author, self.borrower = ranks = self.next_ranks()
        if maps:
            together(ranks, "block.map() is None")
        together(ranks, "block.restore()")

    def outsider(self, node):
        self.enterContext(Background(*PUPPET, self.listener.address, socket_of(self.dir, node)))
        return self.next_puppet()

    def lent(self):
        return self.author("block.counter('versions_lent')")

    def lend(self, place, value):
        before = self.lent()
        self.author(f"store({place}, {value})")
        self.assertEqual(self.borrower(f"load({place})"), value)
        self.assertGreater(self.lent(), before)

    def crash(self, *nodes):
        """Ends the job, and returns an outsider that looks once the nodes are back."""
        for node in nodes:
            os.kill(int((self.dir / f"node-{node}" / "pid").read_text()), signal.SIGKILL)
        status, output = self.job.finish()
        self.assertEqual(status, 137, output)
        run(FDSM, "cluster", "up", "--dir", self.dir)
        return self.outsider(3)


class Onlookers(LendingTest):
    def test_what_an_outsider_has_seen_outlasts_both_ranks_nodes(self):
        self.start_job()
        outsiders = {node: self.outsider(node) for node in NODES}
        # It may have the page from before the store, and the other rank may have had the store first.
        cases = dict(zip(PLACES, itertools.product(NODES, LOOKS, (False, True), (False, True))))
        for place, (node, look, knew_it, borrowed) in cases.items():
            if knew_it:
                self.assertEqual(outsiders[node](f"load({place}) + read({place}) + read({place})"), 0)
            self.lend(place, 7) if borrowed else self.author(f"store({place}, 7)")
            self.assertEqual(outsiders[node](look.format(place)), 7, cases[place])
        self.assertEqual(len(cases), 36)
        later = self.crash(0, 1)
        self.assertEqual([case for place, case in cases.items() if later(f"read({place})") != 7], [])

    def test_so_does_what_a_rank_has_read_by_call(self):
        self.start_job()
        for place, reader in zip(PLACES, (self.author, self.borrower)):
            for value in 1, 2, 3:
                self.lend(place, value)
                self.assertEqual(reader(f"read({place})"), value)
        later = self.crash(0, 1)
        self.assertEqual([later(f"load({place})") for place in PLACES[:2]], [3, 3])

    def test_monitors_of_a_page_that_is_never_still_get_on_and_see_nothing_that_is_lost(self):
        self.start_job()
        place, records = PLACES[0], []
        for node, look in itertools.product(NODES, ("load", "read")):
            file = self.folder / f"{look}-on-{node}"
            records.append(np.memmap(file, np.uint64, "w+", shape=3))
            self.outsider(node).start(f"watch({look}, {place}, {str(file)!r})")
        records.append(np.memmap(self.folder / "rank", np.uint64, "w+", shape=3))
        self.borrower.start(f"watch(load, {place}, {str(self.folder / 'rank')!r})")
        self.author.start(f"count_up({place})")
        while any(changes < 20 for _, changes, _ in records):
            self.assertIsNone(self.job.process.poll())
            time.sleep(0.01)
        last = self.crash(0)(f"read({place})")
        self.assertEqual([falls for _, _, falls in records], [0] * len(records))
        self.assertLessEqual(max(value for value, _, _ in records[:-1]), last)

    def test_an_outsider_on_a_ranks_node_may_lock_but_not_change_a_lent_page(self):
        self.start_job()
        for place, node in zip(PLACES, (0, 1)):
            outsider = self.outsider(node)
            self.lend(place, 5)
            outsider("[(lock := block.lock(1)).acquire(), lock.release()]")
            with self.assertRaisesRegex(RuntimeError, "may only read"):
                outsider(f"block.write({place}, b'x')")
            self.lend(place, 6)
            with self.assertRaises((EOFError, ConnectionError)):
                outsider(f"store({place}, 9)")
            self.assertEqual(together((self.author, self.borrower), f"load({place})"), [6, 6])

    def test_a_ranks_child_and_its_waits_borrow_as_it_does(self):
        self.start_job()
        for place, look in zip(PLACES, ("load_in_child({})", LOOKS[2])):
            before = self.lent()
            self.author(f"store({place}, 7)")
            self.assertEqual(self.borrower(look.format(place)), 7)
            self.assertGreater(self.lent(), before)

    def test_what_the_next_attempt_sees_before_its_restore_is_saved(self):
        self.start_job(restarts=1)
        cases = dict(zip(PLACES, itertools.product((0, 1), LOOKS)))
        for place in cases:
            self.lend(place, 7)
        self.borrower.start("os.kill(os.getpid(), 9)")
        ranks = self.next_ranks()
        together(ranks, "block.map() is None")
        for place, (rank, look) in cases.items():
            self.assertEqual(ranks[rank](look.format(place)), 7)
        later = self.crash(0, 1)
        self.assertEqual([case for place, case in cases.items() if later(f"read({place})") != 7], [])


class OnlookersBefore64(Onlookers):
    def setUp(self):
        old_kernel = BUILD / "lib" / "libtest-old-kernel.so"
        self.enterContext(mock.patch.dict(os.environ, LD_PRELOAD=str(old_kernel)))
        super().setUp()
        self.assertIn("Linux 6.4", attempt(FDSM, "doctor", "--dir", self.dir)[1])


class Acknowledgements(LendingTest):
    def covers_loads_and_stores(self, call, before="None"):
        """The borrower makes the call. Its own store is on a page that has since gone to the other rank."""
        loaded, same, moved = PLACES[:3]
        self.start_job()
        self.borrower(before)
        self.lend(loaded, 7)
        self.lend(same, 8)
        self.borrower(f"store({same}, 8)")
        self.borrower(f"store({moved}, 9)")
        self.author(f"store({moved + 8}, 1)")
        self.borrower(call)
        later = self.crash(0, 1)
        self.assertEqual([later(f"read({place})") for place in (loaded, same, moved)], [7, 8, 9])

    def test_a_sync(self):
        self.covers_loads_and_stores("block.sync()")

    def test_an_unlock(self):
        self.covers_loads_and_stores("lock.release()", before="(lock := block.lock(1)).acquire()")

    def test_a_write(self):
        self.covers_loads_and_stores(f"block.write({PLACES[-1]}, b'x')")

    def test_an_atomic(self):
        self.covers_loads_and_stores(f"block.fetch_add({PLACES[-1]}, 1)")

    def test_a_close(self):
        self.covers_loads_and_stores("block.close()")

    def test_a_detach(self):
        self.covers_loads_and_stores("detach_another_handle()")

    def test_a_sync_after_an_exec(self):
        self.start_job()
        self.lend(PLACES[0], 7)
        self.borrower(f"store({PLACES[1]}, 8)")
        self.borrower.start("os.execv(sys.executable, [sys.executable, *sys.argv])")
        self.next_puppet()("block.sync()")
        later = self.crash(0, 1)
        self.assertEqual([later(f"read({place})") for place in PLACES[:2]], [7, 8])

    def test_a_detach_by_a_parent_that_does_not_map_after_its_child_has_gone(self):
        self.start_job(maps=False)
        self.author(f"store({PLACES[0]}, 7)")
        self.assertEqual(self.borrower(f"in_child('store({PLACES[1]}, 8) or load({PLACES[0]})')"), 7)
        self.borrower("detach_another_handle()")
        later = self.crash(0, 1)
        self.assertEqual([later(f"read({place})") for place in PLACES[:2]], [7, 8])

    def test_a_detach_after_a_spawned_worker_has_gone(self):
        self.start_job(maps=False)
        self.borrower(f"store_in_worker({PLACES[0]}, 7)")
        self.borrower("detach_another_handle()")
        self.assertEqual(self.crash(0, 1)(f"read({PLACES[0]})"), 7)

    def test_a_synced_store_is_served_although_later_ones_to_its_page_are_lost(self):
        self.start_job()
        first, second = PLACES[0], PLACES[0] + 8
        for turn in range(1, 9):
            self.author(f"store({first}, {turn})")
            self.borrower(f"store({second}, {turn})")
        self.author("block.sync()")
        self.borrower(f"store({second}, 9)")
        self.assertEqual(self.author(f"load({second})"), 9)
        later = self.crash(1)
        self.assertEqual(later(f"read({first})"), 8)
        self.assertIn(later(f"load({second})"), (8, 9))


class Choice(LendingTest):
    def test_lending_names_the_default(self):
        self.start_job("--lending")
        self.lend(PLACES[0], 7)

    def test_with_no_lending_what_a_rank_has_only_loaded_from_another_node_is_saved(self):
        self.start_job("--no-lending")
        for value in 1, 2, 3:
            self.author(f"store({PLACES[0]}, {value})")
            self.assertEqual(self.borrower(f"load({PLACES[0]})"), value)
        self.assertEqual(self.lent(), 0)
        self.assertEqual(self.crash(0, 1)(f"read({PLACES[0]})"), 3)
