"""Runs clang-tidy on the sources of BUILD in JOBS processes, those that were changed last first.

A source that has passed is skipped while it, all that it includes, its command and the linter are the same.
"""

import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fdsm-tidy"
Entry = dict[str, str]


def output_of(*command: str) -> str:
    return subprocess.check_output(command, cwd=ROOT, text=True)


@functools.cache
def digest_of(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def mark_of(entry: Entry, linter: str) -> Path | None:
    """The file that says that this source has passed. None if the compiler cannot list its headers."""
    words = shlex.split(entry["command"])
    del words[words.index("-o"):words.index("-o") + 2]
    listed = subprocess.run([*words, "-M"], cwd=entry["directory"], capture_output=True, text=True)
    if listed.returncode != 0:
        return None
    inputs = [Path(entry["directory"], name) for name in shlex.split(listed.stdout.replace("\\\n", " "))[1:]]
    facts = " ".join([linter, *words, *map(digest_of, inputs)]).replace(str(ROOT), "")
    return PASSED / hashlib.sha256(facts.encode()).hexdigest()


def passes(command: list[str], linter: str, entries: list[Entry]) -> bool:
    marks = [mark_of(entry, linter) for entry in entries]
    if all(mark and mark.exists() for mark in marks):
        return True
    result = subprocess.run([*command, entries[0]["file"]], capture_output=True, text=True)
    if result.returncode != 0:
        print(result.stdout + result.stderr, flush=True)
        return False
    for mark in filter(None, marks):
        mark.touch()
    return True


def main(build: str, jobs: str) -> int:
    sources: dict[str, list[Entry]] = {}
    for entry in json.loads(Path(build, "compile_commands.json").read_text()):
        if entry["file"].endswith((".c", ".cpp")):
            sources.setdefault(entry["file"], []).append(entry)
    changed = output_of("git", "diff", "--name-only", "HEAD")
    changed += output_of("git", "log", "-100", "--name-only", "--format=")
    order = dict.fromkeys([*(str(ROOT / name) for name in changed.split("\n")), *sources])

    # Debian can hold only one version of clang's omp.h, so GCC's serves, less an attribute that clang lacks.
    headers = output_of("g++", "-print-file-name=include").strip()
    command = ["clang-tidy-19", "-p", build, "-quiet", f"-extra-arg=-idirafter{headers}"]
    command.append("-extra-arg=-D__malloc__(...)=")
    settings = [ROOT / name for name in output_of("git", "ls-files", "*.clang-tidy").split()]
    linter = " ".join([output_of(command[0], "--version"), *command, *map(digest_of, settings)])

    PASSED.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(int(jobs)) as pool:
        check = functools.partial(passes, command, linter)
        results = list(pool.map(check, [sources[name] for name in order if name in sources]))
    print(f"clang-tidy: {results.count(True)} of {len(results)} sources pass")
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
