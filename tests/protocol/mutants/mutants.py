"""Plants bugs in copies of the core, and checks that the tests catch each.

The files in bugs/ list safety rules, each with a bug that breaks it:

edits     [file under src/, text that it contains once, what that text becomes]. In the last, BUG is true
          while this bug is switched on, and @ stands for the text that was found.
scenario  The test that must catch the bug. Without one, some seed of the simulator must,
simulate  with these options.
"""

import argparse
import os
import re
import subprocess
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCES = HERE.parents[2] / "src"


@dataclass
class Edit:
    file: str
    find: str
    becomes: str

    def pattern(self) -> re.Pattern[str]:
        """Ignores layout, which belongs to the formatter."""
        return re.compile(r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", self.find)))

    def applies(self) -> bool:
        return len(self.pattern().findall((SOURCES / self.file).read_text())) == 1

    def apply(self, bug: str, text: str) -> str:
        template = self.becomes.replace("BUG", f'planted("{bug}")')
        return self.pattern().sub(lambda found: template.replace("@", found.group()), text)


@dataclass
class Bug:
    rule: str
    edits: list[Edit]
    scenario: str | None
    simulate: list[str]


def read_bugs(lists: Path) -> dict[str, Bug]:
    table = tomllib.loads("\n".join(file.read_text() for file in sorted(lists.glob("*.toml"))))
    return {
        name: Bug(bug["rule"], [Edit(*edit) for edit in bug["edits"]], bug.get("scenario"),
                  bug.get("simulate", "").split())
        for name, bug in table.items()
    }


def plant(bugs: dict[str, Bug], folder: Path) -> None:
    """An edit that no longer applies is left out here, and fails its bug's test."""
    for file in {edit.file for bug in bugs.values() for edit in bug.edits}:
        text = (SOURCES / file).read_text()
        for name, bug in bugs.items():
            for edit in bug.edits:
                if edit.file == file and edit.applies():
                    text = edit.apply(name, text)
        copy, text = folder / file, f'#include "planted.h"\n{text}'
        if not copy.exists() or copy.read_text() != text:  # A copy that is left alone is not compiled again.
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_text(text)


def run(command: list[str], bug: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, env={**os.environ, "FDSM_PLANTED": bug}, capture_output=True, text=True)


def catch(name: str, bug: Bug, programs: Path) -> str | None:
    """Says what went wrong, unless a test that passes without the bug fails with it."""
    for edit in bug.edits:
        if not edit.applies():
            return f"src/{edit.file} must contain `{edit.find}` once; bring its bug up to date"
    if bug.scenario:
        command = [str(programs / "protocol_test_mutants"), f"--gtest_filter={bug.scenario}"]
        result = run(command, name)
        if result.returncode == 0:
            return f"{bug.scenario} passes although this rule is broken: {bug.rule}"
    else:
        simulator = [str(programs / "fdsm-sim-mutants"), *bug.simulate]
        result = run([*simulator, "--seeds", "1..20000", "--jobs", "1", "--most-failures", "1"], name)
        seed = re.match(r"seed (\d+):", result.stdout)
        if not seed:
            return f"no seed fails although this rule is broken: {bug.rule}"
        command = [*simulator, "--seed", seed.group(1)]
    print(result.stdout)
    return None if run(command, "").returncode == 0 else f"{' '.join(command)} fails without the bug too"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lists", type=Path, default=HERE / "bugs", help="the folder that lists the bugs")
    parser.add_argument("action", choices=["names", "files", "plant", "catch"])
    parser.add_argument("folder", nargs="?", type=Path, help="for the copies, or of the built programs")
    parser.add_argument("bug", nargs="?")
    arguments = parser.parse_args()
    bugs = read_bugs(arguments.lists)
    if arguments.action == "names":
        print(*bugs, sep=";", end="")
    elif arguments.action == "files":
        print(*sorted({edit.file for bug in bugs.values() for edit in bug.edits}), sep=";", end="")
    elif arguments.action == "plant":
        plant(bugs, arguments.folder)
    else:
        sys.exit(catch(arguments.bug, bugs[arguments.bug], arguments.folder))


if __name__ == "__main__":
    main()
