"""Launchers that get SIGTERM should save a job's stores before they exit, even over slow links."""

from pathlib import Path

from known_issue import known_issue
from rig import LimitsTest

# It stores to 195 MB, which is less than a node may leave unsaved.
PROGRAM = r"""
int main(void) {
  fdsm_t* dsm;
  uint64_t *word, words = 50000 * 512, lost = 0;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&word));
  if (access("check", F_OK)) {
    for (uint64_t at = 0; at < words; at++) word[at] = noise(1, at);
    note("filled", 0);
    for (;;) pause();
  }
  for (uint64_t at = 511; at < words; at += 512) lost += word[at] != noise(1, at);
  note("lost", lost);
  return fdsm_detach(dsm);
}
"""


class Sigterm(LimitsTest):
    def test_job_that_does_not_restore(self):
        self.make_hosts(5)
        self.build(PROGRAM)
        for host in self.hosts:
            self.limit_link(host, 100)
        self.launch("-n", 1, "--size", "1G")
        self.expect(120, lambda: self.events("filled"))
        for launcher in self.launchers.values():
            launcher.terminate()
        self.expect(130, self.ended)
        for host in self.hosts:
            self.limit_link(host, 10000)
        Path("check").touch()
        self.launch("-n", 1, "--size", "1G", "--resume")
        self.expect(120, lambda: self.events("lost"))
        [(_, lost)] = self.events("lost")
        with known_issue("sigterm-outruns-saves"):
            self.assertEqual(lost, 0, "pages lost their stores")
