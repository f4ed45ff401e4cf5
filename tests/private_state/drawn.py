"""A rank whose calls, timeouts, interrupts, protections and kills are drawn from a seed: drawn.py SEED TICKS

The model is plain. All its state is a function of its tick, and a restore gives the tick of one checkpoint
that is no older than the last that was confirmed. Two ticks share a step's number. A name's saved
value comes back once for each restore, a new variable keeps its own, and a doubtful protection is refused.
"""

import os
import random
import sys
import threading
import time

import fdsm
import numpy
from fdsm._library import c

seed, last = map(int, sys.argv[1:])
block = fdsm.attach()
rank, ranks = block.rank, block.ranks
in_job = "FDSM_RANK" in os.environ
# No restore undoes the notes. The halos stand for an MPI window.
notes = numpy.memmap("shared", "i8", shape=(8, 4))
halos = numpy.memmap("shared", "i8", shape=(8, 2), offset=4096)
spares = numpy.memmap("shared", "i8", shape=(8, 2), offset=6144)
STARTS, CONFIRMED, OFFERED, MAY_REFUSE = range(4)
notes[rank, STARTS] += 1
attempt = int(os.environ["FDSM_ATTEMPT"]) if in_job else notes[0, STARTS]
common, own = random.Random(f"{seed} {attempt}"), random.Random(f"{seed} {attempt} {rank}")
TIMED_OUT = fdsm.Unknown, fdsm.Unavailable


def model(name, tick):
    size = {"early": 700 + rank, "resized": random.Random(f"{seed} {rank} {tick // 3}").randrange(90_000)}
    size["phase"] = 2 + tick // 16
    return numpy.arange(size.get(name, 9)) * (tick + 1) + rank


def insist(call, *arguments, saves=None):
    timeout = own.choice([None, 0.001, 0.003])
    while True:
        lacks_put = saves is not None and halos[rank, 1] != saves
        block.set_timeout(timeout)
        try:
            return call(*arguments)
        except TIMED_OUT as error:
            notes[rank, MAY_REFUSE] |= lacks_put
            timeout = timeout and min(timeout * 1.3, 10)
            if in_job and isinstance(error, fdsm.Unknown) and call != block.step and own.random() < 0.3:
                be_refused(*own.choice([(block.checkpoint, 999), (block.broadcast, bytearray(3))]))


def be_refused(call, *arguments):
    try:
        call(*arguments)
    except fdsm.Invalid:
        return
    raise AssertionError(f"{call.__name__} was accepted while another call was open")


def interrupt(draws):
    for _ in range(200):
        time.sleep(draws.random() / 20)
        c.fdsm_interrupt(block._open.handle)


def perhaps_die():
    if notes[rank, STARTS] < 4 and own.random() < 1 / last / ranks:
        os.kill(os.getpid(), 9)


def protect(name, array, call=block.protect):
    variables[name] = array
    ever_protected.append(array)  # So that the use of an old address is no crash.
    call(name, array)


def check(tick):
    for name, array in variables.items():
        assert numpy.array_equal(array, model(name, tick)), f"{name} is wrong at tick {tick}"
    assert word[0] == tick, f"the block has tick {word[0]}, and the variables {tick}"


def restore():
    confirmed = notes[:, CONFIRMED].max()
    for name in variables.keys() - {"early"}:
        block.unprotect(name)
        del variables[name]
    step = insist(block.restore)
    tick = int(clock[0])
    assert step == (tick + 1) // 2, f"step {step} came with tick {tick}"
    assert confirmed <= tick <= notes[rank, OFFERED], f"tick {tick} came back, and {confirmed} was confirmed"
    assert halos[rank, 1] == tick, "a put from before the checkpoint is missing"
    protect("resized", model("resized", tick) * (tick == 0))
    if tick % 4 != 3:  # Else the next tick begins a phase.
        protect("phase", model("phase", tick) * (tick == 0))
    check(tick)
    return tick


