"""Scenarios in which every operation and fault has its cue."""

import itertools
import signal

from fdsm_rig.network import links
from fdsm_rig.system import require

from ..clients import Puppet, Reply
from ..faults import Fault
from ..history import Code
from ..trial import Trial

PAGE = 4096
TIMED_OUT = (Code.UNAVAILABLE, Code.UNKNOWN)


def fresh_offset(trial: Trial, index: int) -> int:
    """Each index has a page of its own, and neighbouring ones are in different shards."""
    return (trial.setup.seed + index) * 67 * PAGE % trial.cluster.size


def require_rejected(puppet: Puppet, reply: Reply, mapped: bool) -> None:
    if mapped:
        ended = reply.code is None and puppet.process.wait("a fenced process") == -signal.SIGKILL
        require(ended, f"a process that maps the block ran on after it was fenced, with {reply}")
    else:
        require(reply.code == Code.FENCED, f"a fenced process got {reply}")


def pairs(trial: Trial) -> None:
    """Each pair among a page's owner and keepers is destroyed, disks too, right after an acknowledgement."""
    trial.begin()
    cluster = trial.cluster
    for index, places in enumerate(itertools.combinations(range(6), 2)):
        offset = fresh_offset(trial, index)
        keepers = cluster.where(offset).keepers
        owner = cluster.others(keepers)[0]
        writer = trial.puppet(owner, mapped=True)
        writer.do("store", offset)
        require(cluster.where(offset).owner == owner, f"a store did not make node {owner} the owner")
        victims = [[owner, *keepers][place] for place in places]
        if index % 2:
            value = writer.do("write", offset)
        else:
            value = writer.do("store", offset)
            writer.do("sync")
        for node in victims:
            cluster.send(node, signal.SIGKILL)
        cluster.kill(victims)
        mends = [trial.faults.strike(trial.faults.wipe, node) for node in victims]

        first, second = (trial.puppet(node) for node in cluster.others([owner, *victims])[:2])
        first.expect("read", offset, value)
        value = second.do("write", offset)
        first.expect("read", offset, value)
        for mend in mends:
            mend()
        cluster.await_healthy()
        trial.puppet(victims[0]).expect("read", offset, value)
        trial.recorders.close()
    trial.judge()


def ways_to_lose_a_host(trial: Trial) -> list[Fault]:
    faults = trial.faults
    pauses: list[Fault] = [faults.pause_host, faults.pause_node]
    return [*pauses, faults.cut_off] if trial.cluster.network.can_cut else pauses


def former_owner(trial: Trial) -> None:
    """An owner with an unsaved store is paused or cut off past its lease. Its write must be rejected."""
    trial.begin()
    for index, fault in enumerate(ways_to_lose_a_host(trial)):
        offset, node = fresh_offset(trial, index), trial.cluster.members[index]
        owner, heir = trial.puppet(node, mapped=True), trial.puppet(trial.cluster.others([node])[0])
        saved = owner.do("write", offset)
        owner.do("store", offset)
        mend = trial.faults.strike(fault, node)
        heir.expect("read", offset, saved)
        value = heir.do("write", offset)
        owner.tell("store", offset)
        mend()
        require_rejected(owner, owner.reply(), mapped=True)
        trial.cluster.await_healthy()
        for reader in heir, trial.puppet(node):
            reader.expect("read", offset, value)
    trial.judge()


