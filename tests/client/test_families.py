"""No member of a family confirms its lost stores, however and whenever that member has come to its node."""

import mmap
import os
import select
import subprocess
import unittest
from pathlib import Path
from subprocess import PIPE

import fdsm
from c_program import c_program
from test_detach import restart, restore
from user import UserTest, cluster, socket_of

STORIES = r"""
#include <spawn.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

static fdsm_t* dsm;
static enum { nothing, dies_at_send, slow_to_connect, slow_to_join } trouble;
static volatile enum { running, held_up, parent_told }* stage;

static void hold_up(void) {
  if (*stage == running) *stage = held_up;
  while (*stage != parent_told) usleep(1000);
}

// Steps of the library's attach, at which a story holds a process up or ends it.
int connect(int file, const struct sockaddr* address, socklen_t size) {
  if (trouble == slow_to_connect) hold_up();
  return syscall(SYS_connect, file, address, size);
}
ssize_t sendmsg(int file, const struct msghdr* message, int flags) {
  if (trouble == dies_at_send) _exit(7);
  return syscall(SYS_sendmsg, file, message, flags);
}
char* getenv(const char* name) {
  if (trouble == slow_to_join && strcmp(name, "FDSM_RANKS") == 0) hold_up();
  return secure_getenv(name);
}

static void attach(void) { CHECK(fdsm_attach(NULL, &dsm) == FDSM_OK); }
static void store(void) {
  long* block;
  attach();
  CHECK(fdsm_map(dsm, (void**)&block) == FDSM_OK);
  block[0] = 42;
}
static void await_fault(void) { puts("stored"), getchar(); }
static void sync_anew(void) { attach(), puts(fdsm_sync(dsm) == FDSM_FENCED ? "fenced" : "not-fenced"); }
static int status_of_child(void) {
  int status = 0;
  CHECK(wait(&status) > 0);
  return status;
}
#define IN_CHILD(...) (fork() == 0 ? (__VA_ARGS__, _exit(0), 0) : status_of_child())

int main(int count, char** words) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  char* const self = words[0];
  const char* const story = words[1];
  if (strcmp(story, "worker") == 0) return fdsm_serve_parent(getppid()), store(), 0;
  attach();
  if (strcmp(story, "exec") == 0) execv(self, (words[1] = self, words + 1));
  if (strcmp(story, "child-execs") == 0) {
    CHECK(IN_CHILD(attach(), execl(self, self, "worker", NULL)) == 0);
    await_fault();
  } else if (strcmp(story, "spawns") == 0) {
    pid_t worker;
    CHECK(posix_spawn(&worker, self, NULL, NULL, (char*[]){self, "worker", NULL}, environ) == 0);
    CHECK(status_of_child() == 0);
    await_fault();
  } else if (strcmp(story, "helpers") == 0) {
    CHECK(IN_CHILD(store()) == 0);
    await_fault();
    CHECK(WEXITSTATUS(IN_CHILD(trouble = dies_at_send, attach())) == 7);
    CHECK(IN_CHILD(closefrom(3), sync_anew()) == 0);
  } else {
    stage = mmap(NULL, sizeof *stage, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (strcmp(story, "slow-attach") == 0) {
      CHECK(IN_CHILD(store()) == 0);
      await_fault();
      if (fork() == 0) trouble = slow_to_join, attach(), sync_anew(), _exit(0);
    } else if (fork() == 0) {
      store(), await_fault(), trouble = slow_to_connect;
      if (fork() == 0) puts("came-out-of-fork");
      _exit(0);
    }
    while (*stage != held_up) usleep(1000);
    sync_anew(), sync_anew();
    return *stage = parent_told, 0;
  }
  sync_anew();
}
"""

