"""Waves in arrays that are swapped, with noise and a mean that begins late.

Arguments: a last step, and a file that ends it sooner. Outside a job it is unprotected.
"""

import hashlib
import os
import sys
from unittest import mock

import fdsm
import numpy

unprotected = mock.Mock(restore=int, allreduce=int, protect=lambda *_: None, step=int)
block = fdsm.attach() if "FDSM_RANK" in os.environ else unprotected
now = numpy.arange(600.0).reshape(20, 30) % 17
before, mean = now.copy(), None
block.protect("now", now)
block.protect("before", before)
block.protect_later("mean")
step = block.restore()
while step < int(sys.argv[1]):
    step += 1
    noise = numpy.random.default_rng(step).normal(size=now.shape) / 1000
    before[...] = 1.4 * now - before + 0.3 * (numpy.roll(now, 1) + numpy.roll(now, -1)) + noise
    now, before = before, now
    block.protect("now", now)
    block.protect("before", before)
    if step > 30:
        if mean is None:
            block.protect("mean", mean := numpy.zeros_like(now))
        mean += now
    if step % 100 == 0:
        print("went on", flush=True)
    block.step(step)
    if block.allreduce(int(os.path.exists(sys.argv[2]))):
        break
sys.stdout.write(f"result {step} {hashlib.sha256(now + mean).hexdigest()}\n")
