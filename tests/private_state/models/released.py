"""Follows the manual of version 0.3. Arguments: "plain" or "resizes", and perhaps a step that fails."""

import os
import sys

import fdsm
import numpy

block = fdsm.attach()
resizes = sys.argv[1] == "resizes"
block.protect("early", early := numpy.zeros(3 + block.rank))
first, rare = block.restore(), None
block.protect("late", late := numpy.ones(5 + first * resizes))
for step in range(first + 1, 10):
    if step % 3 == 0:
        if rare is None:
            block.protect("rare", rare := numpy.zeros(1))
        rare += step
    if resizes:
        block.unprotect("late")
        block.protect("late", late := numpy.resize(late, 5 + step))
    early += step
    late *= 2
    if [str(step)] == sys.argv[2:]:
        block.barrier()
        os._exit(3)
    block.checkpoint(step)
assert all(early == 45) and all(late == 512) and rare == 18
sys.stdout.write(f"from step {first} to the right end\n")
