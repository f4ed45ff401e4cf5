# An image wiped an array that a program had created while the file was checked

- **Found by:** an independent test of the latest fixes.
- **How it showed:** A program created and wrote an array during the checksum pass of `fdsm load IMAGE`. Without `--replace`, the load
  succeeded and the cells were zero. If the image had new names, the load failed at its end and left the block closed.
- **Cause:** The names were compared with the image's before that pass. Only a load of a new array looked at them again.
- **Fix:** An image's load looks again after the pass, and once more when it has closed the block. If a name is new, it is refused and
  the block is open. Closing gives up the pages that a failed job may have lost, which cannot be taken back. So after such a job,
  a name that comes between those two looks leaves the block closed, as a load that is cut short does.
- **Test:** `test_an_image_keeps_an_array_that_is_created_while_it_is_checked`.
- **Cost:** Two more readings of the directory. A load with `--replace` is refused too in that race, and has to be repeated.