def paused_locks(trial: Trial) -> None:
    """A lock's holder or waiter is paused or cut off. The lock is never shared, and no update is lost."""
    trial.begin()
    cluster, faults = trial.cluster, trial.faults
    cases = itertools.product(ways_to_lose_a_host(trial), (False, True))
    for lock, (fault, mapped) in enumerate(cases):
        offset, home, away = fresh_offset(trial, lock), lock % 3, lock % 3 + 1
        holder, waiter = trial.puppet(home, mapped), trial.puppet(away, mapped)
        holder.do("lock", lock)
        waiter.tell("lock", lock)
        if fault == faults.pause_host:
            mend = faults.strike(faults.pause_programs, home)
            require(not waiter.has_replied(2 * trial.setup.lease), "a paused process lost its lock")
            mend()
        holder.do("update", offset)
        holder.do("sync")

        mend = faults.strike(fault, home)
        require(waiter.reply().code == Code.HOLDER_DIED, "the next holder was not told of the last one's end")
        waiter.do("update", offset)
        holder.tell("update", offset)
        mend()
        require_rejected(holder, holder.reply(), mapped)
        cluster.await_healthy()

        # Now the one that falls silent is first in line, and the lock is passed to it or by it.
        holder, sleeper, last = waiter, trial.puppet(home, mapped), trial.puppet(away)
        sleeper.tell("lock", lock)
        require(not sleeper.has_replied(0.1), "a held lock was granted again")
        mend = faults.strike(fault, home)
        last.tell("lock", lock)
        holder.do("unlock", lock)
        require(last.reply().code in (Code.OK, Code.HOLDER_DIED), "a silent waiter blocked the line")
        last.do("update", offset)
        mend()
        if sleeper.has_replied(trial.setup.lease):
            if sleeper.reply().code in (Code.OK, Code.HOLDER_DIED):
                require_rejected(sleeper, sleeper.ask("update", offset), mapped)
            last.do("unlock", lock)
        else:
            last.do("unlock", lock)
            if sleeper.reply().code == Code.OK:
                sleeper.do("update", offset)
                sleeper.do("unlock", lock)
        cluster.await_healthy()
        last.do("read", offset)
        trial.recorders.close()
    trial.judge()


def three_keepers(trial: Trial) -> None:
    """With three of a page's keepers unreachable, nothing old is returned, and healing ends the waits."""
    trial.begin()
    cluster, faults = trial.cluster, trial.faults
    for index in range(2 if cluster.network.can_cut else 1):
        offset = fresh_offset(trial, index)
        keepers = cluster.where(offset).keepers
        far, near = keepers[:3], cluster.others(keepers)[0]
        caller, loader = trial.puppet(near), trial.puppet(near, mapped=True)
        value = trial.puppet(far[0]).do("write", offset)
        caller.expect("read", offset, value)
        loader.expect("load", offset, value)
        if index == 0:
            mends = [faults.strike(faults.pause_node, node) for node in far]
            trial.wait_leases(2)
        else:
            # The three go on without the others, so the copy on the near side really is old.
            mends = [faults.cut(links(far, cluster.others(far)))]
            faults.counts["split"] += 1
            value = trial.puppet(far[1]).do("write", offset)

        loader.tell("load", offset)
        caller.do("timeout", round(trial.setup.lease * 1000))
        for verb, place in ("read", offset), ("write", offset + 8):
            reply = caller.ask(verb, place)
            require(reply.code in TIMED_OUT, f"a {verb} of an unreachable page gave {reply}")
        require(not loader.has_replied(), "a load from an unreachable page did not wait")
        for mend in mends:
            mend()
        require(loader.reply() == Reply(Code.OK, value), "the waiting load did not get the latest value")
        caller.do("timeout", 0)
        caller.expect("read", offset, value)
        caller.do("read", offset + 8)
        loader.expect("load", offset, caller.do("write", offset))
        cluster.await_healthy()
        trial.recorders.close()
    trial.judge()


def most_gone(trial: Trial) -> None:
    """All nodes die but three of a page's keepers. The page is still served."""
    trial.begin()
    cluster = trial.cluster
    offset = fresh_offset(trial, 0)
    keepers = cluster.where(offset).keepers
    owner = trial.puppet(cluster.others(keepers)[0], mapped=True)
    value = owner.do("store", offset)
    owner.do("sync")
    left = keepers[2:]
    mends = [trial.faults.strike(trial.faults.crash, node) for node in cluster.others(left)]
    for node in left:
        puppet = trial.puppet(node, mapped=True)
        puppet.expect("load", offset, value)
        value = puppet.do("write", offset)
    # Without disks, other pages have lost more keepers than they can.
    if trial.setup.durability == "disk":
        for mend in mends:
            mend()
        cluster.await_healthy()
        trial.puppet(keepers[0]).expect("read", offset, value)
    trial.judge()
