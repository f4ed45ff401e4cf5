"""Fails unless the README's known issues and the tests that are expected to fail have the same names."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def marked_in_tests() -> set[str]:
    files = [path for path in (ROOT / "tests").rglob("*") if path.suffix in (".py", ".cpp")]
    mark = re.compile(r'(?:known_issue|KNOWN_ISSUE)\(\s*"([^"]+)"')
    return {name for path in files for name in mark.findall(path.read_text())}


def listed_in_documents() -> set[str]:
    section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    return set(re.findall(r"\| `([\w-]+)` \|$", section, re.MULTILINE))


def main() -> int:
    marked, listed = marked_in_tests(), listed_in_documents()
    for name in sorted(marked - listed):
        print(f"a test marks the known issue {name}, which the README does not list")
    for name in sorted(listed - marked):
        print(f"the README lists the known issue {name}, which no test marks")
    return 0 if marked == listed else 1


if __name__ == "__main__":
    sys.exit(main())
