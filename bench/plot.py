#!/usr/bin/python3
"""Draws the lines of figures that tidewater or the ocean prints. See docs/benchmarks.md."""

import argparse
from pathlib import Path

from matplotlib.figure import Figure

from comparison.rig import Figures, parse_figures

PROMISED_WAIT_S = 2


def column(lines: list[Figures], key: str, unit: float = 1) -> list[float]:
    return [float(line[key]) / unit for line in lines]


def draw_timeline(figure: Figure, lines: list[Figures]) -> None:
    seconds = [line for line in lines if "faults" in line]
    rate, wait = figure.subplots(2, sharex=True)
    rate.plot(column(seconds, "second"), column(seconds, "faults", 1000))
    rate.set_ylabel("thousand faults a second")
    wait.plot(column(seconds, "second"), column(seconds, "longest_ms", 1000), color="tab:red")
    wait.axhline(PROMISED_WAIT_S, color="grey", linestyle=":")
    wait.set(xlabel="second", ylabel="longest wait, s", ylim=0)
    rate.set_ylim(0, 1.3 * rate.get_ylim()[1])
    for event in (line for line in lines if "event" in line):
        for axes in (rate, wait):
            axes.axvline(float(event["second"]), color="grey", linewidth=0.6)
        place = (float(event["second"]), rate.get_ylim()[1])
        label = str(event["event"]).replace("_", " ")
        rate.annotate(label, place, (2, -10), textcoords="offset points", fontsize=8, parse_math=False)


def draw_scaling(figure: Figure, lines: list[Figures]) -> None:
    runs = sorted((line for line in lines if "ranks" in line), key=lambda run: float(run["ranks"]))
    ranks, rates = column(runs, "ranks"), column(runs, "rate", 1000)
    axes = figure.subplots()
    axes.plot(ranks, rates, marker="o", label="measured")
    in_proportion = [rates[0] * count / ranks[0] for count in ranks]
    axes.plot(ranks, in_proportion, color="grey", linestyle=":", label="in proportion to the smallest")
    axes.set(xlabel="hosts", ylabel="thousand faults a second", xticks=ranks, xlim=0, ylim=0)
    axes.legend()


def draw_steps(figure: Figure, lines: list[Figures]) -> None:
    """Each bar lasts from one step's end to the next, so a restart counts towards the step after it."""
    ends = column([line for line in lines if "step" in line], "time")
    waits = [later - earlier for earlier, later in zip(ends, ends[1:])]
    axes = figure.subplots()
    axes.bar([end - ends[0] for end in ends[:-1]], waits, waits, align="edge", edgecolor="white")
    axes.set(xlabel="seconds since the first step ended", ylabel="seconds until the next step ends")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lines", type=argparse.FileType(), help="a timeline, or the output of some runs")
    parser.add_argument("picture", type=Path)
    parser.add_argument("--title", default="")
    options = parser.parse_args()
    lines = [parse_figures(line) for line in options.lines]
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    figure.suptitle(options.title, parse_math=False)
    if any("second" in line and "faults" in line for line in lines):
        draw_timeline(figure, lines)
    elif any("ranks" in line and "rate" in line for line in lines):
        draw_scaling(figure, lines)
    elif any("step" in line and "time" in line for line in lines):
        draw_steps(figure, lines)
    else:
        parser.error(f"{options.lines.name} has no lines of a timeline, tidewater or a verbose ocean")
    figure.savefig(options.picture, dpi=100)


if __name__ == "__main__":
    main()
