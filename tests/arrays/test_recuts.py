"""A tiled array's cells stay whole while it is rearranged, whoever else uses it and whatever fails."""

import contextlib
import os
import signal
import subprocess
import sys
import textwrap
import time
import unittest
from unittest import mock

import numpy as np
from test_tiles import PREAMBLE, TileTest
from user import FDSM, Background, attempt, cluster, run, socket_of

SHAPE = (600, 700)
HELPERS = f"""
import signal, threading
shape = {SHAPE}
whole = np.arange(1.0, np.prod(shape) + 1).reshape(shape)

def heading(name="a"):
    return block.arrays()[name + "#tiles0"].offset

def await_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)

def die():
    os.kill(os.getpid(), signal.SIGKILL)

def die_while_cells_move():
    at = heading()
    threading.Thread(target=lambda: (block.wait_at_least(at, 3), die()), daemon=True).start()
"""
FILL = "tile = block.tile('a', shape, halo=1); tile.inner[...] = whole[tile.where]\n"
CHECK = "tile = block.tile('a', shape, halo=1); assert (tile.inner == whole[tile.where]).all()\n"


class RecutTest(TileTest):
    def setUp(self):
        super().setUp()
        self.command(1)
        self.enterContext(cluster(self.dir, 5, "32M"))

    def command(self, ranks, *options):
        self.dir = self.folder / "job"
        return [FDSM, "run", "-n", ranks, "--dir", self.dir, "--resume", "--"]

    def attempt(self, ranks, code, *options):
        return super().attempt(ranks, HELPERS + textwrap.dedent(code))

    def outsider(self, code, node=4):
        program = PREAMBLE.replace("attach()", f"attach({str(socket_of(self.dir, node))!r})")
        program += HELPERS + textwrap.dedent(code)
        return self.enterContext(Background(sys.executable, "-uc", program, cwd=self.folder))

    def succeeds(self, process):
        status, output = process.finish()
        self.assertEqual(status, 0, output)
        return output


class OtherProcesses(RecutTest):
    def recut_beside(self, code):
        self.job(4, FILL)
        other = self.outsider(code)
        other.await_line("ready")
        self.job(2, "for halo in 2, 9, 1, 30: block.tile('a', shape, halo=halo)")
        (self.folder / "stop").touch()
        self.succeeds(other)

    def test_a_confirmed_put_stays(self):
        self.recut_beside("""
            print("ready")
            at = 0
            while not os.path.exists("stop"):
                at = (at + 100003) % whole.size
                whole.flat[at] *= -1
                block.put("a", whole.flat[at], divmod(at, shape[1]))
            assert (block.get("a") == whole).all()
        """)

    def test_a_get_sees_one_cut(self):
        self.recut_beside("""
            print("ready")
            while not os.path.exists("stop"):
                assert (block.get("a") == whole).all()
        """)

    def test_a_dump_sees_one_cut(self):
        self.job(4, FILL)
        expected = np.arange(1.0, np.prod(SHAPE) + 1).reshape(SHAPE)
        out = self.folder / "out.npy"
        other = self.outsider("print('ready')\nfor halo in range(2, 14): block.tile('a', shape, halo=halo)")
        other.await_line("ready")
        while other.process.poll() is None:
            status, output = attempt(FDSM, "dump", "--dir", self.dir, "--array", "a", out)
            if status == 0:
                np.testing.assert_array_equal(np.load(out), expected)
            else:
                self.assertIn("no file was written", output)
        self.succeeds(other)
        run(FDSM, "dump", "--dir", self.dir, "--array", "a", out)
        np.testing.assert_array_equal(np.load(out), expected)

    def test_nobody_can_take_the_names_that_tiles_use(self):
        self.job(
            1,
            """
            for name in "#spare0", "#spare12", "a#tiles0", "a#tiles1":
                assert "keeps for the tiles" in refused(block.array, name, 9)
                assert "keeps for the tiles" in refused(block.tile, name, 9)
            for name in "#spare", "a#spare0", "a#tiles", "12":
                block.array(name, 9)
            """,
        )
        np.save(self.folder / "in.npy", np.ones(9))
        _, output = attempt(FDSM, "load", "--dir", self.dir, "--array", "#spare0", self.folder / "in.npy")
        self.assertIn("keeps for the tiles", output)

    def test_a_refused_outsider_takes_no_name(self):
        code = PREAMBLE + "block.array('a', 9); block.restore(); print('ready'); time.sleep(600)"
        with Background(*self.command(2), sys.executable, "-uc", code) as job:
            job.await_line("ready")
            other = self.outsider("""
                assert "a job is running" in refused(block.tile, "a", 9)
                assert "a job is running" in refused(block.tile, "b", 9)
                assert list(block.arrays()) == ["a"]
            """)
            self.succeeds(other)


