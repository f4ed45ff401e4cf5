# A file that changed after its check was loaded

- **Found by:** An independent test of the operator's tools.
- **How it showed:** It was written over during the load, which ended with status 0 and bytes that fail the image's checksum.
- **Cause:** The file is read twice.
- **Fix:** The load compares the file's size and time before it changes anything, and again before its checkpoint.
- **Test:** `dump.meanwhile`: `test_a_file_that_changes_while_it_is_loaded_makes_no_checkpoint`.
- **Cost:** None.

## Through a mapping

- **Found by:** An independent test of that fix.
- **How it showed:** A program stored to the file through a mapping during the load, which ended with status 0 and a mixture.
- **Cause:** Stores to pages that are already dirty leave the file's time as it is.
- **Fix:** The load sums the bytes that it sends. Before its checkpoint it compares that with an image's own checksum, and for any other file with a
  second reading. If every page was the same in two readings, the block holds the file as it stood between them.
- **Test:** `dump.meanwhile`: `test_nor_does_one_that_changes_through_a_mapping` and the test after it.
- **Cost:** A file other than an image is read twice, and one in Fortran's order is rearranged twice, while the block is closed.

## Cut short under the load's own mapping

- **Found by:** An independent test of that fix.
- **How it showed:** `fdsm load` died of SIGBUS with no message when a `.npy` file in Fortran's order was truncated meanwhile.
- **Cause:** Files that must be rearranged are read through a mapping.
- **Fix:** A handler gives the usual advice and exits with 1. The block stays closed, as after a kill.
- **Test:** `dump.meanwhile`: `test_nor_does_one_in_fortrans_order_that_is_cut_short`.
- **Cost:** None.