# The processes of a tree fork, attach, map, store, confirm and call exec as their seeds say. One of them asks
# for a fault that loses its store. A process that is told of that leaves, so no later call may confirm.
TREES = r"""
#include <fcntl.h>
#include <spawn.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>

enum { calm, hushed, asked, struck };
static struct { _Atomic long phase, wrong, confirming, steps_left; }* board;
static fdsm_t* dsm;
static long* block;
static int answers, has_closed, failures;
static unsigned seed;
static char* self;

#define NOTE(text, ...) dprintf(2, "%d in phase %ld " text "\n", getpid(), board->phase, __VA_ARGS__)

static int draw(int below) { return rand_r(&seed) % below; }

/// Returns whether the store is lost by now. Nothing confirms between that store and its fault.
static int begin_confirming(void) {
  for (;; usleep(1000)) {
    ++board->confirming;
    const long phase = board->phase;
    if (phase == calm || phase == struck) return phase == struck;
    --board->confirming;
  }
}
static void end_confirming(int is_lost, int code) {
  --board->confirming;
  NOTE("has %d", code);
  if (is_lost && code == FDSM_OK) ++board->wrong;
  if (code == FDSM_FENCED) _exit(0);
}
#define CONFIRM(call) do { const int is_lost = begin_confirming(); end_confirming(is_lost, call); } while (0)

static void attach(void) {
  for (int code; dsm == NULL && (code = fdsm_attach(NULL, &dsm)) != FDSM_OK; usleep(10000)) {
    if (code != FDSM_UNAVAILABLE) NOTE("cannot attach: %s", fdsm_last_error());
    if (code == FDSM_FENCED || ++failures == 3000) _exit(0);
  }
  answers = 1;
}

static void store(int word) {
  if (block == NULL && (attach(), fdsm_map(dsm, (void**)&block)) == FDSM_FENCED) _exit(0);
  if (block != NULL) block[512 * word] = 42, answers = 1;
}

static void lose_a_store(void) {
  long phase = calm;
  store(1);
  if (block == NULL || !__atomic_compare_exchange_n((long*)&board->phase, &phase, hushed, 0, 5, 5)) return;
  while (board->confirming != 0) usleep(1000);
  store(0);
  for (board->phase = asked; board->phase == asked;) usleep(1000);
}

static void go_on_after_exec(void) {
  char number[16];
  sprintf(number, "%d", draw(1 << 30));
  execl(self, self, begin_confirming() ? "lost" : "kept", number, NULL);
}

static void spawn_worker(void) {
  pid_t worker;
  CHECK(posix_spawn(&worker, self, NULL, NULL, (char*[]){self, "worker", "0", NULL}, environ) == 0);
  waitpid(worker, NULL, 0);
}

static void take_step(void) {
  const int kind = draw(20);
  NOTE("draws %d", kind);
  if (kind < 4) return store(1 + draw(8));
  if (kind < 6) return board->steps_left < 60 ? lose_a_store() : attach();
  if (kind < 11 && (dsm != NULL || block != NULL)) {
    const unsigned childs = draw(1 << 30);
    if (fork() != 0) return;
    seed = childs, dsm = NULL, answers = 0;
    if (draw(4) == 0) closefrom(3), has_closed = 1;
    NOTE("is a child of %d; closed: %d", getppid(), has_closed);
    return;
  }
  if (kind < 14 && answers && !has_closed) return go_on_after_exec();
  attach();
  if (kind == 14) CONFIRM(fdsm_sync(dsm));
  if (kind == 15) CONFIRM(fdsm_fetch_add(dsm, 1 << 20, 1, NULL));
  if (kind == 16 && !has_closed && board->phase == calm) spawn_worker();
  if (kind == 17) {
    CONFIRM(fdsm_detach(dsm));
    dsm = NULL, block = NULL;
  }
}

int main(int count, char** words) {
  const int file = open("board", O_RDWR);
  board = mmap(NULL, sizeof *board, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  self = words[0], seed = atoi(words[2]);
  if (strcmp(words[1], "worker") == 0) return fdsm_serve_parent(getppid()), store(1), 0;
  if (strcmp(words[1], "first") != 0) end_confirming(strcmp(words[1], "lost") == 0, FDSM_OK);
  for (attach(); --board->steps_left > 0; usleep(draw(3000))) take_step();
  while (board->phase == hushed || board->phase == asked) usleep(1000);
  dsm = NULL, attach();
  CONFIRM(fdsm_sync(dsm));
  _exit(0);
}
"""
CALM, HUSHED, ASKED, STRUCK = range(4)