class Viewers(RecutTest):
    def test_those_that_open_at_once_take_turns(self):
        self.job(4, FILL)
        code = """
            block.map()
            turn = block.fetch_add(32 * 2**20 - 8, 1)
            block.wait_at_least(32 * 2**20 - 8, 5)
            time.sleep(0.02 * turn * turn)
        """
        viewers = [self.outsider(textwrap.dedent(code) + CHECK, node) for node in range(5)]
        for viewer in viewers:
            self.succeeds(viewer)
        self.job(4, CHECK)

    def test_an_open_tile_keeps_its_cells_until_the_detach(self):
        viewer = self.outsider(
            FILL
            + textwrap.dedent("""
                print("ready")
                await_file("tried")
                tile.refresh()
                assert (tile.inner == whole).all()
            """)
        )
        viewer.await_line("ready")
        self.job(4, "assert 'has a tile of' in refused(block.tile, 'a', shape, halo=1)")
        (self.folder / "tried").touch()
        self.succeeds(viewer)
        self.job(4, CHECK)

    def test_an_opening_waits_for_a_viewer_only_until_its_timeout(self):
        viewer = self.outsider(FILL + "print('ready'); time.sleep(600)")
        viewer.await_line("ready")
        code = """
            block.map()
            block.barrier()
            block.set_timeout(0.5)
            while True:
                try:
                    block.tile("a", shape, halo=2)
                except fdsm.Unknown:  # The other rank has not called yet.
                    continue
                except fdsm.Unavailable as error:
                    assert "tile of the array open" in str(error), error
                    break
        """
        self.job(2, code)

    def test_a_refresh_notices_a_load(self):
        np.save(self.folder / "in.npy", np.ones(SHAPE))
        viewer = self.outsider(
            "tile = block.tile('a', shape, halo=1); print('ready'); await_file('loaded')\n"
            "assert 'cut anew' in refused(tile.refresh) and (block['a'] == 1).all()"
        )
        viewer.await_line("ready")
        run(FDSM, "load", "--dir", self.dir, "--array", "a", "--step", 0, self.folder / "in.npy")
        (self.folder / "loaded").touch()
        self.succeeds(viewer)


