"""Builds a test's own C program against the library."""

from pathlib import Path

from user import BUILD, SOURCE, Argument, run

PREAMBLE = r"""
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <fdsm.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define CHECK(holds) ((holds) ? (void)0 : (printf("failed: %s\n", #holds), exit(1)))
"""


def c_program(folder: Path, source: str, *options: Argument, compiler: str = "cc") -> Path:
    (folder / "program.c").write_text(PREAMBLE + source)
    run(compiler, folder / "program.c", "-o", folder / "program", f"-I{SOURCE}/include",
        BUILD / "lib/libfdsm.so", f"-Wl,-rpath,{BUILD}/lib", *options)
    return folder / "program"
