"""Which of the system's mechanisms a run has reached, by the nodes' own counters. No verdict rests on it."""

import json
from collections import Counter
from pathlib import Path

SHOWN = ("resets", "replacements", "copies_reclaimed", "grants_without_bytes", "copies_relayed",
         "bundles_combined", "saves_hedged", "messages_enclosed", "batches_relayed", "bytes_sent",
         "versions_lent", "debts_excused", "firm_reads", "pages_regained", "versions_written_off",
         "writers_seated", "pages_pushed", "pages_in_runs", "grantors_asked", "relays_within_machines",
         "batches_as_gateway", "early_saves", "bulk_waits", "pages_adopted", "pages_imported",
         "board_meetings", "roll_calls", "meetings_recovered", "steps_chosen", "resets_skipped", "fences",
         "memory_checkpoints", "memory_pages_restored")


class Reach:
    def __init__(self) -> None:
        self.total: Counter[str] = Counter()
        self.last: dict[tuple[int, str], int] = {}

    def add(self, top: str) -> None:
        """Takes what `fdsm top --json` printed. What a node counted just before it died is missed."""
        for node in json.loads(top)["nodes"] if top else []:
            for name in SHOWN if "counters" in node else ():
                now, before = node["counters"].get(name, 0), self.last.get((node["node"], name), 0)
                self.total[name] += now - before if now >= before else now
                self.last[node["node"], name] = now

    def __str__(self) -> str:
        network = Path("/proc/self/net/dev").read_text().partition("lo:")[2].split()[0]
        counts = ", ".join(f"{name} {self.total[name]:,}" for name in SHOWN)
        return f"{counts}, and {int(network):,} bytes on the network"
