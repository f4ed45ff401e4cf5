"""Prints the lines of each part of src/, and fails if one is over its budget in layers.toml."""

import sys
import tomllib
from collections import Counter
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCES = HERE.parent / "src"


def main() -> int:
    budgets = tomllib.loads((HERE / "layers.toml").read_text())["budgets"]
    part_of = {Path(folder): name for name, budget in budgets.items() for folder in budget["folders"]}
    lines: Counter[str] = Counter()
    for path in [*SOURCES.glob("*/**/*.h"), *SOURCES.glob("*/**/*.cpp")]:
        part = next(part_of[folder] for folder in path.relative_to(SOURCES).parents if folder in part_of)
        lines[part] += path.read_text().count("\n")

    failed = False
    print(f"{'part':<12}{'lines':>8}{'budget':>8}{'goal':>8}")
    for name, budget in budgets.items():
        allowances = budget.get("allowances", {})
        limit = budget["goal"] + sum(allowances.values())
        over = lines[name] > limit
        failed = failed or over
        advice = "  is over: shrink it, or add an allowance to .ci/layers.toml" if over else ""
        print(f"{name:<12}{lines[name]:>8}{limit:>8}{budget['goal']:>8}{advice}")
    print(f"{'all':<12}{lines.total():>8}")
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
