"""Prints the C and C++ sources of a compilation database, those that were changed last first."""

import json
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def git(*words: str) -> list[str]:
    return subprocess.check_output(["git", *words], cwd=ROOT, text=True).split("\n")


if __name__ == "__main__":
    sources = {entry["file"] for entry in json.loads(Path(sys.argv[1]).read_text())}
    changed = git("diff", "--name-only", "HEAD") + git("log", "-100", "--name-only", "--format=")
    for name in dict.fromkeys([*(str(ROOT / name) for name in changed), *sorted(sources)]):
        if name in sources and name.endswith((".c", ".cpp")):
            print(name)
