"""Keeping a file does its writers no harm, and lets none of them harm the file."""

import contextlib
import os
import re
import signal
import struct
import time
import unittest

from models import ModelTest, python
from jobs import HostsTest, environment_of, node_pid
from user import FDSM, Background, attempt, run

IN_TURN = """
    use fdsm
    type(fdsm_block) :: dsm
    integer(8) :: first
    integer :: step
    call dsm%attach()
    open (10, file='early', position='append')
    call dsm%keep_file('early'); call dsm%keep_file('records'); call dsm%keep_file('brief')
    call dsm%restore(first)
    open (newunit=n, file='records', position='append', form='unformatted')
    do step = int(first) + 1, 8
      open (12, file='brief', position='append', action='write')
      call dsm%barrier()
      write (12, '(i0)') step
      close (12)
      if (mod(step, 2) == dsm%rank) then
        write (10, '(i0)') step
        write (n) spread(step, 1, 50000)
        flush (10); flush (n)
      end if
      if (step == 6 .and. first == 0 .and. dsm%rank == 0) call kill(getpid(), 9)
      if (step == 4) call dsm%checkpoint(4_8)
    end do
    call dsm%detach()
    end
    """


class Writers(ModelTest):
    def test_fortran_ranks_append_to_one_file_whenever_they_open_it_and_however_they_are_linked(self):
        records = b"".join(struct.pack("50002i", 200000, *[step] * 50000, 200000) for step in range(1, 9))
        for flags in [], ["-static-libgfortran", "-no-pie"]:
            self.remove("early", "records", "brief")
            self.job(self.build("model.f90", IN_TURN, *flags), "--fresh", ranks=2)
            self.assertEqual(self.text("early").split(), list("12345678"))
            self.assertEqual(self.text("brief").split(), sorted("12345678" * 2))
            self.assertTrue((self.folder / "records").read_bytes() == records)

    def test_fortran_ranks_put_their_rows_in_place_after_a_cut(self):
        self.job(self.build("model.f90", """
            use fdsm
            type(fdsm_block) :: dsm
            integer(8) :: first, row
            call dsm%attach(); call dsm%keep_file('log')
            open (10, file='log', access='direct', form='formatted', recl=1)
            call dsm%restore(first)
            do row = first + 1 + dsm%rank, 8, 2
              if (dsm%rank == 0) call dsm%barrier()
              write (10, '(i1)', rec=row) row
              flush (10)
              if (dsm%rank == 1) call dsm%barrier()
              if (row == 5 .and. first == 0) call kill(getpid(), 9)
              if (row <= 2) call dsm%checkpoint(2_8)
            end do
            call dsm%detach()
            end"""), ranks=2)
        self.assertEqual(self.text(), "12345678")

    def test_unbuffered_fortran_streams_cut_nothing_of_each_others(self):
        model = self.build("model.f90", """
            use fdsm
            type(fdsm_block) :: dsm
            call dsm%attach(); call dsm%keep_file('log')
            open (10, file='log', access='stream', form='formatted', position='append')
            do i = 1, 6
              call dsm%barrier()
              if (mod(i, 2) == dsm%rank) write (10, '(i0)') i
            end do
            call dsm%detach()
            end""")
        self.job(("env", "GFORTRAN_UNBUFFERED_ALL=1", *model), ranks=2)
        self.assertEqual(self.text().split(), list("123456"))

    def test_a_fortran_record_that_other_output_has_come_into_fails_the_job(self):
        model = self.build("model.f90", """
            use fdsm
            type(fdsm_block) :: dsm
            integer :: field(50000) = 0
            interface
              integer function shell(command) bind(c, name='system')
                character :: command(*)
              end function
            end interface
            call dsm%attach(); call dsm%keep_file('log')
            open (10, file='log', position='append', form='unformatted')
            write (10) field, shell('echo other >> log'//char(0))
            end""")
        self.assertIn("is mixed with another process's output", self.job(model, status=1))

    def test_a_rank_whose_node_has_lost_its_lease_writes_nothing_even_after_its_detach(self):
        model = self.build("model.c", """
            int main(int count, char** words) {
              fdsm_t* dsm;
              void* base;
              CHECK(!fdsm_attach(NULL, &dsm) && (getenv("NETCDF") || !fdsm_keep_file(dsm, "log")));
              CHECK(fdsm_restore(dsm, NULL) == FDSM_OK);
              if (count > 2) CHECK(fdsm_map(dsm, &base) == FDSM_OK);
              if (count > 1) CHECK(fdsm_detach(dsm) == FDSM_OK);
              if (!first_time()) return 0;
              printf("%d waits on %d\\n", getpid(), own_node()), fflush(stdout);
              while (access("go", F_OK) != 0) usleep(10000);
              fclose(fopen("log", "a")), pause();
            }""")
        with_netcdf = "env", "NETCDF=1", "LD_PRELOAD=libnetcdf.so", *model
        for words in model, (*model, "detached"), (*model, "detached", "mapped"), with_netcdf:
            self.remove("died", "go")
            with Background(*self.launcher("--fresh"), *words, cwd=self.folder) as job:
                job.await_line("waits on")
                rank, node = map(int, re.search(r"(\d+) waits on (\d+)", job.output).groups())
                others = {job.process.pid, *(node_pid(self.folder / "c", n) for n in range(5))} - {node}
                for pid in others:
                    os.kill(pid, signal.SIGSTOP)
                time.sleep(2.5)  # Two leases.
                (self.folder / "go").touch()
                time.sleep(0.3)
                with contextlib.suppress(ProcessLookupError):
                    os.kill(rank, signal.SIGKILL)
                for pid in others:
                    os.kill(pid, signal.SIGCONT)
                self.assertEqual(job.finish()[0], 0, job.output)
            self.assertFalse((self.folder / "log").exists(), words)

    def test_a_rank_whose_attempt_has_ended_since_its_detach_opens_no_first_hdf5_file(self):
        os.mkfifo(self.folder / "go"), os.mkfifo(self.folder / "gone")
        self.job(("setsid", "-w", *python("""
            import h5py
            block.array("mapped", 1), block.restore(), block.checkpoint(1), block.close()
            is_old = os.environ["FDSM_ATTEMPT"] == "1"
            if is_old:
                os.kill(os.getppid(), 9); gone = open("gone", "w"); open("go").read()
            h5py.File("result", "w")["is old"] = is_old
            if not is_old:
                gone = open("gone"); append("go", ""), gone.read()
                assert not h5py.File("result")["is old"][()]
            """)))

    def test_a_rank_that_has_opened_no_hdf5_file_may_close_its_descriptors_after_its_detach(self):
        self.job(python("""
            import h5py, time
            block.restore(), block.checkpoint(1), block.close()
            os.closerange(3, 1000), time.sleep(2.5)  # Two leases.
            """), "--max-restarts", 0)

    def test_a_log_that_is_the_jobs_output_is_kept_unless_the_launcher_relays_it(self):
        model = python("block.keep_file('log'); count_to_six(block.restore(), lambda x: print(x, flush=1))")
        redirected = "sh", "-c", '"$@" > log', "sh"
        run(*redirected, *self.launcher(), *model, cwd=self.folder)
        self.assertEqual(self.text().split(), list("123456"))
        _, output = attempt(*redirected, *self.launcher("--fresh", "--label"), *model, cwd=self.folder)
        self.assertIn("reaches it through another process", output)

    def test_a_log_that_a_pipeline_writes_is_refused_and_one_beside_a_pipeline_is_kept(self):
        model = python("""
            import time
            block.keep_file("log"); step = block.restore(); log = eval(sys.argv[1])
            def write(step):
                print(step, file=log, flush=True) if log else append("log", step)
                while not os.path.exists("log"):
                    time.sleep(0.01)
            count_to_six(step, write)
            """)
        for log, filters in ("sys.stdout", "cat | tee log"), ("os.popen('gzip >> log', 'w')", "cat"):
            pipeline = "sh", "-c", f'"$@" | {filters}', "sh"
            output = run(*pipeline, *self.launcher("--fresh"), *model, log, cwd=self.folder)
            self.assertIn("reaches it through another process", output)
            self.remove("log")
        run("sh", "-c", '"$@" | tee other', "sh", *self.launcher("--fresh"), *model, "None", cwd=self.folder)
        self.assertEqual(self.text(), "123456")

    def test_the_programs_lock_outlasts_checkpoints_and_cuts_at_no_cost_in_descriptors(self):
        self.job(python("""
            import fcntl, subprocess
            log = open("log", "a"); fcntl.lockf(log, fcntl.LOCK_EX)
            block.keep_file("log")
            counts = []
            for step in 1, 2, 3:
                block.restore(), log.write("saved"), block.checkpoint(step), log.write("undone")
                counts.append(len(os.listdir("/proc/self/fd")))
            probe = "import fcntl; fcntl.lockf(open('log', 'a'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
            assert b"BlockingIOError" in subprocess.run([sys.executable, "-c", probe], stderr=-1).stderr
            assert counts[1] == counts[2]
            """))

    def test_a_file_that_has_been_made_read_only_stops_no_checkpoint_or_restore(self):
        as_user = "setpriv", "--inh-caps", "-dac_override", "--bounding-set", "-dac_override"
        self.job(as_user * (os.geteuid() == 0) + python("""
            block.keep_file("log"), block.restore(), append("log", "last year")
            os.chmod("log", 0o400), block.checkpoint(1), block.restore()
            """))

    def test_a_restore_does_not_wait_for_a_fortran_statement_that_takes_a_lock(self):
        (self.folder / "main.c").write_text("""
            #include <fdsm.h>
            #include <pthread.h>
            #include <stdio.h>
            #include <unistd.h>
            void note(void);
            static fdsm_t* dsm; static _Atomic long* word;
            int ticket(void) {
              for (*word = 1; *word;) usleep(1000);
              return fdsm_lock(dsm, 1) || fdsm_unlock(dsm, 1) ? 0 : 7;
            }
            static void* help(void* flushed_last) {
              while (lseek(fileno(flushed_last), 0, SEEK_CUR) == 0) usleep(1000);
              return note(), flushed_last;
            }
            int main(void) {
              pthread_t thread; FILE* other = tmpfile();
              if (fdsm_attach(0, &dsm) || fdsm_map(dsm, (void**)&word)) return 3;
              const int helps = fdsm_rank(dsm) == 0;
              if ((helps && fdsm_keep_file(dsm, "log")) || fdsm_restore(dsm, 0)) return 4;
              if (helps) fputc('x', other), pthread_create(&thread, 0, help, other);
              while (!helps && !*word) usleep(1000);
              return fdsm_restore(dsm, 0) || (helps && pthread_join(thread, 0)) || fdsm_detach(dsm);
            }""")
        source = """
            subroutine note() bind(c)
              interface
                integer function ticket() bind(c); end
              end interface
              open (10, file='log'); write (10, '(a)') 'to be cut'; flush (10)
              write (10, '(i1)') ticket(); close (10)
            end"""
        self.job(self.build("note.f90", source, "main.c", "-pthread"), ranks=2)
        self.assertEqual(self.text(), "7\n")


