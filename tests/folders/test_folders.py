"""A cluster's folder on the disks and among the users of a shared machine."""

import json
import os
import shutil
import sys
import tempfile
import unittest
from pathlib import Path

from user import BUILD, FDSM, Argument, Background, UserTest, attempt, cluster, own_subnet, python_on, run

NEW: list[Argument] = ["-n", 5, "--size", "4M"]
OTHER_VERSION = """
import fcntl, os, socket, struct, sys
os.chdir(sys.argv[1])
fcntl.lockf(os.open("pid", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
listener.bind("socket")
listener.listen()
print("ready")
while True:
    with listener.accept()[0] as program:
        try:
            program.send(struct.pack("QI", 0x6664736D70726F67, int(sys.argv[2])))
        except OSError:
            pass
"""


def mounted_as(**behaviour: Argument) -> dict[str, str]:
    """See odd_file_system.cpp."""
    settings = {f"ODD_{name.upper()}": str(value) for name, value in behaviour.items()}
    return {**os.environ, "LD_PRELOAD": str(BUILD / "lib" / "libtest-odd-file-system.so"), **settings}


class Folders(UserTest):
    def setUp(self) -> None:
        super().setUp()
        self.dir = self.folder / "cluster"
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)

    def refused(self, cause: str, *words: Argument, env: dict[str, str] | None = None) -> None:
        status, output = attempt(FDSM, *words, env=env)
        self.assertEqual((status, cause in output), (1, True), output)

    def status(self, *options: str) -> str:
        return run(FDSM, "status", "--dir", self.dir, "--wait", 60, *options)

    def test_disk_durability_in_memory_is_refused_and_the_advice_works(self) -> None:
        memory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.refused("--durability memory", "cluster", "up", *NEW, "--dir", memory)
        self.refused("--durability memory", "run", *NEW, "--dir", memory, "--", "true")
        self.refused("--durability memory", "doctor", "--dir", memory)
        run(FDSM, "run", *NEW, "--dir", memory, "--durability", "memory", "--", "true")

    def test_a_cluster_that_was_moved_into_memory_opens_and_is_promised_no_reboot(self) -> None:
        with cluster(self.dir, nodes=5):
            self.assertIn("a reboot loses nothing", self.status())
        run(FDSM, "cluster", "up", "--dir", self.dir, env=mounted_as(type=0x01021994))
        self.assertNotIn("a reboot loses nothing", self.status())
        self.assertFalse(json.loads(self.status("--json"))["survives_power_cut"])

    def test_a_file_system_with_large_direct_blocks_keeps_a_cluster(self) -> None:
        large_blocks = mounted_as(alignment=65536)
        for options in NEW, []:
            run(FDSM, "cluster", "up", *options, "--dir", self.dir, env=large_blocks)
            self.assertTrue(json.loads(self.status("--json"))["healthy"])
            run(FDSM, "cluster", "down", "--dir", self.dir)

    def test_a_new_cluster_on_slow_disks_is_healthy_once_it_is_up(self) -> None:
        run(FDSM, "cluster", "up", *NEW, "--lease", "10s", "--dir", self.dir, env=mounted_as(slow=1))
        self.assertTrue(json.loads(run(FDSM, "status", "--dir", self.dir, "--json"))["healthy"])

    def test_one_that_serves_is_not_called_unavailable_while_its_openings_are_synced(self) -> None:
        up = FDSM, "cluster", "up", "--no-wait", *NEW, "--lease", "10s", "--dir", self.dir
        run(*up, env=mounted_as(slow=1))
        with python_on(self.dir, 0, "") as reader:
            self.assertEqual(reader.finish()[0], 0)
        self.assertNotIn("unavailable", attempt(FDSM, "status", "--dir", self.dir)[1])

    def test_doctor_checks_the_disk_that_any_nodes_data_is_linked_to(self) -> None:
        with cluster(self.dir, nodes=5):
            pass
        data = self.dir / "node-3" / "data"
        data.symlink_to(shutil.move(data, self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))))
        self.refused(f"a synced write in {data} takes", "doctor", "--dir", self.dir)

    def test_doctor_names_a_disk_that_hangs(self) -> None:
        self.refused("has not answered", "doctor", "--dir", self.folder, env=mounted_as(stall=self.folder))

    def test_status_names_a_failed_disk_and_a_silent_host_after_their_seats_have_moved(self) -> None:
        with cluster(self.dir, nodes=7):
            shutil.rmtree(self.dir / "node-5" / "data")
            run(FDSM, "cluster", "down", "--dir", self.dir, "--node", 6)
            status = json.loads(self.status("--json"))
        self.assertEqual((list(status["disk_troubles"]), status["silent"]), (["5"], [6]))

    def five_hosts(self, env: dict[str, str] | None) -> str:
        prefix = own_subnet()
        addresses = [f"{prefix}{i}" for i in range(1, 6)]
        (self.folder / "hosts").write_text("\n".join(addresses))
        up: list[Argument] = [FDSM, "cluster", "up", "--dir", self.dir, "--size", "4M"]
        up += ["--hosts", self.folder / "hosts", "--key", self.folder / "key"]
        hosts = [self.enterContext(Background(*up, "--host", address, env=env)) for address in addresses]
        results = [host.finish() for host in hosts]
        self.assertEqual([status for status, _ in results], [0] * 5, results)
        return results[0][1]

    def test_one_network_file_system_is_one_failure_domain(self) -> None:
        self.assertIn("network file system (Lustre", self.five_hosts(mounted_as(type=0x0BD00BD0)))
        self.assertIn("not of the file system that 5 of them share (Lustre", self.status())
        self.assertEqual(json.loads(self.status("--json"))["survives_machines"], 0)

    def test_five_addresses_of_one_machine_are_one_machine(self) -> None:
        self.assertEqual(self.five_hosts(None), "")
        self.assertIn("but not of a machine", self.status())

    def test_a_process_that_has_the_pid_of_another_hosts_node_is_left_alone(self) -> None:
        with cluster(self.dir, nodes=5), Background("sleep", 300) as bystander:
            run(FDSM, "cluster", "down", "--dir", self.dir, env=mounted_as(holder=bystander.process.pid))
            self.assertIsNone(bystander.process.poll())

    def test_a_file_system_without_locks_is_named(self) -> None:
        without = mounted_as(no_locks=1)
        self.refused("no fcntl locks", "doctor", "--dir", self.folder, env=without)
        self.refused("no fcntl locks", "cluster", "up", *NEW, "--dir", self.dir, env=without)
        self.refused("no fcntl locks", "run", *NEW, "--dir", self.dir, "--", "true", env=without)

    def test_a_node_of_another_version_is_named_at_once(self) -> None:
        with cluster(self.dir, nodes=5):
            pass
        with Background(sys.executable, "-uc", OTHER_VERSION, self.dir / "node-0", 999) as node:
            node.await_line("ready")
            for words in ["status"], ["arrays"], ["where", "0"], ["cluster", "up"]:
                self.refused("speaks version 999", *words, "--dir", self.dir)
            self.refused("speaks version 999", "run", "-n", 1, "--dir", self.dir, "--", "true")

    def test_so_is_one_of_a_release_that_had_this_number_for_another_form(self) -> None:
        with cluster(self.dir, nodes=5):
            pass
        with Background(sys.executable, "-uc", OTHER_VERSION, self.dir / "node-0", 6) as node:
            node.await_line("ready")
            self.refused("is of an earlier release of fdsm", "arrays", "--dir", self.dir)

    def test_a_hostile_description_is_refused_in_a_line_of_text(self) -> None:
        with cluster(self.dir, nodes=5):
            pass
        description = self.dir / "cluster.toml"
        good, deep = description.read_text(), "a" + ".a" * 500_000
        for text, cause in (
            (f"{deep} = 1", "cluster.toml:1: more than 256 dots"),
            (f"# '\n[{deep}]", "cluster.toml:2: more than 256 dots"),
            (f'x = ["""a"""", "\\\\", {{{deep} = 1}}]', "more than 256 dots"),
            ("x = " + "[" * 500_000, "cluster.toml:1:"),
            (f'size = "{deep}"', "cluster.toml:1: size"),
            ("#" * (17 << 20), "too large"),
            ('"\\u001b[2J" = 1', "\\x1b[2J"),
            (good.replace('address = "', 'address = "\\u001b\\n', 1), "not a host name"),
            (good.replace('address = "', 'address = "' + "a" * 300, 1), "not a host name"),
            (good + 'domain = "\\u009b"', "control characters"),
        ):
            with self.subTest(cause):
                description.write_text(text)
                status, output = attempt(FDSM, "status", "--dir", self.dir)
                self.assertEqual((status, cause in output), (1, True), output[:999])
                self.assertTrue(output[:-1].isprintable() and len(output) < 999, output[:999])

    def test_a_folder_in_which_others_may_write_is_refused(self) -> None:
        self.dir.mkdir()
        for mode in 0o777, 0o1777:
            self.dir.chmod(mode)
            self.refused("chmod go-w", "cluster", "up", *NEW, "--dir", self.dir)
        self.assertEqual(list(self.dir.iterdir()), [])
        self.dir.chmod(0o755)
        with cluster(self.dir, nodes=5):
            pass
        self.dir.chmod(0o757)
        self.refused("chmod go-w", "cluster", "up", "--dir", self.dir)

    @unittest.skipUnless(os.geteuid() == 0, "only root can make another user's folder")
    def test_another_users_folder_is_refused(self) -> None:
        self.dir.mkdir(0o700)
        os.chown(self.dir, 65533, 65533)
        self.refused("belongs to another user", "cluster", "up", *NEW, "--dir", self.dir)
        self.refused("belongs to another user", "run", *NEW, "--dir", self.dir, "--", "true")
        os.chown(self.dir, 0, 65533)
        self.dir.chmod(0o770)
        self.refused("other users may write", "cluster", "up", *NEW, "--dir", self.dir)
        self.assertEqual(list(self.dir.iterdir()), [])


if __name__ == "__main__":
    unittest.main()
