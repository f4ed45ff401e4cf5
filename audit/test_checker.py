"""Plants each kind of violation in a small history, beside a lawful twin that differs in one respect."""

import errno
import math
import signal
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path

import history as h
from check import check, check_files
from history import Fault, Op
from report import Promise
from stamps import FINAL_TICK

WORD, GUARDED, COUNTER = h.FIRST_WORD, h.FIRST_GUARDED, h.FIRST_COUNTER


def op(node: int, time: float, kind: int, value: int = 0, key: int = WORD, code: int = h.OK, extra: int = 0,
       wait: float = 0.1) -> Op:
    end = math.inf if code == h.NO_ANSWER else (time + wait) * h.SECOND
    return Op(kind, key, value, time * h.SECOND, end, node, 1, code, extra)


def fault(kind: str, start: float, end: float) -> Fault:
    return Fault(kind, [1], start * h.SECOND, end * h.SECOND)


def rank(number: int, time: float, kind: int, value: int = 0, code: int = h.OK) -> Op:
    return op(0, time, kind, value, key=number, code=code, extra=2)


def neighbour(time: float, kind: int, value: int = 0, code: int = h.OK) -> Op:
    """Rank 1, on node 1. It makes accesses to cell 0."""
    key = 0 if kind in (h.LOAD, h.READ) else 1
    return replace(op(1, time, kind, value, key, code, extra=2), source="neighbour")


def outsider(node: int, time: float, kind: int, value: int = 0) -> Op:
    return replace(op(node, time, kind, value, key=0), process=0)


def offer(number: int, time: float, step: int, taken: int) -> Op:
    return replace(rank(number, time, h.STEP, step), extra=taken)


OVERWRITTEN = [op(0, 1, h.WRITE, 7), op(0, 2, h.WRITE, 8)]
HELD = [op(0, 1, h.LOCK, key=0), op(0, 2, h.READ, key=GUARDED)]
STARTED = [rank(0, 0, h.RESTORE), rank(1, 0, h.RESTORE)]
KEPT = [*STARTED, rank(0, 1, h.CHECKPOINT, 1), rank(1, 1, h.CHECKPOINT, 1)]
STEPPED = [*STARTED, *(call for time, step in ((1, 5), (3, 9)) for number in (0, 1)
                       for call in (offer(number, time, step, 1), rank(number, time, h.CHOSEN, step)))]
# Attempt 1 stores to cell 0 on node 0: once for checkpoint 1, and once after it.
CHECKPOINTED, LENT = 1 << 48 | 1 << 8 | FINAL_TICK, 1 << 48 | 2 << 8
RACE = [rank(0, 0, h.RESTORE), neighbour(0, h.RESTORE), rank(0, 0.5, h.STORE, CHECKPOINTED),
        rank(0, 1, h.CHECKPOINT, 1), neighbour(1, h.CHECKPOINT, 1), rank(0, 2, h.STORE, LENT)]
RESTARTED = replace(rank(0, 4, h.RESTORE, 1), process=2)
UNLENT = outsider(0, 0, h.NO_LENDING)
LOST = outsider(2, 5, h.READ, CHECKPOINTED)


