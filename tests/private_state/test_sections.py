"""Sections that run while a checkpoint waits."""

from c_program import c_program
from known_issue import known_issue
from scripts import ScriptTest
from user import attempt, run


class Sections(ScriptTest):
    SECTION = """
        import threading
        block.restore(); pipe = os.pipe()
        if os.fork() == 0:
            with fdsm.attach().lock(1):
                append("locked", ""); os.read(pipe[0], 1)
            os._exit(0)
        release = lambda: (append("done", ""), os.write(pipe[1], b"."))
        await_file("locked"); (timer := threading.Timer(30, release)).start()
        try:
            block.checkpoint(1)
        except fdsm.Invalid as error:
            print(error)
        timer.cancel(); release(); os.wait()
        """

    def test_one_that_waits_for_the_caller_through_a_pipe(self):
        output = self.job(self.SECTION, ranks=1)
        with known_issue("section-awaits-checkpoint"):
            self.assertIn("holds a lock", output)

    def test_a_helpers_are_whole_in_the_block_variables_and_files(self):
        source = """
            static fdsm_t* dsm; static FILE* lines; static long *taken, done;
            static void* help(void* unused) {
              for (sleep(15), flockfile(lines);; CHECK(!fdsm_unlock(dsm, 1))) {
                CHECK(!fdsm_lock(dsm, 1));
                ++*taken, fclose(fopen("began", "w")), usleep(100000), ++done, fputc('x', lines);
              }
            }
            static int flush_once(void* unused) { return done++; }
            int main(void) {
              uint64_t step; pthread_t helper;
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_map(dsm, (void**)&taken));
              CHECK(!fdsm_protect(dsm, "done", &done, 8));
              const int helps = fdsm_rank(dsm) == 0;
              CHECK((!helps || !fdsm_keep_file(dsm, "log")) && !fdsm_restore(dsm, &step));
              if (helps) lines = fopen("log", "a");
              if (step == 1) return helps && !(done > 0 && done == *taken && done == ftell(lines));
              if (!helps) CHECK(!fdsm_keep_stream(dsm, "other", flush_once, 0)), done = 0;
              if (helps) pthread_create(&helper, 0, help, 0);
              while (!helps && access("began", F_OK)) usleep(1000);
              CHECK(!fdsm_checkpoint(dsm, 1));
              helps ? pause() : raise(SIGKILL);
            }"""
        self.assertIn("restart 1", run(*self.command(2), c_program(self.folder, source), cwd=self.folder))

    def test_so_are_a_workers(self):
        code = """
            import mmap
            block.protect("done", done := numpy.frombuffer(mmap.mmap(-1, 8), "i8")); block.keep_file("log")
            taken = block.map()[:8].view("i8")
            if block.restore() == 0:
                if os.fork() == 0:
                    with fdsm.attach().lock(1):
                        taken += 1; append("began", ""); time.sleep(1); done += 1; append("log", "x")
                    os._exit(0)
                await_file("began"); block.checkpoint(1); os.wait(); die()
            assert taken[0] == done[0] == os.path.getsize("log") == 1
            """
        self.job(code, ranks=1)


