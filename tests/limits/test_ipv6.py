"""A job should run where the hosts have only IPv6, and each one's own name is also 127.0.1.1."""

from pathlib import Path

from known_issue import known_issue
from rig import LimitsTest, ip
from user import run

PROGRAM = r"""
int main(void) {
  fdsm_t* dsm;
  uint64_t step;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_restore(dsm, &step) && !fdsm_checkpoint(dsm, 1));
  return fdsm_detach(dsm);
}
"""


def with_own_names(host):
    script = 'hostname "n$0" && mount --bind "names-$0" /etc/hosts && exec "$@"'
    return "unshare", "--mount", "--uts", "sh", "-c", script, host


class Ipv6(LimitsTest):
    def test_hosts_named_as_debian_names_them(self):
        self.make_hosts(5)
        self.build(PROGRAM)
        Path("nsswitch.conf").write_text("hosts: files\n")
        run("mount", "--bind", "nsswitch.conf", "/etc/nsswitch.conf")
        self.addCleanup(run, "umount", "/etc/nsswitch.conf")
        Path("hosts").write_text("".join(f"n{host}\n" for host in self.hosts))
        names = "".join(f"fd47::{host + 1} n{host}\n" for host in self.hosts)
        for host in self.hosts:
            ip("address flush dev eth0", f"address add fd47::{host + 1}/64 dev eth0 nodad", host=host)
            Path(f"names-{host}").write_text(f"127.0.0.1 localhost\n127.0.1.1 n{host}\n{names}")
        self.launch("-n", 5, "--size", "16M", "--give-up-after", "25s", wrapper=with_own_names)
        self.expect(120, self.ended)
        self.assertTrue(Path("h0/node-0/log").exists(), self.said())
        with known_issue("ipv6-hosts-never-serve"):
            self.assertEqual(self.launchers[0].returncode, 0, self.said())
