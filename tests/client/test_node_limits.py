"""Programs use up neither a node's descriptors nor its memory, and an attach always ends."""

import contextlib
import os
import re
import resource
import time
from pathlib import Path

import fdsm
from c_program import c_program
from user import FDSM, Background, UserTest, attempt, run, socket_of

THREADS = r"""
static void* load(void* address) { return (void*)(long)*(volatile char*)address; }
int main(int argc, char** argv) {
  fdsm_t* dsm;
  char* block;
  CHECK(argc == 4 && fdsm_attach(argv[1], &dsm) == FDSM_OK && fdsm_map(dsm, (void**)&block) == FDSM_OK);
  for (long index = 0; index < atol(argv[2]); ++index) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, load, block + index * 37 % atol(argv[2]) * atol(argv[3])) == 0);
    pthread_join(thread, NULL);
  }
  puts("idle");
  fflush(stdout);
  pause();
}
"""


class NodeLimits(UserTest):
    def start(self, *options, descriptors=1024):
        self.dir = self.folder / "cluster"
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        run("prlimit", f"--nofile={descriptors}", FDSM, "cluster", "up", "--dir", self.dir, "-n", "5",
            *options)

    def pid(self, node=0):
        return int((self.dir / f"node-{node}" / "pid").read_text())

    def files_of_node(self, pattern):
        found = []
        for link in Path(f"/proc/{self.pid()}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                found += [link] if re.search(pattern, os.readlink(link)) else []
        return found

    def leave_no_descriptor(self, hard_limit):
        free = set(range(hard_limit)) - {int(link.name) for link in self.files_of_node("")}
        resource.prlimit(self.pid(), resource.RLIMIT_NOFILE, (min(free), hard_limit))

    def read_a_word(self):
        with fdsm.attach(socket_of(self.dir)) as block:
            self.assertEqual(block.read(0, 8), bytes(8))

    def load_in_threads(self, count, stride):
        program = c_program(self.folder, THREADS, "-pthread")
        loader = self.enterContext(Background(program, socket_of(self.dir), str(count), str(stride)))
        loader.await_line("idle")

    def test_threads_that_have_ended_keep_few_descriptors(self):
        self.start("--size", "128M", "--tune", "prefetch=false", descriptors=256)
        self.load_in_threads(120, 1 << 20)
        self.assertLessEqual(len(self.files_of_node(rf"^/proc/(?!{self.pid()}/)\d+/task/")), 256 // 16)

    def test_a_node_with_no_descriptor_left_turns_a_program_away(self):
        self.start("--size", "16M")
        limits = resource.prlimit(self.pid(), resource.RLIMIT_NOFILE)
        for _ in range(200):
            with self.assertRaises(fdsm.Unavailable):
                while True:  # A peer's connection may have closed meanwhile.
                    self.leave_no_descriptor(limits[1])
                    self.read_a_word()
        resource.prlimit(self.pid(), resource.RLIMIT_NOFILE, limits)
        self.read_a_word()

    def test_the_table_of_pages_shrinks_as_they_leave(self):
        self.start("--size", "64G", "--memory", "1M", "--durability", "memory")
        self.load_in_threads(4096, 16 << 20)
        self.assertLess(self.files_of_node("fdsm-table")[0].stat().st_blocks * 512, 10 << 20)

    def test_an_attach_ends_if_no_node_can_read_the_job_record(self):
        self.start("--size", "16M")
        run(FDSM, "cluster", "down", "--dir", self.dir)
        for node in range(2):
            run(FDSM, "cluster", "up", "--dir", self.dir, "--node", str(node))
        while not socket_of(self.dir).exists():
            time.sleep(0.05)
        with self.assertRaisesRegex(fdsm.Unavailable, "job record.*fdsm status"):
            fdsm.attach(socket_of(self.dir))
        run(FDSM, "cluster", "up", "--dir", self.dir)
        self.read_a_word()
