"""A rank has ended well only if its processes have, whatever the status of the script around them."""

import os
import sys
import unittest

from jobs import HostsTest, steps
from user import FDSM, Background, attempt, cluster

# Once, in the middle of step 5, its last rank runs its first argument. A half-done step fails its check.
MODEL = """
import ctypes, fdsm, os, signal, sys, time
block = fdsm.attach()
step = block.restore()
cells = block.array("cells", (block.ranks, 512))[block.rank]
def die(how=signal.SIGKILL):
    os.kill(os.getpid(), how)
def in_worker(work):
    if os.fork() == 0:
        cells[2] = 1
        work()
    os.wait()
os.write(1, b"begins at step %d" % step + os.linesep.encode())
while step < 10:
    cells[0] += 1
    if step == 5 and block.rank == block.ranks - 1 and not os.path.exists("struck"):
        open("struck", "w").close()
        exec(sys.argv[1])
    cells[1] += 1
    block.checkpoint(step := step + 1)
assert cells[0] == cells[1] == 10
print("whole", flush=True)
"""

OPENS = "import fdsm, time; block = fdsm.attach(); cells = block.array('cells', (1, 512))"
LINGERS = "open('go', 'w').close(); time.sleep(600)"

PIPE = '"$@" | cat'
WRAPPERS = {
    "a pipe": PIPE,
    "no status": '"$@" || true',
    "another status": '"$@" || exit 3',
    "the background": '"$@" & wait',
    "a driver": '"$1" -c "import subprocess, sys; subprocess.run(sys.argv[1:])" "$@"',
    "one that goes on": '"$@" || exec sleep 600',
}


class Wrapped(HostsTest):
    def program(self, wrapper, strike):
        (self.folder / "struck").unlink(missing_ok=True)
        return "sh", "-c", wrapper, "sh", sys.executable, "-c", MODEL, strike

    def job(self, wrapper, strike, *options, ranks=2):
        command = *self.command(ranks, "--fresh", *options), *self.program(wrapper, strike)
        return attempt(*command, cwd=self.folder)

    def assert_restarts(self, result, ranks=2):
        status, output = result
        self.assertEqual((status, output.count("whole")), (0, ranks), output)
        self.assertIn(5, steps("begins", output), output)

    def assert_ends(self, result, expected, words):
        status, output = result
        self.assertEqual((status, set(steps("begins", output))), (expected, {0}), output)
        self.assertIn(words, output)


