"""The rows that PyTables has yet to hand to HDF5, whose flush would miss them."""

import os
import sys
import threading

from ._errors import Invalid
from ._interrupts import WATCHER

_inherited: list[object] = []


def _files() -> list[object]:
    return list(getattr(getattr(sys.modules.get("tables.file"), "_open_files", None), "handlers", ()))


os.register_at_fork(after_in_child=lambda: _inherited.extend(_files()))


def flush_tables() -> None:
    choice = os.environ.get("FDSM_FLUSH")
    for file in _files():
        for node in list(getattr(getattr(file, "_node_manager", None), "registry", {}).values()):
            count_rows = getattr(vars(node).get("row"), "_get_unsaved_nrows", int)
            if count_rows() == 0:
                continue
            is_alone = sum(thread.name != WATCHER for thread in threading.enumerate()) == 1
            if choice == "all" or (is_alone and file not in _inherited):
                node.flush()
            elif choice != "guarded":
                raise Invalid(
                    f"cannot flush the rows of {node._v_pathname}, which another thread or process may be "
                    "using; flush that table before the checkpoint, or set FDSM_FLUSH=all if none does"
                )
