"""Results as text, JSON and charts."""

import json
from dataclasses import asdict
from pathlib import Path

from .results import Result

COLUMNS = ("p50_us", "p99_us", "p999_us", "max_us", "cpu_s")


def number(value: float | str | None) -> str:
    if not isinstance(value, (int, float)):
        return value or "-"
    return f"{value:,.0f}" if value >= 1000 else f"{value:.3g}"


def describe(result: Result) -> str:
    row, metric = result.row, result.row.metric
    table = [["", "median", "best", "worst", *COLUMNS]]
    notes = []
    for runs in result.contenders:
        notes += [f"{runs.label}: {error}" for error in dict.fromkeys(runs.errors)]
        if not runs.figures:
            continue
        ordered, median = runs.best_first(metric), runs.median(metric)
        values = [run[metric.key] for run in (median, ordered[0], ordered[-1])]
        table.append([runs.label, *map(number, values), *(number(median.get(key)) for key in COLUMNS)])
        for key in (*row.at_least, *row.at_most, *row.shown):
            if runs.ours or key in median:
                notes.append(f"{runs.label}: {key} " + ", ".join(number(run[key]) for run in ordered))
    if row.reference:
        table.append([f"{row.reference[0]} (not run)", number(row.reference[1])])
    if (lead := result.lead()) is not None:
        notes.append(f"ratio to the best peer: {lead:.2f} (over 1 is better)")
    lines = [f"{cells[0]:<32}" + "".join(f"{cell:>11}" for cell in cells[1:]) for cells in table]
    heading = f"{row.name}: {row.title} ({metric.unit})"
    return "\n  ".join([heading, *lines, *notes, f"target: {result.verdict()}"]) + "\n"


def summary(results: list[Result]) -> str:
    """A line a row: the ratio, and each contender's median with its range, fdsm's first."""
    lines = [f"{'row':<20}ratio  median (least-most) of each contender"]
    for result in results:
        metric, cells = result.row.metric, []
        for runs in result.contenders:
            values = [float(run[metric.key]) for run in runs.figures]
            spread = f" ({number(min(values))}-{number(max(values))})" if len(values) > 1 else ""
            cells.append("FAILED" if runs.errors else number(result.value(runs)) + spread)
        if (judged := result.judged()) and result.row.shown:
            cells.append(" ".join(f"{key}={number(judged.median(metric)[key])}" for key in result.row.shown))
        if result.digests_differ():
            cells.append(result.verdict())
        lines.append(f"{result.row.name:<20}{number(result.lead()):<7}{'; '.join(cells)}")
    return "\n".join(lines)


def write_json(results: list[Result], setting: dict[str, object], file: Path) -> None:
    rows = [
        {
            "name": result.row.name,
            "title": result.row.title,
            "metric": asdict(result.row.metric),
            "reference": result.row.reference,
            "ratio": result.lead(),
            "verdict": result.verdict(),
            "contenders": [asdict(runs) for runs in result.contenders],
        }
        for result in results
    ]
    file.write_text(json.dumps({**setting, "rows": rows}, indent=1, ensure_ascii=False) + "\n")


def draw(result: Result, folder: Path) -> None:
    """Bars at the medians, with a line from the worst run to the best. A lone bar is not drawn."""
    from matplotlib.figure import Figure  # Only --charts needs it.

    row = result.row
    bars = [
        (runs.label, result.value(runs), [float(run[row.metric.key]) for run in runs.figures], runs.ours)
        for runs in result.contenders
        if runs.figures
    ]
    if row.reference:
        bars.append((f"{row.reference[0]} (not run)", row.reference[1], [row.reference[1]], False))
    if len(bars) < 2:
        return
    figure = Figure(figsize=(7.5, 1.2 + 0.4 * len(bars)), layout="constrained")
    axes = figure.subplots()
    for place, (_, median, values, ours) in enumerate(bars):
        axes.barh(place, median, height=0.65, color="#1f6fb2" if ours else "#b4b9bf")
        axes.plot([min(values), max(values)], [place, place], color="#222222", linewidth=1)
        axes.annotate(number(median), (max(values), place), (5, 0), textcoords="offset points", va="center")
    axes.set_yticks(range(len(bars)), [bar[0] for bar in bars])
    axes.invert_yaxis()
    axes.margins(x=0.15)
    axes.xaxis.set_major_formatter(lambda value, _: number(float(value)))
    axes.set_title(row.title, loc="left")
    axes.set_xlabel(f"{row.metric.unit} ({'more' if row.metric.higher_is_better else 'less'} is better)")
    axes.spines[["top", "right"]].set_visible(False)
    folder.mkdir(parents=True, exist_ok=True)
    figure.savefig(folder / f"{row.name}.png", dpi=110)
