"""Dumps and loads with no job running: each format, and each way in which a file can be wrong."""

import fcntl
import io
import os
import sys
import unittest
import warnings
from pathlib import Path

import fdsm
import numpy as np
from user import FDSM, Argument, UserTest, attempt, cluster, run, socket_of

MIB = 1 << 20


def npy(array: object) -> bytes:
    buffer = io.BytesIO()
    np.save(buffer, np.asanyarray(array))
    return buffer.getvalue()


class Files(UserTest):
    def setUp(self) -> None:
        super().setUp()
        self.cluster = self.enterContext(cluster(self.folder / "cluster", nodes=5, size="8M"))

    def fdsm(self, *words: Argument, on: Path | None = None) -> str:
        return run(FDSM, *words, "--dir", on or self.cluster, cwd=self.folder)

    def refused(self, cause: str, *words: Argument, on: Path | None = None) -> None:
        status, output = attempt(FDSM, *words, "--dir", on or self.cluster, cwd=self.folder)
        self.assertEqual(status, 1, output)
        self.assertIn(cause, output)

    def put(self, name: str, array: object, on: Path | None = None) -> None:
        (self.folder / "in.npy").write_bytes(npy(array))
        self.fdsm("load", "--array", name, "in.npy", on=on)

    def image(self, on: Path | None = None) -> bytes:
        self.fdsm("dump", "image", on=on)
        return (self.folder / "image").read_bytes()

    def test_every_type_comes_back_as_it_went_in(self) -> None:
        shapes = [(), (5,), (700, 513), (1, 2, 3, 1, 2, 3, 2)]
        for index, kind in enumerate("i1 u1 i2 u2 i4 u4 i8 u8 f4 f8 c8 c16".split()):
            original = (
                np.random.default_rng(index)
                .integers(1, 99, shapes[index % 4 if index < 8 else 3])
                .astype(kind)
            )
            self.put(kind, original)
            self.fdsm("dump", "--array", kind, "out.npy")
            np.testing.assert_array_equal(np.load(self.folder / "out.npy"), original, strict=True)

    def test_every_layout_and_spelling_gives_what_numpy_reads(self) -> None:
        values = np.random.default_rng(1).integers(0, 100, (37, 41, 103))
        files = [npy(values.T), npy(values > 50), npy(np.asfortranarray((values + 3j).astype(">c16")))]
        files += [npy(values.astype(">i2")), npy(np.asfortranarray(values[0].astype("f4")))]
        for kind in "<u1", ">i1", "=f8", "f4", "float64", "<d", "B", "?":
            header = f'{{"shape": (2L, 3L), "fortran_order": True, "descr": "{kind}"}}\n'.encode()
            data = np.arange(6).astype(kind).tobytes()
            files.append(b"\x93NUMPY\1\0" + len(header).to_bytes(2, "little") + header + data)
        for number, content in enumerate(files):
            with self.subTest(content[10:70]), warnings.catch_warnings():
                warnings.simplefilter("ignore")  # About Python 2.
                (self.folder / "IN.NPY").write_bytes(content)
                self.fdsm("load", "--array", number, "IN.NPY")
                self.fdsm("dump", "--array", number, "out.npy")
                np.testing.assert_array_equal(np.load(self.folder / "out.npy"), np.load(io.BytesIO(content)))

    def test_a_name_of_another_format_is_written_only_on_request(self) -> None:
        self.put("ice", np.ones(3))
        self.refused("neither reads nor writes .nc", "dump", "--array", "ice", "ice.nc")
        self.refused("neither reads nor writes .h5", "dump", "all.H5")
        self.fdsm("dump", "--format", "image", "all.nc")
        self.fdsm("load", "all.nc")
        self.assertEqual([file.name for file in self.folder.glob("*.nc*")], ["all.nc"])

    def test_names_reach_the_terminal_as_text(self) -> None:
        self.put("\x9b31m\u00e9\u6c37", np.ones(3))
        self.assertIn("\\xc2\\x9b31m\u00e9\u6c37 ", self.fdsm("arrays"))
        self.refused("\\x1b[2J", "load", "\x1b[2J")

    def test_raw_zeros_overwrite_an_array_and_spare_its_neighbour(self) -> None:
        self.put("ice", np.ones(1500))
        self.put("salt", np.ones(3))
        ice = np.concatenate([np.zeros(600), np.arange(424.0), np.zeros(476)]).tobytes()
        (self.folder / "ice").write_bytes(ice)
        self.fdsm("load", "--array", "ice", "ice")
        self.fdsm("dump", "--format", "raw", "block")
        expected = ice.ljust(3 * fdsm.PAGE_SIZE, b"\0") + np.ones(3).tobytes()
        self.assertEqual((self.folder / "block").read_bytes(), expected.ljust(8 * MIB, b"\0"))

    def test_a_large_and_empty_block_keeps_its_few_pages_saved_or_not(self) -> None:
        large = self.enterContext(cluster(self.folder / "large", nodes=5, size="64G"))
        saved, unsaved, later = 5 * MIB, (64 << 30) - 8, 40 << 30
        with fdsm.attach(socket_of(large, 3)) as block:
            memory = block.map()
            block.write(saved, b"saved")
            memory[unsaved:] = 7
            self.fdsm("dump", "image", on=large)
            block.write(saved, b"other")
            memory[later] = 1
            self.fdsm("load", "image", on=large)
            found = block.read(saved, 5), block.read(unsaved, 8), block.read(later, 1)
        self.assertEqual(found, (b"saved", b"\7" * 8, b"\0"))

    def test_a_load_is_a_checkpoint(self) -> None:
        (self.folder / "bytes").write_bytes(b"loaded")
        self.fdsm("load", "--format", "raw", "--step", 41, "bytes")
        with fdsm.attach(socket_of(self.cluster, 3)) as block:
            block.write(0, b"undone")
            self.assertEqual((block.restore(), block.read(0, 6)), (41, b"loaded"))

    def test_an_image_is_sparse_and_replaces_everything_in_any_block_that_it_fits(self) -> None:
        self.put("ice", np.arange(1000))
        with fdsm.attach(socket_of(self.cluster)) as block:
            block.write(5 * MIB, b"unnamed")
            first = self.image()
            self.assertLess((self.folder / "image").stat().st_blocks * 512, MIB)
            with cluster(self.folder / "small", nodes=5, size="4M") as small:
                self.refused("needs a block of", "load", "image", on=small)
                block.write(5 * MIB, bytes(7))
                self.image()
                self.fdsm("load", "image", on=small)
                self.assertEqual(self.image(on=small)[: 4 * MIB], first[: 4 * MIB])
            block.write(7 * MIB, b"later")
        self.put("salt", np.ones(3))
        (self.folder / "first").write_bytes(first)
        self.refused("array 'salt' float64[3]", "load", "first")
        self.fdsm("load", "--replace", "first")
        self.assertEqual(self.image(), first)

    def test_bad_files_are_refused_before_anything_changes(self) -> None:
        self.put("ice", np.arange(6.0).reshape(2, 3))
        good = self.image()
        ice, new = ["--array", "ice"], ["--array", "new"]
        for name, content, options, cause in (
            ("a.npy", b"not numpy", new, "not a .npy file"),
            ("a.npy", npy(np.ones(9))[:-1], new, "71 bytes of data"),
            ("a.npy", npy(np.ones(9))[:40], new, "cut short"),
            ("a.npy", npy(np.ones(9)).replace(b"(9,)", b"(-9)"), new, "malformed"),
            ("a.npy", npy(np.ones(9, "f2")), new, "'<f2'"),
            ("a.npy", b"PK\3\4" + bytes(99), new, "a .npz archive"),
            ("a.nc", b"x" * 48, ice, "neither reads nor writes .nc"),
            ("a.npy", npy(np.ones(9, "f4,f4")), new, "records"),
            ("a.npy", npy(np.array([None])), new, "'|O'"),
            ("a.npy", npy(np.ones((0, 3))), new, "would be empty"),
            ("a.npy", npy(np.ones(MIB)), new, "no room for array 'new'"),
            ("a.npy", npy(np.ones((3, 2))), ice, "exists as float64[2, 3], not float64[3, 2]"),
            ("a.npy", npy(np.ones(9)), [], "name it with --array"),
            ("raw", b"x" * 47, ice, "47 bytes"),
            ("raw", b"x" * 48, new, "there is no array 'new'"),
            ("raw", b"x" * (8 * MIB + 1), ["--format", "raw"], "needs a block of"),
            ("bad", good[:-1], [], "cut short"),
            ("bad", good[4096:], [], "its length"),
            ("bad", good[:3_000_000] + b"x" + good[3_000_001:], [], "fails its checksum"),
            ("bad", good.replace(b"ice", b"icy"), [], "its trailer"),
        ):
            with self.subTest(cause):
                (self.folder / name).write_bytes(content)
                self.refused(cause, "load", *options, name)
        os.mkfifo(self.folder / "pipe")
        self.refused("not a regular file", "load", "pipe")
        self.refused("No such file", "load", "missing")
        self.assertEqual(self.image(), good)

    def test_a_dump_takes_nothing_over_from_a_draft_that_was_there(self) -> None:
        draft, other = self.folder / "image.partial", self.folder / "other"
        other.write_text("precious")
        other.chmod(0o666)
        os.link(other, draft)
        with draft.open("a") as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            self.refused("another dump is writing", "dump", "image")
        self.image()
        self.assertEqual((self.folder / "image").stat().st_mode & 0o777, 0o600)
        self.assertEqual(other.read_bytes()[:9], b"precious")

    def test_a_dump_that_fails_leaves_the_old_file(self) -> None:
        self.put("ice", np.ones(MIB // 8))
        (self.folder / "old").write_text("precious")
        self.refused("there is no array 'salt'", "dump", "--array", "salt", "old")
        self.refused("No such file", "dump", "missing/file")
        self.refused("not a regular file", "dump", "cluster")
        little_room = (
            "import os, resource, sys; resource.setrlimit(resource.RLIMIT_FSIZE, (9999, 9999));"
            "os.execv(sys.argv[1], sys.argv[1:])"
        )
        status, output = attempt(
            sys.executable, "-c", little_room, FDSM, "dump", "--dir", self.cluster, self.folder / "old"
        )
        self.assertEqual((status, "File too large" in output), (1, True), output)
        run(FDSM, "cluster", "down", "--dir", self.cluster)
        self.refused("fdsm cluster up", "dump", "old")
        self.assertEqual([file.read_text() for file in self.folder.glob("old*")], ["precious"])


if __name__ == "__main__":
    unittest.main()
