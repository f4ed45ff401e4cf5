"""A process that maps through one handle and locks through another, while its node is off the network."""

import os
import signal
import sys
import threading
import time
from pathlib import Path

import fdsm
from user import FDSM, Background, UserTest, attempt, run, socket_of

ADDRESSES = [f"10.9.0.{node + 1}" for node in range(5)]
LOCKS_NODE, SLOW_NODE = 3, 4


def start_hosts(test: UserTest) -> Path:
    """Gives each node a network of its own, on a bridge in this process's."""
    folder, hosts, key = (test.folder / name for name in ("cluster", "hosts", "key"))
    hosts.write_text("\n".join(ADDRESSES) + "\n")
    key.touch(0o600)
    key.write_text(os.urandom(32).hex() + "\n")
    run("ip", "link", "add", "switch", "up", "type", "bridge")
    script = """ip link add eth type veth peer name "$1" netns "$2" && ip link set lo up &&
        ip address add "$0/24" dev eth && ip link set eth up && shift 2 && exec "$@" """
    up = FDSM, "cluster", "up", "--dir", folder, "--hosts", hosts, "--key", key
    settings = "--size", "16M", "--lease", "3s"
    starts = []
    for node, address in enumerate(ADDRESSES):
        own_network = "unshare", "-n", "sh", "-c", script, address, f"port{node}", os.getpid()
        starts.append(test.enterContext(Background(*own_network, *up, *settings, "--host", address)))
        while attempt("ip", "link", "set", f"port{node}", "master", "switch", "up")[0] != 0:
            test.assertIsNone(starts[-1].process.poll())
            time.sleep(0.02)
    test.addCleanup(lambda: [os.kill(pid_of(folder, node), signal.SIGKILL) for node in range(5)])
    for start in starts:
        test.assertEqual(start.finish()[0], 0, start.output)
    return folder


def pid_of(folder: Path, node: int) -> int:
    return int((folder / f"node-{node}" / "pid").read_text().split()[0])


def plug(node: int, *setting: str) -> None:
    run("ip", "link", "set", f"port{node}", *setting)


HOLDER = """
import fdsm, sys, time, os
mapper, locker = fdsm.attach(sys.argv[1]), fdsm.attach(sys.argv[2])
words = mapper.array("words", 1024, "u8")
with locker.lock(int(sys.argv[3])):
    words[0] += 1
    print("inside", flush=True)
    while not os.path.exists(sys.argv[4]):
        time.sleep(0.001)
    words[512] += 1
    if sys.argv[5] == "detaches":
        del words
        mapper.close()
"""


class CutOff(UserTest):
    def test_a_restore_reports_a_section_whose_locks_node_had_not_heard_of_the_checkpoint(self) -> None:
        if "FDSM_TEST_ISOLATED" not in os.environ:
            if attempt("unshare", "-rn", "ip", "link", "add", "type", "veth")[0] != 0:
                self.skipTest("it needs user namespaces and virtual network devices")
            again = sys.executable, "-B", "-m", "unittest", self.id()
            run("unshare", "-rn", "env", "FDSM_TEST_ISOLATED=1", *again)
            return
        folder = start_hosts(self)
        sockets = 2 * [socket_of(folder, LOCKS_NODE)]
        taker = fdsm.attach(str(socket_of(folder, 2)))
        endings: set[str] = set()
        # Only a lock whose steward is the node that is cut off can show it.
        for lock in range(1, 13):
            go = self.folder / f"go-{lock}"
            ending = "detaches" if lock % 2 == 0 else "stays"
            with Background(sys.executable, "-c", HOLDER, *sockets, lock, go, ending) as holder:
                holder.await_line("inside")
                # The checkpoint waits for the slow node, while the others answer it.
                os.kill(pid_of(folder, SLOW_NODE), signal.SIGSTOP)
                checkpoint = threading.Thread(target=taker.checkpoint, args=(lock,))
                checkpoint.start()
                time.sleep(0.75)
                plug(LOCKS_NODE, "nomaster")
                os.kill(pid_of(folder, SLOW_NODE), signal.SIGCONT)
                go.touch()
                time.sleep(0.9)
                plug(LOCKS_NODE, "master", "switch")
                checkpoint.join()
                # On a busy machine the cut may outlast the lease.
                if holder.finish()[0] == 0:
                    endings.add(ending)
            self.assertEqual(taker.restore(), lock)
            repairs: list[None] = []
            with taker.lock(lock, repair=lambda: repairs.append(None)):
                words = taker.get("words")
                self.assertTrue(repairs or words[0] == words[512], f"lock {lock} hid half a section")
                words[512] = words[0]
                taker.put("words", words)
        taker.close()
        self.assertEqual(endings, {"detaches", "stays"}, holder.output)
