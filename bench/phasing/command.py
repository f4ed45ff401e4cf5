"""The command line."""

import argparse
from pathlib import Path

from . import records, table, watch


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/phases", description="Shows where the ocean's time goes.")
    verbs = parser.add_subparsers(dest="verb", required=True)
    watching = verbs.add_parser("watch", help="run a command, and note what this machine does meanwhile")
    watching.add_argument("folder", type=Path, help="the one that the ocean gets as --spans")
    watching.add_argument("--clock", default="127.0.0.1", help="the watched machine whose clock counts")
    watching.add_argument("--port", type=int, default=7399, help="the UDP port on which it tells the time")
    watching.add_argument("command", nargs="+", help="after --")
    showing = verbs.add_parser("table", help="print the tables of one run")
    showing.add_argument("folders", type=Path, nargs="+", help="each machine's folder")
    showing.add_argument("--skip", type=int, default=4, help="first steps that do not count as steady")
    options = parser.parse_args()
    try:
        if options.verb == "watch":
            return watch.run(options.folder, (options.clock, options.port), options.command)
        print(table.describe([records.read(folder) for folder in options.folders], options.skip))
    except (OSError, ValueError) as error:
        parser.exit(1, f"bench/phases: {error}\n")
    return 0
