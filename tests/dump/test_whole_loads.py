"""A load happens whole or not at all, whatever else goes on, and wherever it is cut off."""

import contextlib
import itertools
import os
import signal
import sys
import time
import unittest
from collections.abc import Iterator

import fdsm
import numpy as np
from user import BUILD, FDSM, Argument, Background, UserTest, attempt, cluster, python_on, run, socket_of

# It adds one to `done` in each step, and ends with the status that it is given.
PROGRAM = """
import fdsm, os, sys
with fdsm.attach() as block:
    step = block.restore()
    done = block.array("done", (1,), "int64")
    while step < int(os.environ["LAST"]):
        done += 1
        step += 1
        if step % 10 == 0:
            block.checkpoint(step)
    block.barrier()
    print(f"done {done[0]}.", flush=True)
    os._exit(int(os.environ["STATUS"]))
"""
# More than a load has in flight, so that it has written some when it reads the tenth MiB.
BYTES = 11 << 20
REFUSAL = "being loaded, or a load was cut short"


class Loads(UserTest):
    def setUp(self) -> None:
        super().setUp()
        self.cluster = self.enterContext(cluster(self.folder / "cluster", nodes=5, size="16M"))

    def attempt(self, *words: Argument) -> tuple[int, str]:
        return attempt(FDSM, *words, "--dir", self.cluster, cwd=self.folder)

    def fdsm(self, *words: Argument) -> str:
        return run(FDSM, *words, "--dir", self.cluster, cwd=self.folder)

    def refused(self, cause: str, *words: Argument) -> None:
        status, output = self.attempt(*words)
        self.assertEqual((status, cause in output), (1, True), output)

    def job(self, last: int, *options: str, status: int = 0) -> str:
        command: list[Argument] = [FDSM, "run", "-n", 1, "--dir", self.cluster, *(options or ["--resume"])]
        env = {**os.environ, "LAST": str(last), "STATUS": str(status)}
        return attempt(*command, "--", sys.executable, "-c", PROGRAM, env=env)[1]

    def image(self, *options: str) -> bytes:
        self.fdsm("dump", *options, "seen")
        return (self.folder / "seen").read_bytes()

    @contextlib.contextmanager
    def stopped(self, *words: Argument, **point: int) -> Iterator[Background | None]:
        """A command at a point of stop_at.cpp, or None if it succeeded before. It is killed afterwards."""
        env = {f"STOP_AT_{name.upper()}": str(count) for name, count in point.items()}
        env |= {**os.environ, "LD_PRELOAD": str(BUILD / "lib" / "libtest-stop-at.so")}
        with Background(FDSM, *words, "--dir", self.cluster, env=env, cwd=self.folder) as command:
            try:
                event = os.waitid(os.P_PID, command.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                assert event is not None
                if event.si_code != os.CLD_STOPPED:
                    self.assertEqual(command.finish()[0], 0, command.output)
                yield command if event.si_code == os.CLD_STOPPED else None
            finally:
                command.process.kill()

    def go_on(self, command: Background | None) -> tuple[int, str]:
        assert command is not None
        command.process.send_signal(signal.SIGCONT)
        return command.finish()


class WholeLoads(Loads):
    def setUp(self) -> None:
        super().setUp()
        for value in 1, 2:
            np.save(self.folder / f"{value}.npy", np.full(BYTES, value, "u1"))
        np.save(self.folder / "wind.npy", np.ones(3))

    def ice(self, *options: str) -> list[int]:
        self.fdsm("dump", "--array", "ice", *options, "out.npy")
        return list(np.unique(np.load(self.folder / "out.npy")))

    def test_a_running_load_keeps_out_loads_jobs_dumps_and_writes(self) -> None:
        self.fdsm("load", "--array", "ice", "1.npy")
        with self.stopped("load", "--array", "ice", "2.npy", read=1) as load:
            self.refused("a load is running", "load", "--timeout", "1s", "--array", "ice", "1.npy")
            self.refused("a load is running", "dump", "--timeout", "5s", "--restore", "image")
            self.refused(REFUSAL, "dump", "image")
            self.assertIn(REFUSAL, self.job(10))
            with fdsm.attach(socket_of(self.cluster, 3)) as block:
                self.assertRaisesRegex(fdsm.Error, REFUSAL, block.write, 0, b"\7")
                self.assertRaisesRegex(fdsm.Error, "a load is running", block.restore)
            self.assertEqual(self.go_on(load)[0], 0)
        self.assertEqual(self.ice("--restore"), [2])

    def test_a_load_that_is_refused_at_the_last_moment_leaves_no_checkpoint_to_undo_writes(self) -> None:
        with fdsm.attach(socket_of(self.cluster, 3)) as block:
            with self.stopped("load", "--array", "wind", "wind.npy", start=1) as load:
                block.array("done", (1,), "int64")
                status, output = self.go_on(load)
            self.assertEqual((status, "nothing was loaded" in output), (1, True), output)
            block["done"][0] = 100
        self.assertIn("done 110.", self.job(10))

    def test_nor_does_one_that_is_killed_at_any_moment_before_it_has_closed_the_block(self) -> None:
        for wait in itertools.count(1):
            self.cluster = self.folder / f"cluster-{wait}"
            with cluster(self.cluster, nodes=5):
                with self.stopped("load", "--array", "wind", "wind.npy", wait=wait) as load:
                    self.assertIsNotNone(load)
                    time.sleep(0.2)
                code = "block.array('done', (1,), 'int64')[0] = 100; block.sync()"
                with python_on(self.cluster, 3, code) as writer:
                    status, output = writer.finish()
                if status != 0:
                    return self.assertIn(REFUSAL, output)
                self.assertIn("done 110.", self.job(10), wait)

    def test_a_program_that_attached_earlier_reads_no_part_of_a_load(self) -> None:
        self.fdsm("load", "--array", "ice", "1.npy")
        with fdsm.attach(socket_of(self.cluster, 3)) as block:
            with self.stopped("load", "--array", "ice", "2.npy", read=1):
                seen = set()
                with contextlib.suppress(fdsm.Error):
                    seen = set(np.unique(block.get("ice")))
        self.assertLess(len(seen), 2)

    def test_nor_does_one_that_had_mapped_the_block(self) -> None:
        self.fdsm("load", "--array", "ice", "1.npy")
        code = """
ice = block['ice']
assert ice.sum() == ice.size
print('read'); os.kill(os.getpid(), signal.SIGSTOP)
print('again'); print('values', *numpy.unique(ice[::4096].copy()), 'seen')
"""
        with contextlib.ExitStack() as stack:
            readers = [stack.enter_context(python_on(self.cluster, node, code)) for node in range(5)]
            for reader in readers:
                reader.await_line("read")
                os.waitid(os.P_PID, reader.process.pid, os.WSTOPPED | os.WNOWAIT)
            with self.stopped("load", "--array", "ice", "2.npy", read=1):
                pass
            for reader in readers:
                reader.process.send_signal(signal.SIGCONT)
                reader.await_line("again")
            self.assertEqual(self.ice("--as-is"), [1, 2])
            self.assertEqual(self.ice("--restore"), [1])
            for reader in readers:
                self.assertIn("values 1 seen", reader.finish()[1])

    def test_a_sync_does_not_confirm_stores_that_a_restore_has_undone(self) -> None:
        self.fdsm("load", "--array", "wind", "wind.npy")
        code = "wind = block['wind']; wind[0] = 5; print('stored'); os.kill(os.getpid(), signal.SIGSTOP)\n"
        with python_on(self.cluster, 3, code + "block.sync(); print('confirmed', wind[0])") as program:
            program.await_line("stored")
            os.waitid(os.P_PID, program.process.pid, os.WSTOPPED | os.WNOWAIT)
            self.image("--restore")
            output = self.go_on(program)[1]
        self.assertNotIn("confirmed 1.0", output)
        self.assertIn("undone by a restore", output)

    def test_nor_those_of_a_child_that_has_gone(self) -> None:
        self.fdsm("load", "--array", "wind", "wind.npy")
        code = """
wind = block['wind']
if os.fork() == 0:
    wind[0] = 5
    os._exit(0)
os.wait()
print('stored', numpy.frombuffer(block.read(block.offset_of(wind), wind.itemsize), wind.dtype)[0])
os.kill(os.getpid(), signal.SIGSTOP)
block.sync()
print('confirmed', wind[0])
"""
        with python_on(self.cluster, 3, code) as program:
            program.await_line("stored 5")
            os.waitid(os.P_PID, program.process.pid, os.WSTOPPED | os.WNOWAIT)
            self.image("--restore")
            output = self.go_on(program)[1]
        self.assertNotIn("confirmed", output)
        self.assertIn("undone by a restore", output)

    def expect_one_fence_after(self, store: str) -> None:
        """`store` must go on to run `later` with no handle left."""
        self.fdsm("load", "--array", "wind", "wind.npy")
        later = """
import fdsm, os, signal, sys
print('stored')
os.kill(os.getpid(), signal.SIGSTOP)
for turn in 'first', 'second':
    try:
        with fdsm.attach(sys.argv[1]) as again:
            again.sync()
        print(turn, 'confirmed')
    except fdsm.Fenced:
        print(turn, 'fenced')
"""
        with python_on(self.cluster, 3, f"later = {later!r}\n{store}") as program:
            program.await_line("stored")
            os.waitid(os.P_PID, program.process.pid, os.WSTOPPED | os.WNOWAIT)
            self.image("--restore")
            output = self.go_on(program)[1]
        self.assertIn("first fenced", output)
        self.assertIn("second confirmed", output)

    def test_nor_those_from_before_an_exec_that_has_not_confirmed_them(self) -> None:
        self.expect_one_fence_after("""
block['wind'][0] = 5
from raw_exec import raw_exec
raw_exec([sys.executable, '-u', '-c', later, sys.argv[1]])
""")

    def test_nor_those_of_a_child_that_stored_while_its_parent_had_no_handle(self) -> None:
        self.expect_one_fence_after("""
detached, tell = os.pipe()
if os.fork() == 0:
    os.read(detached, 1)
    own = fdsm.attach(sys.argv[1])
    own['wind'][0] = 5
    os._exit(0)
block.close()
os.write(tell, b"x")
os.wait()
exec(later)
""")

    def test_a_restore_fences_neither_a_reader_nor_one_that_has_synced_on_the_same_node(self) -> None:
        self.fdsm("load", "--array", "wind", "wind.npy")
        stop = "print('ready'); os.kill(os.getpid(), signal.SIGSTOP); block.sync()"
        parts = ["wind[0] = 5; block.sync()", "wind[1] = 6", "wind.sum()", "wind[2] = 7"]
        with contextlib.ExitStack() as stack:
            programs = []
            for part in parts:
                code = f"wind = block['wind']; {part}; {stop}"
                programs.append(stack.enter_context(python_on(self.cluster, 3, code)))
                programs[-1].await_line("ready")
                os.waitid(os.P_PID, programs[-1].process.pid, os.WSTOPPED | os.WNOWAIT)
            self.image("--restore")
            self.assertEqual([self.go_on(one)[0] == 0 for one in programs], [True, False, True, False])

    def test_a_load_does_not_go_on_over_the_work_of_a_job_that_erased_the_block(self) -> None:
        with self.stopped("load", "--array", "ice", "2.npy", read=1) as load:
            self.assertIn("done 10.", self.job(10, "--fresh"))
            work = self.image()
            self.assertEqual(self.go_on(load)[0], 1)
        self.assertTrue(self.image() == work)

    def test_a_dump_that_a_load_overtakes_is_no_mixture(self) -> None:
        self.fdsm("load", "--array", "ice", "1.npy")
        with self.stopped("dump", "--array", "ice", "early.npy", write=2) as dump:
            self.assertGreater((self.folder / "early.npy.partial").stat().st_size, 0)
            with self.stopped("load", "--array", "ice", "2.npy", read=1):
                status, output = self.go_on(dump)
        self.assertEqual((status, REFUSAL in output), (1, True), output)

    def test_a_part_of_one_array_is_never_taken_into_a_checkpoint(self) -> None:
        self.fdsm("load", "--array", "ice", "1.npy")
        with self.stopped("load", "--array", "ice", "2.npy", read=1):
            pass
        self.fdsm("cluster", "down")
        self.fdsm("cluster", "up")
        self.assertEqual(self.ice("--as-is"), [1, 2])
        self.assertIn("has no step", self.fdsm("dump", "--as-is", "image"))
        self.refused(REFUSAL, "dump", "image")
        self.refused("another load was cut short", "load", "--array", "wind", "wind.npy")
        self.fdsm("load", "--restore", "--array", "wind", "wind.npy")
        self.assertEqual(self.ice(), [1])

    def test_a_program_that_comes_after_a_cut_short_load_reads_no_part_of_it(self) -> None:
        self.fdsm("load", "--array", "ice", "1.npy")
        with self.stopped("load", "--array", "ice", "2.npy", read=1):
            pass
        with fdsm.attach(socket_of(self.cluster, 3)) as block:
            self.assertRaisesRegex(fdsm.Error, REFUSAL, block.read, 0, 1)
            self.assertRaisesRegex(fdsm.Error, REFUSAL, block.map)
            self.assertRaisesRegex(fdsm.Error, REFUSAL, block.get, "ice")
            self.fdsm("load", "--array", "ice", "2.npy")
            self.assertEqual((block.read(0, 1), block.map()[BYTES - 1]), (b"\2", 2))

    def test_a_first_load_that_is_cut_short_leaves_no_name_on_zeros(self) -> None:
        with self.stopped("load", "--array", "ice", "2.npy", read=1):
            pass
        with fdsm.attach(socket_of(self.cluster, 3)) as block:
            self.assertEqual((block.restore(), block.read(0, BYTES) == bytes(BYTES)), (0, True))
        self.assertNotIn("ice", self.fdsm("arrays"))

    def test_an_image_loads_after_a_job_that_failed(self) -> None:
        for lending in [], ["--no-lending"]:
            with self.subTest(lending):
                self.assertIn("done 10.", self.job(10, "--fresh"))
                backup = self.image()
                self.assertIn("done 25.", self.job(25, "--resume", *lending, status=3))
                self.assertIn("at step 10", self.fdsm("load", "seen"))
                self.assertTrue(self.image() == backup)
                self.assertIn("done 15.", self.job(15))

    def test_one_array_loads_into_a_failed_jobs_block_as_it_stands(self) -> None:
        load = "load", "--array", "wind", "wind.npy"
        self.job(25, status=3)
        self.refused("--as-is", *load, "--step", 25)
        self.refused("--step", *load, "--accept-loss")
        self.refused("--as-is", *load, "--step", 25)
        self.assertNotIn("wind", self.fdsm("arrays"))
        self.fdsm(*load, "--accept-loss", "--step", 25)
        self.assertIn("done 35.", self.job(35, status=3))
        self.assertIn("at step 35", self.fdsm(*load, "--as-is", "--step", 35))

    def test_a_tiled_array_can_be_loaded_again_after_a_cut(self) -> None:
        code = "import fdsm; b = fdsm.attach(); b.restore(); b.tile('t', (8, 8), halo=1); b.checkpoint(7)"
        run(FDSM, "run", "-n", 1, "--dir", self.cluster, "--", sys.executable, "-c", code)
        np.save(self.folder / "t.npy", np.ones((8, 8)))
        for wait in itertools.count(1):
            with self.stopped("load", "--array", "t", "t.npy", wait=wait) as load:
                if load is None:
                    break
        self.assertIn("at step 7", self.fdsm("dump", "image"))

    def test_a_step_is_decimal(self) -> None:
        self.assertIn("at step 100", self.fdsm("load", "--step", "0100", "--array", "wind", "wind.npy"))
        for step in "-1", str(2**64):
            self.assertIn("decimal", self.attempt("load", f"--step={step}", "--array", "wind", "wind.npy")[1])

    def test_a_load_that_is_refused_has_not_restored(self) -> None:
        self.job(12)
        before = self.image()
        self.refused("--step", "load", "--restore", "--format", "raw", "wind.npy")
        self.assertTrue(self.image() == before)


class CutAnywhere(Loads):
    """After each cut the block is the old one or the new one, or all refuse it, with advice that works."""

    def cut_everywhere(self, *words: Argument) -> None:
        self.job(20, "--fresh")
        old = self.image()
        os.rename(self.folder / "seen", self.folder / "old")
        self.fdsm(*words)
        new = self.image()
        refusals = 0
        for wait, again in ((wait, again) for wait in itertools.count(1) for again in (False, True)):
            self.fdsm("load", "--replace", "old")
            with self.stopped(*words, wait=wait) as load:
                if load is None:
                    break
            # A checkpoint that was asked for may yet be committed, so only the outcome is certain.
            status, output = self.attempt("dump", "seen")
            if status == 0:
                self.assertTrue((self.folder / "seen").read_bytes() in (old, new), wait)
            else:
                self.assertIn(REFUSAL, output)
                refusals += 1
            if not again:
                self.assertTrue(self.image("--restore") in (old, new), wait)
                continue
            self.fdsm(*words)
            self.assertTrue(self.image("--restore") == new, wait)
        self.assertGreater(refusals, 0)

    def test_a_dump_that_restores_never_copies_a_load_that_began_meanwhile(self) -> None:
        for name in "ab":
            (self.folder / name).write_bytes(name.encode() * BYTES)
        for wait in range(1, 10):
            self.fdsm("load", "--format", "raw", "--step", 1, "a")
            with self.stopped("dump", "--restore", "--format", "raw", "seen", wait=wait) as dump:
                if dump is None:
                    break
                with self.stopped("load", "--format", "raw", "--step", 2, "b", read=1):
                    pass
                if self.go_on(dump)[0] == 0:
                    self.assertFalse(b"b" in (self.folder / "seen").read_bytes(), wait)

    def test_a_new_array(self) -> None:
        np.save(self.folder / "wind.npy", np.arange(9000))
        self.cut_everywhere("load", "--array", "wind", "wind.npy")

    def test_an_image_with_other_names(self) -> None:
        with fdsm.attach(socket_of(self.cluster)) as block:
            for name in "abc":
                block.array(name, (600,), "int64")[:] = 7
        self.fdsm("dump", "other")
        self.cut_everywhere("load", "--replace", "other")


class Names(Loads):
    """What a load does to names, beside the commands and programs that use them."""

    def cut_a_replacement_short(self) -> None:
        """It leaves the old names aside: a tiled array of zeros, and a plain one of twos."""
        self.prepare_a_replacement()
        self.cut_it_short()

    def prepare_a_replacement(self) -> None:
        with fdsm.attach(socket_of(self.cluster)) as block:
            for number in range(100):
                block.array(f"other-{number}", (1,), "int64")
        self.fdsm("dump", "other")
        code = """
import fdsm
with fdsm.attach() as block:
    block.array("first", (8, 8))
    block.tile("first", (8, 8), halo=1)
    block.array("second", (8, 8))[:] = 2
    block.checkpoint(7)
"""
        run(FDSM, "run", "-n", 1, "--fresh", "--dir", self.cluster, "--", sys.executable, "-c", code)
        np.save(self.folder / "new.npy", np.arange(64.0).reshape(8, 8))

    def cut_it_short(self) -> None:
        # Each name that it makes is one wait or more.
        for wait in itertools.count(20, 20):
            with self.stopped("load", "--replace", "other", wait=wait) as load:
                self.assertIsNotNone(load)
            if "other-0" in self.fdsm("arrays"):
                return

    def cells(self, name: str, *options: str) -> list[float]:
        self.fdsm("dump", "--array", name, *options, "out.npy")
        return list(np.load(self.folder / "out.npy").flat)

    def test_a_load_that_goes_back_finds_a_tiled_array_whose_name_lay_aside(self) -> None:
        self.cut_a_replacement_short()
        self.fdsm("load", "--restore", "--array", "first", "new.npy")
        self.assertEqual(self.cells("first"), list(range(64)))

    def test_and_leaves_the_arrays_before_it_alone(self) -> None:
        self.cut_a_replacement_short()
        self.fdsm("load", "--restore", "--array", "second", "new.npy")
        self.assertEqual((self.cells("first"), self.cells("second")), ([0] * 64, list(range(64))))

    def test_a_dump_that_goes_back_finds_an_array_whose_name_lay_aside(self) -> None:
        self.cut_a_replacement_short()
        self.assertEqual(self.cells("second", "--restore"), [2] * 64)

    def test_a_program_creates_no_array_during_a_load(self) -> None:
        np.save(self.folder / "ice.npy", np.ones(BYTES, "u1"))
        with fdsm.attach(socket_of(self.cluster, 3)) as block:
            block.map()
            with self.stopped("load", "--array", "ice", "ice.npy", read=1) as load:
                self.assertRaisesRegex(fdsm.Error, REFUSAL, block.array, "mine", (8,))
                self.assertRaisesRegex(fdsm.Error, REFUSAL, block.tile, "my-tile", (8, 8))
                self.assertEqual(self.go_on(load)[0], 0)
            self.assertEqual(block.offset_of(block.array("mine", (8,))), BYTES)

    def test_an_array_that_is_created_as_a_load_begins_does_not_leave_the_block_closed(self) -> None:
        np.save(self.folder / "wind.npy", np.ones(3))
        with fdsm.attach(socket_of(self.cluster, 3)) as block:
            block.map()
            for wait in itertools.count(1):
                words = "load", "--step", 0, "--array", f"wind-{wait}", "wind.npy"
                with self.stopped(*words, wait=wait) as load:
                    if load is None:
                        break
                    with contextlib.suppress(fdsm.Invalid):
                        block.array(f"mine-{wait}", (8,))
                    if self.go_on(load)[0] != 0:
                        self.fdsm(*words)
                self.assertEqual(self.cells(f"wind-{wait}"), [1] * 3)

    def test_an_image_keeps_an_array_that_is_created_while_it_is_checked(self) -> None:
        self.fdsm("dump", "empty")
        np.save(self.folder / "ice.npy", np.ones(BYTES, "u1"))
        self.fdsm("load", "--array", "ice", "ice.npy")
        self.fdsm("dump", "image")
        with fdsm.attach(socket_of(self.cluster, 3)) as block:
            block.map()
            for names in "the image's", "none":
                with self.subTest(names=names), self.stopped("load", "image", read=1) as load:
                    block.array("mine", (8,))
                    block.put("mine", np.full(8, 42.0))
                    status, output = self.go_on(load)
                    self.assertEqual((status, "nothing was loaded" in output), (1, True), output)
                    self.assertEqual(list(block.get("mine")), [42] * 8)
                self.fdsm("load", "--replace", "empty")

    def test_a_program_gets_no_name_from_a_load_that_was_cut_short(self) -> None:
        self.prepare_a_replacement()
        with fdsm.attach(socket_of(self.cluster, 3)) as block:
            block.map()
            self.cut_it_short()
            self.assertRaisesRegex(fdsm.Error, REFUSAL, block.array, "other-0", (1,), "int64")
            self.assertRaisesRegex(fdsm.Error, REFUSAL, block.arrays)
            for name in "other-0", "second":
                self.assertRaisesRegex(fdsm.Error, REFUSAL, block.__getitem__, name)
                self.assertRaisesRegex(fdsm.Error, REFUSAL, block.get, name)
            self.fdsm("dump", "--restore", "seen")
            self.assertEqual(list(block["second"].flat), [2] * 64)


class Meanwhile(Loads):
    def done(self) -> int:
        self.fdsm("dump", "--array", "done", "done.npy")
        return int(np.load(self.folder / "done.npy")[0])

    def test_a_dump_does_not_restore_again_after_the_job_has_finished(self) -> None:
        self.job(13, status=3)
        with self.stopped("dump", "--restore", "image", write=1) as dump:
            self.assertIn("done 25.", self.job(25))
            self.assertEqual(self.go_on(dump)[0], 0)
        self.assertEqual(self.done(), 25)

    def test_nor_does_a_load_that_is_refused_for_it(self) -> None:
        self.job(13, status=3)
        np.save(self.folder / "ice.npy", np.ones(3))
        with self.stopped("load", "--restore", "--array", "ice", "ice.npy", start=1) as load:
            self.assertIn("done 25.", self.job(25))
            self.assertEqual(self.go_on(load)[0], 1)
        self.assertEqual(self.done(), 25)

    def test_a_file_that_changes_while_it_is_loaded_makes_no_checkpoint(self) -> None:
        np.save(self.folder / "ice.npy", np.ones(BYTES, "u1"))
        with self.stopped("load", "--array", "ice", "ice.npy", read=1) as load:
            with open(self.folder / "ice.npy", "r+b") as file:
                file.seek(1 << 20)
                file.write(bytes(BYTES - (1 << 20)))
            status, output = self.go_on(load)
        self.assertEqual((status, "has changed while it was read" in output), (1, True), output)
        self.refused(REFUSAL, "dump", "image")

    def test_nor_does_one_that_changes_through_a_mapping(self) -> None:
        np.save(self.folder / "ice.npy", np.ones(BYTES, "u1"))
        cells = np.load(self.folder / "ice.npy", mmap_mode="r+")
        cells[:] = 1
        written = (self.folder / "ice.npy").stat().st_mtime_ns
        with self.stopped("load", "--array", "ice", "ice.npy", read=1) as load:
            cells[:] = 2
            # Stores to pages that are still dirty leave the time as it is. Some may have been written back.
            os.utime(self.folder / "ice.npy", ns=(written, written))
            status, output = self.go_on(load)
        self.assertEqual((status, "has changed while it was read" in output), (1, True), output)
        self.refused(REFUSAL, "dump", "image")

    def test_nor_does_one_in_fortrans_order_that_is_cut_short(self) -> None:
        wait, output = 1, ""
        while "cut short while it was read" not in output:
            np.save(self.folder / "ice.npy", np.ones((BYTES // 1024, 1024), "u1", order="F"))
            with self.stopped("load", "--array", "ice", "ice.npy", wait=wait) as load:
                os.truncate(self.folder / "ice.npy", 0)
                status, output = self.go_on(load)
            self.assertEqual(status, 1, output)
            wait += 1 + wait // 4
        self.refused(REFUSAL, "dump", "image")

    def test_nor_does_an_image_that_changes_so_after_its_check(self) -> None:
        np.save(self.folder / "ice.npy", np.ones(BYTES, "u1"))
        self.fdsm("load", "--array", "ice", "ice.npy")
        self.fdsm("dump", "image")
        written = (self.folder / "image").stat().st_mtime_ns
        with self.stopped("load", "image", read=2) as load:
            np.memmap(self.folder / "image", mode="r+")[:BYTES] = 2
            os.utime(self.folder / "image", ns=(written, written))
            status, output = self.go_on(load)
        self.assertEqual(status, 1, output)
        self.assertRegex(output, "has changed while it was read")

    @contextlib.contextmanager
    def paused(self, *nodes: int) -> Iterator[None]:
        pids = [int((self.cluster / f"node-{node}" / "pid").read_text()) for node in nodes]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def waiting_job(self) -> Background:
        code = "import fdsm, signal; block = fdsm.attach(); block.write(0, b'1'); block.restore()\n"
        code += "print('on'); signal.pause()"
        command = FDSM, "run", "-n", 1, "--dir", self.cluster, "--", sys.executable, "-uc", code
        job = self.enterContext(Background(*command))
        job.await_line("on")
        return job

    def test_a_dump_of_a_running_job_keeps_its_timeout(self) -> None:
        self.waiting_job()
        with self.stopped("dump", "--timeout", "1s", "image", write=1) as dump, self.paused(1, 2, 3):
            self.assertEqual(self.go_on(dump)[0], 1)

    def test_a_dump_goes_on_beside_checkpoints_outside_a_job(self) -> None:
        with fdsm.attach(socket_of(self.cluster, 3)) as block:
            block.write(0, b"ice")
            with self.stopped("dump", "image", write=1) as dump:
                block.checkpoint(5)
                status, output = self.go_on(dump)
        self.assertEqual((status, "read again" in output), (0, False), output)
        self.refused("--step", "load", "image")

    def test_but_it_reads_again_after_a_load(self) -> None:
        for value in 1, 2:
            np.save(self.folder / f"{value}.npy", np.full(BYTES, value, "u1"))
        self.fdsm("load", "--array", "ice", "1.npy")
        with self.stopped("dump", "--array", "ice", "out.npy", write=1) as dump:
            self.fdsm("load", "--array", "ice", "2.npy")
            self.assertEqual(self.go_on(dump)[0], 0)
        self.assertEqual(list(np.unique(np.load(self.folder / "out.npy"))), [2])

    def test_a_creation_that_a_load_overtakes_does_not_say_that_nothing_happened(self) -> None:
        code = """
block.array('warm', (1,))
print('ready'); os.kill(os.getpid(), signal.SIGSTOP)
try:
    block.array('NAME', (1,))
except fdsm.Error as error:
    print(type(error).__name__)
"""
        np.save(self.folder / "ice.npy", np.ones(BYTES, "u1"))
        self.fdsm("load", "--array", "ice", "ice.npy")
        # Until the creator is caught just after its claim, which waits for the keepers.
        for name in map("new-{}".format, range(20)):
            with python_on(self.cluster, 3, code.replace("NAME", name)) as creator:
                os.waitid(os.P_PID, creator.process.pid, os.WSTOPPED)
                with self.paused(0, 1, 2):
                    creator.process.send_signal(signal.SIGCONT)
                    time.sleep(0.1)
                    creator.process.send_signal(signal.SIGSTOP)
                with self.stopped("load", "--array", "ice", "ice.npy", read=1) as load:
                    said = self.go_on(creator)[1]
                    self.assertEqual(self.go_on(load)[0], 0)
            if f"{name} " in self.fdsm("arrays"):
                return self.assertIn("Unknown", said)
        self.fail("no claim came before a load")


class ManyNames(Loads):
    def test_an_image_with_thousands_of_other_names(self) -> None:
        self.fdsm("dump", "empty")
        for image in "other", "old":
            self.fdsm("load", "--replace", "empty")
            with fdsm.attach(socket_of(self.cluster)) as block:
                for number in range(2600):
                    block.array(f"{image}-{number}", (1,), "int64")
                block.write(0, image.encode())
                block.checkpoint(1)
            self.fdsm("dump", image)

    def cut_it_short(self) -> None:
        # Each name that it makes is one wait.
        with self.stopped("load", "--replace", "other", wait=2000) as load:
            self.assertIsNotNone(load)
        self.assertTrue(self.image("--restore") == (self.folder / "old").read_bytes())


if __name__ == "__main__":
    unittest.main()
