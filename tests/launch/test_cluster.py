"""`fdsm cluster`."""

import json
import os
import re
import shutil
import signal
import socket
import tomllib
import unittest

from jobs import HostsTest, JobTest, eventually, from_outside, node_pid, steps
from user import FDSM, SOURCE, Argument, attempt, cluster, run


class Cluster(JobTest):
    def verb(self, *words: Argument) -> list[Argument]:
        return [FDSM, "cluster", *words, "--dir", self.dir]

    def await_healthy(self) -> None:
        run(FDSM, "status", "--dir", self.dir, "--wait", 60)

    def test_the_doctor_checks_where_a_new_folder_would_be_and_makes_none(self) -> None:
        self.assertIn("a synced write", run(FDSM, "doctor", "--dir", "new/run1/", cwd=self.folder))
        self.assertFalse((self.folder / "new").exists())
        (self.folder / "file").touch()
        self.assertEqual(attempt(FDSM, "doctor", "--dir", self.folder / "file/run1")[0], 1)

    def test_the_manual_lists_exactly_the_counters_that_a_node_has(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        counters = json.loads(run(FDSM, "top", "--json", "--dir", self.dir))["nodes"][0]["counters"]
        table = (SOURCE / "docs/operating.md").read_text().split("## Counters")[1].split("\n## ")[0]
        self.assertCountEqual(re.findall(r"^\| `(\w+)`", table, re.M), counters)

    def test_a_number_with_a_leading_zero_is_decimal(self) -> None:
        run(*self.verb("up", "-n", "011", "--size", "16M"))
        self.addCleanup(run, *self.verb("down"))
        kept = node_pid(self.dir, 8)
        run(*self.verb("down", "--node", "010"))
        self.assertEqual((len(self.survivors()), kept in self.survivors()), (10, True))

    def test_an_empty_value_chooses_nothing(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        commands = "cluster down --node", "cluster down --node 1", "cluster down --host", "cluster up --node"
        for command in *commands, "cluster up --host", "cluster retire", "node --node", "top --once --rows":
            with self.subTest(command):
                status, output = attempt(FDSM, *command.split(), "", "--dir", self.dir)
                self.assertEqual((status != 0, "the value is empty" in output), (True, True), output)
        self.assertEqual(len(self.survivors()), 5)

    def test_two_dots_after_a_link_mean_what_they_do_to_other_commands(self) -> None:
        (self.folder / "scratch" / "work").mkdir(parents=True)
        (self.folder / "work").symlink_to("scratch/work")
        run(FDSM, "run", "-n", 1, "--size", "16M", "--dir", self.folder / "work/../run", "--", "true")
        self.assertEqual(list(self.folder.glob("**/run")), [self.folder / "scratch" / "run"])

    def test_a_report_that_cannot_be_written_is_a_failure(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        report = FDSM, "status", "--json", "--wait", 60, "--dir", self.dir
        self.assert_fails(1, "cannot be written", "sh", "-c", 'exec "$@" >/dev/full', "sh", *report)

    def test_up_starts_only_what_is_missing_and_down_ends_a_paused_node_too(self) -> None:
        self.enterContext(cluster(self.dir, 6))
        before = [node_pid(self.dir, node) for node in range(6)]
        run(*self.verb("down", "--node", 1, "--node", 2))
        run(*self.verb("up", "--node", 1))
        self.assertEqual(len(self.survivors()), 5)
        run(*self.verb("up"))
        kept = [node_pid(self.dir, node) == before[node] for node in range(6)]
        self.assertEqual(kept, [True, False, False, True, True, True])
        self.await_healthy()
        os.kill(before[0], signal.SIGSTOP)

    def test_a_block_in_memory_starts_afresh_although_its_founders_were_replaced(self) -> None:
        self.addCleanup(run, *self.verb("down"))
        run(*self.verb("up", "-n", 5, "--size", "16M", "--durability", "memory"))
        run(*self.verb("add", "-n", 3))
        run(*self.verb("retire", 0, 1, 2))
        self.await_healthy()
        run(*self.verb("down", "--node", 0, 1, 2))
        run(*self.verb("forget", 0, 1, 2, "--yes"))
        run(*self.verb("down"))
        run(*self.command(2, "--fresh"), "true")

    def test_mistakes_are_named(self) -> None:
        self.assert_fails(1, "holds no cluster", *self.verb("up"))
        self.assert_fails(1, "holds no cluster", *self.verb("down"))
        with cluster(self.dir, 5):
            self.assert_fails(1, "has 5 nodes, not 6", *self.verb("up", "-n", 6))
            self.assert_fails(1, "nodes 0 to 4", *self.verb("up", "--node", 5))
            self.assert_fails(1, "cannot change while", *self.verb("up", "--lease", "9s"))
            self.assert_fails(1, "add hosts until there are 5", *self.verb("retire", 0))
            self.assert_fails(1, "is running", *self.verb("forget", 0, "--yes"))
        host = tomllib.loads((self.dir / "cluster.toml").read_text())["host"][3]
        with socket.create_server((host["address"], host["port"])):
            self.assert_fails(1, "node 3 cannot start", *self.verb("up"))

    def test_the_block_moves_to_added_nodes(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        last = steps("ends", self.finish(self.start_stepper(5)))
        run(*self.verb("add", "-n", 3))
        run(*self.verb("retire", 0, 1, 2))
        self.await_healthy()
        run(*self.verb("down", "--node", 0, 1, 2))
        self.assertEqual([int(from_outside(self.dir, "peek", node=7))], last)

    def test_a_node_is_not_added_on_a_folder_that_a_backup_has_left_over(self) -> None:
        with cluster(self.dir, 5):
            backup = (self.dir / "cluster.toml").read_text()
            run(*self.verb("add", "-n", 1))
        (self.dir / "cluster.toml").write_text(backup)
        self.assert_fails(1, "node-5 is left from a node", *self.verb("add", "-n", 1))
        self.assertEqual((self.dir / "cluster.toml").read_text(), backup)

    @unittest.skipUnless(os.geteuid() == 0, "only root can write in another user's folder")
    def test_a_refused_change_leaves_nothing_in_another_users_folder(self) -> None:
        with cluster(self.dir, 6):
            pass
        os.chown(self.dir, 65534, 65534)
        before = sorted(self.dir.iterdir())
        self.assert_fails(1, str(self.dir), *self.verb("retire", 0))
        self.assertEqual(sorted(self.dir.iterdir()), before)

    def test_a_cold_start_waits_for_a_lost_node_until_it_is_forgotten(self) -> None:
        self.enterContext(cluster(self.dir, 6))
        last = steps("ends", self.finish(self.start_stepper(6)))
        run(*self.verb("down"))
        shutil.rmtree(self.dir / "node-5")
        self.assert_fails(1, "This assumes", *self.verb("forget", 5))
        run(*self.verb("forget", 5, "--yes"))
        self.assert_fails(1, "must not come back", *self.verb("up", "--node", 5))
        run(*self.verb("up"))
        self.assertEqual(steps("begins", self.finish(self.start_stepper(6, "--resume"))), last)


class Racks(HostsTest):
    def test_up_returns_once_no_shard_has_two_keepers_on_one_host(self) -> None:
        self.list_hosts(5, slots=3)
        self.host_file.write_text(f"{self.prefix}[1-5] slots=3 domain=rack\n")
        self.bring_up(5)
        for offset in range(0, 16 << 20, 1 << 20):
            keepers = json.loads(run(FDSM, "where", offset, "--json", "--dir", self.dir_of(0)))["keepers"]
            self.assertEqual(len({keeper // 3 for keeper in keepers}), 5)


class Lists(HostsTest):
    def test_status_names_the_host_whose_list_differs_and_the_node_that_this_shuts_out(self) -> None:
        self.list_hosts(5)
        self.bring_up(5)
        run(FDSM, "cluster", "down", "--dir", self.dir_of(0))
        description = self.dir_of(0) / "cluster.toml"
        description.write_text(description.read_text().replace(f'"{self.prefix}5"', f'"{self.prefix}20"'))
        run(FDSM, "cluster", "up", "--no-wait", "--dir", self.dir_of(0), "--host", f"{self.prefix}1")

        def named() -> bool:
            said = attempt(FDSM, "status", "--dir", self.dir_of(1))[1]
            return bool(re.search(r"(?s)list is not that of node 0 [^,\n]*\n.*unheard +node 0 ", said))

        eventually(named, "status named the cause")


if __name__ == "__main__":
    unittest.main()
