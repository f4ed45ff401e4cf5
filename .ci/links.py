"""Fails unless every link in the documents leads somewhere, and the journal lists each of its decisions."""

import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from markdown_it import MarkdownIt

ROOT = Path(__file__).resolve().parents[1]
JOURNAL = ROOT / "journal"
PARSER = MarkdownIt().enable("table")


def targets(page: Path) -> Iterator[str]:
    for block in PARSER.parse(page.read_text()):
        for token in block.children or []:
            target = token.attrGet("href") or token.attrGet("src")
            if target and "://" not in str(target):
                yield str(target)


@functools.cache
def anchors(page: Path) -> set[str]:
    tokens = PARSER.parse(page.read_text())
    titles = [title.content for opening, title in zip(tokens, tokens[1:]) if opening.type == "heading_open"]
    return {re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-") for title in titles}


def broken_links(page: Path) -> Iterator[str]:
    for target in targets(page):
        name, _, anchor = target.partition("#")
        path = (page.parent / name).resolve() if name else page
        if not path.exists() or (anchor and anchor not in anchors(path)):
            yield f"{page.relative_to(ROOT)}: {target} leads nowhere"


def unlisted_decisions() -> Iterator[str]:
    index = JOURNAL / "README.md"
    listed = set(targets(index))
    for page in sorted(set(JOURNAL.glob("*.md")) - {index}):
        if page.name not in listed:
            yield f"journal/README.md does not list {page.name}"
        if "\nStatus: " not in page.read_text():
            yield f"journal/{page.name} has no line that starts with 'Status: '"


def main() -> int:
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=ROOT, text=True).splitlines()
    faults = [fault for name in names for fault in broken_links(ROOT / name)] + list(unlisted_decisions())
    for fault in faults:
        print(fault)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
