"""Rank 0 gets the same input in every attempt, or the job fails. Its output is written, or the job fails."""

import os
import shlex
import shutil
import signal
import sys
import unittest

from jobs import ATTACH, STEPPER, HostsTest, eventually, node_pid, rank_pid
from user import FDSM, Background, cluster, run

# Rank 0 reads its input, and then all ranks step.
READER = 'test $FDSM_RANK != 0 || echo "input $(cksum)"; exec "$0" "$1"'
DEAF = 'exec "$0" "$1"'
AS_USER = "setpriv --bounding-set=-dac_override,-dac_read_search" * (os.geteuid() == 0)
MAPPER = f'{sys.executable} -c "import mmap; mmap.mmap(0, 0, prot=mmap.PROT_READ)[0]"'


class Streams(HostsTest):
    def fed(self, feed, *command):
        """`feed` is a line of the shell, with @ for the command."""
        line = feed.replace("@", shlex.join(map(str, command)))
        return self.enterContext(Background("bash", "-c", line, cwd=self.folder))

    def sum_of(self, count):
        return "input " + run("sh", "-c", f"seq {count} | cksum")

    def test_a_restarted_rank_reads_a_file_or_a_pipe_that_had_ended_from_its_start(self) -> None:
        for feed, lines in ("seq 50000 >in; exec @ <in", 50000), ("exec < <(seq 9); wait $!; exec @", 9):
            job = self.restart_once(feed, READER)
            self.await_restart(job)
            os.kill(rank_pid(self.dir, 0), signal.SIGKILL)
            self.await_restart(job)
            self.assertEqual(self.finish(job).count(self.sum_of(lines)), 3)

    def assert_stopped(self, job: Background, words: str) -> None:
        status, output = job.finish()
        self.assertEqual((status, output.count("went on")), (1, 1), output)
        self.assertRegex(output, f"{words}.*--continue")

    def test_it_is_stopped_if_it_reads_any_other_pipe_and_goes_on_when_given_that_anew(self) -> None:
        os.mkfifo(self.folder / "named")
        for feed, fd, words in [
            ("exec @ < <(seq 50000)", 0, "standard input"),
            ("seq 50000 >named & exec @ <named", 0, "standard input"),
            ("exec @ 7< <(seq 50000)", 7, "descriptor 7"),
            (f"exec 7< <(seq 50000); chmod 0 /dev/fd/7; exec {AS_USER} @", 7, "descriptor 7"),
        ]:
            with self.subTest(feed):
                script = f'test $FDSM_RANK != 0 || {{ printf "input "; cksum <&{fd}; echo went on; }}; {DEAF}'
                self.assert_stopped(self.restart_once(feed, script), words)
                command = *self.command(2, "--continue"), "sh", "-c", script, STEPPER, self.stop_file
                output = self.finish(self.fed(feed, *command))
                self.assertIn("resuming", output)
                self.assertIn(self.sum_of(50000), output)

    def test_but_not_if_only_the_first_attempt_reads_it(self) -> None:
        script = f"test $FDSM_ATTEMPT = 1 && {{ {READER}; }}; {DEAF}"
        job = self.restart_once("exec @ < <(seq 50000)", script)
        self.await_restart(job)
        self.assertEqual(self.finish(job).count(self.sum_of(50000)), 1)

    def test_it_never_gets_the_bytes_of_a_named_pipes_later_writer(self) -> None:
        os.mkfifo(self.folder / "in")
        script = f"cat; echo went on; {DEAF}"
        command = *self.command(1), "sh", "-c", script, STEPPER, self.stop_file
        job = self.fed("echo one >in & exec @ <in", *command)
        job.await_line("passed")
        (self.folder / "in").write_text("for the next job\n")
        os.kill(rank_pid(self.dir, 0), signal.SIGKILL)
        self.assert_stopped(job, "standard input")
        self.assertNotIn("for the next job", job.output)

    def restart_with_a_changed_file(self, script: str) -> Background:
        options = "--fresh", "--may-change", "in"
        command = *self.command(1, *options), "sh", "-c", script, STEPPER, self.stop_file
        job = self.fed("seq 1 >in; exec @ <in", *command)
        job.await_line("passed")
        (self.folder / "in").write_text("1\n2\n")
        os.kill(rank_pid(self.dir, 0), signal.SIGKILL)
        return job

    def test_nor_a_standard_input_that_has_changed_even_if_it_asks_for_the_size_first(self) -> None:
        script = f'head -c "$(stat -L -c %s /dev/stdin)"; echo went on; {DEAF}'
        self.assert_stopped(self.restart_with_a_changed_file(script), "standard input")

    def test_nothing_that_is_made_from_a_refused_file_reaches_a_checkpoint(self) -> None:
        for reader in MAPPER, "head -c 1 >/dev/null":
            with self.subTest(reader):
                # The launcher is slow, and the program has left the rank's process group, as under `timeout`.
                program = shlex.quote(f'{reader}; "$0" "$1"; kill -CONT $2')
                wrapper = f'touch "$1"; kill -STOP $PPID; setsid -w sh -c {program} "$0" "$1" $PPID'
                job = self.restart_with_a_changed_file(f"test $(stat -c %s in) = 2 && {DEAF}; {wrapper}")
                status, output = job.finish()
                self.stop_file.unlink()
                self.assertEqual((status, "standard input" in output), (1, True), output)
                self.assertNotIn("ends at step", output)

    def test_nor_from_a_refused_pipe(self) -> None:
        program = shlex.quote('head -c 1 >/dev/null; "$0" "$1"; kill -CONT $2')
        wrapper = f'touch "$1"; kill -STOP $PPID; setsid -w sh -c {program} "$0" "$1" $PPID'
        script = f"test $FDSM_ATTEMPT = 1 && {DEAF}; {wrapper}"
        command = *self.command(1), "sh", "-c", script, STEPPER, self.stop_file
        job = self.fed("exec @ < <(seq 50000)", *command)
        job.await_line("passed")
        os.kill(rank_pid(self.dir, 0), signal.SIGKILL)
        status, output = job.finish()
        self.assertEqual((status, "standard input" in output), (1, True), output)
        self.assertNotIn("ends at step", output)

    def test_a_job_that_continues_gets_its_new_launchers_descriptors_untouched(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        script = f"flock 9; readlink /dev/fd/9 /dev/fd/0 /proc/$PPID/fd/0; {DEAF}"
        join = "env", "SLURM_PROCID=0", "SLURM_STEP_NUM_TASKS=1", FDSM, "join", "--dir", self.dir
        for turn, command in enumerate([self.command(1)[:-1]] * 2 + [join]):
            words = *command, "--continue", "--", "sh", "-c", script, STEPPER, self.stop_file
            job = self.fed(f"echo {turn} >lock; exec @ 9<lock < <(seq 50000)", *words)
            job.await_line("passed")
            job.process.terminate()
            self.assertRegex(job.finish()[1], r"/lock\n(pipe:.*\n)\1")

    def test_a_rank_that_enlarges_its_pipe_gets_each_byte_once(self) -> None:
        code = "import fcntl, os, time; fcntl.fcntl(0, fcntl.F_SETPIPE_SZ, 1 << 20); time.sleep(0.5)\n"
        wrapper = "sh", "-c", ATTACH + 'exec "$@"', "sh"
        program = *wrapper, sys.executable, "-c", code + "os.execlp('cksum', 'cksum')"
        job = self.fed("seq 50000 | @", *self.command(1, "-q"), *program)
        self.assertEqual(job.finish(), (0, run("sh", "-c", "seq 50000 | cksum")))

    def test_a_file_with_the_size_zero_is_not_taken_for_no_input(self) -> None:
        job = self.fed("@ </proc/version", *self.command(1, "-q"), "cat")
        self.assertEqual(job.finish(), (0, run("cat", "/proc/version")))

    def test_a_named_pipe_may_have_one_writer_after_another(self) -> None:
        os.mkfifo(self.folder / "in")
        script = ATTACH + "cat; echo ended; until grep two; do sleep 0.02; done"
        for first in "one\n", "":
            feed = f"printf '{first}' >in & exec @ <in"
            job = self.fed(feed, *self.command(1, "-q", "--fresh"), "sh", "-c", script)
            job.await_line("ended")
            (self.folder / "in").write_text("two\n")
            self.assertEqual(job.finish(), (0, first + "ended\ntwo\n"))

    def test_what_no_rank_reads_is_left_for_the_next_command(self) -> None:
        script = ATTACH + "read -r one; sleep 0.2"
        job = self.fed("seq 3 | { @; cat; }", *self.command(1, "-q"), "sh", "-c", script)
        self.assertEqual(job.finish(), (0, "2\n3\n"))

    def test_a_caller_that_reads_on_while_the_hosts_gather_keeps_its_place(self) -> None:
        self.list_hosts(5)
        self.bring_up(5)
        commands = [[FDSM, "run", "-n", 1, *self.where(host), "--", "true"] for host in range(5)]
        os.mkfifo(self.folder / "go")
        feed = "seq 3 >in; exec <in; @ <&0 & read <go; read; echo took; wait; cat"
        first = self.fed(feed, *commands[0])
        first.await_line("waiting for")
        (self.folder / "go").write_text("\n")
        first.await_line("took")
        others = [self.fed("exec @ </dev/null", *command) for command in commands[1:]]
        self.assertEqual([host.finish()[0] for host in others], [0] * 4)
        self.assertEqual([line for line in first.finish()[1].splitlines() if line.isdigit()], ["2", "3"])

    def test_so_it_does_through_a_restart_in_a_file_that_the_launcher_may_not_open(self) -> None:
        os.mkfifo(self.folder / "go")
        feed = f"seq 3 >in; exec <in; chmod 0 in; {AS_USER} @ <&0 & read <go; read; echo took; wait; cat"
        job = self.fed(feed, *self.command(1), STEPPER, self.stop_file)
        job.await_line("passed")
        (self.folder / "go").write_text("\n")
        job.await_line("took")
        os.kill(rank_pid(self.dir, 0), signal.SIGKILL)
        job.await_line("begins at step")
        self.assertEqual([line for line in self.finish(job).splitlines() if line.isdigit()], ["2", "3"])

    def move_rank_zero(self, script, feed_of_others, ranks=2, first_feed="exec @ < <(seq 9)"):
        self.list_hosts(5)
        program = "--", "sh", "-c", script, STEPPER, self.stop_file
        feeds = [first_feed] + [feed_of_others] * 4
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

    def test_nor_with_a_pipe_in_place_of_a_file_whose_size_it_asks_first(self) -> None:
        script = f'test $FDSM_RANK != 0 || head -c "$(stat -L -c %s /dev/stdin)"; {DEAF}'
        ends = self.move_rank_zero(script, "exec @ < <(seq 9)", first_feed="seq 9 >in; exec @ <in")
        self.assertEqual([status for status, _ in ends], [1] * 4, ends)

    def test_hosts_with_pipes_of_their_own_take_over_from_each_other(self) -> None:
        feed = "exec @ <(seq 50000; echo $$)"
        ends = self.move_rank_zero(f"tail -n 1 $2; {DEAF}", feed, ranks=1, first_feed=feed)
        self.assertEqual([status for status, _ in ends], [0] * 4, ends)

    def test_an_input_that_is_never_read_does_not_hold_rank_zero_to_its_host(self) -> None:
        self.assertEqual([status for status, _ in self.move_rank_zero(DEAF, "exec @ </dev/null")], [0] * 4)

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

    def test_jobs_that_share_a_descriptor_take_each_of_its_lines_once(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        nodes = " ".join(str(node_pid(self.dir, node)) for node in range(1, 4))
        script = ATTACH + "echo started; cat go; head -c 2 <&7"
        os.mkfifo(self.folder / "go")
        # Another reader takes a line while the launcher waits for the cluster, and one while its rank waits.
        other = f"kill -STOP {nodes}; @ & sleep 0.5; head -c 2 <&7; kill -CONT {nodes}; "
        other += "{ head -c 2 <&7; } >go; wait $!; cat <&7"
        for source in "<tasks", "< <(seq 4)":
            command = *self.command(1, "-q", "--fresh"), "sh", "-c", script, "/dev/fd/7"
            job = self.fed(f"seq 4 >tasks; exec 7{source}; {other}", *command)
            self.assertEqual(job.finish(), (0, "1\nstarted\n2\n3\n4\n"))

    def restart_once(self, feed: str, script: str) -> Background:
        job = self.fed(feed, *self.command(2, "--fresh"), "sh", "-c", script, STEPPER, self.stop_file)
        job.await_line("passed")
        os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
        return job

    def test_a_restarted_rank_reads_other_descriptors_from_their_start_too(self) -> None:
        for feed, script in [
            ("exec @ <(seq 5000)", READER.replace("cksum", 'cksum <"$2"')),
            ("exec @ <(seq 5000)", READER.replace("cksum", 'cksum <"$2"').replace("!= 0", "!= 1")),
            ('exec @ 7<<<"$(seq 5000)"', READER.replace("cksum", "cksum <&7")),
            ("seq 5000 >in; exec @ /dev/fd/7 7<in", READER.replace("cksum", "cksum <&7")),
            ("seq 5000 >in; exec @ 7<in", READER.replace("cksum", "cksum <&7")),
        ]:
            with self.subTest(feed):
                job = self.restart_once(feed, script)
                self.await_restart(job)
                self.assertEqual(self.finish(job).count(self.sum_of(5000)), 2)

    def test_descriptors_that_share_an_offset_go_on_sharing_it(self) -> None:
        for feed, first in ("<in 7<&0", 0), ("6<in 7<&6", 6), ("< <(seq 2) 7<&0", 0):
            script = f'test $FDSM_RANK != 0 || {{ read a <&{first}; read b <&7; echo "got $a $b"; }}; {DEAF}'
            job = self.restart_once(f"seq 2 >in; exec @ {feed} 8</dev/null", f"cat <&8; {script}")
            self.await_restart(job)
            self.assertEqual(self.finish(job).count("got 1 2"), 2)

    def test_a_restart_does_not_rewind_a_file_for_its_other_readers(self) -> None:
        script = f'test $FDSM_ATTEMPT$FDSM_RANK != 10 || read -r one <&7; {DEAF}'
        job = self.restart_once("seq 3 >in; { @; echo left $(cat <&7); } 7<in", script)
        self.await_restart(job)
        self.assertIn("left 2 3", self.finish(job))

    def test_what_no_rank_reads_of_another_descriptor_is_left_too(self) -> None:
        program = *self.command(1, "-q"), "sh", "-c", ATTACH + "read -r one <&7; sleep 0.2"
        for feed in "{ @; cat <&7; } 7< <(seq 3)", "seq 3 >in; { @; cat <&7; } 7<in":
            self.assertEqual(self.fed(feed, *program).finish(), (0, "2\n3\n"))
            shutil.rmtree(self.dir)

    def test_labelled_output_that_cannot_be_written_fails_the_job(self) -> None:
        status, output = self.fed("@ >/dev/full", *self.command(1, "--label"), "echo", "x").finish()
        self.assertEqual(status, 1, output)
        self.assertIn("output cannot be written: No space left", output)


if __name__ == "__main__":
    unittest.main()
