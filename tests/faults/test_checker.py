"""The checker refuses each kind of broken history, and accepts its nearest lawful neighbour."""

import copy
import itertools
import random
import sys
import unittest

from user import SOURCE

sys.path.insert(0, str(SOURCE / "faults"))

from fdsm_faults.history import NEVER, Code, Family, History, Kind, Op  # noqa: E402
from fdsm_faults.scenarios.soak import GROWTH, growths  # noqa: E402
from fdsm_faults.verdict import judge  # noqa: E402

X, Y, Z = (tag << 32 | 1 for tag in (5, 70, 900))


class Story(unittest.TestCase):
    """Clients a and b share a node. Times are in seconds."""

    family = Family.WORD

    def setUp(self) -> None:
        self.a, self.b, self.c = self.clients = [History(1, "near"), History(2, "near"), History(3, "far")]

    def did(self, client: History, kind: Kind, start: float, end: float, **fields: int) -> Op:
        family = Family.NONE if kind == Kind.SYNC else self.family
        client.ops.append(Op(client, kind, family, 0, start * 1e9, end * 1e9, **fields))
        return client.ops[-1]

    def lawful(self, skew: float = 0) -> None:
        self.assertEqual(judge(copy.deepcopy(self.clients), skew).violations, [])

    def broken(self, words: str, skew: float = 0) -> None:
        self.assertIn(words, "\n".join(judge(copy.deepcopy(self.clients), skew).violations))


class Words(Story):
    def test_a_stale_read_unless_the_clocks_may_explain_it(self) -> None:
        self.did(self.a, Kind.WRITE, 1, 2, wrote=7)
        self.did(self.c, Kind.READ, 3, 4, seen=0)
        self.broken("stale")
        self.broken("stale", skew=0.9)
        self.lawful(skew=1.1)

    def test_readers_disagree_about_a_write_in_progress(self) -> None:
        self.did(self.a, Kind.WRITE, 1, 9, wrote=7)
        self.did(self.b, Kind.READ, 2, 3, seen=7)
        self.lawful()
        self.did(self.c, Kind.LOAD, 4, 5, seen=0)
        self.broken("stale")

    def test_a_read_from_the_future(self) -> None:
        self.did(self.c, Kind.READ, 1, 2, seen=7)
        self.broken("nobody wrote")
        self.did(self.a, Kind.WRITE, 3, 4, wrote=7)
        self.broken("must follow")

    def test_an_unknown_write_may_land_late_but_a_refused_one_never(self) -> None:
        write = self.did(self.a, Kind.WRITE, 1, 2, wrote=7, code=Code.UNKNOWN)
        self.did(self.c, Kind.READ, 3, 4, seen=0)
        self.did(self.c, Kind.READ, 5, 6, seen=7)
        self.lawful()
        for write.code in Code.UNAVAILABLE, Code.FENCED:
            self.broken("refused")

    def test_a_store_may_vanish_until_its_own_process_syncs(self) -> None:
        self.did(self.a, Kind.STORE, 1, 2, wrote=7)
        self.did(self.b, Kind.LOAD, 3, 4, seen=7)
        self.did(self.b, Kind.SYNC, 5, 6)
        self.did(self.c, Kind.READ, 7, 8, seen=0)
        self.lawful()
        self.did(self.a, Kind.SYNC, 5, 6)
        self.broken("saved write was lost")

    def test_a_store_that_another_node_saw_must_not_vanish(self) -> None:
        self.did(self.a, Kind.STORE, 1, 2, wrote=7)
        self.did(self.c, Kind.LOAD, 3, 4, seen=7)
        self.did(self.c, Kind.LOAD, 7, 8, seen=0)
        self.broken("saved write was lost")

    def test_two_holders_update_one_value(self) -> None:
        self.did(self.a, Kind.GUARDED_WRITE, 1, 4, seen=0, wrote=7)
        second = self.did(self.c, Kind.GUARDED_WRITE, 2, 5, seen=7, wrote=8)
        self.lawful()
        second.seen = 0
        self.broken("update was lost")

    def test_a_torn_page(self) -> None:
        self.did(self.a, Kind.READ, 1, 2, code=Code.TORN)
        self.broken("torn")

    def test_a_call_accepted_after_the_fence(self) -> None:
        self.did(self.a, Kind.SYNC, 1, 3, code=Code.FENCED)
        self.did(self.a, Kind.WRITE, 2, 4, wrote=7)
        self.lawful()
        self.did(self.a, Kind.WRITE, 5, 6, wrote=8)
        self.broken("fenced")

    def test_it_agrees_with_a_search_of_every_order(self) -> None:
        def explains(order: tuple[Op, ...]) -> bool:
            value = 0
            for op in order:
                if op.kind != Kind.WRITE and op.seen != value:
                    return False
                value = op.wrote or value
            return not any(later.end < op.start for op, later in itertools.combinations(order, 2))

        draw, outcomes = random.Random(1), []
        for _ in range(3000):
            self.setUp()
            kinds = draw.choices([Kind.READ, Kind.WRITE, Kind.COMPARE_SWAP], k=5)
            values = [0 if kind == Kind.READ else index + 1 for index, kind in enumerate(kinds)]
            for index, (kind, value) in enumerate(zip(kinds, values)):
                start = index + draw.uniform(-2, 2)
                seen = draw.choice([0, *values[:index]][-3:])
                self.did(self.a, kind, start, start + draw.uniform(0, 3), seen=seen, wrote=value)
            outcomes.append(any(map(explains, itertools.permutations(self.a.ops))))
            self.assertEqual(not judge(self.clients).violations, outcomes[-1], list(map(str, self.a.ops)))
        self.assertGreater(min(outcomes.count(True), outcomes.count(False)), 500)


