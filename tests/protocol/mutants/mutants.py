"""Checks that the tests catch each bug that is planted in the protocol.

A bug has one or more marks in src/, `planted("NAME")`, and an entry of that name in bugs/:

rule      The safety rule that it breaks.
scenario  The test that must catch the bug. Without one, some seed of the simulator must,
simulate  with these options.
"""

import argparse
import os
import re
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent


@dataclass
class Bug:
    rule: str
    scenario: str | None = None
    simulate: str = ""


def read_bugs() -> dict[str, Bug]:
    table = tomllib.loads("\n".join(file.read_text() for file in sorted(HERE.glob("bugs/*.toml"))))
    return {name: Bug(**bug) for name, bug in table.items()}


def disagreements(bugs: dict[str, Bug], folders: list[Path]) -> Iterator[str]:
    """Compares the list with the marks in the folders that are built with the bugs."""
    marked = set()
    for file in sorted(file for folder in folders for file in folder.iterdir() if file.is_file()):
        for name in re.findall(r'\bplanted\(\s*"([^"]*)"', file.read_text()):
            marked.add(name)
            if name not in bugs:
                yield f"{file} has the mark {name}, which no file of {HERE / 'bugs'} lists"
            if file.suffix != ".cpp":
                yield f"{file} has the mark {name}; both builds share the headers, so move it to a .cpp file"
    for name in sorted(bugs.keys() - marked):
        yield f'{name} has no mark; put planted("{name}") at its rule: {bugs[name].rule}'


def run(command: list[str], bug: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, env={**os.environ, "FDSM_PLANTED": bug}, capture_output=True, text=True)


def catch(name: str, bug: Bug, programs: Path) -> str | None:
    """Says what went wrong, unless a test that passes without the bug fails with it."""
    if bug.scenario:
        command = [str(programs / "protocol_test_mutants"), f"--gtest_filter={bug.scenario}"]
        result = run(command, name)
        if result.returncode == 0:
            return f"{bug.scenario} passes although this rule is broken: {bug.rule}"
    else:
        simulator = [str(programs / "fdsm-sim-mutants"), *bug.simulate.split()]
        result = run([*simulator, "--seeds", "1..20000", "--jobs", "1", "--most-failures", "1"], name)
        seed = re.match(r"seed (\d+):", result.stdout)
        if not seed:
            return f"no seed fails although this rule is broken: {bug.rule}"
        command = [*simulator, "--seed", seed.group(1)]
    print(result.stdout)
    return None if run(command, "").returncode == 0 else f"{' '.join(command)} fails without the bug too"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    actions = parser.add_subparsers(dest="action", required=True)
    actions.add_parser("names")
    actions.add_parser("agree").add_argument("folders", nargs="+", type=Path)
    catching = actions.add_parser("catch")
    catching.add_argument("programs", type=Path, help="the folder of the built programs")
    catching.add_argument("bug")
    arguments = parser.parse_args()
    bugs = read_bugs()
    if arguments.action == "names":
        print(*bugs, sep=";", end="")
    elif arguments.action == "agree":
        sys.exit("\n".join(disagreements(bugs, arguments.folders)) or None)
    else:
        sys.exit(catch(arguments.bug, bugs[arguments.bug], arguments.programs))


if __name__ == "__main__":
    main()
