"""A folder gets its own cluster, however its formatting is interrupted, and never another's."""

import shutil
import unittest

from jobs import SMALL, HostsTest, from_outside, steps
from user import FDSM, Background, attempt, run


class Founding(HostsTest):
    def id_of(self, host):
        return next(line for line in (self.dir_of(host) / "cluster.toml").open() if line.startswith("id"))

    def up(self, host, *options):
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir_of(host))
        return self.enterContext(Background(FDSM, "cluster", "up", *self.where(host), *options))

    def down(self, *hosts):
        for host in hosts:
            run(FDSM, "cluster", "down", "--dir", self.dir_of(host), "--host", f"{self.prefix}{host + 1}")

    def block_formatting(self, folder, node):
        """A file where the node's folder belongs cuts the formatting short at that node."""
        folder.mkdir(mode=0o700, exist_ok=True)
        (folder / f"node-{node}").touch()
        return folder / f"node-{node}"

    def test_a_formatting_that_was_cut_short_is_made_good(self) -> None:
        obstacles = [self.block_formatting(self.dir, node) for node in (1, 2, 3)]
        self.assert_fails(1, "cannot make the folder", *self.command(1), "true")
        for obstacle in obstacles:
            obstacle.unlink()
        run(*self.command(1, "--give-up-after", "20s"), "true")

    def test_a_cluster_that_has_lost_its_disks_is_not_formatted(self) -> None:
        run(*self.command(1), "true")
        for node in range(5):
            shutil.rmtree(self.dir / f"node-{node}")
        self.assert_fails(1, "gave up", *self.command(1, "--give-up-after", "2s"), "true")

    def test_hosts_that_start_without_their_disks_keep_the_clusters_id(self) -> None:
        self.shared = True
        self.list_hosts(3)
        self.bring_up(3)
        before = self.id_of(0)
        self.down(0, 1, 2)
        for node in self.dir.glob("node-*"):
            shutil.rmtree(node)
        ends = [up.finish() for up in [self.up(host, "--give-up-after", "5s") for host in range(3)]]
        self.assertEqual((self.id_of(0), [status for status, _ in ends]), (before, [1] * 3), ends)

    def test_hosts_that_were_stopped_while_they_formatted_begin_again(self) -> None:
        self.list_hosts(5)
        obstacles = [self.block_formatting(self.dir_of(host), host) for host in (2, 3, 4)]
        hosts = [self.launch(host, 2) for host in range(5)]
        for host in hosts[2:]:
            self.assertIn("cannot make the folder", host.finish()[1])
        for host in hosts[:2]:
            host.await_line("waiting")
            host.process.kill()
            host.finish()
        for obstacle in obstacles:
            obstacle.unlink()
        self.finish(*[self.launch(host, 2, "--give-up-after", "30s") for host in range(5)])

    def test_new_folders_leave_the_last_cluster_alone_while_it_stops(self) -> None:
        self.list_hosts(5)
        self.dir_of = lambda host: self.folder / f"host-{host}" / "first"
        self.bring_up(5)
        first = self.id_of(0)
        for gone in [4], [1, 2, 3]:
            self.down(*gone)
            self.dir_of = lambda host: self.folder / f"host-{host}" / "second"
            status, output = self.up(4, "--give-up-after", "3s").finish()
            self.assertEqual(status, 1, output)
            self.assertIn("nothing was formatted", output)
            self.dir_of = lambda host: self.folder / f"host-{host}" / "first"
        self.down(0)
        self.dir_of = lambda host: self.folder / f"host-{host}" / "second"
        self.bring_up(5)
        self.assertNotEqual(self.id_of(4), first)

    def assert_kept_apart(self, command):
        """Of two jobs that start at once, one is quicker on hosts 0 to 2, and the other on 3 and 4."""
        self.list_hosts(5)

        def start(job, hosts):
            return [self.enterContext(Background(*command(job, host))) for host in hosts]

        first = start(1, range(3))
        for late in [3, 4], [1, 2]:
            for status, output in [host.finish() for host in start(2, late)]:
                self.assertEqual((status, "formatting a cluster for another" in output), (1, True), output)
        self.assert_fails(1, "choose another --port", *command(2, 0))
        for hosts in lambda: first + start(1, [3, 4]), lambda: start(2, range(5)):
            ends = [host.finish() for host in hosts()]
            self.assertEqual([status for status, _ in ends], [0] * 5, ends)

    def job(self, host, folder, *rest):
        place = "--host", f"{self.prefix}{host + 1}", "--dir", self.folder / folder, "--port", 7400
        return FDSM, "run", "-n", 2, *SMALL, "--give-up-after", "30s", *place, *rest

    def test_two_slurm_jobs_are_not_formatted_into_one_cluster(self) -> None:
        def command(job, host):
            slurm = f"SLURM_JOB_ID={job}", f"SLURM_JOB_NODELIST={self.prefix}[1-5]"
            return "env", *slurm, *self.job(host, f"{job}-{host}", "--slurm", "true")

        self.assert_kept_apart(command)

    def test_nor_are_two_commands(self) -> None:
        self.assert_kept_apart(
            lambda job, host: self.job(host, f"{job}-{host}", "--hosts", self.host_file, "true", job)
        )

    def test_nor_are_two_folders(self) -> None:
        self.assert_kept_apart(lambda job, host: self.job(host, f"c{job}", "--hosts", self.host_file, "true"))

    def test_the_last_founder_catches_up_instead_of_formatting(self) -> None:
        self.shared = True
        self.list_hosts(5)
        self.bring_up(5)
        self.assertEqual(from_outside(self.dir, "poke"), "written")
        run(FDSM, "cluster", "add", "--dir", self.dir, f"{self.prefix}[6-10]")
        self.assertEqual([up.finish()[0] for up in [self.up(host) for host in range(5, 10)]], [0] * 5)
        run(FDSM, "cluster", "retire", "--dir", self.dir, 1, 2, 3, 4)
        run(FDSM, "status", "--dir", self.dir, "--wait", 60)
        before = self.id_of(0)
        self.down(0, 1, 2, 3, 4)
        shutil.rmtree(self.dir / "node-0" / "data")
        ended = self.up(0, "--no-wait").finish()
        self.assertEqual(self.id_of(0), before, ended)
        run(FDSM, "status", "--dir", self.dir, "--wait", 60)

    def test_a_stopped_cluster_moves_to_some_of_its_own_hosts(self) -> None:
        self.shared = True
        self.list_hosts(5)
        hosts = [self.launch(host, 2) for host in range(5)]
        hosts[0].await_line("passed")
        for host in hosts:
            host.process.terminate()
        passed = max(steps("passed", "".join(host.finish()[1] for host in hosts)))
        self.host_file.write_text(f"{self.prefix}[1-2]\n")
        resumed = self.finish(*[self.launch(i, 2, "--continue", "--give-up-after", "30s") for i in range(2)])
        self.assertGreaterEqual(steps("begins", resumed)[0], passed)

    def test_an_empty_variable_is_as_good_as_none(self) -> None:
        self.list_hosts(1)
        work = self.folder / "work"
        work.mkdir()
        names = "FDSM_DIR FDSM_SPIN FDSM_VERBOSE SLURMD_NODENAME SLURM_STEP_NODELIST SLURM_STEP_NUM_TASKS PWD"
        slurm = f"SLURM_JOB_NODELIST={self.prefix}1", "SLURM_NTASKS=1"

        def job(home, settings):
            variables = *(f"{name}=" for name in names.split()), f"HOME={home}", f"XDG_CONFIG_HOME={settings}"
            shutil.rmtree(self.dir, ignore_errors=True)
            command = FDSM, "run", "--slurm", *SMALL, "--dir", self.dir, "--", "true"
            return attempt("env", *variables, *slurm, *command, cwd=work)

        for settings in "", "relative":
            self.assertIn("name the cluster key with --key", job("", settings)[1])
            self.assertEqual(job(self.folder, settings)[0], 0)
        self.assertTrue((self.folder / ".config/fdsm/key").exists())
        self.assertEqual(list(work.iterdir()), [])
        self.assertEqual(attempt("env", "FDSM_DIR=", "TMPDIR=", FDSM, "run", "-n", 1, *SMALL, "true")[0], 0)

    def test_an_empty_name_is_no_temporary_folder(self) -> None:
        status, output = attempt(FDSM, "run", "-n", 1, *SMALL, "--dir", "", "--", "true")
        self.assertNotEqual(status, 0, output)
        self.assertIn("name is empty", output)


if __name__ == "__main__":
    unittest.main()
