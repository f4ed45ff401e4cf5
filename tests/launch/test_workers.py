"""A worker that has changed the block has ended well only if it says so, or its rank has ended it."""

import os
import signal
import sys

from jobs import await_death, rank_pid
from known_issue import known_issue
from test_wrappers import LINGERS, MODEL, OPENS, PIPE, Wrapped
from user import BUILD, Background, attempt

POOL = """
import fdsm, multiprocessing, sys
def attach():
    global block
    block = fdsm.attach()
def fill(index):
    block.array("cells", 8)[index] = 1
if __name__ == "__main__":
    with multiprocessing.get_context(sys.argv[1]).Pool(2, attach) as pool:
        pool.map(fill, range(8))
    print("sum", int(fdsm.attach().array("cells", 8).sum()))
"""
# The sender of a signal has gone by the time that this `child` can look.
STOPPED = """if (child := os.fork()) == 0: os.setsid(); cells[3] = 1; die(signal.SIGSTOP); time.sleep(600)
os.waitpid(child, os.WUNTRACED)"""
GOES_ON = "os.kill(child, signal.SIGCONT); os.waitpid(child, 0)"


class Workers(Wrapped):
    def test_they_may_exit_with_0_or_call_exec_and_their_parent_may_end_them(self):
        strike = "in_worker(lambda: os._exit(0)); in_worker(lambda: os.execlp('true', 'true'))\n"
        strike += "in_worker(lambda: ctypes.CDLL(None).execlp(b'test', b'test', b'x', None))\n"
        strike += "if (child := os.fork()) == 0: cells[3] = 1; time.sleep(600)\n"
        strike += "while not cells[3]: time.sleep(0.01)\n"
        strike += "os.kill(child, signal.SIGKILL); os.wait()"
        self.assert_ends(self.job(PIPE, strike), 0, "0 restarts")

    def test_one_that_is_killed_restarts_the_job(self):
        # Its parent leaves it unreaped, so that any kernel tells how it ended.
        strike = "if (child := os.fork()) == 0: cells[2] = 1; die()\n"
        strike += "os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)"
        self.assert_restarts(self.job('exec "$@"', strike))

    def test_so_does_one_that_its_parent_reaps_at_once_or_that_has_detached(self):
        detached = "fdsm.attach().put('cells', 1.0, (0, 2))"
        spawned = f"import fdsm, os; {detached}; os.kill(os.getpid(), 9)"
        for strike in (
            "in_worker(die)",
            "in_worker(lambda: die(signal.SIGTERM))",
            f"os.spawnl(os.P_WAIT, sys.executable, sys.executable, '-c', {spawned!r})",
            "os.environ['FDSM_WORKER'] = '1'\n"
            f"os.spawnl(os.P_WAIT, sys.executable, sys.executable, '-c', {spawned!r})",
        ):
            with self.subTest(strike):
                self.assert_restarts(self.job('exec "$@"', strike, ranks=1), 1)

    def test_one_that_has_changed_the_block_and_fails_ends_the_job(self):
        for wrapper in 'exec "$@"', PIPE:
            self.assert_ends(self.job(wrapper, "in_worker(lambda: os._exit(3))"), 3, "with status 3")
        for end, status in ("os._exit(3)", 3), ("os.kill(os.getpid(), 9)", 137):
            never_restores = f"{OPENS}; import os\nif os.fork() == 0: cells[0] = 1; {end}\nos.wait()"
            self.assert_fails(status, "of rank 0", *self.command(1, "--fresh"), sys.executable, "-c",
                              never_restores)

    def test_also_if_the_launcher_finds_a_bystander_dead_before_its_rank(self):
        os.mkfifo(self.folder / "fail"), os.mkfifo(self.folder / "end")
        strike = "print('ready', flush=True); open('fail').read(); in_worker(lambda: os._exit(3))"
        program = self.program('"$@"; test $FDSM_RANK = 0 || cat end; kill -9 $$', strike)
        with Background(*self.command(2), *program, cwd=self.folder) as job:
            job.await_line("ready")
            ranks = [rank_pid(self.dir, rank) for rank in (0, 1)]
            job.process.send_signal(signal.SIGSTOP)
            for word, rank in zip(("fail", "end"), ranks):
                (self.folder / word).write_text("")
                await_death(rank)
            job.process.send_signal(signal.SIGCONT)
            self.assert_ends(job.finish(), 3, "with status 3")

    def test_one_that_is_killed_between_two_programs_or_after_the_last_counts(self):
        helper = f"{OPENS}; cells[0, 2] = 1; open('go', 'w').close(); open('on').read(); import os; "
        helper = f'FDSM_WORKER=1 "$1" -c "{helper}os.kill(os.getpid(), 9)" & cat go'
        last = '"$1" -c "import fdsm; fdsm.attach().checkpoint(11)"'
        for wrapper in f'"$@"; {helper}; : >on; wait; {last}', f'"$@"; {helper}; : >on; wait':
            result = self.job(f"rm -f go on; mkfifo go on; {wrapper}", "pass", "--max-restarts", 0, ranks=1)
            self.assert_ends(result, 137, "of rank 0")

    def test_a_pool_may_end_those_that_attach_by_themselves(self):
        (self.folder / "pool.py").write_text(POOL)
        for method in "fork", "spawn":
            program = sys.executable, self.folder / "pool.py", method
            status, output = attempt(*self.command(1, "--fresh"), *program)
            self.assertEqual((status, "sum 8" in output), (0, True), output)

    def test_a_script_may_end_one_that_it_calls_so(self):
        helper = f"{OPENS}; block.array('log', 1)[0] = 1; {LINGERS}"
        wrapper = f'mkfifo go; "$@"; FDSM_WORKER=1 "$1" -c "{helper}" & cat go; kill $!; wait'
        self.assert_ends(self.job(wrapper, "pass", ranks=1), 0, "0 restarts")

    def test_a_parent_may_end_them_with_any_signal_and_as_a_group(self):
        strike = "signal.signal(signal.SIGHUP, signal.SIG_DFL)\n"
        strike += "for kill, how in (os.kill, 1), (os.kill, 10), (os.killpg, 9):\n"
        strike += "  cells[3] = 0\n"
        strike += "  if (child := os.fork()) == 0: os.setsid(); cells[3] = 1; time.sleep(600)\n"
        strike += "  while not cells[3]: time.sleep(0.01)\n"
        strike += "  kill(child, how); os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)"
        self.assert_ends(self.job('exec "$@"', strike), 0, "0 restarts")

    def test_also_through_a_pidfd_or_with_a_signal_that_they_pass_on_to_themselves(self):
        strike = "by_pidfd = lambda pid, how: signal.pidfd_send_signal(os.pidfd_open(pid), how)\n"
        strike += "signal.signal(1, lambda *_: (signal.signal(1, signal.SIG_DFL), signal.raise_signal(1)))\n"
        strike += "queued = lambda pid, how: ctypes.CDLL(None).sigqueue(pid, how, None)\n"
        strike += "for kill, how in (by_pidfd, 15), (queued, 15), (os.kill, 1):\n"
        strike += "  cells[3] = 0\n"
        strike += "  if (child := os.fork()) == 0: cells[3] = 1; [time.sleep(0.01) for _ in range(60000)]\n"
        strike += "  while not cells[3]: time.sleep(0.01)\n"
        strike += "  kill(child, how); os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)"
        self.assert_ends(self.job('exec "$@"', strike, ranks=1), 0, "0 restarts")

    def test_a_child_that_makes_the_collective_calls_is_no_worker(self):
        # An orphan closes the pipe before it has gone, and a wrapper that ended then would leave it running.
        for wrapper, parent, strike, status in (
            (PIPE, "os.wait()", "sys.exit(4)", 4),
            (PIPE + "; exec sleep 600", "os._exit(0)", "die()", 137),
        ):
            code = f"import fdsm, os\nfirst = fdsm.attach()\nif os.fork(): {parent}\nelse: exec({MODEL!r})"
            program = "sh", "-c", wrapper, "sh", sys.executable, "-c", code, strike
            (self.folder / "struck").unlink(missing_ok=True)
            result = attempt(*self.command(1, "--fresh", "--max-restarts", 0), *program, cwd=self.folder)
            self.assert_ends(result, status, "of rank 0")

    def test_one_that_has_only_loaded_may_die(self):
        strike = "if (child := os.fork()) == 0: cells.sum(); die()\n"
        strike += "os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)"
        self.assert_ends(self.job('exec "$@"', strike), 0, "0 restarts")

    def test_a_program_may_end_a_helper_that_it_has_spawned(self):
        helper = f"{OPENS}; cells[0, 3] = 1; time.sleep(600)"
        strike = f"import subprocess; child = subprocess.Popen([sys.executable, '-c', {helper!r}])\n"
        strike += "while not cells[3]: time.sleep(0.01)\n"
        strike += "child.terminate(); child.wait()"
        self.assert_ends(self.job(PIPE, strike, ranks=1), 0, "0 restarts")

    def outlives(self, how, spawned):
        """Starts a `child` that changes the block and ignores the signal, and sends it that."""
        work = f"import signal; signal.signal({how}, signal.SIG_IGN); cells[3] = 1\n"
        work += "while not cells[4]: time.sleep(0.01)\n"
        work += "signal.raise_signal(signal.SIGKILL)"
        if spawned:
            work = f"{OPENS}; cells = cells[0]; {work}"
            strike = f"child = os.spawnl(os.P_NOWAIT, sys.executable, sys.executable, '-c', {work!r})\n"
        else:
            strike = f"if (child := os.fork()) == 0: exec({work!r})\n"
        return strike + f"while not cells[3]: time.sleep(0.01)\nos.kill(child, {how})\n"

    def test_a_signal_that_one_outlives_does_not_excuse_its_death(self):
        for how, spawned in (2, False), (15, False), (2, True):
            strike = self.outlives(how, spawned)
            strike += "cells[4] = 1; os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)"
            self.assert_restarts(self.job('exec "$@"', strike, ranks=1), 1)

    def test_nor_does_one_that_it_has_handled(self):
        handles = self.outlives(15, False).replace("signal.SIG_IGN", "lambda *_: cells.put(4, 1)")
        as_group = handles.replace("import signal;", "os.setsid();").replace("os.kill(", "os.killpg(")
        for strike in handles, as_group:
            self.assert_restarts(self.job('exec "$@"', strike + "os.wait()", ranks=1), 1)

    def test_a_parent_may_end_them_with_a_command(self):
        ways = (
            "os.system(f'kill {child}')",
            "os.system(f'pkill -s {child}')",
            "__import__('subprocess').run(['kill', str(child)], start_new_session=True)",
            "os.waitpid(os.posix_spawnp('kill', ['kill', str(child)], os.environ), 0)",
            "os.spawnlp(os.P_WAIT, 'kill', 'kill', str(child))",
        )
        strike = "".join(f"{STOPPED}\n{way}; {GOES_ON}\n" for way in ways)
        self.assert_ends(self.job('exec "$@"', strike, ranks=1), 0, "0 restarts")

    def test_a_shell_command_beside_one_runs_as_it_does_alone(self):
        lines = "exit 3", "kill -INT $PPID", "kill -INT $$", "exec grep ^Sig[BI] /proc/self/status > masks"
        outcome = f"[os.system(line) for line in {lines}], open('masks').read()"
        strike = f"signal.signal(2, lambda *_: print('heard')); alone = {outcome}\n{STOPPED}\n"
        strike += f"assert alone == ({outcome}); die(2); os.kill(child, 9); os.wait()"
        status, output = self.job('exec "$@"', strike, ranks=1)
        self.assertEqual((status, output.count("heard")), (0, 1), output)

    def test_also_with_one_that_a_command_starts(self):
        strike = f"{STOPPED}\nos.system('echo %d | xargs kill' % child); {GOES_ON}"
        status, output = self.job('exec "$@"', strike, ranks=1)
        self.assertEqual(status, 0, output)
        with known_issue("kill-command-fails-job"):
            self.assertIn("0 restarts", output)

    def test_a_signal_that_one_ignores_excuses_no_other_senders(self):
        strike = f"signal.signal(2, signal.SIG_IGN)\n{STOPPED}\n"
        strike += "os.kill(child, 2); import subprocess as s\n"
        strike += "s.Popen('while kill -0 %d; do sleep 0.1; done' % child, shell=True)\n"
        strike += "stranger = 'import os; os.wait() if os.fork() else (os.setsid(), os.kill(%d, 15))'"
        strike += " % child\n"
        strike += f"os.spawnl(os.P_WAIT, sys.executable, sys.executable, '-c', stranger); {GOES_ON}"
        self.assert_restarts(self.job('exec "$@"', strike, ranks=1), 1)

    def test_nor_its_failure(self):
        strike = self.outlives(2, False).replace("signal.raise_signal(signal.SIGKILL)", "os._exit(3)")
        self.assert_ends(self.job('exec "$@"', strike + "cells[4] = 1; os.wait()", ranks=1), 3, "status 3")

    def test_but_it_may_then_be_killed_or_left_behind(self):
        for end in "os.kill(child, 9); os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)", "":
            for spawned in False, True:
                result = self.job('exec "$@"', self.outlives(15, spawned) + end, ranks=1)
                self.assert_ends(result, 0, "0 restarts")


class OnAnOlderKernel(Workers):
    def command(self, *arguments):
        return [BUILD / "bin" / "test-silent-kernel", *super().command(*arguments)]
