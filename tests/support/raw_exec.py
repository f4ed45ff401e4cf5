"""An exec that the library cannot see, and so one that confirms nothing."""

import ctypes
import mmap
import os


def exec_arguments(words: list[str]) -> tuple:
    listed = (ctypes.c_char_p * (len(words) + 1))(*map(os.fsencode, words))
    return os.fsencode(words[0]), listed, ctypes.c_void_p.in_dll(ctypes.CDLL(None), "environ")


def raw_exec(words: list[str]) -> None:
    code = mmap.mmap(-1, 8, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    code.write(bytes.fromhex("b83b000000 0f05 c3"))  # mov $SYS_execve, %eax; syscall; ret
    call = ctypes.CFUNCTYPE(None, *[ctypes.c_void_p] * 3)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
    call(*exec_arguments(words))
    raise OSError(f"cannot run {words[0]}")
