"""Sections that run while a checkpoint waits."""

from known_issue import known_issue
from scripts import ScriptTest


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

    def test_a_helpers_are_whole_in_the_block_variables_files_and_packed_state(self):
        code = """
            import threading
            words, log = block.map()[:16].view("i8"), open(f"log-{rank}", "a")
            def pack():
                with block.lock(1):
                    words[1] = done[0]; log.flush()
            def help():
                await_file("called"); time.sleep(15)
                while True:
                    with block.lock(1):
                        words[0] += 1; append("began", ""); time.sleep(0.1); done[0] += 1; log.write("x")
            block.protect("done", done := numpy.zeros(1, "i8")); block.keep_file(log.name)
            if block.restore() == 0:
                if rank == 0:
                    block.before_checkpoint(pack); block.before_checkpoint(lambda: append("called", ""))
                    threading.Thread(target=help, daemon=True).start()
                else:
                    await_file("began")
                block.checkpoint(1); die()
            assert rank == 1 or 0 < words[0] == words[1] == done[0] == os.path.getsize(log.name)
            """
        self.job(code)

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