class Counters(Story):
    family = Family.COUNTER

    def test_a_repeat_cannot_hide_behind_an_unanswered_addition(self) -> None:
        self.did(self.a, Kind.ADD, 1, 2, seen=0, wrote=X)
        self.did(self.b, Kind.ADD, 1, NEVER, wrote=Y, code=Code.PENDING)
        read = self.did(self.c, Kind.READ, 3, 4)
        for read.seen in X, X + Y:
            self.lawful()
        for read.seen in X + X, X + Y + Y, Y:
            self.broken("repeated")

    def test_a_refused_addition_is_applied(self) -> None:
        self.did(self.a, Kind.ADD, 1, 2, wrote=X, code=Code.UNAVAILABLE)
        self.did(self.c, Kind.ADD, 3, 4, seen=X, wrote=Z)
        self.broken("refused")

    def test_an_addition_is_lost(self) -> None:
        self.did(self.a, Kind.ADD, 1, 2, seen=0, wrote=X)
        last = self.did(self.c, Kind.READ, 3, 4, seen=0)
        self.broken("went back")
        last.wrote = Z
        self.broken("was lost")


class Locks(Story):
    family = Family.LOCK

    def test_sections_overlap(self) -> None:
        self.did(self.a, Kind.LOCK, 1, 2)
        release = self.did(self.a, Kind.UNLOCK, 3, 9)
        self.did(self.c, Kind.LOCK, 1, 4)
        self.did(self.c, Kind.UNLOCK, 6, 7)
        self.lawful()
        release.start = 5e9
        self.broken("shared")

    def test_a_death_goes_unreported(self) -> None:
        self.did(self.a, Kind.LOCK, 1, 2)
        heir = self.did(self.c, Kind.LOCK, 3, 4, code=Code.HOLDER_DIED)
        self.lawful()
        heir.code = Code.OK
        self.broken("no word of a death")


class Soak(unittest.TestCase):
    def test_a_leak_is_found_and_a_warm_up_or_a_spike_is_not(self) -> None:
        def judged(sizes: list[float]) -> list[str]:
            return growths([dict.fromkeys(GROWTH, 1.0) | {"elder_MB": size} for size in sizes], GROWTH)

        self.assertEqual(judged([20, 25] + [30] * 55 + [90, 30, 30]), [])
        self.assertIn("elder_MB grew", judged([30 + minute / 4 for minute in range(60)])[0])


if __name__ == "__main__":
    unittest.main()