def work(tick):
    halos[(rank + 1) % ranks, 0] = tick
    if tick > 4 and "lazy" not in variables:
        protect("lazy", model("lazy", 4))
    check(tick - 1)
    terms = numpy.full(common.choice([1, 50_000]), tick + rank)
    insist(block._open.call, c.fdsm_allreduce, terms.ctypes.data, terms.size, 7, 1)
    assert all(terms[::999] == ranks * tick + sum(range(ranks))), "a sum is wrong"
    assert halos[rank, 0] == tick, "a put from after the restore is undone"
    perhaps_die()
    if tick % 4 == 0:
        if "phase" in variables and own.random() < 0.5:
            block.unprotect("phase")
        protect("phase", new := model("phase", tick), block.protect_new)
        assert numpy.array_equal(new, model("phase", tick)), "a new variable has lost its values"
    for name, array in list(variables.items()):
        new = model(name, tick)
        if new.size != array.size or own.random() < 0.3:
            protect(name, new)
        else:
            array[:] = new
    word[0] = clock[0] = tick
    insist(block.barrier)
    time.sleep(own.choice([0, 0.01]))
    halos[(rank + 1) % ranks, 1] = tick


def do_something_doubtful(kind):
    """Only a restore may follow."""
    block.set_timeout(None)
    memory = numpy.full(9, -1)
    if kind == "shared":
        memory = spares[rank]
    elif kind == "handle":
        with fdsm.attach() as first:
            first.protect_new(kind, numpy.zeros(9, int))
    else:
        block.protect_new(kind, numpy.zeros(9, int))
        block.unprotect(kind)
    protect(kind, memory)
    try:
        insist(block.checkpoint, 998)
    except fdsm.Invalid:
        return
    raise AssertionError(f"a doubtful protection of kind '{kind}' was accepted")


def save(tick):
    call = common.choice([block.checkpoint, block.checkpoint_start, block.step])
    notes[rank, OFFERED] = max(notes[rank, OFFERED], tick)
    if not in_job and own.random() < 0.8:
        block.set_timeout(0.002)
        try:
            call((tick + 1) // 2)
        except (*TIMED_OUT, fdsm.Invalid):
            pass
        if tick % 2 == 1:
            work(tick := tick + 1)
            notes[rank, OFFERED] = max(notes[rank, OFFERED], tick)
    notes[rank, MAY_REFUSE] = 0
    try:
        insist(call, (tick + 1) // 2, saves=tick)
    except fdsm.Invalid as error:
        # A put has landed between some rank's timeout and its repeat.
        may_refuse = set(numpy.flatnonzero(notes[:, MAY_REFUSE]))
        is_own, is_anothers = "has changed" in str(error), "another rank could not copy" in str(error)
        assert (is_own and rank in may_refuse) or (is_anothers and may_refuse - {rank}), error
        return tick
    perhaps_die()
    if call == block.checkpoint or (call == block.checkpoint_start and own.random() < 0.5):
        insist(block.checkpoint_wait)
        notes[rank, CONFIRMED] = tick
    return tick


word = block.map().view("i8").reshape(-1, 512)[rank]
variables, ever_protected, clock = {}, [], numpy.zeros(1, "i8")
halos[rank] = 0
block.protect("clock", clock)
block.protect("halos", halos[rank])
protect("early", model("early", 0))
for late in "resized", "phase", "lazy":
    block.protect_later(late)
threading.Thread(target=interrupt, args=[random.Random(own.random())], daemon=True).start()
now = restore()
while now < last:
    work(now := now + 1)
    if common.random() < 0.7:
        now = save(now)
    if common.random() < (0.25 if in_job or notes[rank, CONFIRMED] != now else 0.8):
        if common.random() < 0.5:
            do_something_doubtful(common.choice(["ended", "handle", "shared"][: 2 + in_job]))
        now = restore()
os._exit(0)