class Wrappers(Wrapped):
    def test_a_program_that_is_killed_is_restarted(self):
        for name, wrapper in WRAPPERS.items():
            with self.subTest(name):
                self.assert_restarts(self.job(wrapper, "die()", ranks=1), 1)
        self.assert_restarts(self.job(PIPE, "die(signal.SIGTERM)"))
        self.assert_restarts(self.job(WRAPPERS["one that goes on"], "die()"))

    def test_one_that_fails_ends_the_job_with_its_status(self):
        for strike, status in ("sys.exit(4)", 4), ("os._exit(5)", 5), ("1 / 0", 1):
            with self.subTest(strike):
                self.assert_ends(self.job(PIPE, strike), status, f"of rank 1 exited with status {status}")

    def test_so_it_does_after_it_has_detached_or_with_a_lock(self):
        self.assert_ends(self.job(PIPE, "del cells; block.close(); sys.exit(4)"), 4, "status 4")
        for wrapper in PIPE, WRAPPERS["one that goes on"]:
            self.assert_ends(self.job(wrapper, "with block.lock(1): os._exit(4)"), 4, "status 4")

    def test_and_if_the_library_ends_it(self):
        self.assert_ends(self.job(PIPE, "block.barrier()"), 1, "ending the job")

    def test_a_crash_is_no_success(self):
        for strike in "os.abort()", "ctypes.string_at(0)":
            # An older kernel may not tell a crash from a kill.
            status, output = self.job("ulimit -c 0; " + PIPE, strike, "--max-restarts", 0)
            self.assertGreater(status, 128, output)
            self.assertIn("of rank 1", output)

    def test_no_checkpoint_follows_a_failure(self):
        wrapper = '"$@" || "$1" -c "import fdsm; fdsm.attach().checkpoint(6)"'
        self.assert_ends(self.job(wrapper, "sys.exit(4)"), 4, "status 4")
        command = *self.command(2, "--resume"), sys.executable, "-c", MODEL, ""
        status, output = attempt(*command, cwd=self.folder)
        self.assertEqual((status, steps("begins", output)), (0, [5, 5]), output)

    def test_a_program_that_is_lost_before_it_attaches_again_is_restarted(self):
        wrapper = 'if test -e struck && ! test -e skipped; then touch skipped; else "$@" | cat; fi'
        result = self.job(wrapper, "die()", ranks=1)
        self.assert_restarts(result, 1)
        self.assertIn("rank 0 exited without attaching", result[1])

    def test_one_that_is_not_found_does_not_finish_an_unfinished_job(self):
        saves = f"{OPENS}; cells[0] = 1; block.checkpoint(1); exit(4)"
        for program, words in (
            (self.program(PIPE, "sys.exit(4)"), "exited without attaching"),
            ((sys.executable, "-c", saves), "never called fdsm_restore"),
        ):
            self.assertEqual(attempt(*self.command(1, "--fresh"), *program, cwd=self.folder)[0], 4)
            mistyped = *self.command(1, "--resume"), "sh", "-c", PIPE, "sh", "./no-such-model"
            self.assert_fails(1, words, *mistyped)

    def test_nor_does_it_finish_a_new_one(self):
        model = self.folder / "model"
        model.write_text(f"#!{sys.executable}\n{MODEL}")
        script = "sh", "-c", "./model pass | cat"
        for options in (), ["--continue"]:
            status, output = attempt(*self.command(2, *options), *script, cwd=self.folder)
            self.assertEqual((status, "without attaching" in output), (1, True), output)
        # A job is its scripts too, so the one that starts the model stays as it was.
        model.chmod(0o700)
        status, output = attempt(*self.command(2, "--continue"), *script, cwd=self.folder)
        self.assertEqual((status, output.count("whole")), (0, 2), output)

    def test_nor_if_only_one_rank_lacks_it(self):
        program = sys.executable, "-c", f"{OPENS}; cells[0] = 1"
        script = "sh", "-c", '(test $FDSM_RANK = 0 && exec "$@"; ./missing) | cat', "sh", *program
        self.assert_fails(1, "rank 1 is a script", *self.command(2), *script)
        self.assert_fails(1, "has no checkpoint to go back to", *self.command(2, "--continue"), *script)

    def test_without_continue_it_fails_too_unless_nothing_can_have_hidden_a_status(self):
        driver = sys.executable, "-c", "import os; os.system('./missing')"
        for program in ("sh", "-c", "./missing | cat"), ("sh", "-c", "missing; true"), driver:
            self.assert_fails(1, "without attaching", *self.command(1, "--fresh"), *program)
        status, output = attempt(*self.command(1, "--fresh"), "true")
        self.assertEqual((status, "does not record this job as done" in output), (0, True), output)

    def test_a_driver_that_starts_no_process_fails_too(self):
        driver = "import os; os.path.exists('missing') and os.system('./missing')"
        status, output = attempt(*self.command(1), sys.executable, "-c", driver)
        self.assertNotEqual(status, 0, output)

    def test_one_that_dies_before_it_first_attaches_is_no_success(self):
        for end, status in ("os.kill(os.getpid(), 9)", 137), ("exit(4)", 4), ("os._exit(0)", 1), ("pass", 1):
            program = sys.executable, "-c", f"import fdsm, os; {end}"
            result = attempt(*self.command(1, "--fresh"), "sh", "-c", PIPE, "sh", *program)
            self.assertEqual(result[0], status, result[1])

    def test_a_helper_that_never_attaches_may_fail_beside_a_program_that_does(self):
        helper = '"$1" -c "import fdsm; exit(1)"'
        self.assert_ends(self.job(f'{helper}; "$@"; {helper}; true', "pass"), 0, "0 restarts")

    def test_one_that_is_left_running_is_no_success(self):
        wrapper = 'mkfifo go; "$@" & cat go'
        result = self.job(wrapper, "open('go', 'w').close(); time.sleep(600)", "--max-restarts", 0, ranks=1)
        self.assert_ends(result, 1, "exited while its process")

    def test_a_program_need_not_detach(self):
        again = "os.execl(sys.executable, sys.executable, '-c', 'import fdsm; fdsm.attach()')"
        for end in "os._exit(0)", "ctypes.CDLL(None).exit(0)", again:
            program = sys.executable, "-c", f"import ctypes, fdsm, os, sys; block = fdsm.attach(); {end}"
            status, output = attempt(*self.command(2, "--fresh"), "sh", "-c", PIPE, "sh", *program)
            self.assertEqual(status, 0, output)

    def test_one_that_vanishes_must_unless_it_is_the_launchers_child(self):
        code = "import fdsm, os; block = fdsm.attach(); os.execlp('true', 'true')"
        self.assertEqual(attempt(*self.command(1), sys.executable, "-c", code)[0], 0)
        wrapped = *self.command(1, "--fresh"), "sh", "-c", PIPE, "sh", sys.executable, "-c", code
        self.assert_fails(137, "went without exiting or detaching", *wrapped)