class LostHost(ModelTest, HostsTest):
    def test_a_rank_that_wakes_with_its_node_after_the_job_has_gone_on_writes_nothing(self):
        model = self.build("model.c", """
            int main(void) {
              fdsm_t* dsm;
              CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_keep_file(dsm, "log") && !fdsm_restore(dsm, NULL));
              const int is_old = first_time();
              CHECK(!system(is_old ? "echo $PPID $HOST > draft && mv draft old" : "touch new"));
              while (access(is_old ? "go" : "stop", F_OK) != 0) usleep(1000);
              return is_old ? fclose(fopen("log", "a")) : fdsm_detach(dsm);
            }""")
        self.list_hosts(5)
        commands = [("env", f"HOST={n}", FDSM, "run", "-n", 1, *self.where(n), "--") for n in range(5)]
        jobs = [self.enterContext(Background(*command, *model, cwd=self.folder)) for command in commands]

        def wait_until(has_happened):
            while not has_happened():
                self.assertTrue(any(job.process.poll() is None for job in jobs))
                time.sleep(0.02)

        def signal_host(number):
            for pid in sorted(self.survivors(), key=lambda pid: pid != int(rank)):
                with contextlib.suppress(OSError):
                    if environment_of(pid).get("HOST") == host:
                        os.kill(pid, number)

        wait_until((self.folder / "old").exists)
        rank, host = self.text("old").split()
        signal_host(signal.SIGSTOP)
        try:
            wait_until((self.folder / "new").exists)
            (self.folder / "go").touch()
        finally:
            signal_host(signal.SIGCONT)
        wait_until(lambda: int(rank) not in self.survivors())
        self.stop_file.touch()
        self.assertIn(0, [job.finish()[0] for job in jobs])
        self.assertFalse((self.folder / "log").exists())


if __name__ == "__main__":
    unittest.main()
