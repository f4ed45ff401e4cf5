"""Jobs whose ranks run a few lines of Python."""

import sys
import textwrap

from user import FDSM, SOURCE, attempt, run

sys.path.append(str(SOURCE / "tests" / "launch"))
from jobs import JobTest  # noqa: E402

PREAMBLE = """
import fdsm, numpy, os, signal, sys, time
block = fdsm.attach()
rank = block.rank
def die():
    block.barrier()
    if rank == 0:
        os.kill(os.getpid(), 9)
    block.barrier()
def first_time(name):
    new = not os.path.exists(f"{name}-{rank}")
    open(f"{name}-{rank}", "w").close()
    return new
def refusal(call, *arguments):
    try:
        call(*arguments)
    except fdsm.Invalid as error:
        return str(error)
    sys.exit(f"{arguments} was accepted")
def append(name, text):
    with open(name, "a") as file:
        file.write(text)
def await_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)
def time_out(call, *arguments, after=0.05):
    block.set_timeout(after)
    while True:
        try:
            call(*arguments)
            sys.exit("it did not wait")
        except fdsm.Unavailable:
            pass
        except fdsm.Unknown:
            return block.set_timeout(None)
def signal_node(number, node=os.path.dirname(os.environ["FDSM_SOCKET"])):
    os.kill(int(open(node + "/pid").read()), number)
"""


class ScriptTest(JobTest):
    def script(self, code, *options, ranks=2, size="16M", folder="c"):
        command = FDSM, "run", "-n", ranks, "--size", size, "--dir", folder, *options, "--"
        return *command, sys.executable, "-c", PREAMBLE + textwrap.dedent(code)

    def job(self, code, *options, **settings):
        output = run(*self.script(code, *options, **settings), cwd=self.folder)
        self.assertNotIn("Traceback", output)
        return output

    def failed_job(self, code, *options, **settings):
        status, output = attempt(*self.script(code, *options, **settings), cwd=self.folder)
        self.assertNotEqual(status, 0, output)
        return output

    def text(self, name="log"):
        return (self.folder / name).read_text()