class SlowViewers(RecutTest):
    """A process outside any job is stopped while it moves the cells of a plain array."""

    WHOLE = np.arange(1.0, np.prod(SHAPE) + 1).reshape(SHAPE)

    def load(self, cells):
        np.save(self.folder / "in.npy", cells)
        run(FDSM, "load", "--dir", self.dir, "--array", "a", "--step", 0, self.folder / "in.npy")

    def stopped_viewer(self, when):
        viewer = self.outsider(f"""
            def stop():
                while not ({when}):
                    pass
                os.kill(os.getpid(), signal.SIGSTOP)

            block.map()
            watcher = threading.Thread(target=stop)
            watcher.start()
            block.tile("a", shape, halo=1)
            watcher.join()
        """)
        os.waitid(os.P_PID, viewer.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self.addCleanup(viewer.process.send_signal, signal.SIGCONT)
        return viewer

    def finish(self, viewer):
        viewer.process.send_signal(signal.SIGCONT)
        self.succeeds(viewer)

    def staging_viewer(self):
        self.load(self.WHOLE)
        self.succeeds(self.outsider("block.put('a', -whole)"))
        return self.stopped_viewer("'a#tiles0' in block and block.read(heading(), 1)[0] != 0")

    def test_it_does_not_undo_a_restore(self):
        viewer = self.staging_viewer()
        self.succeeds(self.outsider("block.restore()", node=1))
        self.finish(viewer)
        self.succeeds(self.outsider("assert (block.get('a') == whole).all()"))

    def test_it_does_not_undo_a_load(self):
        viewer = self.staging_viewer()
        self.load(2 * self.WHOLE)
        self.finish(viewer)
        self.succeeds(self.outsider("assert (block.get('a') == 2 * whole).all()"))

    def test_one_that_waited_for_another_viewer_forgets_the_names_from_before_a_load(self):
        self.load(self.WHOLE)
        run(FDSM, "dump", "--dir", self.dir, self.folder / "image")
        run(FDSM, "run", "-n", 1, "--dir", self.dir, "--fresh", "true")
        first = self.outsider("block.tile('a', shape); print('ready'); await_file('loaded')")
        first.await_line("ready")
        second = self.outsider("block.map(); print('ready'); block.tile('a', shape, halo=1)", node=3)
        second.await_line("ready")
        time.sleep(0.3)
        second.process.send_signal(signal.SIGSTOP)
        self.addCleanup(second.process.send_signal, signal.SIGCONT)
        run(FDSM, "load", "--dir", self.dir, "--replace", self.folder / "image")
        (self.folder / "loaded").touch()
        self.succeeds(first)
        second.process.send_signal(signal.SIGCONT)
        status, output = second.finish()
        # On a slow machine it has given up waiting.
        self.assertTrue(status == 0 or "has a tile of" in output, output)
        self.succeeds(self.outsider("assert (block.get('a') == whole).all()"))

    def test_it_does_not_undo_the_stores_of_a_job_that_starts(self):
        self.load(self.WHOLE)
        viewer = self.stopped_viewer(
            "'#spare0' in block and any(block.read(block.arrays()['#spare0'].offset + 8192, 4096))"
        )
        code = PREAMBLE + "print('started'); block['a'][...] *= -1; block.sync(); print('stored')"
        with Background(*self.command(1), sys.executable, "-uc", code) as job:
            job.await_line("started")
            with contextlib.suppress(subprocess.TimeoutExpired):
                job.process.wait(2)
            self.finish(viewer)
            status, output = job.finish()
        self.assertTrue(status == 0 or "is tiled" in output, output)
        self.succeeds(self.outsider(f"assert (block.get('a') == {-1 if status == 0 else 1} * whole).all()"))


class StaleViews(RecutTest):
    """Node 0 has a rank too, so a view there shares its pages with the process that moves the cells."""

    PLAIN = "view = block.array('a', shape); view[...] = whole\n"
    USES = "print('loaded', view[300, 300])", "view[300, 300] = -1; block.sync(); print('stored')"

    def viewer(self, prepare, use, node=4):
        (self.folder / "moved").unlink(missing_ok=True)
        viewer = self.outsider(f"{prepare}block.sync(); print('ready'); await_file('moved')\n{use}", node)
        viewer.await_line("ready")
        return viewer

    def go_on(self, viewer):
        (self.folder / "moved").touch()
        return viewer

    def assert_ended(self, viewer):
        status, output = self.go_on(viewer).finish()
        self.assertRegex(output, "^ready\n.*whose cells have moved.*\n$")
        self.assertNotEqual(status, 0)

    def test_a_plain_view_is_out_of_use_once_a_job_has_tiled_the_array(self):
        viewers = [self.viewer(self.PLAIN, use, node) for use in self.USES for node in (0, 4)]
        self.job(4, CHECK)
        for viewer in viewers:
            self.assert_ended(viewer)
        self.job(4, CHECK)

    def test_a_forked_child_keeps_only_those_of_its_parents_views_that_are_still_good(self):
        prepare = (
            self.PLAIN + "other = block.array('b', shape); other[...] = -whole; block.sync()\n"
            "if child := os.fork(): os._exit(os.waitpid(child, 0)[1] != 0)\n"
            f"block = fdsm.attach({str(socket_of(self.dir, 4))!r})\n"
        )
        stale = [
            self.viewer(prepare + first, use)
            for first in ("", "other.sum()\n", "block['b']\n")
            for use in self.USES
        ]
        good = self.viewer(prepare, "assert (other == -whole).all()\ndel view\n" + CHECK)
        self.job(4, CHECK)
        for viewer in stale:
            self.assert_ended(viewer)
        self.succeeds(self.go_on(good))

    def test_a_viewer_that_is_paused_holds_up_no_opening(self):
        viewer = self.viewer(self.PLAIN + "view.sum()\n", self.USES[0], 0)
        viewer.process.send_signal(signal.SIGSTOP)
        try:
            self.job(4, CHECK)
        finally:
            viewer.process.send_signal(signal.SIGCONT)
        self.assert_ended(viewer)

    def test_a_process_that_leaves_such_a_view_alone_goes_on_with_its_others(self):
        viewer = self.viewer(
            self.PLAIN + "other = block.array('b', shape); other[...] = -whole\n",
            "assert (block.get('a') == whole).all() and (other == -whole).all()\nother += 1\n"
            "assert (block.get('b') == 1 - whole).all()\ndel view\n" + CHECK,
            node=0,
        )
        self.job(4, CHECK)
        self.succeeds(self.go_on(viewer))

    def test_a_plain_view_works_again_once_a_restore_has_made_the_array_plain(self):
        viewer = self.viewer(self.PLAIN + "block.checkpoint(1)\n", "assert (view == whole).all()")
        self.job(4, CHECK)
        self.succeeds(self.outsider("block.restore()"))
        self.succeeds(self.go_on(viewer))

    def test_a_tile_is_out_of_use_once_a_restore_or_a_load_has_changed_the_cut(self):
        self.job(4, FILL + "block.checkpoint(1)")
        np.save(self.folder / "in.npy", np.arange(1.0, np.prod(SHAPE) + 1).reshape(SHAPE))
        changes = (
            lambda: self.succeeds(self.outsider("block.restore()", 2)),
            lambda: self.job(4, "block.restore()"),
            lambda: run(FDSM, "load", "--dir", self.dir, "--array", "a", "--step", 0, self.folder / "in.npy"),
        )
        for change in changes:
            viewers = [self.viewer(CHECK + "view = tile.inner\n", use) for use in self.USES]
            change()
            for viewer in viewers:
                self.assert_ended(viewer)
            self.succeeds(self.outsider("assert (block.get('a') == whole).all()"))

    def test_a_tile_outlasts_a_restore_that_keeps_its_cut(self):
        viewer = self.viewer(
            FILL + "block.checkpoint(1); tile.inner[...] = 0\n", "assert (tile.inner == whole).all()"
        )
        self.succeeds(self.outsider("block.restore()", 2))
        self.succeeds(self.go_on(viewer))


class OwnViews(RecutTest):
    def test_an_earlier_tile_is_ended_unless_a_view_of_it_is_kept(self):
        code = """
            kept = tile.inner[1:]
            again = block.tile("a", shape, halo=1)
            assert "delete its views" in refused(block.tile, "a", shape, halo=2)
            assert "still alive" in refused(block.release, "a")
            assert (kept == whole[tile.where][1:]).all() and (tile.inner == again.inner).all()
            tile.refresh()
            del kept
            wider = block.tile("a", shape, halo=2)
            assert (wider.inner == whole[wider.where]).all()
            for earlier in tile, again:
                assert "released" in refused(getattr, earlier, "inner")
                assert "released" in refused(earlier.refresh)
        """
        self.job(2, FILL + textwrap.dedent(code))
        self.succeeds(self.outsider(FILL + textwrap.dedent(code)))

    def test_one_ranks_plain_view_refuses_every_ranks_opening(self):
        code = """
            if rank == 2:
                view = block.array("a", shape)
                view[...] = whole
            cause = refused(block.tile, "a", shape, halo=1)
            assert ("this process has" if rank == 2 else "rank 2 has") in cause, cause
            assert list(block.arrays()) == ["a"]
            if rank == 2:
                assert (view == whole).all()
                view = [view]
                view.append(view)
                del view
        """
        self.job(3, textwrap.dedent(code) + CHECK)

    def test_another_handles_offset_counts_too(self):
        code = """
            from fdsm._library import ArrayEntry, c
            block.array("a", shape)[...] = whole
            other = fdsm.attach()
            assert c.fdsm_array_find(other._open.handle, b"a", ArrayEntry()) == 0
            assert "another cut" in refused(block.tile, "a", shape, halo=1)
            other.release("a")
        """
        self.job(1, textwrap.dedent(code) + CHECK)

    def test_a_view_that_others_have_outdated_is_not_revived(self):
        viewer = self.outsider("""
            view = block.array("a", shape)
            print("ready")
            await_file("tiled")
            assert "delete its views" in refused(block.tile, "a", shape, halo=1)
            del view
            view = block.tile("a", shape, halo=1).inner
            print("opened")
            await_file("loaded")
            assert "delete its views" in refused(block.array, "a", shape)
            del view
            assert (block["a"] == 1).all()
        """)
        viewer.await_line("ready")
        self.job(1, FILL)
        (self.folder / "tiled").touch()
        viewer.await_line("opened")
        np.save(self.folder / "in.npy", np.ones(SHAPE))
        run(FDSM, "load", "--dir", self.dir, "--array", "a", "--step", 0, self.folder / "in.npy")
        (self.folder / "loaded").touch()
        self.succeeds(viewer)

    def test_a_viewer_that_has_released_its_tile_lets_others_cut_the_array(self):
        viewer = self.outsider(FILL + "block.release('a'); print('ready'); await_file('cut')\n" + CHECK)
        viewer.await_line("ready")
        self.job(4, CHECK)
        (self.folder / "cut").touch()
        self.succeeds(viewer)

    def test_a_ranks_child_is_ended_if_it_uses_a_view_that_its_parent_has_cut(self):
        code = """
            view, other = block.array("a", shape), block.array("b", 9)
            view[...] = whole
            if (child := os.fork()) == 0:
                assert view[300, 300] == whole[300, 300]
                open("looked", "w").close()
                await_file("cut")
                print("other", other[0])
                print("loaded", view[300, 300])
                os._exit(0)
            await_file("looked")
            del view
            block.tile("a", shape, halo=1)
            open("cut", "w").close()
            os.waitpid(child, 0)
            os._exit(3)
        """
        _, output = self.attempt(1, code)
        self.assertRegex(output, "other 0.0\n.*whose cells have moved")
        self.assertNotIn("loaded", output)

    def test_a_workers_offset_is_refused_once_its_rank_has_cut_the_array(self):
        self.assert_offset_is_refused_to_helper("dict(os.environ, FDSM_WORKER='1')")

    def test_so_is_that_of_any_other_process_of_the_rank(self):
        self.assert_offset_is_refused_to_helper("os.environ")

    def assert_offset_is_refused_to_helper(self, environment):
        worker = (
            "import fdsm; block = fdsm.attach(); at = block.offset_of(block['a']); print(flush=True)\n"
            "input(); block.read(at, 8)"
        )
        code = f"""
            import subprocess, sys
            block.array("a", shape)
            pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
            worker = subprocess.Popen([sys.executable, "-c", {worker!r}], env={environment}, **pipes)
            worker.stdout.readline()
            block.tile("a", shape, halo=1)
            assert b"whose cells have moved" in worker.communicate(b"\\n")[1]
        """
        self.job(1, code)

    def test_two_processes_that_take_turns_at_a_ranks_collective_calls_are_checked(self):
        plain, tiled = "block.array('{0}', (90, 90))", "block.tile('{0}', (90, 90), halo=1).inner"
        older = "block.tile('{0}', (90, 90), halo=2); block.checkpoint(1); view = " + tiled
        code = """
            import subprocess, sys
            block.restore()
            pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
            other = subprocess.Popen([sys.executable, "-c", {other!r}], **pipes)
            other.stdout.readline()
            {move}
            print(other.communicate(b"\\n"), flush=True)
        """
        cases = [(plain, tiled, use) for use in ("block.read(at, 8)", "block.fetch_add(at, 1)", "view[5, 5]")]
        for name, (view, move, use) in zip("abcd", [(older, "block.restore()", "block.read(at, 8)"), *cases]):
            with self.subTest(move=move, use=use):
                other = (
                    f"import fdsm, os; block = fdsm.attach(); view = {view.format(name)}; view[5, 5]\n"
                    "at = block.offset_of(view[5, 5:6]); block.barrier(); print(flush=True); input()\n"
                    f"os.dup2(os.open('{name}.log', os.O_CREAT | os.O_WRONLY), 2); {use}"
                )
                self.attempt(1, code.format(other=other, move=move.format(name)))
                self.assertIn("whose cells have moved", (self.folder / f"{name}.log").read_text())

    def test_ranks_that_were_forked_before_they_attached_follow_their_own_cuts(self):
        fork = "import os\nif child := os.fork(): os._exit(os.waitpid(child, 0)[1] != 0)\n"
        code = """
            block.checkpoint(1)
            tile = block.tile("a", shape, halo=2)
            tile.inner[...] = 0
            block.restore()
            tile.refresh()
            assert (tile.inner == whole[tile.where]).all()
        """
        program = fork + PREAMBLE + HELPERS + "block.restore()\n" + FILL + textwrap.dedent(code)
        run(*self.command(3), sys.executable, "-c", program)


class OldOffsets(RecutTest):
    PLAIN = "block.array('a', shape)[...] = whole; at = block.offset_of(block['a'][300, 300:])\n"
    REFUSED = """
for call in (block.read, 8), (block.write, bytes(9000)), (block.fetch_add, 1), (block.wait_at_least, 0):
    assert "whose cells have moved" in refused(call[0], at, call[1])
assert "whose cells have moved" in refused(block.compare_swap, at, 0, 1)
"""

    def test_calls_are_refused_while_the_array_is_tiled(self):
        code = (
            self.PLAIN + "block.checkpoint(1); block.read(at, 8); print('ready'); await_file('tiled')"
            + self.REFUSED
            + "assert (block.get('a') == whole).all(); block.restore()\n"
            + "assert block.read(at, 8) == whole[300, 300].tobytes(); block.write(at, bytes(8))\n"
            + "assert block.get('a', (300, 300)) == 0"
        )
        for node in 0, 4:
            (self.folder / "tiled").unlink(missing_ok=True)
            viewer = self.outsider(code, node)
            viewer.await_line("ready")
            self.job(4, CHECK)
            (self.folder / "tiled").touch()
            self.succeeds(viewer)

    def test_so_are_those_into_a_tile_that_a_load_has_ended(self):
        viewer = self.outsider(
            FILL + "at = block.offset_of(tile.inner); block.sync(); print('ready'); await_file('loaded')"
            + self.REFUSED
        )
        viewer.await_line("ready")
        np.save(self.folder / "in.npy", np.ones(SHAPE))
        run(FDSM, "load", "--dir", self.dir, "--array", "a", "--step", 0, self.folder / "in.npy")
        (self.folder / "loaded").touch()
        self.succeeds(viewer)

    def test_each_addition_lands_once_in_its_own_cell_while_arrays_are_cut(self):
        code = """
            at = block.offset_of(block.array("a", shape, "u8")[300, rank_of_node:])
            print("ready")
            count = 0
            try:
                while True:
                    assert block.fetch_add(at, 1) == count
                    count += 1
                    assert block.read(at, 8) == count.to_bytes(8, "little")
            except fdsm.Invalid as error:
                assert "whose cells have moved" in str(error), error
            cells = block.get("a")
            assert cells[300, rank_of_node] == count and cells.sum() == cells[300, :5].sum()
        """
        adders = [self.outsider(code.replace("rank_of_node", str(node)), node) for node in (0, 3, 4)]
        for adder in adders:
            adder.await_line("ready")
        others = "for halo in range(1, 9): block.tile('b', 99, halo=halo)\n"
        self.job(2, others + "block.tile('a', shape, 'u8', halo=1)")
        for adder in adders:
            self.succeeds(adder)

    def test_a_long_write_goes_on_while_another_array_is_cut(self):
        writer = self.outsider("""
            at = block.offset_of(block.array("a", shape))
            print("ready")
            while not os.path.exists("stop"):
                whole += 1
                block.write(at, whole)
                assert block.read(at, whole.nbytes) == whole.tobytes()
        """)
        writer.await_line("ready")
        self.job(2, "for halo in range(1, 20): block.tile('b', 99, halo=halo)")
        (self.folder / "stop").touch()
        self.succeeds(writer)


class Failures(RecutTest):
    def test_a_kill_leaves_the_cells_whole(self):
        self.job(4, FILL)
        status, output = self.attempt(
            3, "die_while_cells_move(); block.barrier(); block.tile('a', shape, halo=2); die()"
        )
        self.assertNotEqual(status, 0, output)
        self.job(2, "assert (block.get('a') == whole).all()\n" + CHECK)

    def test_cells_that_were_left_in_the_spare_outlast_another_arrays_move(self):
        self.job(
            1,
            """
            for name, sign in ("a", 1), ("b", -1):
                block.array(name, shape)[...] = sign * whole
            tile = block.tile("a", shape, halo=1)
            # As a kill leaves it just after the second copy has been saved.
            block.write(heading(), np.array([4, -(-tile.data.nbytes // 4096) * 4096], "u8"))
            tile.data[...] = 0
            assert (block.tile("b", shape).inner == -whole).all()
            block.put("a", 0.5, (3, 4))
            """,
        )
        self.job(3, "whole[3, 4] = 0.5\n" + CHECK)

    def test_without_room_for_a_second_copy_it_needs_a_checkpoint(self):
        self.job(
            2,
            """
            block.array("filler", 24 * 2**20, "u1")
            block.array("a", shape)[rank::2] = whole[rank::2]
            assert "second copy" in refused(block.tile, "a", shape, halo=1)
            assert list(block.arrays()) == ["filler", "a"] and (block["a"] == whole).all()
            block.restore()
            tile = block.tile("a", shape, halo=1)
            assert (tile.inner == whole[tile.where]).all()
            """,
        )


class Restarts(RecutTest):
    def test_a_plain_array_that_was_tiled_is_plain_again(self):
        for name, early in ("early", True), ("late", False):
            output = self.job(
                2,
                f"""
                cells = block.array({name!r}, 4000) if {early} else None
                block.restore()
                cells = cells if {early} else block.array({name!r}, 4000)
                cells[rank::2] += 1
                del cells
                tile = block.tile({name!r}, 4000, halo=1)
                assert (tile.inner == 1).all() and "is tiled" in refused(block.array, {name!r}, 4000)
                block.barrier()
                if rank == 1 and not os.path.exists({name!r}):
                    open({name!r}, "w").close()
                    die()
                block.checkpoint(1)
                """,
            )
            self.assertIn("1 restart", output)

    def test_its_cells_are_in_order_before_the_restore_too(self):
        np.save(self.folder / "in.npy", np.arange(1.0, np.prod(SHAPE) + 1).reshape(SHAPE))
        run(FDSM, "load", "--dir", self.dir, "--array", "a", self.folder / "in.npy")
        code = """
            assert (block["a"] == whole).all()
            block.restore()
            block.tile("a", shape, halo=1)
            tries = os.path.getsize("tries")
            block.barrier()
            if rank == 1 and tries < 3:
                with open("tries", "a") as counted:
                    counted.write("x")
                os._exit(3) if tries == 2 else die()
            block.barrier()
        """
        (self.folder / "tries").touch()
        status, output = self.attempt(2, code)
        self.assertEqual(status, 3, output)
        self.job(2, code)

    def test_cells_can_be_got_before_the_restore_although_a_kill_has_cut_their_move_short(self):
        self.job(3, "block.restore()\n" + FILL + "\nblock.checkpoint(1)")
        code = """
            assert (block.get("a") == whole).all()
            block.restore()
            block.tile("a", shape, halo=1)
            if rank == 0 and not os.path.exists("killed"):
                open("killed", "w").close()
                # As a kill leaves it while the cells move.
                block.write(heading(), np.array([3], "u8"))
                die()
            block.barrier()
        """
        self.assertIn("1 restart", self.job(2, code))

    def test_a_run_that_tiled_it_and_finished_is_not_undone(self):
        code = """
            stage = os.environ["STAGE"]
            if stage == "1":
                block.array("a", shape)
                block.restore()
                os._exit(3)
            if stage == "2":
                block.tile("a", shape, halo=1)
                block.put("a", 7, (0, 0))
            assert block.get("a")[0, 0] == 7
        """
        for stage, status in (1, 3), (2, 0), (3, 0):
            with mock.patch.dict(os.environ, STAGE=str(stage)):
                result = self.attempt(1, code)
            self.assertEqual(result[0], status, result[1])

    def test_a_mended_program_may_use_it_before_its_restore_too(self):
        code = """
            block.array("a", shape)
            block.restore()
            block.tile("a", shape, halo=1)
        """
        self.assertEqual(self.attempt(2, textwrap.dedent(code) + "os._exit(3)")[0], 3)
        self.job(2, code)

    def test_an_array_that_was_made_as_tiles_and_then_loaded_is_plain_again(self):
        self.job(2, FILL)
        np.save(self.folder / "in.npy", np.arange(1.0, np.prod(SHAPE) + 1).reshape(SHAPE))
        run(FDSM, "load", "--dir", self.dir, "--array", "a", "--step", 0, self.folder / "in.npy")
        code = """
            block.barrier()
            if rank == 1 and not os.path.exists("killed"):
                open("killed", "w").close()
                die()
            block.barrier()
        """
        early = "assert block['a'].shape == shape; block.restore()\n"
        self.assertIn("1 restart", self.job(2, early + CHECK + textwrap.dedent(code)))

    def test_refreshes_are_in_step_again_after_a_restore(self):
        self.job(
            2,
            """
            block.restore()
            tile = block.tile("a", 8, halo=1, periodic=True)
            tile.refresh()
            block.checkpoint(1)
            if rank == 0:
                block.set_timeout(0.2)
                try:
                    tile.refresh()
                    raise AssertionError("the neighbour has not called")
                except fdsm.Unknown:
                    pass
            block.set_timeout(30)
            block.restore()
            for turn in 1, 2, 3:
                tile.inner[...] = turn
                tile.refresh()
                assert (tile.data == turn).all()
            """,
        )

    def test_a_tile_may_be_opened_before_the_restore_that_mends_it(self):
        self.job(4, FILL + "block.checkpoint(1)")
        self.job(
            2,
            """
            tile = block.tile("a", shape, halo=1)
            block.restore()
            assert (tile.inner == whole[tile.where]).all()
            block.barrier()
            if rank == 0 and not os.path.exists("killed"):
                open("killed", "w").close()
                # As a kill leaves it while the restore moves the cells.
                block.write(heading(), np.array([3], "u8"))
                die()
            block.barrier()
            """,
        )

    def test_other_ranks_may_open_it_before_that_restore_too(self):
        code = """
            tile = block.tile("a", shape, halo=1)
            if block.restore() == 0:
                tile.inner[...] = whole[tile.where]
                block.checkpoint(1)
                block.write(heading(), np.array([3], "u8"))
                os._exit(3)
            assert (tile.inner == whole[tile.where]).all()
        """
        self.assertEqual(self.attempt(2, code)[0], 3)
        self.job(4, code)

    def test_a_finished_job_that_runs_again_gets_no_tiles_for_a_plain_array(self):
        code = """
            if "a" in block:
                assert "is tiled" in refused(block.array, "a", shape)
            else:
                block.restore()
                block.tile("a", shape, halo=1)
                block.checkpoint(1)
        """
        self.job(2, code)
        self.job(2, code)

    def test_nor_does_another_command_that_follows_a_failed_one(self):
        fails = "block.restore(); block.tile('a', shape, halo=1); block.checkpoint(1); os._exit(3)"
        self.assertEqual(self.attempt(2, fails)[0], 3)
        self.job(2, "assert 'is tiled' in refused(block.array, 'a', shape)")

    def test_a_tile_that_is_read_before_the_restore_is_whole_after_a_kill_in_that_restore(self):
        self.job(4, FILL + "block.checkpoint(1)")
        code = """
            if rank == 0 and not os.path.exists("killed"):
                open("killed", "w").close()
                die_while_cells_move()
                block.restore()
                die()
            block.restore()
        """
        self.assertIn("1 restart", self.job(2, CHECK + textwrap.dedent(code)))


if __name__ == "__main__":
    unittest.main()