class Onlookers(Wrapped):
    """Processes that neither change the block nor make a collective call."""

    def test_a_script_may_end_one_or_leave_it_behind(self):
        viewer = f'mkfifo go on; (cat on; exec "$1" -c "{OPENS}; cells.sum(); {LINGERS}") &'
        meet = "open('on', 'w').close(); open('go').read()"
        for end in "kill $!; wait", "kill -9 $!; wait", "true":
            with self.subTest(end):
                result = self.job(f'rm -f go on; {viewer} "$@"; {end}', meet, ranks=1)
                self.assert_ends(result, 0, "0 restarts")

    def test_one_may_fail_before_the_program_has_ended(self):
        probe = '"$1" -c "import fdsm; exit(not fdsm.attach().arrays())"'
        self.assert_ends(self.job(f'{probe} || "$@"', "pass", ranks=1), 0, "0 restarts")
        strike = f"os.spawnl(os.P_WAIT, sys.executable, sys.executable, '-c', {OPENS + '; exit(3)'!r})"
        self.assert_ends(self.job('exec "$@"', strike, ranks=1), 0, "0 restarts")

    def test_a_program_that_fails_before_it_works_is_not_taken_for_one(self):
        python = '"$1" -c "import fdsm; block = fdsm.attach(); {}"'.format
        for wrapper in (
            f"{python('block.barrier()')}; {python('exit(4)')}; true",
            f"{python('exit(4)')}; {python('block.arrays()')}",
        ):
            self.assertEqual(self.job(wrapper, "", ranks=1)[0], 4, wrapper)

    def test_nor_is_one_that_has_changed_a_page_that_its_node_could_write(self):
        for change in "cells[0, 3] += 1", "fdsm.attach().write(block.arrays()['cells'].offset + 24, b'1')":
            helper = f"{OPENS}; cells.sum(); {change}; exit(4)"
            strike = f"os.spawnl(os.P_WAIT, sys.executable, sys.executable, '-c', {helper!r})"
            self.assert_ends(self.job('exec "$@"', strike, ranks=1), 4, "status 4")


class Elsewhere(Wrapped):
    def on_hosts(self, wrapper, strike):
        program = self.program(wrapper, strike)
        commands = ([FDSM, "run", "-n", 2, "--fresh", *self.where(host), "--", *program] for host in range(5))
        return [self.enterContext(Background(*command, cwd=self.folder)) for command in commands]

    def test_on_several_hosts_a_kill_restarts_the_job_and_a_failure_ends_it(self):
        self.list_hosts(5)
        for strike, expected, whole in ("die()", 0, 2), ("sys.exit(4)", 4, 0):
            statuses, outputs = zip(*[host.finish() for host in self.on_hosts(PIPE, strike)])
            self.assertEqual((statuses, "".join(outputs).count("whole")), ((expected,) * 5, whole), outputs)

    def test_a_rank_that_fails_because_it_sees_another_host_die_is_restarted(self):
        self.list_hosts(5)
        os.mkfifo(self.folder / "line")
        # Rank 1 holds the line open. Rank 0 fails when that breaks, long before any lease runs out.
        watch = "import os; os.path.exists('broke') or (open('line').read(), open('broke', 'w'), os._exit(3))"
        wrapper = f'test $FDSM_RANK = 1 && exec "$@"; "$@" & "$1" -c "{watch}" && wait'
        connect = "line = open('line', 'w'); print('connected', flush=True); time.sleep(600)"
        hosts = self.on_hosts(wrapper, connect)
        hosts[1].await_line("connected")
        hosts.pop(1).process.kill()
        statuses, outputs = zip(*[host.finish() for host in hosts])
        self.assertEqual((statuses, "".join(outputs).count("whole")), ((0,) * 4, 2), outputs)

    def test_under_join_both_end_the_job(self):
        self.enterContext(cluster(self.dir, 5))
        goes_on = WRAPPERS["one that goes on"]
        for wrapper, strike in (PIPE, "die()"), (PIPE, "sys.exit(4)"), (goes_on, "die()"):
            command = FDSM, "join", "--dir", self.dir, "--fresh", "--", *self.program(wrapper, strike)
            place = {"SLURM_PROCID": "0", "SLURM_STEP_NUM_TASKS": "1"}
            result = attempt(*command, cwd=self.folder, env=os.environ | place)
            self.assert_ends(result, 137 if strike == "die()" else 4, "of rank 0")
        missing = FDSM, "join", "--dir", self.dir, "--fresh", "--", "sh", "-c", "./missing | cat"
        for command in missing, [word for word in missing if word != "--fresh"]:
            status, output = attempt(*command, env=os.environ | place)
            self.assertEqual((status, "without attaching" in output), (1, True), output)


if __name__ == "__main__":
    unittest.main()