class Planted(unittest.TestCase):
    def plant(self, promise: Promise, before: list[Op], good: Op, bad: Op, faults: list[Fault] | None = None
              ) -> None:
        for last, expected in ((good, set()), (bad, {promise})):
            ops = sorted((replace(op) for op in [*before, last]), key=lambda op: op.start)
            found = check(ops, faults).violations
            self.assertEqual({promise for promise in found if found[promise]}, expected, found)

    def misread(self, promise: Promise, before: list[Op], good: Op, value: int,
                faults: list[Fault] | None = None) -> None:
        self.plant(promise, before, good, replace(good, value=value), faults)

    def test_old_zero_torn_and_invented_values(self) -> None:
        for value in (7, 0, h.GARBAGE, 99):
            self.misread(Promise.LINEARIZABLE, OVERWRITTEN, op(1, 3, h.LOAD, 8), value)

    def test_value_from_the_future(self) -> None:
        self.misread(Promise.LINEARIZABLE, OVERWRITTEN, op(1, 1.5, h.READ, 7), 8)

    def test_write_of_unknown_outcome_is_undone_after_it_was_read(self) -> None:
        before = [op(0, 1, h.WRITE, 7, code=h.UNKNOWN), op(2, 2, h.READ, 0), op(2, 3, h.READ, 7)]
        self.misread(Promise.LINEARIZABLE, before, op(1, 4, h.READ, 7), 0)

    def test_store_may_be_lost_only_if_no_other_node_saw_it(self) -> None:
        before = [op(0, 1, h.STORE, 7), op(2, 3, h.LOAD, 0)]
        self.plant(Promise.LINEARIZABLE, before, op(0, 2, h.LOAD, 7), op(1, 2, h.LOAD, 7))

    def test_synced_store_is_lost(self) -> None:
        before = [op(0, 1, h.STORE, 7), op(1, 3, h.SWEEP, 0)]
        self.plant(Promise.STORES, before, op(0, 2, h.SYNC, code=h.UNKNOWN), op(0, 2, h.SYNC))

    def test_write_is_lost_in_a_fault(self) -> None:
        for kind, promise in (("wipe", Promise.SAVED), ("stop-all", Promise.POWER_CUT),
                              ("corrupt", Promise.CORRUPT), ("retire", Promise.HOSTS),
                              ("forget", Promise.FORGET)):
            self.misread(promise, OVERWRITTEN, op(1, 5, h.SWEEP, 8), 7, [fault(kind, 3, 4)])

    def test_cut_off_node_reads_its_old_copy(self) -> None:
        self.misread(Promise.NEVER_STALE, OVERWRITTEN, op(1, 3, h.LOAD, 8), 7, [fault("cut", 1.5, 4)])

    def test_refused_write_lands(self) -> None:
        for code in (h.UNAVAILABLE, h.FENCED, h.INVALID):
            self.misread(Promise.REFUSED, [op(0, 1, h.WRITE, 7, code=code)], op(1, 2, h.READ, 0), 7)

    def test_two_atomics_find_one_value(self) -> None:
        for kind in (h.ADD, h.SWAP, h.PROCESSOR_ADD):
            before = [op(0, 1, kind, 0, COUNTER), op(0, 2, h.SYNC)]
            self.misread(Promise.ONCE, before, op(1, 1, h.ADD, 1, COUNTER), 0)

    def test_atomic_applies_too_often(self) -> None:
        for code, most in ((h.OK, 1), (h.UNKNOWN, 1), (h.UNAVAILABLE, 0)):
            before = [op(0, 1, h.ADD, 0, COUNTER, code)]
            self.misread(Promise.ONCE, before, op(1, 2, h.READ, most, COUNTER), most + 1)

    def test_atomic_is_lost(self) -> None:
        self.misread(Promise.SAVED, [op(0, 1, h.ADD, 0, COUNTER)], op(1, 2, h.SWEEP, 1, COUNTER), 0)

    def test_fenced_process_goes_on(self) -> None:
        self.plant(Promise.FENCED, [op(0, 1, h.SYNC, code=h.FENCED)], op(0, 2, h.WRITE, 7, code=h.FENCED),
                   op(0, 2, h.WRITE, 7))

    def test_dead_process_writes_under_the_next_holder(self) -> None:
        before = [*HELD, op(0, 3, h.READ, 7, GUARDED), op(0, 4, h.UNLOCK, key=0)]
        self.plant(Promise.FENCED, before, op(1, 0, h.WRITE, 7, GUARDED, h.UNKNOWN),
                   op(1, 0, h.WRITE, 7, GUARDED, h.NO_ANSWER))

    def test_lock_is_shared(self) -> None:
        before = [*HELD, op(1, 3, h.LOCK, key=0), op(1, 4, h.UNLOCK, key=0)]
        self.plant(Promise.LOCKS, before, op(0, 5, h.UNLOCK, key=0, code=h.FENCED), op(0, 5, h.UNLOCK, key=0))

    def test_death_is_concealed_or_invented(self) -> None:
        told, untold = op(1, 5, h.LOCK, key=0, code=h.HOLDER_DIED), op(1, 5, h.LOCK, key=0)
        self.plant(Promise.HOLDER_DIED, HELD, told, untold)
        self.plant(Promise.HOLDER_DIED, [*HELD, op(0, 3, h.UNLOCK, key=0), op(1, 6, h.UNLOCK, key=0)], untold,
                   told)

    def test_client_crashes(self) -> None:
        self.misread(Promise.CRASHES, [], op(0, 1, h.ENDED, signal.SIGKILL), signal.SIGSEGV)

    def test_barrier_opens_early(self) -> None:
        self.plant(Promise.BARRIER, [*STARTED, rank(0, 1, h.BARRIER)], rank(1, 1, h.BARRIER),
                   rank(1, 2, h.BARRIER))

    def test_restore_gives_an_old_or_unmade_step(self) -> None:
        for step in (0, 2):
            self.misread(Promise.RESTORE, KEPT, rank(0, 2, h.RESTORE, 1), step)

    def test_job_sees_a_mixed_or_old_state(self) -> None:
        for value in (h.GARBAGE, 1):
            self.misread(Promise.JOB_BITS, STARTED, rank(0, 1, h.STATE, 2), value)

    def test_rank_gets_an_error(self) -> None:
        self.plant(Promise.RANK_ERRORS, STARTED, rank(0, 1, h.LOCK), rank(0, 1, h.LOCK, code=h.HOLDER_DIED))

    def test_stencil_loads_a_wrong_word(self) -> None:
        self.misread(Promise.STENCIL, [*STARTED, rank(0, 2, h.ROUND)], rank(0, 5, h.ROUND), 1,
                     [fault("upgrade", 1, 4)])

    def test_dump_is_no_checkpoint(self) -> None:
        self.misread(Promise.DUMP, STARTED, op(0, 1, h.IMAGE), 1)

    def test_upgrade_loses_something(self) -> None:
        self.misread(Promise.UPGRADE, OVERWRITTEN, op(1, 5, h.SWEEP, 8), 7, [fault("upgrade", 3, 4)])
        self.misread(Promise.UPGRADE, STARTED, rank(0, 2, h.ROUND), 1, [fault("upgrade", 1, 4)])

    def test_program_outlives_its_node_and_loads_its_old_copy(self) -> None:
        for kind in ("kill-node", "kill-under-pause", "starve-and-cut"):
            self.misread(Promise.NEVER_STALE, OVERWRITTEN, op(1, 3, h.LOAD, 8), 7, [fault(kind, 1.5, 4)])

    def test_child_uses_its_parents_handle(self) -> None:
        self.plant(Promise.FORK, [], op(0, 1, h.INHERITED, code=h.INVALID), op(0, 1, h.INHERITED))

    def test_unmapping_is_not_refused(self) -> None:
        self.misread(Promise.ESCAPES, [], op(0, 1, h.ESCAPE, errno.EPERM, key=3, extra=errno.EPERM), 0)

    def test_outsider_writes(self) -> None:
        before = [*STARTED, rank(0, 2, h.STATE, 2)]
        self.plant(Promise.OUTSIDERS, before, op(0, 1, h.INTRUSION, code=h.INVALID), op(0, 1, h.INTRUSION))

    def test_outsider_writes_until_the_job_is_given_up(self) -> None:
        before = [*STARTED, rank(0, 5, h.RESTORE), rank(1, 5, h.RESTORE), rank(0, 8, h.STATE, 2)]
        between = op(0, 4, h.INTRUSION)
        for kind in ("kill", "kill-client", "split", "stop-all", "abandon"):
            self.plant(Promise.OUTSIDERS, before, replace(between, code=h.INVALID), between,
                       [fault(kind, 2, 7)])
        for time in (1, 6):  # No rank is at work from 0.1 to 5, and the fault lasts until 7.
            self.plant(Promise.OUTSIDERS, before, between, op(0, time, h.INTRUSION),
                       [fault("upgrade", 2, 7)])

    def test_outsider_locks_after_a_job_has_used_up_its_restarts_and_in_no_job(self) -> None:
        before = [*STARTED, rank(0, 3, h.RESTORE), replace(outsider(1, 4, h.MEDDLING), code=h.INVALID),
                  rank(0, 6, h.RESTORE), rank(0, 8, h.STATE, 2)]
        for time in (2.5, 7):
            self.plant(Promise.OUTSIDERS, before, outsider(1, 5, h.INTRUSION), outsider(1, time, h.INTRUSION),
                       [fault("fail-by-restarts", 2, 7)])

    def test_overlapped_checkpoint_is_saved_when_it_is_awaited_or_the_next_starts(self) -> None:
        before = [*STARTED, rank(0, 1, h.CHECKPOINT_START, 1), rank(1, 1, h.CHECKPOINT_START, 1),
                  rank(0, 5, h.RESTORE, 0)]
        for kind, step in ((h.CHECKPOINT_WAIT, 1), (h.CHECKPOINT_START, 2)):
            self.plant(Promise.RESTORE, [*before, rank(1, 2, kind, step, h.NO_ANSWER)],
                       rank(0, 2, kind, step, h.NO_ANSWER), rank(0, 2, kind, step))

    def test_dump_is_older_than_a_saved_checkpoint(self) -> None:
        self.plant(Promise.DUMP, KEPT, op(0, 2, h.IMAGE, extra=1), op(0, 2, h.IMAGE, extra=0))

    def test_rank_finds_wrong_words(self) -> None:
        for kind, promise in ((h.SURVEY, Promise.RESTORE), (h.HALO, Promise.TILES),
                              (h.COLLECTIVE, Promise.COLLECTIVES), (h.RECUT, Promise.RECUT),
                              (h.NAMED, Promise.NAMED), (h.REPEATED, Promise.REPEATED),
                              (h.UNRELEASED, Promise.UNRELEASED)):
            self.misread(promise, STARTED, rank(0, 1, kind), 1)

    def test_outsider_gets_another_places_cell(self) -> None:
        self.misread(Promise.PEEK, STARTED, outsider(1, 1, h.PEEK), 1)

    def test_restore_gives_a_step_that_no_one_attempt_took_whole(self) -> None:
        before = [*STARTED, rank(0, 1, h.CHECKPOINT, 1, h.NO_ANSWER), replace(RESTARTED, process=3, extra=5)]
        call = rank(1, 2, h.CHECKPOINT, 1, h.NO_ANSWER)
        self.plant(Promise.RESTORE, before, call, replace(call, process=2))

    def test_store_is_lost_although_no_restore_came_for_24_leases(self) -> None:
        before = [*RACE, outsider(0, 3, h.LEFT_ALONE), replace(RESTARTED, start=6e6, end=7e6)]
        self.misread(Promise.STORES_COVERED, before, outsider(1, 5, h.INSPECT_BY_CALL, LENT), CHECKPOINTED)

    def test_loss_of_a_spare_restarts_the_job(self) -> None:
        self.plant(Promise.REJOIN, STARTED, rank(0, 9, h.RESTORE), rank(0, 3, h.RESTORE),
                   [fault("wipe-spares", 2, 4)])

    def test_what_an_outsider_has_loaded_is_taken_back(self) -> None:
        for node in (0, 1):
            before = [*RACE, outsider(node, 3, h.LOAD, LENT)]
            for kind in (h.READ, h.LOAD, h.INSPECT_BY_CALL, h.INSPECT_BY_LOAD):
                self.misread(Promise.OUTSIDERS_STAY, before, outsider(2, 4, kind, LENT), CHECKPOINTED)
            self.misread(Promise.OUTSIDERS_STAY, before, neighbour(4, h.LOAD, LENT), CHECKPOINTED)

    def test_next_attempt_is_an_outsider_until_its_restore(self) -> None:
        load = neighbour(3, h.LOAD, LENT)
        self.plant(Promise.OUTSIDERS_STAY, [*RACE, LOST], load, replace(load, process=2))

    def test_what_a_call_has_read_is_taken_back(self) -> None:
        calls = [replace(neighbour(3, kind, LENT), key=0) for kind in (h.READ, h.ADD, h.SWAP)]
        for call in (*calls, outsider(0, 3, h.READ, LENT), outsider(0, 3, h.WAIT, CHECKPOINTED + 1)):
            self.plant(Promise.CALLS_STAY, [*RACE, LOST], neighbour(3, h.LOAD, LENT), call)

    def test_acknowledgement_leaves_out_a_store_or_a_load(self) -> None:
        for kind in (h.SYNC, h.UNLOCK, h.DETACH, h.WRITE, h.ADD, h.SWAP):
            call = replace(rank(0, 4, kind), key=1)
            self.plant(Promise.STORES_COVERED, [*RACE, LOST], replace(call, code=h.NO_ANSWER), call)
            call = neighbour(4, kind)
            self.plant(Promise.LOADS_COVERED, [*RACE, neighbour(3, h.LOAD, LENT), LOST],
                       replace(call, code=h.NO_ANSWER), call)
            self.plant(Promise.LOADS_COVERED, [*RACE, call, LOST], neighbour(4.5, h.LOAD, LENT),
                       neighbour(3, h.LOAD, LENT))

    def test_checkpoint_leaves_out_a_store(self) -> None:
        meeting = [*RACE, rank(0, 3, h.CHECKPOINT, 2), neighbour(3, h.CHECKPOINT, 2)]
        self.misread(Promise.STORES_COVERED, meeting, replace(LOST, value=LENT), CHECKPOINTED)
        started = [*RACE, rank(0, 3, h.CHECKPOINT_START, 2), neighbour(3, h.CHECKPOINT_START, 2), LOST]
        wait = rank(0, 4, h.CHECKPOINT_WAIT, 2)
        self.plant(Promise.STORES_COVERED, started, replace(wait, code=h.NO_ANSWER), wait)

    def test_finished_job_loses_a_store(self) -> None:
        self.misread(Promise.STORES_COVERED, [*RACE, outsider(0, 4, h.FINISHED)],
                     outsider(1, 5, h.INSPECT_BY_LOAD, LENT), CHECKPOINTED)

    def test_attempt_runs_on_without_a_lost_store(self) -> None:
        for kind in (h.LOAD, h.READ):
            self.misread(Promise.ONE_DOMAIN, RACE, neighbour(4, kind, LENT), CHECKPOINTED)

    def test_outsider_misses_a_store_that_was_not_lost(self) -> None:
        for later in (rank(0, 6, h.SYNC), outsider(1, 6, h.LOAD, LENT)):
            self.plant(Promise.FRESH, [*RACE, LOST], replace(later, code=h.NO_ANSWER), later)

    def test_without_lending_a_store_may_be_lost_only_if_no_other_node_loaded_it(self) -> None:
        unrestored = [outsider(0, 0, h.NO_RESTORE), *(op for op in RACE if op.kind == h.STORE)]
        for before in ([*RACE, UNLENT], unrestored):
            for bad in (outsider(1, 3, h.LOAD, LENT), neighbour(3, h.LOAD, LENT)):
                self.plant(Promise.UNLENT, [*before, LOST], outsider(0, 3, h.LOAD, LENT), bad)

    def test_stamp_is_read_before_it_is_stored(self) -> None:
        self.misread(Promise.FRESH, RACE, outsider(1, 1.5, h.LOAD, CHECKPOINTED), LENT)

    def test_only_a_restore_takes_a_value_back(self) -> None:
        before = [*RACE, outsider(1, 3, h.LOAD, LENT), LOST]
        for cause in (RESTARTED, outsider(0, 4, h.LONE_RESTORE, 1), outsider(0, 4, h.NEW_RUN)):
            self.plant(Promise.OUTSIDERS_STAY, before, cause, replace(cause, start=6e6, end=7e6))

    def test_undone_store_outlives_the_restore(self) -> None:
        for value in (LENT, 0):
            self.misread(Promise.UNDONE, [*RACE, RESTARTED], outsider(1, 5, h.LOAD, CHECKPOINTED), value)

    def test_undone_store_returns_while_the_restore_goes_on(self) -> None:
        before = [*RACE, outsider(1, 3, h.LOAD, LENT), replace(RESTARTED, end=9e6), LOST]
        self.misread(Promise.CALLS_STAY, before, outsider(1, 6, h.LOAD, CHECKPOINTED), LENT)

    def test_mapping_process_attaches_to_another_node(self) -> None:
        straying = outsider(1, 5, h.STRAYING)
        self.plant(Promise.FAMILY, RACE, replace(straying, code=h.INVALID), straying)

    def test_failed_job_allows_a_checkpoint(self) -> None:
        meddling = outsider(1, 5, h.MEDDLING)
        self.plant(Promise.UNFINISHED, RACE, replace(meddling, code=h.INVALID), meddling)

    def test_page_is_refused_after_a_failed_job(self) -> None:
        inspection = outsider(1, 5, h.INSPECT_BY_CALL, LENT)
        for code in (h.UNAVAILABLE, h.NO_ANSWER):
            self.plant(Promise.SERVED, RACE, inspection, replace(inspection, code=code))
        read = replace(LOST, code=h.UNAVAILABLE)
        self.plant(Promise.SERVED, RACE, read, replace(read, code=h.INVALID))

    def test_ranks_share_a_lock(self) -> None:
        other = [replace(rank(1, time, kind), source="other") for time, kind in ((4, h.LOCK), (5, h.UNLOCK))]
        self.plant(Promise.JOB_LOCKS, [*RACE, rank(0, 3, h.LOCK), *other], rank(0, 3.5, h.UNLOCK),
                   rank(0, 6, h.UNLOCK))

    def test_request_waits_too_long(self) -> None:
        self.plant(Promise.BOUNDED, [], op(0, 1, h.READ, wait=2), op(0, 1, h.READ, wait=4),
                   [fault("kill", 1, 9)])

    def test_outsider_waits_as_long_as_the_job(self) -> None:
        load = outsider(2, 3, h.LOAD, LENT)
        self.plant(Promise.BOUNDED, RACE, replace(load, end=5 * h.SECOND), replace(load, end=7 * h.SECOND),
                   [fault("cut", 3, 9)])

    def test_lock_is_overtaken(self) -> None:
        before = [op(0, 1, h.LOCK, key=0, wait=5), op(0, 7, h.UNLOCK, key=0)]
        found = check([*before, op(1, 3, h.LOCK, key=0), op(1, 4, h.UNLOCK, key=0)], []).violations
        self.assertTrue(found[Promise.IN_TURN])
        found = check([*before, op(1, 1, h.LOCK, key=0), op(1, 4, h.UNLOCK, key=0)], []).violations
        self.assertFalse(found[Promise.IN_TURN])

    def test_process_is_ended_without_cause(self) -> None:
        self.plant(Promise.LOAD_ALONE, [], op(1, 2, h.ENDED, signal.SIGKILL),
                   op(1, 9, h.ENDED, signal.SIGKILL), [fault("cut", 1, 3)])
        self.plant(Promise.LOAD_ALONE, [], op(1, 2, h.READ), op(1, 2, h.ENDED, signal.SIGKILL),
                   [fault("starve", 1, 3)])
        self.plant(Promise.LOAD_ALONE, [], op(1, 2, h.ENDED, signal.SIGKILL),
                   op(0, 2, h.ENDED, signal.SIGKILL), [fault("cut", 1, 3)])

    def test_ranks_differ_about_a_step(self) -> None:
        for kind in (h.STEP, h.DUE):
            self.plant(Promise.CHOSEN, [*STARTED, offer(0, 1, 5, 1)], replace(offer(1, 1, 5, 1), kind=kind),
                       replace(offer(1, 1, 5, 0), kind=kind))

    def test_restore_of_a_step_that_was_not_chosen_or_is_superseded(self) -> None:
        for step in (0, 7):
            self.misread(Promise.RESTORE, STEPPED, replace(rank(0, 9, h.RESTORE, 5), process=2), step)

    def test_private_state_or_a_strip_is_wrong(self) -> None:
        for kind, promise in ((h.VARIABLES, Promise.VARIABLES), (h.KEPT_FILE, Promise.KEPT_FILES),
                              (h.STRIPS, Promise.STRIPS)):
            self.misread(promise, STARTED, rank(0, 1, kind), 1)

    def test_outsider_gets_an_old_strip(self) -> None:
        for old in (1 << 48 | 78 << 20, 80 << 20):
            self.misread(Promise.GLANCE, [*STEPPED, offer(0, 5, 12, 1)],
                         outsider(2, 2, h.GLANCE, 1 << 48 | 80 << 20), old)

    def test_clean_stop_loses_steps(self) -> None:
        stop = replace(outsider(0, 2, h.CLEAN_STOP), end=10 * h.SECOND)
        self.misread(Promise.CLEAN_STOP, [*STEPPED, stop], replace(rank(0, 9, h.RESTORE, 9), process=2), 5)

    def test_only_the_loss_of_every_disk_goes_back_to_the_archive(self) -> None:
        before = [*STEPPED, rank(0, 4, h.CHECKPOINT_WAIT, 9), replace(rank(0, 9, h.RESTORE, 5), process=2)]
        self.misread(Promise.RESTORE, before, outsider(0, 6, h.FROM_ARCHIVE, 5), 9)
        self.plant(Promise.RESTORE, before, outsider(0, 6, h.FROM_ARCHIVE, 5), outsider(0, 6, h.NEW_RUN))

    def test_too_much_work_is_undone(self) -> None:
        before = [*STEPPED, offer(0, 4, 10, 0), replace(rank(0, 11, h.RESTORE, 9), process=2)]
        self.plant(Promise.MAX_LOST, before, offer(0, 6, 11, 0), offer(0, 8, 11, 0), [fault("kill", 9, 12)])

    def test_job_restarts_without_cause(self) -> None:
        faults = [fault("pause-client", 3, 5), fault("kill", 9, 12)]
        self.plant(Promise.NEEDLESS, KEPT, replace(rank(0, 10, h.RESTORE, 1), process=2), RESTARTED, faults)

    def test_outsider_is_ended_without_cause(self) -> None:
        self.plant(Promise.LOAD_ALONE, KEPT, outsider(1, 2, h.ENDED), outsider(2, 2, h.ENDED),
                   [fault("cut", 1, 3)])

    def test_outsider_ends_with_its_hosts_launcher(self) -> None:
        self.plant(Promise.LOAD_ALONE, KEPT, outsider(2, 2, h.ENDED), outsider(3, 2, h.ENDED),
                   [replace(fault("kill", 1, 3), beside=[0, 2])])

    def test_skew_excuses_only_what_it_covers(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder, "history")
            path.write_bytes(h.LAYOUT.pack(1_000_000, 7, 100, 0, 1, WORD, 0, h.WRITE, h.OK)
                             + h.LAYOUT.pack(1_040_000, 0, 100, 0, 1, WORD, 1, h.READ, h.OK) + bytes(32))
            self.assertTrue(check_files([path], None, 50_000, True).is_safe())
            self.assertFalse(check_files([path], None, 30_000, True).is_safe())


if __name__ == "__main__":
    unittest.main()
