# Checkpoints missed the rows in PyTables' buffer

**Found by** an independent tester of the clients. The release has it too.

**How it showed.** After a clean stop, the rows from `row.append()` were missing, with status 0. A tester of the first fix found the same for `row.update()`.

**Cause.** They had not reached HDF5, which is what a checkpoint flushed.

**Fix.** Once PyTables is imported, the binding's checkpoints flush the tables that have such rows. As for any buffer with no lock, they are refused if another thread or the parent may be using it.

**Test.** `output.buffers`, `test_rows_that_pytables_holds_*`.

**Cost.** While such a file is open for writing, each checkpoint searches the collector's objects for rows.

**Found since,** by an independent tester. A function that was given after the first checkpoint ran after this flush, and its rows were lost. The flush now moves behind each new function (`test_rows_that_a_function_appends_*`).

**Built, and taken out.** The same for `row.update()`, which stays open as `pytables-updates-lost`. A loop that was left by `break` looks like one that is under way, and its old updates were written over later ones. Marking the columns as changed also spoilt indexes that were in use. A refusal would meet the same loop that was left, and would end a run with no fault that 0.3.0 finishes.
