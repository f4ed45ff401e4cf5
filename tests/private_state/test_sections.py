"""Sections that run while a checkpoint waits."""

from c_program import c_program
from known_issue import known_issue
from scripts import ScriptTest
from user import run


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
              for (sleep(15);; CHECK(!fdsm_unlock(dsm, 1))) {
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