class Helpers(ScriptTest):
    def test_pythons_own_functions_keep_no_section_out(self):
        self.job("""
            import tables, threading
            block.protect("done", done := numpy.zeros(1)); rank or block.keep_file("log")
            if block.restore() == 1:
                sys.exit(not rank and not done[0] == os.path.getsize("log") > 0)
            def help(lines=open("log", "a")):
                time.sleep(15)
                with block.lock(1):
                    done[0] += 1; lines.write("x"); append("helped", "")
            await_file("helped") if rank else threading.Thread(target=help).start()
            block.checkpoint(1); die()
            """)

    def test_a_restore_waits_for_no_stream_that_one_holds_and_cuts_none_of_its_section(self):
        source = """
            static fdsm_t* dsm; static FILE* lines; static _Atomic long* word;
            static void* flush_all(void* unused) { return fflush(0), unused; }
            static void* help(void* unused) {
              pthread_t other;
              flockfile(lines), fputs("to be cut", lines);
              for (*word = 1; *word == 1;) usleep(1000);
              pthread_create(&other, 0, flush_all, 0);
              CHECK(!fdsm_lock(dsm, 1) && !ftell(lines) && fputs("x", lines) >= 0 && !fdsm_unlock(dsm, 1));
              return funlockfile(lines), pthread_join(other, 0), unused;
            }
            int main(void) {
              pthread_t thread;
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_map(dsm, (void**)&word));
              CHECK(!fdsm_keep_file(dsm, "log") && !fdsm_restore(dsm, 0));
              lines = fopen("log", "a"), setbuf(lines, 0), pthread_create(&thread, 0, help, 0);
              while (!*word) usleep(1000);
              CHECK(!fdsm_restore(dsm, 0) && !pthread_join(thread, 0));
              return fdsm_detach(dsm);
            }"""
        run(*self.command(1), c_program(self.folder, source), cwd=self.folder)
        self.assertEqual(self.text(), "x")

    def test_nor_does_it_keep_that_section_from_opening_a_file(self):
        source = """
            static fdsm_t* dsm; static FILE* lines; static _Atomic long* word;
            static void* help(void* unused) {
              flockfile(lines), fputs("to be cut", lines);
              for (*word = 1; *word == 1;) usleep(1000);
              CHECK(!fdsm_lock(dsm, 1) && !usleep(300000) && !fclose(fopen("status", "w")));
              return CHECK(!fdsm_unlock(dsm, 1)), funlockfile(lines), unused;
            }
            int main(void) {
              pthread_t thread;
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_map(dsm, (void**)&word));
              CHECK(!fdsm_keep_file(dsm, "log") && !fdsm_restore(dsm, 0));
              lines = fopen("log", "a"), setbuf(lines, 0);
              for (int round = 0; round < 5; ++round) {
                for (pthread_create(&thread, 0, help, 0); !*word;) usleep(1000);
                CHECK(!fdsm_restore(dsm, 0) && !pthread_join(thread, 0));
              }
              return fdsm_detach(dsm);
            }"""
        run(*self.command(1), c_program(self.folder, source), cwd=self.folder)
        self.assertEqual(self.text(), "")

    def test_a_restore_gets_its_turn_at_a_stream_that_is_locked_again_at_once(self):
        source = """
            static FILE* lines; static _Atomic int began, restored;
            static void* report(void* unused) {
              struct stat now;
              flockfile(lines), fputs("to be cut", lines), began = 1;
              while (!fstat(fileno(lines), &now) && now.st_size) usleep(1000);
              for (int records = 0; !restored; ++records) {
                if (records == 16) return creat("starved", 0600), funlockfile(lines), unused;
                usleep(250000);
                int is_awaited = *(_Atomic int*)lines->_lock == 2;  // The lock itself is not fair.
                funlockfile(lines), is_awaited && usleep(250000), flockfile(lines);
              }
              return funlockfile(lines), unused;
            }
            int main(void) {
              fdsm_t* dsm; pthread_t thread;
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_keep_file(dsm, "log") && !fdsm_restore(dsm, 0));
              lines = fopen("log", "a"), setbuf(lines, 0);
              for (pthread_create(&thread, 0, report, 0); !began;) usleep(1000);
              CHECK(!fdsm_restore(dsm, 0));
              restored = 1, pthread_join(thread, 0);
              return fdsm_detach(dsm);
            }"""
        program = c_program(self.folder, "#include <fcntl.h>\n#include <sys/stat.h>\n" + source)
        run(*self.command(1), program, cwd=self.folder)
        with known_issue("restore-starves-for-stream"):
            self.assertFalse((self.folder / "starved").exists())

    def test_a_second_flush_ends_while_a_third_thread_waits_for_ones_stream(self):
        source = """
            static fdsm_t* dsm;
            static void give_up(int number) { _exit(7); }
            static void* flush_all(void* unused) { return fflush(0), unused; }
            static void* help(void* unused) {
              pthread_t other;
              sleep(15), flockfile(stderr);
              CHECK(!fdsm_lock(dsm, 1));
              FILE* began = fopen("began", "w");
              pthread_create(&other, 0, flush_all, 0);
              while (*(_Atomic int*)stderr->_lock != 2) usleep(1000);  // Until that waits.
              write(fileno(began), "x", 1);
              for (signal(SIGALRM, give_up), alarm(4);;) CHECK(!fdsm_unlock(dsm, 1) && !fdsm_lock(dsm, 1));
            }
            int main(void) {
              pthread_t helper; struct stat began;
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_restore(dsm, 0));
              if (fdsm_rank(dsm) == 0) pthread_create(&helper, 0, help, 0);
              while (fdsm_rank(dsm) != 0 && (stat("began", &began) || !began.st_size)) usleep(1000);
              CHECK(!fdsm_checkpoint(dsm, 1));
              creat("taken", 0600), _exit(7);
            }"""
        program = c_program(self.folder, "#include <fcntl.h>\n#include <sys/stat.h>\n" + source)
        status, output = attempt(*self.command(2, "--max-restarts", 0), program, cwd=self.folder)
        self.assertEqual(status, 7, output)
        with known_issue("second-flush-awaits-stream"):
            self.assertTrue((self.folder / "taken").exists())
