"""`fdsm run` on one machine, when nothing is killed."""

import signal
import unittest
from pathlib import Path

from jobs import ATTACH, SMALL, STEPPER, JobTest, eventually, from_outside, rank_pid, steps
from user import FDSM, Background, cluster, run


class Run(JobTest):
    def test_ranks_get_their_place_and_arguments_as_they_are(self) -> None:
        script = ATTACH + 'test -S "$FDSM_SOCKET" && printf "%s of %s %s" $FDSM_RANK $FDSM_RANKS "$1"'
        output = run(
            FDSM, "run", "-n", 3, *SMALL, "--label", "-q", "--", "sh", "-c", script, "sh", "[$a; b,c]"
        )
        self.assertEqual(sorted(output.splitlines()), [f"[{i}] {i} of 3 [$a; b,c]" for i in range(3)])
        self.assertEqual(list(self.folder.iterdir()), [], "the temporary folder is removed")

    def test_a_failing_rank_ends_the_job_with_its_status(self) -> None:
        for act, status, words in ("exit 7", 7, "exited with status 7"), ("kill -SEGV $$", 139, "SIGSEGV"):
            script = f"ulimit -c 0; if [ $FDSM_RANK = 1 ]; then {act}; fi; sleep 600 & wait"
            output = self.assert_fails(status, words, FDSM, "run", "-n", 3, *SMALL, "--", "sh", "-c", script)
            self.assertIn("are kept in", output)
        eventually(lambda: not self.survivors(), "the ranks' children were ended")

    def test_mistakes_are_named_before_anything_is_made(self) -> None:
        self.assert_fails(127, "not in $PATH", *self.command(2), "no-such-program")
        self.assert_fails(126, "Permission denied", *self.command(2), self.folder)
        for options, words in [
            (["--durability", "tape"], "choose disk or memory"),
            (["--tune", "prefetch"], "NAME=VALUE"),
            (["--tune", "hold=1000h"], "a tenth of the lease"),
            (["--lease", "1ms"], "lease"),
            (["--hosts", "missing.txt"], "missing.txt"),
        ]:
            self.assert_fails(1, words, *self.command(2, *options), "true")
        self.assertFalse(self.dir.exists())

    def test_a_sites_openssl_settings_are_overridden_or_named(self) -> None:
        settings = self.folder / "site.cnf"
        head = "openssl_conf=a\n[a]\nssl_conf=b\n[b]\nsystem_default=c\n[c]\n"
        job = ["env", f"OPENSSL_CONF={settings}", FDSM, "run", "-n", 1, *SMALL, "--", "true"]
        settings.write_text(head + "MaxProtocol=TLSv1.2\nProtocol=-TLSv1.3\nVerifyMode=Require\n")
        run(*job)
        settings.write_text(head + "CipherString=DEFAULT@SECLEVEL=4\n")
        self.assert_fails(1, "OpenSSL settings forbid", *job)

    def test_signals_reach_the_ranks_and_the_job_continues(self) -> None:
        script = 'trap "echo got USR1" USR1; trap "echo got TERM; exit" TERM; echo ready'
        script += "; while :; do sleep 0.05; done"
        with Background(FDSM, "run", "-n", 1, *SMALL, "--", "sh", "-c", script) as job:
            job.await_line("ready")
            job.process.send_signal(signal.SIGUSR1)
            job.await_line("got USR1")
            job.process.terminate()
            job.await_line("got TERM")
            self.assertEqual(job.finish()[0], 143)

        first = self.start_stepper(6)
        first.process.send_signal(signal.SIGINT)
        status, output = first.finish()
        self.assertEqual(status, 130, output)
        resumed = self.finish(self.start_stepper(6, "--continue"))
        self.assertGreaterEqual(steps("begins", resumed)[0], max(steps("passed", output)))
        self.assertRegex(resumed, r"finished in .* 6 ranks, 0 restarts; [1-9]\d* faults.* [1-9]\d* saves")

    def test_a_checkpoint_that_timed_out_is_finished_by_calling_again(self) -> None:
        output = run(*self.command(2, "-q"), STEPPER.with_name("test-impatient"), self.stop_file)
        self.assertEqual(output, "restored 7\n" * 2)

    def test_a_suspended_job_goes_on_where_it_was(self) -> None:
        job = self.start_stepper(2)
        job.process.send_signal(signal.SIGTSTP)
        for pid in rank_pid(self.dir, 1), job.process.pid:
            eventually(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), "it was suspended")
        job.process.send_signal(signal.SIGCONT)
        self.assertIn("0 restarts", self.finish(job))

    def test_another_job_needs_resume_or_fresh(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        last = steps("ends", self.finish(self.start_stepper(3)))[0]
        self.assert_fails(1, "--resume", *self.command(4), STEPPER, self.stop_file)
        self.assert_fails(1, "--fresh", *self.command(3), STEPPER, "peek")
        self.assert_fails(
            1, "has a size of 16M", FDSM, "run", "-n", 1, "--dir", self.dir, "--size", "1G", "--", "true"
        )
        self.assertEqual(run(*self.command(1, "--resume", "-q"), STEPPER, "peek"), f"{last}\n")
        self.assertEqual(steps("begins", self.finish(self.start_stepper(12, "--fresh"))), [0])

    def test_others_may_only_read_while_a_job_restores(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        job = self.start_stepper(2)
        self.assertGreater(int(from_outside(self.dir, "peek", node=3)), 0)
        self.assertEqual(from_outside(self.dir, "poke", node=3), "refused")
        self.assert_fails(1, "in use by another", *self.command(2), STEPPER, self.stop_file)
        self.assertIn("0 restarts", self.finish(job))
        self.assertEqual(from_outside(self.dir, "poke", node=3), "written")

    def test_a_killed_launcher_leaves_no_process(self) -> None:
        with Background(*self.command(2), "sh", "-c", "sleep 600 & echo ready; wait") as job:
            job.await_line("ready")
            job.process.kill()
        eventually(lambda: not self.survivors(), "nodes, ranks and their children were ended")

    def test_a_killed_launcher_leaves_the_block_to_its_job(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        job = self.start_stepper(2)
        job.process.kill()
        passed = max(steps("passed", job.finish()[1]))
        self.assertEqual(from_outside(self.dir, "poke"), "refused")
        self.assertGreaterEqual(steps("begins", self.finish(self.start_stepper(2, "--continue")))[0], passed)
        self.assertEqual(from_outside(self.dir, "poke"), "written")

    def test_a_block_in_memory_is_not_passed_off_as_resumed(self) -> None:
        self.finish(self.start_stepper(2, "--durability", "memory"))
        self.assert_fails(1, "the block is gone", *self.command(2), STEPPER, self.stop_file)
        self.assertIn("begins at step 0", self.finish(self.start_stepper(2, "--fresh")))


if __name__ == "__main__":
    unittest.main()
