"""What a machine's watcher and ranks have noted, on the one clock."""

import json
from dataclasses import dataclass
from pathlib import Path

PHASES = ("Halos", "Water", "Ice", "Sums", "Checkpoint")


@dataclass(frozen=True)
class Span:
    phase: str
    computes: bool
    end: float
    wall: float
    processor: float


@dataclass(frozen=True)
class Machine:
    name: str
    round_trip: float
    samples: list[dict[str, float]]
    ranks: list[dict[int, list[Span]]]  # By step. Of a repeated step, the last time.

    def rates(self, begin: float, end: float) -> dict[str, float]:
        """How much each counter grew in a second."""
        inside = [sample for sample in self.samples if begin <= sample["time"] <= end]
        if len(inside) < 2:
            raise ValueError(f"{self.name} has too few samples in the steady steps: run more steps")
        first, last = inside[0], inside[-1]
        return {key: (last[key] - first[key]) / (last["time"] - first["time"]) for key in first.keys() & last}


def spans_of(words: list[str], end: float) -> list[Span]:
    """A packed step packs and waits, computes the water, alternates in the ice, adds up, and checkpoints."""
    letters = "".join(word[0] for word in words)
    if not (letters.startswith("owoi") and letters.endswith("iwc")):
        raise ValueError("these are not the spans of the packed layout")
    phases = ["Halos", "Halos", "Water", *["Ice"] * (len(words) - 5), "Sums", "Checkpoint"]
    spans = []
    for phase, word in zip(reversed(phases), reversed(words)):
        letter, wall, processor = word.split(":")
        spans.append(Span(phase, letter in "oi", end, int(wall) / 1e6, int(processor) / 1e6))
        end -= spans[-1].wall
    return spans[::-1]


def read(folder: Path) -> Machine:
    notes = [json.loads(line) for line in (folder / "machine.json").read_text().splitlines()]
    ahead = notes[0]["ahead"]
    samples = [note | {"time": note["time"] - ahead} for note in notes if "time" in note]
    ranks = []
    for path in sorted(folder.glob("*.spans")):
        lines = map(str.split, path.read_text().splitlines())
        ranks.append({int(step): spans_of(words, float(end) - ahead) for step, end, *words in lines})
    return Machine(str(folder), notes[0]["round_trip"], samples, ranks)
