"""Plants the bugs of bugs.toml in copies of the library's files.

edits  [file under src/, text that it contains once, what that text becomes]. In the last, BUG is true
       while this bug is switched on, and @ stands for the text that was found.
"""

import argparse
import re
import tomllib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCES = HERE.parents[2] / "src"


@dataclass
class Edit:
    bug: str
    file: str
    find: str
    becomes: str

    def pattern(self) -> re.Pattern[str]:
        """Ignores layout, which belongs to the formatter."""
        return re.compile(r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", self.find)))

    def applies(self) -> bool:
        return len(self.pattern().findall((SOURCES / self.file).read_text())) == 1

    def apply(self, text: str) -> str:
        template = self.becomes.replace("BUG", f'planted("{self.bug}")')
        return self.pattern().sub(lambda found: template.replace("@", found.group()), text)


def plant(edits: list[Edit], folder: Path) -> None:
    """An edit that no longer applies is left out here, and fails its bug's test."""
    for file in {edit.file for edit in edits}:
        text = (SOURCES / file).read_text()
        for edit in edits:
            if edit.file == file and edit.applies():
                text = edit.apply(text)
        copy, text = folder / file, f'#include "planted.h"\n{text}'
        if not copy.exists() or copy.read_text() != text:  # A copy that is left alone is not compiled again.
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["files", "plant"])
    parser.add_argument("folder", nargs="?", type=Path, help="for the copies")
    arguments = parser.parse_args()
    bugs = tomllib.loads((HERE / "bugs.toml").read_text())
    edits = [Edit(name, *edit) for name, bug in bugs.items() for edit in bug["edits"]]
    if arguments.action == "files":
        print(*sorted({edit.file for edit in edits}), sep=";", end="")
    else:
        plant(edits, arguments.folder)


if __name__ == "__main__":
    main()
