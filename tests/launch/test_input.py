"""Rank 0 gets the same input in every attempt, or the job fails. Its output is written, or the job fails."""

import contextlib
import itertools
import os
import shlex
import shutil
import signal
import sys
import unittest

from jobs import STEPPER, HostsTest, await_end_of_start, eventually, node_pid, rank_pid
from known_issue import known_issue
from user import FDSM, Argument, Background, cluster, run

# Rank 0 reads its input, and then all ranks step.
READER = 'test $FDSM_RANK != 0 || echo "input $(cksum)"; exec "$0" "$1"'
DEAF = 'exec "$0" "$1"'
WAIT = "until test ! -e slow; do sleep 0.02; done"
AS_USER = "setpriv --bounding-set=-dac_override,-dac_read_search" * (os.geteuid() == 0)
# What zsh makes of <(...), which follows.
AS_ZSH = "exec @ /proc/self/fd/11 11< "


class Streams(HostsTest):
    def fed(self, feed, *command):
        """`feed` is a line of the shell, with @ for the command."""
        line = feed.replace("@", shlex.join(map(str, command)))
        return self.enterContext(Background("bash", "-c", line, cwd=self.folder))

    def sum_of(self, count):
        return "input " + run("sh", "-c", f"seq {count} | cksum")

    def test_a_restarted_rank_reads_a_file_or_a_pipe_from_its_start(self) -> None:
        for feed in "seq 50000 >in; exec @ <in", "exec @ < <(seq 50000)", "exec @ < <(sleep 1; seq 50000)":
            job = self.fed(feed, *self.command(2, "--fresh"), "sh", "-c", READER, STEPPER, self.stop_file)
            job.await_line("passed")
            os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
            self.await_restart(job)
            self.assertEqual(self.finish(job).count(self.sum_of(50000)), 2)

    def test_a_rank_that_enlarges_its_pipe_gets_each_byte_once(self) -> None:
        code = "import fcntl, os, time; fcntl.fcntl(0, fcntl.F_SETPIPE_SZ, 1 << 20); time.sleep(0.5)\n"
        program = sys.executable, "-c", code + "os.execlp('cksum', 'cksum')"
        job = self.fed("seq 50000 | @", *self.command(1, "-q"), *program)
        self.assertEqual(job.finish(), (0, run("sh", "-c", "seq 50000 | cksum")))

    def test_a_long_input_comes_in_large_pieces(self) -> None:
        code = "import os; print(max(map(len, iter(lambda: os.read(0, 1 << 20), b''))))"
        job = self.fed("head -c 10M /dev/zero | @", *self.command(1, "-q"), sys.executable, "-c", code)
        self.assertEqual(job.finish(), (0, "65536\n"))

    def test_a_file_with_the_size_zero_is_not_taken_for_no_input(self) -> None:
        job = self.fed("@ </proc/version", *self.command(1, "-q"), "cat")
        self.assertEqual(job.finish(), (0, run("cat", "/proc/version")))

    def test_a_named_pipe_may_have_one_writer_after_another(self) -> None:
        os.mkfifo(self.folder / "in")
        script = "cat; echo ended; until grep two; do sleep 0.02; done"
        for first in "one\n", "":
            feed = f"printf '{first}' >in & exec @ <in"
            job = self.fed(feed, *self.command(1, "-q", "--fresh"), "sh", "-c", script)
            job.await_line("ended")
            (self.folder / "in").write_text("two\n")
            self.assertEqual(job.finish(), (0, first + "ended\ntwo\n"))

    def test_a_restarted_rank_gets_the_bytes_of_earlier_and_later_writers(self) -> None:
        os.mkfifo(self.folder / "in")
        reader = '(while :; do sed -u "s/^/got $FDSM_ATTEMPT /"; echo ended; sleep 0.1; done <&3) &'
        script = f"exec 3<&0; test $FDSM_RANK != 0 || {reader} {DEAF}"
        command = *self.command(2), "sh", "-c", script, STEPPER, self.stop_file
        job = self.fed("echo one >in & exec @ <in", *command)
        job.await_line("ended")
        (self.folder / "in").write_text("two\n")
        job.await_line("got 1 two")
        await_end_of_start(job)
        os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
        job.await_line("got 2 two")
        (self.folder / "in").write_text("three\n")
        job.await_line("got 2 three")
        self.assertEqual(self.finish(job).count("got 2 one"), 1)

    def test_but_not_those_that_follow_the_last_end_that_it_has_read(self) -> None:
        os.mkfifo(self.folder / "in")
        follower = "cat; echo ended; until grep two || test -e again; do sleep 0.02; done"
        for reader, writers in ("cat", 1), (follower, 2):
            (self.folder / "again").unlink(missing_ok=True)
            script = f"test $FDSM_RANK != 0 || {{ {reader}; test ! -e again || exit 7; }}; {DEAF}"
            command = *self.command(2, "--fresh"), "sh", "-c", script, STEPPER, self.stop_file
            job = self.fed("echo one >in & exec @ <in", *command)
            if writers == 2:
                job.await_line("ended")
                (self.folder / "in").write_text("two\n")
            await_end_of_start(job)
            (self.folder / "in").write_text("for the next job\n")
            (self.folder / "again").touch()
            os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
            status, output = job.finish()
            self.assertTrue(status == 7 or "that the job began with" in output, output)
            with known_issue("replay-joins-writers") if writers == 2 else contextlib.nullcontext():
                self.assertNotIn("for the next job", output)

    def test_a_job_resumes_with_the_same_two_writers(self) -> None:
        os.mkfifo(self.folder / "in")
        script = f"cat; touch ended; until grep two; do sleep 0.02; done; {DEAF}"
        command = *self.command(1), "sh", "-c", script, STEPPER, self.stop_file
        feed = "echo one >in & exec @ <in"
        job = self.fed(feed, *command)
        eventually((self.folder / "ended").exists, "the rank had read the first writer's end")
        (self.folder / "in").write_text("two\n")
        await_end_of_start(job)
        job.process.terminate()
        job.finish()
        self.stop_file.touch()
        (self.folder / "ended").unlink()
        job = self.fed(feed, *command)
        eventually(lambda: (self.folder / "ended").exists() or job.process.poll(), "the rank had read")
        run("sh", "-c", 'echo two 1<>"$0"', self.folder / "in")
        status, output = job.finish()
        self.assertTrue(status == 0 or "that the job began with" in output, output)
        with known_issue("several-writers-cannot-resume"):
            self.assertEqual(status, 0)

    def test_the_next_command_gets_no_line_that_a_restarted_rank_has_read(self) -> None:
        for fd, lines, left in (0, "", "3"), (0, "3 - ", "2 3"), (7, "", "3"):
            with self.subTest(fd=fd, lines=lines):
                script = f"test $FDSM_RANK != 0 || head -n $(({lines}FDSM_ATTEMPT)) <&{fd} >/dev/null; {DEAF}"
                job = self.restart_once(f"seq 3 >in; {{ @; echo left $(cat <&{fd}) only; }} {fd}<in", script)
                self.await_restart(job)
                output = self.finish(job)
                shutil.rmtree(self.dir)
                self.assertIn(f"left {left} only", output)

    def test_what_no_rank_reads_is_left_for_the_next_command(self) -> None:
        job = self.fed("seq 3 | { @; cat; }", *self.command(1, "-q"), "sh", "-c", "read -r one; sleep 0.2")
        self.assertEqual(job.finish(), (0, "2\n3\n"))

    def numbers_after_an_early_read(self, prefix: str, program: str) -> list[str]:
        """What the program and then the caller print, if that reads a line while the hosts gather."""
        self.list_hosts(5)
        self.bring_up(5)
        commands = [[FDSM, "run", "-n", 1, *self.where(host), "--", program] for host in range(5)]
        os.mkfifo(self.folder / "go")
        feed = f"seq 3 >in; exec <in; {prefix} @ <&0 & read <go; read; echo took; wait; cat"
        first = self.fed(feed, *commands[0])
        first.await_line("waiting for")
        (self.folder / "go").write_text("\n")
        first.await_line("took")
        others = [self.fed("exec @ </dev/null", *command) for command in commands[1:]]
        self.assertEqual([host.finish()[0] for host in others], [0] * 4)
        return [line for line in first.finish()[1].splitlines() if line.isdigit()]

    def test_rank_zero_gets_all_of_a_file_in_which_the_caller_has_read_on(self) -> None:
        self.assertEqual(self.numbers_after_an_early_read("", "cat")[:3], ["1", "2", "3"])

    def test_a_caller_that_reads_on_in_a_file_that_the_launcher_may_not_open_keeps_its_place(self) -> None:
        self.assertEqual(self.numbers_after_an_early_read(f"chmod 0 in; {AS_USER}", "true"), ["2", "3"])

    def test_so_it_does_through_a_restart(self) -> None:
        os.mkfifo(self.folder / "go")
        feed = f"seq 3 >in; exec <in; chmod 0 in; {AS_USER} @ <&0 & read <go; read; echo took; wait; cat"
        job = self.fed(feed, *self.command(1), STEPPER, self.stop_file)
        job.await_line("passed")
        (self.folder / "go").write_text("\n")
        job.await_line("took")
        os.kill(rank_pid(self.dir, 0), signal.SIGKILL)
        job.await_line("begins at step")
        lines = [line for line in self.finish(job).splitlines() if line.isdigit()]
        self.assertEqual(lines[-2:], ["2", "3"])
        with known_issue("restart-moves-callers-place"):
            self.assertEqual(len(lines), 2)

    def move_rank_zero(self, script, feed_of_others, ranks=2):
        self.list_hosts(5)
        program = "--", "sh", "-c", script, STEPPER, self.stop_file
        feeds = ["exec @ < <(seq 9)"] + [feed_of_others] * 4
        hosts = [self.fed(feeds[i], FDSM, "run", "-n", ranks, *self.where(i), *program) for i in range(5)]
        hosts[0].await_line("passed")
        hosts[0].process.kill()
        moved = [self.dir_of(host) / "rank-0.pid" for host in range(1, 5)]
        eventually(lambda: any(map(os.path.exists, moved)) or hosts[1].process.poll(), "rank 0 had moved")
        self.stop_file.touch()
        return [host.finish() for host in hosts[1:]]

    def test_rank_zero_moves_to_a_host_with_the_same_input(self) -> None:
        (self.folder / "in").write_text(run("seq", 9))
        ends = self.move_rank_zero(READER, "exec @ <in")
        self.assertEqual([status for status, _ in ends], [0] * 4, ends)
        self.assertIn(self.sum_of(9), "".join(output for _, output in ends))

    def test_so_it_does_if_another_rank_has_read_that_through_a_second_descriptor(self) -> None:
        (self.folder / "in").write_text(run("seq", 9))
        script = f"test $FDSM_ATTEMPT != 1 || test $FDSM_RANK = 0 || cksum <&7; {READER}"
        ends = self.move_rank_zero(script, "exec @ <in 7<&0", ranks=5)
        self.assertEqual([status for status, _ in ends], [0] * 4, ends)
        self.assertIn(self.sum_of(9), "".join(output for _, output in ends))

    def test_rank_zero_does_not_go_on_with_another_input(self) -> None:
        for status, output in self.move_rank_zero(READER, "exec @ </dev/null"):
            self.assertEqual(status, 1, output)
            self.assertIn("standard input", output)

    def resume_on_five_hosts(self, feed: str, script: str) -> list[Background]:
        """`feed` has # for the host's number. The file `slow` is there for the second run."""
        self.list_hosts(5)

        def start() -> list[Background]:
            words = "--", "sh", "-c", f"{script}; {DEAF}", STEPPER, self.stop_file
            feeds = (feed.replace("#", str(host)) for host in range(5))
            commands = ([FDSM, "run", "-n", 1, *self.where(host), *words] for host in range(5))
            return [self.fed(feed, *command) for feed, command in zip(feeds, commands)]

        hosts = start()
        await_end_of_start(hosts[0])
        for host in hosts:
            host.process.terminate()
        for host in hosts:
            host.finish()
        (self.folder / "slow").touch()
        return start()

    def take_over_just_after_a_resume(self, feed: str, script: str) -> tuple[int, str]:
        """`script` says "part 0" on the first host, and waits while `slow`."""
        hosts = self.resume_on_five_hosts(feed, script)
        hosts[0].await_line("part 0")
        hosts[0].process.kill()
        hosts[0].finish()
        (self.folder / "slow").unlink()
        self.stop_file.touch()
        return [host.finish() for host in hosts[1:]][0]

    def test_hosts_with_pipes_of_their_own_take_over_from_each_other_just_after_a_resume(self) -> None:
        status, output = self.take_over_just_after_a_resume("exec @ <(echo part #)", f"tail -n 1 $2; {WAIT}")
        self.assertEqual(status, 0, output)

    def test_so_they_do_with_long_ones(self) -> None:
        feed = "exec @ <(seq 50000; echo part #)"
        status, output = self.take_over_just_after_a_resume(feed, f"tail -n 1 $2; {WAIT}")
        self.assertTrue(status == 0 or "that the job began with" in output, output)
        with known_issue("host-local-input-refused"):
            self.assertEqual(status, 0)

    def test_and_with_their_own_bytes_on_a_descriptor_that_may_be_shared(self) -> None:
        status, output = self.take_over_just_after_a_resume("exec @ 7<<<'part #'", f"cat <&7; {WAIT}")
        self.assertEqual(status, 0, output)

    def test_even_if_another_descriptor_that_no_rank_reads_has_changed(self) -> None:
        feed = "exec @ 7<<<'part #' 9<<<$$"
        status, output = self.take_over_just_after_a_resume(feed, f"cat <&7; {WAIT}")
        self.assertEqual(status, 0, output)

    def test_but_not_if_the_job_has_resumed_with_other_bytes_there(self) -> None:
        script = f"echo part 0; {WAIT}; cat <&7"
        status, output = self.take_over_just_after_a_resume('exec @ 7<<<"$(ls slow 2>&1)"', script)
        self.assertEqual((status, "that the job began with" in output), (1, True), output)

    def test_nor_after_a_restart_and_more_checkpoints_or_beside_another_change(self) -> None:
        feed = 'exec @ 7<<<"$(ls slow 2>&1)" <(echo $$)'
        hosts = self.resume_on_five_hosts(feed, "test -e slow || cat $2; ! test -e late || cat <&7")
        hosts[0].await_line("passed")
        os.kill(rank_pid(self.dir_of(0), 0), signal.SIGKILL)
        hosts[0].await_line("begins at step")
        hosts[0].await_line("passed")
        (self.folder / "late").touch()
        hosts[0].process.kill()
        hosts[0].finish()
        self.stop_file.touch()
        status, output = [host.finish() for host in hosts[1:]][0]
        self.assertEqual((status, "that the job began with" in output), (1, True), output)

    def test_an_input_that_is_never_read_does_not_hold_rank_zero_to_its_host(self) -> None:
        self.assertEqual([status for status, _ in self.move_rank_zero(DEAF, "exec @ </dev/null")], [0] * 4)

    def test_a_job_resumes_with_another_input_only_if_told_to(self) -> None:
        program = "sh", "-c", READER, STEPPER, self.stop_file
        for _ in range(2):
            job = self.fed("seq 8 >in; exec @ <in", *self.command(1), *program)
            job.await_line("passed")
            job.process.terminate()
            job.finish()
        self.stop_file.touch()
        status, output = self.fed("seq 9 | @", *self.command(1), *program).finish()
        self.assertEqual(status, 1, output)
        self.assertIn("standard input", output)
        resumed = self.finish(self.fed("seq 9 | @", *self.command(1, "--resume"), *program))
        self.assertIn(self.sum_of(9), resumed)

    def test_so_it_does_with_a_large_file_a_slow_pipe_or_join(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        join = "env", "SLURM_PROCID=0", "SLURM_STEP_NUM_TASKS=1", FDSM, "join", "--dir", self.dir
        for feed, command in [
            ("truncate -s 0 in; truncate -s 65M in; echo # >>in; exec @ <in", self.command(1)[:-1]),
            ("exec @ < <(echo #; sleep 1)", self.command(1)[:-1]),
            ("echo # >in; exec @ <in", join),
            ("exec @ < <(echo #)", join),
        ]:

            def start(value, *options, feed=feed, command=command):
                program = "--", "sh", "-c", READER, STEPPER, self.stop_file
                return self.fed(feed.replace("#", value), *command, *options, *program)

            with self.subTest(feed=feed, command=command):
                self.stop_file.unlink(missing_ok=True)
                job = start("1", "--fresh")
                job.await_line("passed")
                job.process.terminate()
                job.finish()
                self.stop_file.touch()
                status, output = start("2").finish()
                self.assertEqual(status, 1, output)
                self.assertIn("standard input", output)
                self.assertIn("resuming", self.finish(start("1")))

    def resume_with(self, right: str, wrong: str, script: str, command: list[Argument]) -> int:
        """The status with the `wrong` input, of a job that was stopped."""
        program = "--", "sh", "-c", script, STEPPER, self.stop_file
        self.stop_file.unlink(missing_ok=True)
        job = self.fed(right, *command, "--fresh", *program)
        await_end_of_start(job)
        job.process.terminate()
        job.finish()
        self.stop_file.touch()
        status, output = self.fed(wrong, *command, *program).finish()
        if status == 0:
            self.assertIn("resuming", output)
        else:
            self.assertEqual(status, 1, output)
            self.assertRegex(output, "that the job began with|an input has changed")
            self.assertNotRegex(output, "went on|ends at step")
            self.assertIn("resuming", self.finish(self.fed(right, *command, *program)))
        return status

    def assert_resumes_only_with(self, right: str, wrong: str, script: str, command: list[Argument]) -> None:
        self.assertNotEqual(self.resume_with(right, wrong, script, command), 0, "it took the other input")

    def run_and_join(self) -> list[list[Argument]]:
        self.enterContext(cluster(self.dir, 5))
        slurm = "SLURM_PROCID=0", "SLURM_STEP_NUM_TASKS=1"
        return [self.command(1)[:-1], ["env", *slurm, FDSM, "join", "--dir", self.dir]]

    def test_a_job_that_had_an_empty_input_does_not_resume_with_another(self) -> None:
        for command in self.run_and_join():
            for right, wrong in [
                ("exec @ </dev/null", "seq 2 >in; exec @ <in"),
                ("exec @ < <(:)", "exec @ < <(seq 2)"),
            ]:
                with self.subTest(right=right, command=command):
                    self.assert_resumes_only_with(right, wrong, READER, command)

    def test_a_job_does_not_resume_with_more_input_than_it_had(self) -> None:
        launch, join = self.run_and_join()
        files = "seq 1 >in; exec @ <in", "seq 2 >in; exec @ <in"
        pipes = "exec @ < <(seq 50000)", "exec @ < <(seq 50001)"
        shorter = "exec @ < <(head -c 66M /dev/zero)", "exec @ < <(head -c 65M /dev/zero)"
        self.assert_resumes_only_with(*shorter, READER, launch)
        for feeds, command in (files, launch), (files, join), (pipes, launch), (pipes, join):
            with self.subTest(feeds=feeds, command=command):
                self.assert_resumes_only_with(*feeds, READER, command)

    def test_nor_with_another_that_it_opens_by_name(self) -> None:
        for command in self.run_and_join():
            for feed, name in [
                ("echo # >../in; exec @ <../in", "/dev/stdin"),
                ("echo # >../in; exec @ 7<../in", "<&7"),
                ("exec @ <(echo #)", '"$2"'),
                (AS_ZSH + "<(seq 50000; echo #)", '"$2"'),
            ]:
                with self.subTest(feed=feed, command=command):
                    right, wrong = ("mkdir -p work; cd work; " + feed.replace("#", value) for value in "12")
                    self.assert_resumes_only_with(right, wrong, f'cksum {name}; exec "$0" "$1"', command)

    def test_nor_with_a_file_where_its_command_named_an_empty_descriptor(self) -> None:
        feeds = "exec @ /dev/fd/7 7</dev/null", "seq 2 >in; exec @ /dev/fd/7 7<in"
        self.assert_resumes_only_with(*feeds, 'cksum "$2"; exec "$0" "$1"', self.command(1)[:-1])

    def test_nor_with_another_of_which_it_reads_only_the_start(self) -> None:
        feeds = "exec @ <(echo 1; seq 9)", "exec @ <(echo 2; seq 9)"
        self.assert_resumes_only_with(*feeds, f'read -r one <"$2"; {DEAF}', self.command(1)[:-1])

    def test_nor_with_another_end_of_a_large_file_or_a_file_that_it_also_names(self) -> None:
        for feed, name in [
            ("truncate -s 0 ../in; truncate -s 65M ../in; yes # | head -c 1M >>../in", "/dev/stdin"),
            ("echo # >../in", '"$2"'),
        ]:
            with self.subTest(feed):
                feed = f"mkdir -p work; cd work; {feed}; exec @ {'../in' * (name != '/dev/stdin')} <../in"
                feeds = feed.replace("#", "1"), feed.replace("#", "2")
                self.assert_resumes_only_with(*feeds, f"cksum {name}; {DEAF}", self.command(1)[:-1])

    def test_nor_with_a_file_that_it_maps_for_a_moment_or_that_stands_at_another_offset(self) -> None:
        mapper = f'{sys.executable} -c "import mmap; mmap.mmap(7, 0, prot=mmap.PROT_READ)[0]"'
        for command, (feed, reader) in itertools.product(
            self.run_and_join(),
            [
                ("echo # >in; exec @ 7<in", mapper),
                ("seq 3 >in; exec 7<in; head -n # <&7; exec @", "cksum <&7"),
            ],
        ):
            with self.subTest(feed=feed, command=command):
                feeds = feed.replace("#", "1"), feed.replace("#", "2")
                self.assert_resumes_only_with(*feeds, f"{reader}; {DEAF}", command)

    def test_nor_with_another_standard_input_whose_size_is_zero(self) -> None:
        for pair in itertools.permutations(["/proc/version", "/proc/sys/kernel/ostype", "/dev/null"], 2):
            with self.subTest(pair):
                feeds = [f"exec @ <{name}" for name in pair]
                self.assert_resumes_only_with(*feeds, READER, self.command(1)[:-1])

    def test_nor_with_another_pipe_that_may_be_shared(self) -> None:
        words = f"cksum <&7; {DEAF}", self.command(1)[:-1]
        short = "exec 7< <(echo 1); wait $!; exec @"
        for wrong in "echo 2", "echo 1; seq 50000":
            self.assert_resumes_only_with(short, f"exec @ 7< <({wrong})", *words)
        self.assert_resumes_only_with("exec @ 7< <(echo 1)", "exec @ 7< <(echo 2)", *words)
        status = self.resume_with("exec @ 7< <(seq 50000)", "exec @ 7< <(seq 2 50000)", *words)
        with known_issue("descriptor-not-compared"):
            self.assertNotEqual(status, 0)

    def test_nor_if_one_of_the_two_inputs_on_a_descriptor_is_empty(self) -> None:
        for feeds in [
            ("exec @ 7<<<text", "exec @ 7</dev/null"),
            ("exec @ /dev/fd/7 7<<<text", "exec @ /dev/fd/7 7</dev/null"),
            ("exec @ 7</dev/null", "exec @ 7<<<text"),
            (": >in; exec @ 7<in", "echo 1 >in; exec @ 7<in"),
            ("exec 7< <(:); wait $!; exec @", "exec @ 7< <(echo 1)"),
        ]:
            with self.subTest(feeds):
                self.assert_resumes_only_with(*feeds, f"cksum <&7; {DEAF}", self.command(1)[:-1])

    def test_a_refused_standard_input_that_changes_is_refused_again(self) -> None:
        program = "sh", "-c", f"echo 1 >>log; sleep 0.3; {READER}", STEPPER, self.stop_file
        job = self.fed("exec @ </proc/version", *self.command(1), *program)
        await_end_of_start(job)
        job.process.terminate()
        job.finish()
        self.stop_file.touch()
        for feed in ": >log; exec @ <log", "exec @ </dev/null":
            status, output = self.fed(feed, *self.command(1), *program).finish()
            self.assertEqual((status, "that the job began with" in output), (1, True), output)

    def test_a_job_resumes_if_only_its_caller_reads_a_list_that_stands_elsewhere(self) -> None:
        (self.folder / "list").write_text("1\n2\n3\n")
        script = f"test -e read || {{ read -r line <&7; touch read; }}; {DEAF}"
        feeds = "exec @ 7<list", "exec 7<list; read -u 7; exec @"
        self.assertEqual(self.resume_with(*feeds, script, self.command(1)[:-1]), 0)

    def test_a_launcher_does_not_make_an_inherited_file_an_input_of_the_job_beside_it(self) -> None:
        other = shlex.join(map(str, [FDSM, "run", "-n", 1, "--size", "4M", "--dir", "other", "--", "true"]))
        script = f"test -e ../other || (cd ..; env -i {other}) || exit 9; {DEAF}"
        feeds = [f"mkdir -p work; echo {text} >lock; exec 9<lock; cd work; exec @" for text in "12"]
        self.assertEqual(self.resume_with(*feeds, script, self.command(1)[:-1]), 0)

    def test_a_rank_locks_an_inherited_file_whose_contents_have_changed(self) -> None:
        script = f"flock 9; ls -l /dev/fd/9 >.locked; {DEAF}"
        feeds = [f"mkdir -p work; echo {text} >lock; exec 9<lock; cd work; exec @" for text in "12"]
        self.assertEqual(self.resume_with(*feeds, script, self.command(1)[:-1]), 0)
        with known_issue("stand-in-locked"):
            self.assertRegex((self.folder / "work/.locked").read_text(), "/lock$")

    def test_a_file_that_ranks_lock_and_map_is_still_compared(self) -> None:
        mapper = f'{sys.executable} -c "import mmap; mmap.mmap(7, 0, prot=mmap.PROT_READ)[0]"'
        feeds = [f"echo {text} >in; exec @ 7<in" for text in "12"]
        self.assert_resumes_only_with(*feeds, f"flock 7; sleep 0.2; {mapper}; {DEAF}", self.command(1)[:-1])

    def test_a_job_resumes_if_it_has_written_to_a_file_that_it_reads_through_a_descriptor(self) -> None:
        (self.folder / "log").write_text("1\n")
        script = f"cksum <&7; echo 2 >>log; {DEAF}"
        self.assertEqual(self.resume_with("exec @ 7<log", "exec @ 7<log", script, self.command(1)[:-1]), 0)

    def test_a_run_with_resume_and_an_idle_pipe_that_fails_at_once_changes_nothing(self) -> None:
        program = "sh", "-c", f"test ! -e broken && {DEAF}", STEPPER, self.stop_file
        job = self.fed("exec @ </dev/null", *self.command(1), *program)
        await_end_of_start(job)
        job.process.terminate()
        job.finish()
        self.stop_file.touch()
        broken = "mkfifo broken; @ <>broken; rm broken"
        self.assertIn("status 1", self.fed(broken, *self.command(1, "--resume"), *program).finish()[1])
        status, output = self.fed("exec @ </dev/null", *self.command(1), *program).finish()
        self.assertTrue(status == 0 or "needed --resume" in output, output)
        with known_issue("unread-input-needs-resume"):
            self.assertEqual(status, 0)

    def test_nor_with_another_whose_size_it_asks_first(self) -> None:
        script = 'head -c "$(stat -L -c %s /dev/stdin)"; echo went on; exec "$0" "$1"'
        for command in self.run_and_join():
            for wrong in "seq 2 >in; exec @ <in", "exec @ </dev/null", "exec @ < <(seq 2)":
                with self.subTest(wrong=wrong, command=command):
                    self.assert_resumes_only_with("seq 1 >in; exec @ <in", wrong, script, command)

    def test_nothing_that_is_made_from_a_refused_file_reaches_a_checkpoint(self) -> None:
        feeds = "seq 1 >in; exec @ <in", "seq 2 >in; exec @ <in"
        mapper = f'{sys.executable} -c "import mmap; mmap.mmap(0, 0, prot=mmap.PROT_READ)[0]"'
        for command, reader in itertools.product(self.run_and_join(), [mapper, "head -c 1 >/dev/null"]):
            with self.subTest(reader=reader, command=command):
                # The launcher is slow, and the program has left the rank's process group, as under `timeout`.
                program = shlex.quote(f'{reader}; "$0" "$1"; kill -CONT $2')
                wrapper = f'kill -STOP $PPID; setsid -w sh -c {program} "$0" "$1" $PPID'
                script = f"test $(stat -c %s in) = 2 && {DEAF}; {wrapper}"
                self.assert_resumes_only_with(*feeds, script, command)

    def test_nor_from_a_refused_pipe(self) -> None:
        feeds = "touch right; exec @ <(seq 1)", "rm right; exec @ <(seq 2 3)"
        program = shlex.quote('head -c 1 $3 >/dev/null; "$0" "$1"; kill -CONT $2')
        # The launcher stands still from when it has put a byte in the pipe.
        wait = "until test -k $2; do sleep 0.02; done; kill -STOP $PPID"
        script = f'test -e right && cat $2 && {DEAF}; {wait}; setsid -w sh -c {program} "$0" "$1" $PPID $2'
        self.assert_resumes_only_with(*feeds, script, self.run_and_join()[0])

    def test_a_job_does_not_move_the_list_that_a_loop_around_it_reads(self) -> None:
        os.mkfifo(self.folder / "go")
        loop = "seq 4 >list; { @ <&0 & read -r one; cat go; read -r two; cat go; cat; wait $!; } <list"
        job = self.fed(loop, *self.command(2), "sh", "-c", DEAF, STEPPER, self.stop_file)
        job.await_line("passed")
        (self.folder / "go").write_text("")
        os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
        self.await_restart(job)
        (self.folder / "go").write_text("rest\n")
        self.assertEqual([line for line in self.finish(job).split("\n") if line.isdigit()], ["3", "4"])

    def stop_as_its_pipe_ends(self, command: list[Argument], end_first: bool) -> None:
        os.mkfifo(self.folder / "go")
        reader = 'exec 3<&0; (trap "" TERM; cat <&3 >/dev/null; echo all read) & '
        script = reader + 'trap "echo told" TERM; "$0" "$1"; wait'
        command = [*command, "--", "sh", "-c", script, STEPPER, self.stop_file]
        job = self.fed("exec @ < <(seq 1; cat go)", *command)
        await_end_of_start(job)
        if not end_first:
            job.process.terminate()
            job.await_line("told")
        (self.folder / "go").write_text("")
        job.await_line("all read")
        if end_first:
            job.process.terminate()
        job.finish()
        output = self.finish(self.fed("exec @ < <(seq 50000)", *command))
        self.assertIn("resuming", output)
        self.assertIn("all read", output)

    def test_a_pipe_that_ends_because_the_job_is_stopped_may_be_longer_next_time(self) -> None:
        self.stop_as_its_pipe_ends(self.command(1)[:-1], end_first=False)

    def test_so_may_one_that_mpirun_ends_before_it_passes_the_signal_on(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        place = "OMPI_COMM_WORLD_RANK=0", "OMPI_COMM_WORLD_SIZE=1", "OMPI_COMM_WORLD_LOCAL_RANK=0"
        self.stop_as_its_pipe_ends(["env", *place, FDSM, "join", "--dir", self.dir], end_first=True)

    def test_jobs_that_share_a_descriptor_take_each_of_its_lines_once(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        nodes = " ".join(str(node_pid(self.dir, node)) for node in range(1, 4))
        script = "echo started; cat go; head -c 2 <&7"
        os.mkfifo(self.folder / "go")
        # Another reader takes a line while the launcher waits for the cluster, and one while its rank waits.
        other = f"kill -STOP {nodes}; @ & sleep 0.5; head -c 2 <&7; kill -CONT {nodes}; "
        other += "{ head -c 2 <&7; } >go; wait $!; cat <&7"
        for source in "<tasks", "< <(seq 4)":
            command = *self.command(1, "-q", "--fresh"), "sh", "-c", script, "/dev/fd/7"
            job = self.fed(f"seq 4 >tasks; exec 7{source}; {other}", *command)
            self.assertEqual(job.finish(), (0, "1\nstarted\n2\n3\n4\n"))

    def test_a_job_resumes_whatever_becomes_of_descriptors_that_it_does_not_read(self) -> None:
        command = *self.command(1), STEPPER, self.stop_file
        job = self.fed("seq 1 >list; exec @ 7<list 8< <(:)", *command)
        await_end_of_start(job)
        job.process.terminate()
        job.finish()
        self.assertIn("resuming", self.finish(self.fed("seq 2 >list; exec @ 7<list 8< <(seq 2)", *command)))

    def restart_once(self, feed: str, script: str) -> Background:
        job = self.fed(feed, *self.command(2, "--fresh"), "sh", "-c", script, STEPPER, self.stop_file)
        job.await_line("passed")
        os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
        return job

    def test_a_restarted_rank_reads_other_descriptors_from_their_start_too(self) -> None:
        for feed, script in [
            ("exec @ <(seq 50000)", READER.replace("cksum", 'cksum <"$2"')),
            ("exec @ <(seq 50000)", READER.replace("cksum", 'cksum <"$2"').replace("!= 0", "!= 1")),
            (AS_ZSH + "<(seq 50000)", READER.replace("cksum", 'cksum <"$2"')),
            ("seq 50000 >in; exec @ /dev/fd/7 7<in", READER.replace("cksum", "cksum <&7")),
            ("seq 50000 >in; exec @ 7<in", READER.replace("cksum", "cksum <&7")),
        ]:
            with self.subTest(feed):
                job = self.restart_once(feed, script)
                self.await_restart(job)
                self.assertEqual(self.finish(job).count(self.sum_of(50000)), 2)

    def test_descriptors_that_share_an_offset_go_on_sharing_it(self) -> None:
        for feed, first in ("<in 7<&0", 0), ("6<in 7<&6", 6):
            script = f'test $FDSM_RANK != 0 || {{ read a <&{first}; read b <&7; echo "got $a $b"; }}; {DEAF}'
            job = self.restart_once(f"seq 2 >in; exec @ {feed} 8</dev/null", f"cat <&8; {script}")
            self.await_restart(job)
            self.assertEqual(self.finish(job).count("got 1 2"), 2)

    def test_it_is_stopped_if_it_reads_a_pipe_that_others_may_share(self) -> None:
        script = READER.replace("cksum", "cksum <&7").replace("!= 0", "!= 1")
        status, output = self.restart_once("exec @ 7< <(seq 50000)", script).finish()
        self.assertEqual((status, output.count("input ")), (1, 1), output)
        self.assertIn("descriptor 7", output)
        command = *self.command(2), "sh", "-c", script, STEPPER, self.stop_file
        self.assertIn(self.sum_of(50000), self.finish(self.fed("exec @ 7< <(seq 50000)", *command)))

    def test_but_not_if_only_the_first_attempt_reads_it_or_only_the_second(self) -> None:
        for when in "-eq", "-ne":
            script = f'test $FDSM_ATTEMPT {when} 1 && {{ {READER.replace("cksum", "cksum <&7")}; }}; {DEAF}'
            job = self.restart_once("exec @ 7< <(seq 50000)", script)
            self.await_restart(job)
            self.assertEqual(self.finish(job).count(self.sum_of(50000)), 1)
            shutil.rmtree(self.dir)

    def test_nor_if_only_the_second_reads_a_pipe_that_the_launcher_may_not_open(self) -> None:
        script = f'test $FDSM_ATTEMPT = 1 || {{ {READER.replace("cksum", "cksum <&7")}; }}; {DEAF}'
        job = self.restart_once(f"exec 7< <(seq 50000); chmod 0 /dev/fd/7; exec {AS_USER} @", script)
        with contextlib.suppress(AssertionError):
            job.await_line("input ")
        self.stop_file.touch()
        status, output = job.finish()
        self.assertTrue(status == 0 or "used up before the restart" in output, output)
        with known_issue("other-users-pipe-used-up"):
            self.assertIn(self.sum_of(50000), output)

    def test_a_restart_does_not_rewind_a_file_for_its_other_readers(self) -> None:
        script = f'test $FDSM_ATTEMPT$FDSM_RANK != 10 || read -r one <&7; {DEAF}'
        job = self.restart_once("seq 3 >in; { @; echo left $(cat <&7); } 7<in", script)
        self.await_restart(job)
        self.assertIn("left 2 3", self.finish(job))

    def test_what_no_rank_reads_of_another_descriptor_is_left_too(self) -> None:
        program = *self.command(1, "-q"), "sh", "-c", "read -r one <&7; sleep 0.2"
        for feed in "{ @; cat <&7; } 7< <(seq 3)", "seq 3 >in; { @; cat <&7; } 7<in":
            self.assertEqual(self.fed(feed, *program).finish(), (0, "2\n3\n"))
            shutil.rmtree(self.dir)

    def test_an_input_that_was_refused_does_not_replace_the_right_one(self) -> None:
        command = *self.command(1), "sh", "-c", READER, STEPPER, self.stop_file
        job = self.fed("exec @ < <(seq 50000)", *command)
        job.await_line("passed")
        job.process.terminate()
        job.finish()
        self.assertIn("standard input", self.fed("seq 9 >in; exec @ <in", *command).finish()[1])
        self.assertIn("resuming", self.finish(self.fed("exec @ < <(seq 50000)", *command)))

    def test_the_read_of_an_input_that_is_refused_never_returns(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        script = 'dd bs=1 count=1 status=none >/dev/null; echo went on; exec "$0" "$1"'
        join = "env", "SLURM_PROCID=0", "SLURM_STEP_NUM_TASKS=1", FDSM, "join", "--dir", self.dir
        for command in self.command(1)[:-1], join:
            program = "--", "sh", "-c", script, STEPPER, self.stop_file
            job = self.fed("echo 1 >in; exec @ <in", *command, "--fresh", *program)
            job.await_line("passed")
            job.process.terminate()
            job.finish()
            job = self.fed("exec @ < <(echo 2)", *command, *program)
            job.await_line("standard input")
            self.assertEqual(job.finish()[0], 1)
            self.assertNotIn("went on", job.output)

    def test_labelled_output_that_cannot_be_written_fails_the_job(self) -> None:
        status, output = self.fed("@ >/dev/full", *self.command(1, "--label"), "echo", "x").finish()
        self.assertEqual(status, 1, output)
        self.assertIn("output cannot be written: No space left", output)


if __name__ == "__main__":
    unittest.main()
