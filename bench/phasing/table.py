"""The tables of one run: the limit, the phases' tails, what ranks and machines did, and who was last."""

from collections import Counter
from collections.abc import Iterable
from statistics import mean, median

from .records import PHASES, Machine, Span

SHARES = (0.5, 0.9, 1.0)
TIMES = ("ranks", "nodes", "other", "idle", "stolen", "disk")
LAST_SHOWN = 3


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def ms(seconds: float) -> str:
    return f"{seconds * 1000:,.{0 if abs(seconds) >= 0.1 else 1}f}"


def markdown(*rows: list[str]) -> str:
    return "\n".join("| " + " | ".join(row) + " |" for row in [rows[0], ["---"] * len(rows[0]), *rows[1:]])


def ranks_in(machines: list[Machine], step: int) -> list[list[Span]]:
    return [rank[step] for machine in machines for rank in machine.ranks if step in rank]


def finishes(machines: list[Machine], step: int, phase: str) -> dict[str, float]:
    """A machine has finished when its last rank has."""
    ends = {
        machine.name: [span.end for rank in ranks_in([machine], step) for span in rank if span.phase == phase]
        for machine in machines
    }
    return {name: max(times) for name, times in ends.items() if times}


def beginning(machines: list[Machine], step: int) -> float:
    return median(rank[0].end - rank[0].wall for rank in ranks_in(machines, step))


def length(machines: list[Machine], step: int) -> float:
    return median(rank[-1].end for rank in ranks_in(machines, step)) - beginning(machines, step)


def computing(rank: list[Span]) -> float:
    return sum(span.processor for span in rank if span.computes)


def limit(machines: list[Machine], steps: list[int], steady: list[int]) -> str:
    """No step is quicker than the median rank's own work, and one trip for each of its waits."""
    ranks = [rank for step in steady for rank in ranks_in(machines, step)]
    work, waits = median(map(computing, ranks)), sum(not span.computes for span in ranks[0][:-1])
    trip = median(machine.round_trip for machine in machines) / 2
    lengths = [length(machines, step) for step in steady]
    least = work + waits * trip
    first = ", ".join(ms(length(machines, step)) for step in steps if step not in steady)
    return (
        f"A steady step took {ms(median(lengths))} ms "
        f"(mean {ms(mean(lengths))}, longest {ms(max(lengths))}), "
        f"{median(lengths) / least:.1f} times the limit of {ms(least)}: {ms(work)} of computing, and {waits} "
        f"trips of {trip * 1000:.2f}. The first steps took {first}."
    )


def tails(machines: list[Machine], steady: list[int]) -> str:
    rows = [["ms into the step", "half had finished", "90%", "the last", "a wait, typical", "slowest 1%"]]
    for phase in PHASES:
        ends = [(finishes(machines, step, phase).values(), beginning(machines, step)) for step in steady]
        times = [median(quantile(end, share) - begin for end, begin in ends) for share in SHARES]
        spans = [span for step in steady for rank in ranks_in(machines, step) for span in rank]
        waits = [span.wall for span in spans if span.phase == phase and not span.computes]
        rows.append([phase, *map(ms, times), *(ms(quantile(waits, s)) if waits else "" for s in (0.5, 0.99))])
    return markdown(*rows)


def activities(machines: list[Machine], steady: list[int]) -> str:
    """Up to the moment at which 90% of the machines have finished the step."""
    seconds: dict[str, float] = {}
    for step in steady:
        until = quantile(finishes(machines, step, PHASES[-1]).values(), 0.9)
        for span in (span for rank in ranks_in(machines, step) for span in rank if span.wall > 0):
            inside = max(0.0, min(1.0, 1 - (span.end - until) / span.wall))
            running = "computing" if span.computes else "sending, polling or faulting"
            stopped = "held up as it computes" if span.computes else f"asleep: {span.phase.lower()}"
            for what, time in ((running, span.processor), (stopped, span.wall - span.processor)):
                seconds[what] = seconds.get(what, 0) + inside * time
    shares = [f"{100 * time / sum(seconds.values()):.1f}%" for time in seconds.values()]
    return markdown(["a rank is", *seconds], ["of its time", *shares])


def machines_table(machines: list[Machine], steady: list[int]) -> str:
    begin, end = beginning(machines, steady[0]), beginning(machines, steady[-1])
    step = (end - begin) / (len(steady) - 1)
    figures: dict[str, dict[str, float]] = {}
    for machine in machines:
        rates = machine.rates(begin, end)
        rates["other"] = rates["busy"] - rates["ranks"] - rates["nodes"]
        own = {f"{key}, ms": rates[key] * step * 1000 for key in TIMES}
        own["slowest rank computes, ms"] = 1000 * mean(
            max(map(computing, ranks_in([machine], at)), default=0) for at in steady
        )
        for key in sorted(key for key in rates if key.startswith("packets ") and rates[key] > 0):
            name = key.split()[1]
            own[f"packets on {name}"] = rates[key] * step
            own[f"KB on {name}"] = rates[f"bytes {name}"] * step / 1e3
        figures[machine.name] = own
    last: Counter[str] = Counter()
    for at in steady:
        for phase in PHASES[:3]:
            ends = finishes(machines, at, phase)
            last[max(ends, key=ends.__getitem__)] += 1
    named = last.most_common(LAST_SHOWN)
    rows = [["a machine's step", "median", "most", *(f"{n}: last {times} times" for n, times in named)]]
    for key in figures[machines[0].name]:
        values = [own.get(key, 0) for own in figures.values()]
        shown = [median(values), max(values), *(figures[name].get(key, 0) for name, _ in named)]
        rows.append([key, *(f"{value:,.0f}" for value in shown)])
    return markdown(*rows)


def describe(machines: list[Machine], skip: int) -> str:
    steps = sorted({step for machine in machines for rank in machine.ranks for step in rank})
    steady = steps[skip:]
    if len(steady) < 2:
        raise ValueError(f"the ranks noted {len(steps)} steps, and the first {skip} do not count")
    parts = (tails, activities, machines_table)
    return "\n\n".join([limit(machines, steps, steady), *(part(machines, steady) for part in parts)])
