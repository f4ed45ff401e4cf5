"""A cluster trusts no file that another user could have made, and a dump replaces none of its own."""

import os
import stat
import unittest

from user import FDSM, UserTest, attempt, cluster, own_subnet, run

OTHER = 65533
needs_root = unittest.skipUnless(os.geteuid() == 0, "only root can make another user's files")


class Strangers(UserTest):
    def setUp(self):
        super().setUp()
        self.dir = self.folder / "c"

    def assert_refused(self, words, *command):
        status, output = attempt(FDSM, *command, "--dir", self.dir)
        self.assertEqual((status, words in output), (1, True), output)

    @needs_root
    def test_root_takes_no_other_users_key(self):
        key, host = self.folder / "key", own_subnet() + "1"
        key.touch(0o600)
        key.write_text(os.urandom(32).hex())
        os.chown(key, OTHER, OTHER)
        (self.folder / "hosts").write_text(f"{host}:5")
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        where = "--hosts", self.folder / "hosts", "--host", host, "--key", key
        self.assert_refused("belongs to another user", "cluster", "up", "--size", "4M", *where)

    def test_nothing_is_writable_by_all_under_a_umask_of_zero(self):
        self.addCleanup(os.umask, os.umask(0))
        self.dir = self.folder / "new" / "c"
        look = 'until [ -e "$0"/c/rank-0.pid ]; do sleep 0.1; done; find "$0" -perm -o+w -not -type l; true'
        job = FDSM, "run", "-n", 1, "--size", "4M", "--dir", self.dir, "--", "sh", "-c"
        output = attempt(*job, f"({look}) 2>/dev/null | sed 's/^/open /'; echo looked", self.dir.parent)[1]
        self.assertEqual(("looked" in output, "open /" in output), (True, False), output)

    def test_a_description_that_all_may_change_is_refused(self):
        with cluster(self.dir, 5):
            self.dir.chmod(0o755)
            (self.dir / "cluster.toml").chmod(0o666)
            try:
                self.assert_refused("chmod go-w", "cluster", "up")
            finally:
                (self.dir / "cluster.toml").chmod(0o600)

    def test_a_dump_replaces_no_file_of_the_cluster(self):
        (self.folder / "link").symlink_to(self.dir / "node-1" / "data")
        with cluster(self.dir, 5):
            for name in "c/key", "c/node-0/../cluster.toml", "c/node-0/data/log", "link/log":
                file = self.folder / name
                before = file.stat()[stat.ST_INO]
                self.assert_refused("among the files of a cluster", "dump", "--format", "raw", file)
                self.assertEqual(file.stat()[stat.ST_INO], before)
            for _ in range(2):
                run(FDSM, "dump", "--dir", self.dir, self.dir / "block.fdsm")


if __name__ == "__main__":
    unittest.main()