def on_first_node(nodes: Path) -> dict[str, str]:
    return {**os.environ, "FDSM_SOCKET": str(socket_of(nodes))}


class Stories(UserTest):
    def answers(self, story: str, fault=restart) -> list[str]:
        command = c_program(self.folder, STORIES), *story.split()
        with cluster(self.folder / "cluster", nodes=5) as nodes:
            with fdsm.attach(socket_of(nodes, 1)) as other:
                other.checkpoint(1)
            env = on_first_node(nodes)
            with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, text=True, env=env) as program:
                self.assertEqual(program.stdout.readline(), "stored\n")
                fault(nodes)
                return program.communicate("\n")[0].split()

    def test_after_an_exec_a_process_answers_for_a_child_that_calls_exec(self):
        self.assertEqual(self.answers("exec child-execs"), ["fenced"])

    def test_and_for_a_worker_that_it_spawns(self):
        self.assertEqual(self.answers("exec spawns"), ["fenced"])

    def test_a_helper_with_no_descriptors_is_the_first_that_a_new_node_hears_from(self):
        self.assertEqual(self.answers("helpers"), ["fenced", "fenced"])

    def test_a_child_that_is_inside_fork_when_its_family_is_fenced_is_ended(self):
        self.assertEqual(self.answers("slow-fork", restore), ["fenced", "not-fenced"])

    def test_one_that_is_inside_its_attach_has_not_been_told(self):
        self.assertEqual(self.answers("slow-attach", restore), ["fenced", "not-fenced", "fenced"])


class Drawn(UserTest):
    def grow(self, program: Path, nodes: Path, seed: int) -> tuple[bool, int]:
        """Returns whether the tree has lost a store, and how many calls have confirmed it."""
        (self.folder / "board").write_bytes(bytes(32))
        with open(self.folder / "board", "r+b") as file:
            board = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        board[3] = 90
        with fdsm.attach(socket_of(nodes, 1)) as other:
            other.write(0, bytes(8))
            other.checkpoint(seed)
        lost = False
        command, env = (program, "first", str(seed)), on_first_node(nodes)
        trace = self.enterContext(open(self.folder / f"trace-{seed}", "a"))
        with subprocess.Popen(command, stdout=PIPE, stderr=trace, cwd=self.folder, env=env) as tree:
            while not select.select([tree.stdout], [], [], 0.001)[0]:
                if board[0] == ASKED:
                    (restore if seed % 4 else restart)(nodes)
                    with fdsm.attach(socket_of(nodes, 1)) as other:
                        lost = bytes(other.read(0, 8)) == bytes(8)
                    board[0] = STRUCK
            self.assertEqual(tree.stdout.read(), b"")
        return lost, board[1]

    def test_no_call_confirms_a_lost_store(self):
        first, count = map(int, os.environ.get("FDSM_TEST_TREES", "25 16").split())
        program = c_program(self.folder, TREES)
        with cluster(self.folder / "cluster", nodes=5) as nodes:
            trees = {seed: self.grow(program, nodes, seed) for seed in range(first, first + count)}
        losses = {seed: wrong for seed, (lost, wrong) in trees.items() if lost}
        print(f"{len(losses)} of {count} trees have lost a store")
        self.assertTrue(losses)
        for seed, wrong in losses.items():
            trace = (self.folder / f"trace-{seed}").read_text()
            self.assertEqual(wrong, 0, f"FDSM_TEST_TREES='{seed} 1' draws this tree again:\n{trace}")


if __name__ == "__main__":
    unittest.main()
