"""The rows that PyTables has yet to hand to HDF5, whose flush would miss them."""

import operator
import os
import sys
import threading
from functools import partial
from typing import Any

from ._errors import Invalid
from ._interrupts import WATCHER
from ._kept_files import tracked

_inherited: list[object] = []


def _files() -> list[Any]:
    return list(getattr(getattr(sys.modules.get("tables.file"), "_open_files", None), "handlers", ()))


os.register_at_fork(after_in_child=lambda: _inherited.extend(_files()))


def _may_flush(table: Any) -> bool:
    choice = os.environ.get("FDSM_FLUSH")
    is_alone = sum(thread.name != WATCHER for thread in threading.enumerate()) == 1
    if choice == "all" or (is_alone and table._v_file not in _inherited):
        return True
    if choice == "guarded":
        return False
    raise Invalid(
        f"cannot flush the rows of {table._v_pathname}, which another thread or process may be using; "
        "flush that table before the checkpoint, or set FDSM_FLUSH=all if none does"
    )


def flush_tables() -> None:
    if all(file.mode == "r" for file in _files()):
        return
    tables = sys.modules["tables"]
    rows = list(tracked(partial(operator.is_, tables.tableextension.Row)))
    # The collector does not list what gc.freeze() has set apart.
    rows += [vars(node).get("row") for file in _files() for node in [*file._node_manager.registry.values()]]
    for row in (row for row in rows if row is not None):
        try:
            table = row.table
        except (tables.ClosedFileError, tables.NodeError):
            continue
        if not isinstance(table, tables.Table):
            continue
        if row._get_unsaved_nrows() and _may_flush(table):
            row._flush_buffered_rows()
            table.flush()
