"""A rank or an outsider that evaluates what its test sends: puppet.py TEST_SOCKET [NODE_SOCKET]."""

import ctypes
import os
import subprocess
import sys
from multiprocessing.connection import Client

import fdsm
import numpy as np

block = fdsm.attach(*sys.argv[2:])


def load(offset):
    return int(block.map().view(np.uint64)[offset // 8])


def store(offset, value):
    block.map().view(np.uint64)[offset // 8] = value


def read(offset):
    return int.from_bytes(block.read(offset, 8), "little")


def load_in_child(offset):
    if (child := os.fork()) == 0:
        os._exit(load(offset))
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def in_child(line):
    """The child attaches by itself, and exits with no detach."""
    global block
    if (child := os.fork()) == 0:
        block = fdsm.attach()
        os._exit(eval(line) or 0)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def store_in_worker(offset, value):
    """It is of another family, and exits with no detach."""
    code = f"import fdsm, os; block = fdsm.attach(); block.map()[{offset}] = {value}; os._exit(0)"
    subprocess.run([sys.executable, "-c", code], check=True)


def detach_another_handle():
    """Python's close would sync first."""
    library, handle = ctypes.CDLL("libfdsm.so.0"), ctypes.c_void_p()
    assert library.fdsm_attach(None, ctypes.byref(handle)) == 0
    assert library.fdsm_detach(handle) == 0


def count_up(offset):
    """For ever."""
    words = block.map().view(np.uint64)
    while True:
        words[offset // 8] += np.uint64(1)


def watch(look, offset, file):
    """For ever. The file has the last value seen, and how often it has changed and fallen."""
    seen = np.memmap(file, np.uint64)
    while True:
        value = look(offset)
        seen[1] += np.uint64(value != seen[0])
        seen[2] += np.uint64(value < seen[0])
        seen[0] = value


with Client(sys.argv[1]) as test:
    test.send(block.rank)
    while True:
        try:
            line = test.recv()
        except EOFError:
            break
        try:
            test.send(eval(line))
        except fdsm.Error as error:
            test.send(RuntimeError(f"{type(error).__name__}: {error}"))
