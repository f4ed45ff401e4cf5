"""A lock's section in a rank's child waits for the checkpoint that waits for it."""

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
