"""Checks every #include in src/ against the table in layers.toml."""

import re
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCES = HERE.parent / "src"


def complaints(uses: dict[str, list[str]], apart: dict[str, list[str]]) -> Iterator[str]:
    allowed: dict[str, set[str]] = {}
    for layer, lower in uses.items():
        for name in sorted(set(lower) - allowed.keys()):
            yield f"layers.toml: {layer} names {name}, which is not an earlier layer"
        allowed[layer] = {layer}.union(*(allowed.get(name, set()) for name in lower))

    def layer_of(file: Path) -> str:
        names = {str(file.with_suffix("")), str(file.parent)}
        return next((name for name, files in apart.items() if names & set(files)), file.parts[0])

    for path in sorted([*SOURCES.glob("*/**/*.h"), *SOURCES.glob("*/**/*.cpp")]):
        file = path.relative_to(SOURCES)
        if layer_of(file) not in allowed:
            yield f"src/{file}: its folder is not in .ci/layers.toml"
            continue
        for name in re.findall(r'^#include "(\w+/[^"]+)"', path.read_text(), re.MULTILINE):
            if layer_of(Path(name)) not in allowed[layer_of(file)]:
                yield f"src/{file}: {layer_of(file)} may not include {name}; see .ci/layers.toml"


if __name__ == "__main__":
    table = tomllib.loads((HERE / "layers.toml").read_text())
    sys.exit("\n".join(complaints(table["uses"], table["apart"])) or None)
